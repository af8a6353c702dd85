import assert from "node:assert/strict";
import { after, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import * as kurrent from "@kurrent/kurrentdb-client";
import { METHODS, connect, eventually, follow, gauge, http, nodes, numbered, range, read, revisions } from "./cluster.js";

const { BACKWARDS, END, NO_STREAM, START, STREAM_EXISTS, binaryEvent, jsonEvent } = kurrent;
const clients = nodes.map((node) => connect([node]));
const [client] = clients;
after(() => Promise.all(clients.map((each) => each.dispose())));

const big = (bytes) => binaryEvent({ type: "big", data: new Uint8Array(bytes).fill(7) });

for (const [method, by] of Object.entries(METHODS)) {
  test(`${method}: an event comes back as it was written, from every node`, async () => {
    const stream = `${method}/grüße`;
    const json = jsonEvent({ type: "posted", data: { text: "héllo" }, metadata: { by: "ann" } });
    const binary = binaryEvent({ type: "picture", data: Uint8Array.of(0, 255, 1) });
    const before = Date.now();
    assert.equal((await client.appendToStream(stream, [json, binary], by)).nextExpectedRevision, 1n);

    for (const reader of clients) {
      const [first, second, ...more] = await read(reader, stream);
      assert.deepEqual(
        [first.streamId, first.id, first.revision, first.type, first.isJson, first.data, first.metadata],
        [stream, json.id, 0n, "posted", true, { text: "héllo" }, { by: "ann" }],
      );
      assert.deepEqual([second.id, second.isJson, [...second.data], more], [binary.id, false, [0, 255, 1], []]);
      assert.ok(Math.abs(first.created - before) < 600_000, `created ${first.created}`);
    }
    const [native] = (await http(nodes[1], `/v1/streams/${encodeURIComponent(stream)}/events`)).events;
    assert.deepEqual([native.position, native.id, native.data], [0, json.id, { text: "héllo" }]);
  });

  test(`${method}: the expected revision is that of the last event`, async () => {
    const stream = `${method}/expected`;
    const append = (streamState, events = numbered(0, 1)) => client.appendToStream(stream, events, { ...by, streamState });
    const conflict = (expectedState, actualState) =>
      assert.rejects(append(expectedState), { type: "wrong-expected-version", expectedState, actualState });

    await conflict(STREAM_EXISTS, NO_STREAM);
    await conflict(0n, NO_STREAM);
    assert.equal((await append(NO_STREAM)).nextExpectedRevision, 0n);
    await conflict(NO_STREAM, 0n);
    await conflict(1n, 0n);
    assert.equal((await append(0n, numbered(1, 3))).nextExpectedRevision, 2n);
    await conflict(0n, 2n);
    assert.equal((await append(STREAM_EXISTS)).nextExpectedRevision, 3n);
    assert.equal((await append(3n, [])).nextExpectedRevision, 3n);
    await assert.rejects(append(2n, []), { type: "wrong-expected-version" });
    assert.deepEqual(revisions(await read(client, stream)), [0, 1, 2, 3]);
  });

  test(`${method}: a retry, even through another node, is stored once and gets the first answer`, async () => {
    const stream = `${method}/retry`;
    const events = numbered(0, 2);
    await client.appendToStream(stream, events, { ...by, streamState: NO_STREAM });
    await client.appendToStream(stream, numbered(2, 3), by);
    for (const streamState of [NO_STREAM, "any"]) {
      assert.equal((await clients[1].appendToStream(stream, events, { ...by, streamState })).nextExpectedRevision, 1n);
    }
    assert.equal((await read(client, stream)).length, 3);
  });

  test(`${method}: an append in several parts is stored whole, and a bad one not at all`, async () => {
    const stream = `${method}/large`;
    const append = (events, name = stream) => client.appendToStream(name, events, { ...by, batchAppendSize: 1 << 20 });
    await append(range(0, 5).map(() => big(700_000)));
    const tooLarge = { type: "maximum-append-size-exceeded", maxAppendSize: 4 << 20 };
    await assert.rejects(append(range(0, 7).map(() => big(700_000))), tooLarge);
    await assert.rejects(append([big(1), big((1 << 20) + 1)]), tooLarge);
    await assert.rejects(append([big(1), { ...big(1), id: "1-2-3-4-5" }]), /must be a UUID/);
    await assert.rejects(append([big(1)], "x".repeat(256)), /1 to 255 bytes/);
    await assert.rejects(append([big(1)], "$ce-chat"), /subset/);
    await append([big(1)]);
    assert.deepEqual((await read(client, stream)).map((event) => event.data.length), [...Array(5).fill(700_000), 1]);
  });
}

test("appends that are not waited for are stored in the order they were sent", async () => {
  await Promise.all(
    range(0, 200).map((n) =>
      client.appendToStream("pipelined", numbered(n, n + 1), { streamState: n ? BigInt(n - 1) : NO_STREAM }),
    ),
  );
  assert.deepEqual((await read(client, "pipelined")).map((event) => event.data.n), range(0, 200));
});

test("appends that travel to the leader together are each judged as if they were alone", async () => {
  const events = numbered(0, 300);
  const send = (n, streamState) =>
    client.appendToStream("grouped", events[n], { streamState }).then(
      (result) => Number(result.nextExpectedRevision),
      (error) => error.type,
    );
  assert.deepEqual(await Promise.all(range(0, 100).map((n) => send(n))), range(0, 100));

  const retries = [50, 51, 52, 7, 99];
  assert.deepEqual(await Promise.all(retries.map((n) => send(n))), retries, "retries of parts of a group");
  const mixed = [100, 101, 101, 30, 102, 31, 103];
  assert.deepEqual(await Promise.all(mixed.map((n) => send(n))), mixed, "retries among new appends");
  const stale = "wrong-expected-version";
  assert.deepEqual(
    await Promise.all([send(104), send(200, 5n), send(105), send(106, 105n), send(201, 105n), send(107, 106n)]),
    [104, stale, 105, 106, stale, 107],
  );
  assert.deepEqual((await read(client, "grouped")).map((event) => event.data.n), range(0, 108));
});

test("a client that sends more than a node will hold is held back, not refused", async () => {
  await Promise.all(range(0, 80).map((n) => client.appendToStream(`flood/${n % 4}`, big(1_000_000))));
  assert.deepEqual(revisions(await read(client, "flood/3")), range(0, 20));
});

test("reads start where they are told to, in either direction, and span pages", async () => {
  await client.appendToStream("long", numbered(0, 2500));
  const got = async (options) => revisions(await read(clients[2], "long", options));
  assert.deepEqual(await got(), range(0, 2500));
  assert.deepEqual(await got({ fromRevision: 990n, maxCount: 1020 }), range(990, 2010));
  assert.deepEqual(await got({ fromRevision: 2500n }), []);
  assert.deepEqual(await got({ direction: BACKWARDS, fromRevision: END }), range(0, 2500).reverse());
  assert.deepEqual(await got({ direction: BACKWARDS, fromRevision: 7n, maxCount: 2 }), [7, 6]);
  assert.deepEqual(await got({ direction: BACKWARDS, fromRevision: 2n ** 64n - 1n, maxCount: 1 }), [2499]);
  assert.deepEqual(await got({ direction: BACKWARDS, fromRevision: 0n }), [0]);
  await assert.rejects(read(client, "never written"), { type: "stream-not-found" });
});

test("a subscription starts after its revision, and says once that it has caught up", async () => {
  const early = await follow(client, "followed");
  await eventually("an empty stream is caught up with", () => early.caughtUp.length);
  await assert.rejects(read(client, "followed"), { type: "stream-not-found" });
  await client.appendToStream("followed", numbered(0, 1500), { streamState: NO_STREAM });
  const all = await follow(clients[1], "followed", { fromRevision: START });
  const rest = await follow(clients[2], "followed", { fromRevision: 1497n });
  const live = await follow(client, "followed", { fromRevision: END });
  await eventually("all have caught up", () => [all, rest, live].every((each) => each.caughtUp.length));
  await client.appendToStream("followed", numbered(1500, 1501));

  for (const [heard, from, caughtUp] of [[early, 0, undefined], [all, 0, 1499n], [rest, 1498, 1499n], [live, 1500, 1499n]]) {
    await eventually("the last event comes", () => heard.events.at(-1)?.revision === 1500n);
    assert.deepEqual([revisions(heard.events), heard.caughtUp, heard.errors], [range(from, 1501), [caughtUp], []]);
    await heard.stop();
  }
});

test("a thousand subscriptions share a connection, and leave nothing behind when they are cancelled", async () => {
  const many = await Promise.all(range(0, 1000).map(() => follow(clients[3], "crowd")));
  const stays = await follow(clients[3], "crowd");
  await Promise.all(many.map((each) => each.stop()));
  await client.appendToStream("crowd", numbered(0, 1));
  await eventually("the one that stayed is served", () => stays.events.length);
  await stays.stop();
  await eventually("no call is open", async () => (await gauge(nodes[3], "grpc_calls")) === 0);
  assert.equal(await gauge(nodes[3], "grpc_held_bytes"), 0);
});

test("keep-alive pings are allowed, at fifty times the usual rate", async () => {
  const pinging = connect([nodes[0]], "&keepAliveInterval=200");
  const heard = await follow(pinging, "quiet");
  await sleep(2_000);
  await client.appendToStream("quiet", numbered(0, 1));
  await eventually("the event comes", () => heard.events.length + heard.errors.length);
  assert.deepEqual(heard.errors, []);
  await pinging.dispose();
});

test("a subscription from beyond the end catches up at no revision", async () => {
  await client.appendToStream("ahead", numbered(0, 1));
  for (const stream of ["ahead", "$$ahead"]) {
    const heard = await follow(client, stream, { fromRevision: 7n });
    await eventually("it has caught up", () => heard.caughtUp.length);
    assert.ok(!heard.caughtUp[0], stream);
    await heard.stop();
  }
});

test("an append in parts keeps its place, though more waits behind it than a caller may have unanswered", async () => {
  await client.appendToStream("in-parts", numbered(0, 1));
  const append = (events) => client.appendToStream("in-parts", range(0, events).map(() => big(900_000)), { deadline: 50_000 });

  const answers = await Promise.all([4, 1, 1, 1, 1, 1, 1].map(append));

  assert.deepEqual(answers.map((answer) => Number(answer.nextExpectedRevision)), range(4, 11));
});

test("a client finds a node by gossip, whatever it prefers", async () => {
  for (const preference of ["leader", "follower", "random"]) {
    const gossiping = connect([{ grpc: "127.0.0.1:1" }, nodes[1]], `&nodePreference=${preference}`);
    await gossiping.appendToStream(`gossip/${preference}`, numbered(0, 1), { requiresLeader: true });
    assert.equal((await read(gossiping, `gossip/${preference}`, { requiresLeader: true })).length, 1);
    await gossiping.dispose();
  }
});

test("what is not served says so, and costs the client nothing else", async () => {
  const heard = await follow(client, "bystander");
  const unimplemented = (error) => /UNIMPLEMENTED.*subset/.test(error.message);
  const settings = kurrent.persistentSubscriptionToStreamSettingsFromDefaults();
  await assert.rejects(new Promise((_, reject) => client.subscribeToAll().on("error", reject)), unimplemented);
  await assert.rejects(client.readAll().next(), /unsupported/);
  await assert.rejects(client.listProjections(), unimplemented);
  await assert.rejects(client.createPersistentSubscriptionToStream("bystander", "group", settings), unimplemented);
  await assert.rejects(client.multiStreamAppend([]), { type: "unsupported" });
  await client.appendToStream("bystander", numbered(0, 1));
  await eventually("the subscription is still served", () => heard.events.length);
});

test("an append that cannot be read fails alone in its BatchAppend", async () => {
  const good = (n) => client.appendToStream(`beside-bad/${n}`, numbered(0, 1));
  const halfAnEmoji = jsonEvent({ type: "reacted 😀".slice(0, 9), data: {} });
  const outcomes = await Promise.allSettled([
    good(0),
    client.appendToStream("beside-bad/type", halfAnEmoji),
    good(1),
    client.appendToStream("n".repeat(40_000), numbered(0, 1)),
    good(2),
  ]);
  assert.deepEqual(
    outcomes.map(({ status }) => status),
    ["fulfilled", "rejected", "fulfilled", "rejected", "fulfilled"],
  );
});
