// What no stock client would send, over bare HTTP/2.
import assert from "node:assert/strict";
import { once } from "node:events";
import http2 from "node:http2";
import { after, test } from "node:test";
import { binaryEvent } from "@kurrent/kurrentdb-client";
import { connect, eventually, gauge, http, nodes, numbered, range, read } from "./cluster.js";

const [node] = nodes;
const client = connect([node]);
const session = http2.connect(`http://${node.grpc}`, { maxSessionMemory: 500 });
after(() => Promise.all([session.destroy(), client.dispose()]));

function open(method, headers = {}) {
  const path = `/event_store.client.streams.Streams/${method}`;
  return session.request({ ":method": "POST", ":path": path, "content-type": "application/grpc", ...headers });
}

function frame(message, length = message.length, compressed = 0) {
  const prefix = Buffer.of(compressed, 0, 0, 0, 0);
  prefix.writeUInt32BE(length, 1);
  return Buffer.concat([prefix, Buffer.from(message)]);
}

const field = (number, ...content) => [(number << 3) | 2, content.flat().length, ...content.flat()];
const name = (stream) => field(1, field(3, [...Buffer.from(stream)]));

async function answerTo(method, body, headers) {
  const [answer] = await once(open(method, headers).end(body).resume(), "response");
  return answer;
}

/** Returns a count of the calls that have been evicted. One that has had only headers is told so by its status, and any other by a reset. */
function countEvictions(calls) {
  const told = new Set();
  for (const call of calls) {
    call.on("trailers", (trailers) => {
      if (trailers["grpc-status"] === "8" && trailers["grpc-message"].includes("evicted")) told.add(call);
    });
  }
  return () => calls.filter((call) => told.has(call) || call.rstCode === http2.constants.NGHTTP2_ENHANCE_YOUR_CALM).length;
}

/** Returns how many of the calls have had each status or reset, which says why too few were evicted. */
function tallyOutcomes(calls) {
  const statuses = new Map();
  for (const call of calls) {
    const note = (headers) => statuses.set(call, `status ${headers["grpc-status"]}: ${headers["grpc-message"]}`);
    call.on("response", note).on("trailers", note);
  }
  const outcome = (call) => `reset ${call.rstCode}, ${statuses.get(call)}`;
  return () => calls.map(outcome).reduce((tally, key) => tally.set(key, (tally.get(key) ?? 0) + 1), new Map());
}

test("what cannot be understood is answered with a status, and the connection goes on", async () => {
  const status = async (...call) => Number((await answerTo(...call))["grpc-status"]);
  const [INVALID_ARGUMENT, RESOURCE_EXHAUSTED, UNIMPLEMENTED] = [3, 8, 12];
  assert.equal(await status("Read", frame([0xff, 0xff, 0xff])), INVALID_ARGUMENT);
  assert.equal(await status("Read", frame([])), INVALID_ARGUMENT);
  assert.equal(await status("Read", Buffer.of()), INVALID_ARGUMENT);
  assert.equal(await status("Read", frame([]), { "grpc-timeout": "soon" }), INVALID_ARGUMENT);
  assert.equal(await status("Read", frame([], 2 ** 32 - 1)), RESOURCE_EXHAUSTED);
  assert.equal(await status("Read", frame([], 0, 1)), UNIMPLEMENTED);
  assert.equal(await status("Append", frame(field(2))), INVALID_ARGUMENT);
  assert.equal((await answerTo("Read", "{}", { "content-type": "application/json" }))[":status"], 415);
});

test("an append that is cut short stores nothing", async () => {
  const target = frame(field(1, name("cut"), field(4)));
  const event = frame(field(2, field(1, field(1, [8, 1]))));
  const cut = Buffer.concat([target, event, event.subarray(0, 7)]);
  assert.equal((await answerTo("Append", cut))["grpc-status"], "3");
  await assert.rejects(read(client, "cut"), { type: "stream-not-found" });
  await answerTo("Append", Buffer.concat([target, event]));
  assert.equal((await read(client, "cut")).length, 1);
});

test("callers that never finish a message, or never read one, are cut off before they crowd others out", async () => {
  // Readers of one stream would share one copy of its event, and crowd nobody out.
  const heavy = range(0, 90).map((n) => `heavy-${n}`);
  for (const stream of heavy) {
    await client.appendToStream(stream, binaryEvent({ type: "big", data: new Uint8Array(1_000_000) }));
  }
  const subscribe = (stream) => frame(field(1, field(1, name(stream), field(3)), field(6)));
  const unfinished = () => {
    const call = open("Append");
    call.write(frame(Buffer.alloc(12 << 20), 16 << 20));
    return call;
  };
  const stalls = {
    writers: () => range(0, 8).map(unfinished),
    readers: () => heavy.map((stream) => open("Read").end(subscribe(stream))),
  };
  for (const [who, stall] of Object.entries(stalls)) {
    const calls = stall().map((call) => call.on("error", () => {}));
    const cutOff = countEvictions(calls);
    await eventually(`some ${who} are cut off`, () => cutOff() > 0);
    assert.ok((await gauge(node, "grpc_held_bytes")) <= 64 << 20);
    await client.appendToStream("served", numbered(0, 1));
    assert.equal((await read(client, heavy[0])).length, 1);
    calls.forEach((call) => call.close(http2.constants.NGHTTP2_CANCEL));
    await eventually("their memory is given back", async () => (await gauge(node, "grpc_held_bytes")) === 0);
  }
});

test("readers that ask for more than the heap all at once harm only themselves", async () => {
  const events = range(0, 1000).map(() => binaryEvent({ type: "small", data: new Uint8Array(1000) }));
  await client.appendToStream("wide", events);
  const [readAll, subscribe] = [[5 << 3, 0xe8, 0x07], field(6)];
  // Subscriptions from one revision would share their events, and so not ask for much.
  const revision = (n) => [2 << 3, 0x80 | (n % 512 & 0x7f), (n % 512) >> 7];
  for (const [extent, from] of [[readAll, () => field(3)], [subscribe, revision]]) {
    const request = (n) => frame(field(1, field(1, name("wide"), from(n)), extent));
    const calls = range(0, 5000).map((n) => open("Read").end(request(n)));
    calls.forEach((call) => call.on("error", () => {}));
    const cutOff = countEvictions(calls);
    const outcomes = tallyOutcomes(calls);
    await eventually("most are cut off", () => cutOff() > calls.length / 2).finally(() => console.log(outcomes()));
    calls.forEach((call) => call.close(http2.constants.NGHTTP2_CANCEL));
    await eventually("their memory is given back", async () => (await gauge(node, "grpc_held_bytes")) === 0);
    assert.equal((await read(client, "wide")).length, events.length);
  }
});

test("a slow read that a truncation overtakes ends there, and shows no gap", async () => {
  for (const letter of "abcdefgh") {
    await client.appendToStream("overtaken", binaryEvent({ type: "big", data: Buffer.alloc(1_000_000, letter) }));
  }
  const call = open("Read").end(frame(field(1, field(1, name("overtaken"), field(3)), [5 << 3, 100])));
  await once(call, "response");
  await http(node, "/v1/streams/overtaken/truncate", { before: 7 });
  const shown = Buffer.concat(await call.toArray());
  assert.ok(shown.includes("a".repeat(100)));
  assert.ok(!shown.includes("h".repeat(100)));
});
