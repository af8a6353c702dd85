// A stream that is down, a reader that has stalled or a large upload must not fail the client's other calls.
import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { once } from "node:events";
import { test, type TestContext } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { type ClientOptions, Streamlift } from "@streamlift/client";
import { eventually, fakeNode, positions, range, take } from "./helpers.js";
import { StandIn } from "./stand-in.js";

async function setUp(context: TestContext, options: Partial<ClientOptions> = {}) {
  const node = await StandIn.start();
  node.reaches = (stream) => !stream.startsWith("down");
  const client = new Streamlift({ nodes: [node.address], ...options });
  context.after(() => client.close());
  return { node, client };
}

const ignore = () => undefined;

for (const [what, streamOf] of Object.entries({ "one stream": () => "down", streams: (i: number) => `down${i}` })) {
  test(`a call does not wait for all the reads of ${what} that cannot be served`, async (context) => {
    const { client } = await setUp(context, { maxRequests: 16 });
    for (let count = 0; count < 20; count++) await client.read("up");
    // In the order of their arrival they would take 45 s.
    for (const index of range(400)) client.read(streamOf(index), { deadlineMillis: 90_000 }).catch(ignore);
    await client.append("up", [{ data: 1 }], { deadlineMillis: 30_000 });
  });
}

test("batches that wait for streams that are down leave room for other calls", async (context) => {
  const { node, client } = await setUp(context, { maxRequests: 8 });
  let held = 0;
  node.onRequest = (body) => (body.includes("data") ? new Promise(() => held++) : Promise.resolve());
  for (const index of range(12)) {
    client.append(`down${index}`, [{ data: 1 }]).catch(ignore);
    await sleep(5);
  }
  await client.read("up");
  assert.ok(held <= 3, `${held} requests were held`);
});

test("a patient tail keeps its program running while it has no connection", { timeout: 60_000 }, async (context) => {
  const node = await StandIn.start();
  const program = `
    const { Streamlift } = await import(${JSON.stringify(import.meta.resolve("@streamlift/client"))});
    const client = new Streamlift({ nodes: [${JSON.stringify(node.address)}], tailPatienceMillis: Infinity });
    for await (const item of await client.follow("s")) process.exit(item.kind === "event" ? 42 : 1);`;
  const child = spawn(process.execPath, ["--input-type=module", "--eval", program]);
  context.after(() => child.kill());
  const exit = once(child, "exit");
  await eventually("the tail is open", () => node.isFollowed("s"));

  const failed = { key: node.added[0]?.key, error: "refused", message: "the stream is out of reach" };
  for (const set of node.sets.values()) set.end(`event: failed\ndata: ${JSON.stringify(failed)}\n\n`);
  const delivering = setInterval(() => node.added.length > 1 && node.deliver("s", [0], ""), 20);
  context.after(() => clearInterval(delivering));

  assert.deepEqual(await exit, [42, null]);
});

test("a call that waits for its turn ends at its deadline", async (context) => {
  const { node, client } = await setUp(context, { maxRequests: 1 });
  let requests = 0;
  node.onRequest = () => new Promise(() => requests++);
  client.truncate("s", 1).catch(ignore);
  await eventually("the slot is taken", () => requests === 1);
  const soon = { deadlineMillis: 50 };
  const late = sleep(9_000, "late", { ref: false });
  const calls = [client.read("a", soon), client.append("b", [{ data: 1 }], soon), client.erase("c", [0], soon)];
  const ended = Promise.all(calls.map((call) => assert.rejects(call, { code: "refused" })));
  assert.notEqual(await Promise.race([ended, late]), "late");
});

test("an answer that trickles ends at the deadline", { timeout: 30_000 }, async (context) => {
  const node = await fakeNode((response) => {
    const trickle = setInterval(() => response.write(" "), 20);
    context.after(() => clearInterval(trickle));
  });
  await assert.rejects(new Streamlift({ nodes: [node] }).read("s", { deadlineMillis: 500 }), { code: "refused" });
});

test("large appends go a few at a time until the link has shown that it takes more, and small ones pass them", async (context) => {
  const { node, client } = await setUp(context);
  const held: (() => void)[] = [];
  node.onRequest = (body) => (body.length > 1_000 ? new Promise((resolve) => held.push(resolve)) : Promise.resolve());
  const large = range(20).map((index) => client.append(`file${index}`, [{ data: "x".repeat(900_000) }]));
  await eventually("the first have arrived", () => held.length >= 2);
  await client.append("small", [{ data: 1 }]);
  await sleep(300);
  assert.equal(held.length, 2);
  node.onRequest = undefined;
  for (const answer of held) answer();
  await Promise.all(large);
});

const MEBIBYTE = "x".repeat(1 << 20);

test("stalled tails give memory back, and neither they nor a fast one miss anything", async (context) => {
  const { node, client } = await setUp(context);
  const streams = range(12).map((index) => `stalled${index}`);
  const stalled = await Promise.all(streams.map((stream) => client.follow(stream)));
  const fast = await client.follow("fast");
  for (const stream of streams) node.deliver(stream, range(9), MEBIBYTE);
  await eventually("all have paused", () => !streams.some((stream) => node.isFollowed(stream)));

  node.deliver("fast", range(50), "small");
  assert.deepEqual(positions(await take(fast, 50)), range(50));
  assert.equal(node.added.filter(({ stream }) => stream === "fast").length, 1, "it has not been paused");

  const taking = Promise.all(stalled.map((tail) => take(tail, 9)));
  await eventually("all go on", () => streams.every((stream) => node.isFollowed(stream)));
  const resumed = node.added.slice(-streams.length).map(({ stream, after }) => ({ stream, next: Number(after) + 1 }));
  assert.ok(resumed.reduce((kept, { next }) => kept + next, 0) <= 64, "they had kept 64 MiB at most");
  for (const { stream, next } of resumed) node.deliver(stream, range(9).slice(next), "small");
  for (const events of await taking) assert.deepEqual(positions(events), range(9));
});

test("an event that many tails hold counts once", async (context) => {
  const { node, client } = await setUp(context);
  const tails = await Promise.all(range(100).map(() => client.follow("s", { after: "0" })));
  await client.follow("after the drops");
  node.deliver("s", [1, 2], MEBIBYTE);
  await sleep(300);
  for (const tail of tails) assert.deepEqual(positions(await take(tail, 2)), [1, 2]);
  assert.equal(node.added.length, 101);
});
