// FEW_REQUESTS may make 5 requests a second, and FEW_BYTES move 1 MiB. The stream "history" has 600 events of 10 KB.
import assert from "node:assert/strict";
import { test } from "node:test";
import { KurrentDBClient } from "@kurrent/kurrentdb-client";
import { eventually, follow, nodes, numbered, read } from "./cluster.js";

const { ADMIN_TOKEN, AUTHORITY, FEW_BYTES, FEW_REQUESTS } = process.env;

async function as(token, use) {
  const client = KurrentDBClient.connectionString(
    `kurrentdb://app:${token}@${nodes[0].grpc}?tlsCAFile=${AUTHORITY}&defaultDeadline=90000`,
  );
  try {
    return await use(client);
  } finally {
    await client.dispose();
  }
}

// Credentials on a call make the package use Append instead of BatchAppend.
const methods = { BatchAppend: {}, Append: { credentials: { username: "app", password: FEW_REQUESTS } } };
for (const [method, options] of Object.entries(methods)) {
  test(`the excess of ${method} is refused and not stored`, () =>
    as(FEW_REQUESTS, async (client) => {
      await new Promise((rested) => setTimeout(rested, 1_200));
      const stream = `grpc/${method}`;
      const began = Date.now();
      const appends = Array.from({ length: 200 }, (_, i) => client.appendToStream(stream, numbered(i, i + 1), options));
      const refused = (await Promise.allSettled(appends)).filter(({ status }) => status === "rejected");
      const stored = appends.length - refused.length;
      assert.ok(stored >= 5 && stored <= 6 + (Date.now() - began) / 200, `${stored} were stored`);
      refused.forEach(({ reason }) => assert.match(reason.message, /over its limit of 5 requests a second/));
      assert.equal((await as(ADMIN_TOKEN, (admin) => read(admin, stream))).length, stored);
    }));
}

test("a long read and a subscription are slowed, and lose nothing", () =>
  as(FEW_BYTES, async (client) => {
    let began = Date.now();
    assert.equal((await read(client, "history")).length, 600);
    assert.ok(Date.now() - began > 2_500);

    await new Promise((rested) => setTimeout(rested, 2_500));
    began = Date.now();
    const heard = await follow(client, "history");
    await eventually("all is heard", () => heard.events.length === 600);
    assert.ok(Date.now() - began > 2_500);
    await heard.stop();
  }));
