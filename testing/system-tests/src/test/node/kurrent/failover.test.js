// Kills a node, so it runs last.
import assert from "node:assert/strict";
import { test } from "node:test";
import { NO_STREAM, jsonEvent } from "@kurrent/kurrentdb-client";
import { METHODS, connect, eventually, follow, http, nodes, numbered, range, read, revisions } from "./cluster.js";

/** Appends at the revision it last heard of until told to stop. Any error but a lost race fails the test. */
async function race(client, stream, by, wins, state) {
  let last = NO_STREAM;
  while (!state.over) {
    const event = jsonEvent({ type: "claim", data: {} });
    try {
      const revision = (await client.appendToStream(stream, event, { ...by, streamState: last })).nextExpectedRevision;
      assert.equal(revision, last === NO_STREAM ? 0n : last + 1n);
      assert.equal(wins[Number(revision)], undefined, `two writers won ${stream} at ${revision}`);
      wins[Number(revision)] = event.id;
      last = revision;
    } catch (error) {
      if (error.type !== "wrong-expected-version") throw error;
      state.losses++;
      last = error.actualState;
    }
  }
}

/** Sends appends without waiting until told to stop. Each must be stored once, in the order of sending. */
async function pipeline(client, stream, state) {
  for (let sent = 0; !state.over; sent += 20) {
    const results = await Promise.all(numbered(sent, sent + 20).map((event) => client.appendToStream(stream, event)));
    assert.deepEqual(results.map((result) => Number(result.nextExpectedRevision)), range(sent, sent + 20));
  }
}

test("racing writers and subscribers notice neither a wave nor their leader's death", async () => {
  const streams = range(0, 12).map((n) => `race/${n}`);
  const first = connect([nodes[0]]);
  const leaderOf = async (stream) => (await http(nodes[0], `/v1/streams/${encodeURIComponent(stream)}`)).nodes[0];
  await Promise.all(streams.map(async (stream) => (await follow(first, stream)).stop()));
  const leaders = await Promise.all(streams.map(leaderOf));
  const victim = nodes.find((node) => node.name === leaders.find((name) => name !== nodes[0].name));
  const clients = nodes.filter((node) => node !== victim).map((node) => connect([node]));

  const state = { over: false, losses: 0 };
  const wins = streams.map(() => []);
  const tails = await Promise.all(streams.map((stream, n) => follow(clients[n % clients.length], stream)));
  const writers = Promise.all([
    ...streams.flatMap((stream, n) =>
      clients.map((client, c) => race(client, stream, Object.values(METHODS)[c % 2], wins[n], state)),
    ),
    ...range(0, 8).map((n) => pipeline(clients[0], `race/pipelined/${n}`, state)),
  ]);
  const progress = (what) => {
    const goals = wins.map((won) => won.length + 10);
    return Promise.race([writers, eventually(what, () => wins.every((won, n) => won.length >= goals[n]))]);
  };

  await progress("they write at factor 1");
  const wave = await http(nodes[0], "/v1/waves", { prefix: "race/", factor: 3 });
  await eventually("the wave ends", async () => (await http(nodes[0], `/v1/waves/${wave.id}`)).state === "done");
  await progress("they write at factor 3");

  // A client with two seeds starts on the one that is alive, and so on the node that is about to die.
  const stranded = connect([victim, { grpc: "127.0.0.1:1" }]);
  const cutOff = await follow(stranded, streams[0]);
  assert.ok((await Promise.all(streams.map(leaderOf))).includes(victim.name));
  process.kill(victim.pid, "SIGKILL");
  await progress("they write after the death");
  state.over = true;
  await writers;

  assert.ok(state.losses > 0, "the writers did race");
  const rejoined = connect(nodes);
  for (const [n, stream] of streams.entries()) {
    assert.deepEqual((await read(rejoined, stream)).map((event) => event.id), wins[n]);
    await eventually("the tail is complete", () => tails[n].events.length >= wins[n].length || tails[n].errors.length);
    assert.deepEqual([tails[n].errors, tails[n].events.map((event) => event.id)], [[], wins[n]]);
  }

  // It is told, and carries on elsewhere from the last event that it had.
  await eventually("the dead node's subscriber is told", () => cutOff.errors.length);
  const resumed = await follow(rejoined, streams[0], { fromRevision: cutOff.events.at(-1)?.revision });
  await eventually("it has resumed", () => resumed.caughtUp.length);
  assert.deepEqual(revisions([...cutOff.events, ...resumed.events]), range(0, wins[0].length));
  await Promise.all([first, stranded, rejoined, ...clients].map((client) => client.dispose()));
});
