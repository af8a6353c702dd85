// One stock client with very many subscriptions, each to a stream of its own.
import assert from "node:assert/strict";
import { test } from "node:test";
import { END } from "@kurrent/kurrentdb-client";
import { connect, eventually, follow, gauge, nodes, numbered, range } from "./cluster.js";

const count = Number(process.env.SUBSCRIPTIONS);

test("a node holds them all, and each hears its own stream", async () => {
  const client = connect([nodes[0]]);
  const tails = [];
  while (tails.length < count) {
    const some = range(tails.length, tails.length + 1_000).map((n) => follow(client, `many/${n}`, { fromRevision: END }));
    tails.push(...(await Promise.all(some)));
  }
  const written = range(0, count / 100).map((n) => 100 * n);
  // Fewer at once than the smallest window that a node grants, so that none is shed on a starved machine.
  for (let at = 0; at < written.length; at += 25)
    await Promise.all(written.slice(at, at + 25).map((n) => client.appendToStream(`many/${n}`, numbered(n, n + 1))));
  await eventually("all are heard", () => written.every((n) => tails[n].events[0]?.data.n === n));

  assert.deepEqual(tails.flatMap((tail) => tail.errors), []);
  assert.ok((await gauge(nodes[0], "grpc_calls")) >= count);
  await client.dispose();
});
