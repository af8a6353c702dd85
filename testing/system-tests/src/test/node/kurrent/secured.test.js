// TOKEN may read and append under grpc/, and read under chat/. The streams chat/1 and bank/1 exist.
import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { test } from "node:test";
import { KurrentDBClient } from "@kurrent/kurrentdb-client";
import { eventually, follow, nodes, numbered, read } from "./cluster.js";

const { ADMIN_TOKEN, AUTHORITY, TOKEN, WRONG_TOKEN } = process.env;
const DENIED = /denied|unauthenticated|no \w+ right|valid token/i;

async function as(token, use) {
  const user = token ? `app:${token}@` : "";
  const client = KurrentDBClient.connectionString(
    `kurrentdb://${user}${nodes[0].grpc}?tlsCAFile=${AUTHORITY}&defaultDeadline=90000`,
  );
  try {
    await use(client);
  } finally {
    await client.dispose();
  }
}

const denied = (attempt) => assert.rejects(attempt, (error) => DENIED.test(`${error.type} ${error.message}`) || assert.fail(error));

/** Credentials on a call make the package use Append instead of BatchAppend. */
const byAppend = (token) => ({ credentials: { username: "app", password: token } });

test("a token is good for its own streams, over TLS", () =>
  as(TOKEN, async (client) => {
    const heard = await follow(client, "grpc/1");
    await client.appendToStream("grpc/1", numbered(0, 1));
    await client.appendToStream("grpc/1", numbered(1, 2), byAppend(TOKEN));
    assert.equal((await read(client, "grpc/1")).length, 2);
    await eventually("both events are heard", () => heard.events.length === 2);
    await heard.stop();
  }));

test("a subscriber that may only read creates no stream, and hears the first event all the same", () =>
  as(TOKEN, async (client) => {
    const heard = await follow(client, "chat/later");
    await eventually("it has caught up", () => heard.caughtUp.length);
    const headers = { authorization: `Bearer ${TOKEN}` };
    assert.equal((await fetch(`${nodes[0].http}/v1/streams/chat%2Flater`, { headers })).status, 404);
    await as(ADMIN_TOKEN, (writer) => writer.appendToStream("chat/later", numbered(0, 1)));
    await eventually("the event is heard", () => heard.events.length === 1);
    await heard.stop();
  }));

test("every method refuses what the token does not grant", () =>
  as(TOKEN, async (client) => {
    await denied(client.appendToStream("chat/1", numbered(0, 1)));
    await denied(client.appendToStream("chat/1", numbered(0, 1), byAppend(TOKEN)));
    await denied(client.appendToStream("bank/1", [], byAppend(TOKEN)));
    await denied(read(client, "bank/1"));
    await denied(follow(client, "bank/1"));
    await denied(client.getStreamMetadata("bank/1"));
    await denied(client.setStreamMetadata("grpc/1", { maxCount: 1 }));
    await denied(client.deleteStream("grpc/1"));
    await denied(client.tombstoneStream("grpc/1"));
    assert.equal((await read(client, "chat/1")).length, 1);
  }));

for (const [who, token] of Object.entries({ "no token": "", "a wrong token": WRONG_TOKEN })) {
  test(`${who} gets nothing`, () =>
    as(token, async (client) => {
      await denied(client.appendToStream("grpc/1", numbered(0, 1)));
      await denied(client.appendToStream("grpc/1", numbered(0, 1), byAppend(token)));
      await denied(read(client, "grpc/1"));
      await denied(follow(client, "grpc/1"));
    }));
}

test("revoking a token ends its subscription and its open BatchAppend", () =>
  as(TOKEN, async (client) => {
    await client.appendToStream("grpc/2", numbered(0, 1));
    const heard = await follow(client, "grpc/2");
    execFileSync(process.env.JAVA, ["io.streamlift.cli.Main", ...process.env.REVOKE.split(" ")]);
    await eventually("the subscription ends", () => heard.errors.length > 0);
    await denied(Promise.reject(heard.errors[0]));
    await denied(client.appendToStream("grpc/2", numbered(1, 2)));
  }));
