import assert from "node:assert/strict";
import { after, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { BACKWARDS, END, NO_STREAM, STREAM_EXISTS, jsonEvent } from "@kurrent/kurrentdb-client";
import { METHODS, connect, eventually, follow, http, nodes, numbered, range, read, revisions } from "./cluster.js";

const client = connect([nodes[0]]);
const other = connect([nodes[1]]);
after(() => Promise.all([client.dispose(), other.dispose()]));

const kept = async (stream, options) => revisions(await read(other, stream, options));
const CONFLICT = { type: "wrong-expected-version" };

test("a deleted stream is not found, and can be written again at the next revision", async () => {
  await client.appendToStream("soft", numbered(0, 3));
  await assert.rejects(client.deleteStream("soft", { expectedRevision: 1n }), { ...CONFLICT, actualState: 2n });
  await assert.rejects(client.deleteStream("soft", { expectedRevision: NO_STREAM }), CONFLICT);
  assert.deepEqual(await kept("soft"), [0, 1, 2]);

  await client.deleteStream("soft", { expectedRevision: 2n });

  await assert.rejects(kept("soft"), { type: "stream-not-found" });
  await assert.rejects(client.appendToStream("soft", numbered(3, 4), { streamState: STREAM_EXISTS }), CONFLICT);
  const heard = await follow(other, "soft");
  const racers = await Promise.allSettled(
    range(0, 6).map((n) => [client, other][n % 2].appendToStream("soft", numbered(3, 4), { streamState: NO_STREAM })),
  );
  assert.deepEqual(racers.flatMap(({ value }) => value?.nextExpectedRevision ?? []), [3n]);
  assert.deepEqual(await kept("soft"), [3]);
  await eventually("the subscriber hears of it", () => heard.events.length && heard.caughtUp.length);
  assert.deepEqual(revisions(heard.events), [3]);
});

test("writers that expect a stream to exist do not fail each other, and none brings a deleted stream back", async () => {
  const EXISTS = { streamState: STREAM_EXISTS };
  for (const round of range(0, 10)) {
    const stream = `raced-${round}`;
    await client.appendToStream(stream, numbered(0, 1));
    await Promise.all(range(0, 6).map((n) => [client, other][n % 2].appendToStream(stream, numbered(0, 1), EXISTS)));
    let deleted = false;
    const writeUntilRefused = async (n) => {
      for (let last = false; !last; ) {
        last = deleted;
        await [client, other][n % 2].appendToStream(stream, numbered(0, 1), { ...EXISTS, ...METHODS.Append });
      }
    };
    const writers = Promise.all(range(0, 6).map((n) => assert.rejects(writeUntilRefused(n), CONFLICT)));

    await client.deleteStream(stream).finally(() => (deleted = true));

    await writers;
    await assert.rejects(kept(stream), { type: "stream-not-found" });
  }
});

test("an append that expected the stream to exist gets its first answer when it is retried after a deletion", async () => {
  await client.appendToStream("retried", numbered(0, 1));
  const events = numbered(1, 2);
  const append = async () => (await client.appendToStream("retried", events, { streamState: STREAM_EXISTS })).nextExpectedRevision;
  assert.equal(await append(), 1n);
  await client.deleteStream("retried");
  assert.equal(await append(), 1n);
  await assert.rejects(kept("retried"), { type: "stream-not-found" });
});

test("a retry that overlaps its first attempt to write a deleted stream again is not told of a conflict with itself", async () => {
  await client.appendToStream("again", numbered(0, 1));
  for (const round of range(1, 31)) {
    await client.deleteStream("again");
    const events = numbered(0, 1);
    const attempt = async (n) => {
      await sleep(n);
      const options = { streamState: NO_STREAM, ...METHODS.Append };
      return (await [client, other][n % 2].appendToStream("again", events, options)).nextExpectedRevision;
    };

    assert.deepEqual(await Promise.all(range(0, 12).map(attempt)), Array(12).fill(BigInt(round)));
  }
});

test("a tombstoned stream says so to everything, and its metadata goes with it", async () => {
  const DELETED = { type: "stream-deleted", streamName: "hard" };
  await client.appendToStream("hard", numbered(0, 2));
  await client.setStreamMetadata("hard", { owner: "ann" });
  const heard = await follow(other, "hard");
  const ofMetadata = await follow(other, "$$hard");
  await assert.rejects(client.tombstoneStream("hard", { expectedRevision: 0n }), CONFLICT);

  await client.tombstoneStream("hard", { expectedRevision: 1n });

  await assert.rejects(kept("hard"), DELETED);
  for (const by of Object.values(METHODS)) await assert.rejects(client.appendToStream("hard", numbered(2, 3), by), DELETED);
  await assert.rejects(client.deleteStream("hard"), DELETED);
  await assert.rejects(client.tombstoneStream("hard"), DELETED);
  await assert.rejects(client.setStreamMetadata("hard", {}), { type: "stream-deleted" });
  await assert.rejects(follow(client, "hard"), DELETED);
  assert.equal((await client.getStreamMetadata("hard")).metadata, undefined);
  await eventually("the subscription ends", () => heard.errors.length);
  assert.equal(heard.errors[0].type, "stream-deleted");
  await eventually("the subscription to its metadata ends", () => ofMetadata.errors.length);
  assert.equal(ofMetadata.errors[0].type, "stream-deleted");
});

test("sets that race are each made once, and the limits in force are those of the last", async () => {
  await client.appendToStream("raced", numbered(0, 1));
  const racers = await Promise.all(
    range(1, 20).map((n) => [client, other][n % 2].setStreamMetadata("raced", { maxCount: n }, METHODS.Append)),
  );

  const given = racers.map((racer) => Number(racer.nextExpectedRevision));
  assert.deepEqual(new Set(given), new Set(range(0, 19)));
  const last = given.indexOf(18) + 1;
  assert.deepEqual((await other.getStreamMetadata("raced")).metadata, { maxCount: last });
  assert.equal((await http(nodes[2], "/v1/streams/raced/retention")).max_count, last);
});

test("a retry of a set does not undo what another API has done since", async () => {
  await client.appendToStream("lifted", numbered(0, 1));
  const set = jsonEvent({ type: "$metadata", data: { $maxCount: 1 } });
  await client.appendToStream("$$lifted", set);
  const limits = "/v1/streams/lifted/retention";
  const body = JSON.stringify({ expected_epoch: (await http(nodes[2], limits)).epoch });
  assert.equal((await fetch(nodes[2].http + limits, { method: "PUT", body })).status, 200);
  await client.appendToStream("lifted", numbered(1, 3));

  assert.equal((await other.appendToStream("$$lifted", set)).nextExpectedRevision, 0n);

  assert.deepEqual(await kept("lifted"), [0, 1, 2]);
});

test("metadata goes with a stream that is deleted for good over HTTP", async () => {
  await client.appendToStream("personal", numbered(0, 1));
  await client.setStreamMetadata("personal", { owner: "alice" });

  const deletion = `${nodes[2].http}/v1/streams/personal?for_good=true&expected_position=1`;
  assert.equal((await fetch(deletion, { method: "DELETE" })).status, 200);

  assert.equal((await client.getStreamMetadata("personal")).metadata, undefined);
  assert.equal((await fetch(`${nodes[2].http}/v1/streams/personal$$/events`)).status, 404);
});

test("the longest name takes the largest metadata, and a byte more is refused", async () => {
  const name = "x".repeat(255);
  const text = "y".repeat(16_384 - '$metadata{"text":""}'.length);
  await client.setStreamMetadata(name, { text });

  await assert.rejects(client.setStreamMetadata(name, { text: `${text}y` }), /16384 bytes at most/);
  assert.deepEqual((await other.getStreamMetadata(name)).metadata, { text });
});

test("a subscriber hears the present metadata, and then what replaces it", async () => {
  await client.setStreamMetadata("watched", { n: 0 });
  const heard = await follow(other, "$$watched");
  await eventually("it has caught up", () => heard.caughtUp.length);

  await client.setStreamMetadata("watched", { n: 1 });

  await eventually("it hears the second", () => heard.events.length === 2);
  assert.deepEqual(revisions(heard.events), [0, 1]);
  await heard.stop();
});

test("a subscriber hears every revision, however soon it is replaced, and so does one that resumes", async () => {
  await client.setStreamMetadata("busy", { n: 0 });
  const heard = await follow(other, "$$busy");
  for (const n of range(1, 20)) await client.setStreamMetadata("busy", { n });
  const resumed = await follow(other, "$$busy", { fromRevision: 9n });

  for (const [each, first] of [[heard, 0], [resumed, 10]]) {
    await eventually("it hears the last", () => each.events.at(-1)?.revision === 19n);
    assert.deepEqual(revisions(each.events), range(first, 20));
    await each.stop();
  }
});

test("a get gives the revision and the limits that the next set must name", async () => {
  const limits = "/v1/streams/edited/retention";
  const body = JSON.stringify({ max_count: 5, expected_epoch: 1 });
  assert.equal((await fetch(nodes[2].http + limits, { method: "PUT", body })).status, 200);
  assert.deepEqual((await read(client, "$$edited")).map(({ data }) => data), [{ $maxCount: 5 }]);

  for (const n of range(0, 4)) {
    const { metadata, metastreamRevision: streamState } = await client.getStreamMetadata("edited");
    await client.setStreamMetadata("edited", { ...metadata, n }, { streamState });
    await assert.rejects(other.setStreamMetadata("edited", {}, { streamState }), CONFLICT);
  }

  assert.equal((await http(nodes[2], limits)).max_count, 5);
});

test("a set whose get found no metadata lifts no limit that has been set since", async () => {
  const limits = "/v1/streams/unseen/retention";
  await client.appendToStream("unseen", numbered(0, 1));
  assert.equal((await client.getStreamMetadata("unseen")).metadata, undefined);
  const body = JSON.stringify({ max_count: 5, expected_epoch: (await http(nodes[2], limits)).epoch });
  assert.equal((await fetch(nodes[2].http + limits, { method: "PUT", body })).status, 200);

  await assert.rejects(client.setStreamMetadata("unseen", { n: 1 }, { streamState: NO_STREAM }), CONFLICT);

  const { metadata, metastreamRevision: streamState } = await client.getStreamMetadata("unseen");
  assert.deepEqual(metadata, { maxCount: 5 });
  await client.setStreamMetadata("unseen", { maxCount: 7 }, { streamState });
  assert.equal((await http(nodes[2], limits)).max_count, 7);
});

test("a limit that is changed over HTTP makes a revision of the metadata", async () => {
  const limits = "/v1/streams/raised/retention";
  await client.setStreamMetadata("raised", { maxCount: 5, n: 1 });
  const body = JSON.stringify({ max_count: 100, expected_epoch: (await http(nodes[2], limits)).epoch });
  assert.equal((await fetch(nodes[2].http + limits, { method: "PUT", body })).status, 200);

  await assert.rejects(client.setStreamMetadata("raised", { maxCount: 5, n: 2 }, { streamState: 0n }), CONFLICT);

  const subscription = client.subscribeToStream("$$raised", { fromRevision: 0n });
  const { event } = await new Promise((resolve, reject) => subscription.once("data", resolve).once("error", reject));
  await subscription.unsubscribe();
  assert.deepEqual([event.revision, event.data], [1n, { $maxCount: 100, n: 1 }]);
});

test("metadata comes back as it was set, and its limits are in force when the call returns", async () => {
  assert.equal((await client.getStreamMetadata("limited")).metadata, undefined);
  const metadata = { maxCount: 3, cacheControl: 60, room: { topic: "tea" } };
  await client.setStreamMetadata("limited", metadata, { streamState: NO_STREAM });
  await assert.rejects(other.setStreamMetadata("limited", { maxCount: 1 }, { streamState: NO_STREAM }), CONFLICT);
  await client.appendToStream("limited", numbered(0, 10), { streamState: NO_STREAM });

  assert.deepEqual((await other.getStreamMetadata("limited")).metadata, metadata);
  assert.deepEqual(await kept("limited"), [7, 8, 9]);
  assert.deepEqual(await kept("limited", { direction: BACKWARDS, fromRevision: END }), [9, 8, 7]);
  assert.deepEqual(await kept("limited", { direction: BACKWARDS, fromRevision: 5n }), []);
  assert.equal((await http(nodes[2], "/v1/streams/limited/retention")).max_count, 3);

  await client.setStreamMetadata("limited", {});
  await client.appendToStream("limited", numbered(10, 12));
  assert.deepEqual(await kept("limited"), range(7, 12));
  await client.setStreamMetadata("limited", { truncateBefore: 10 });
  assert.deepEqual(await kept("limited"), [10, 11]);
  await client.setStreamMetadata("limited", { maxAge: 1 });
  await eventually("all expire", async () => (await kept("limited")).length === 0);
});

test("metadata that would not do what it says is refused", async () => {
  await client.appendToStream("careful", numbered(0, 2));
  const set = (metadata) => client.setStreamMetadata("careful", metadata);
  await assert.rejects(set({ acl: { readRoles: ["admins"] } }), /\$acl/);
  await assert.rejects(set({ maxCount: 0 }), /\$maxCount must be/);
  await assert.rejects(set({ truncateBefore: 3 }), /the stream ends at 2/);
  await assert.rejects(client.appendToStream("careful$$", numbered(0, 1)), /end in \$\$/);
  assert.equal((await client.getStreamMetadata("careful")).metadata, undefined);
  assert.deepEqual(await kept("careful"), [0, 1]);
});
