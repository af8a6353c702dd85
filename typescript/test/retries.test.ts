// What a call does after each kind of answer, against stand-ins for nodes.
import assert from "node:assert/strict";
import { once } from "node:events";
import type { ServerResponse } from "node:http";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { Worker } from "node:worker_threads";
import {
  type AppendOptions,
  type FeedItem,
  RateLimitedError,
  Streamlift,
  type StreamliftError,
  UnknownOutcomeError,
} from "@streamlift/client";
import { deadNode, eventually, fakeNode, PATIENCE_MILLIS, range } from "./helpers.js";

type Answer = (response: ServerResponse) => unknown;

const json =
  (status: number, body: object, headers = {}): Answer =>
  (response) =>
    response.writeHead(status, headers).end(JSON.stringify(body));
const stored = json(200, { first_position: 7, next_position: 8 });
const refused = json(503, { error: "refused" });
const deleted = json(410, { error: "deleted" });
const limited = (seconds: number) => json(429, { error: "rate_limited" }, { "retry-after": seconds });
const conflict = (next: number) => json(409, { error: "wrong_position", next_position: next });

const IN_DOUBT: Record<string, Answer> = {
  unknown: json(504, { error: "unknown" }),
  "a bug in the node": json(500, { error: "internal" }),
  "a broken connection": (response) => response.destroy(),
  "half an answer": (response) => response.writeHead(200).write("{", () => response.destroy()),
  silence: () => undefined,
  "a proxy's 502": (response) => response.writeHead(502).end("<html>"),
  "a proxy's 503": json(503, { error: "no healthy upstream" }),
};

/** The node gives these answers in turn, and then repeats the last. */
async function scripted(...answers: Answer[]) {
  const attempts: { body: string; at: number }[] = [];
  const node = await fakeNode((response, body) => {
    const count = attempts.push({ body, at: performance.now() });
    answers[Math.min(count, answers.length) - 1]?.(response);
  });
  const client = new Streamlift({ nodes: [node] });
  return { attempts, node, client, append: (options?: AppendOptions) => client.append("s", [{ data: 1 }], options) };
}

for (const [name, doubt] of Object.entries(IN_DOUBT)) {
  test(`after ${name} an append is repeated with the same ids, and no later error hides the doubt`, async () => {
    const mended = await scripted(doubt, stored);
    assert.deepEqual(await mended.append(), { firstPosition: 7, nextPosition: 8 });
    assert.equal(mended.attempts[1]?.body, mended.attempts[0]?.body);

    const failing = await scripted(doubt, refused, deleted);
    const error: unknown = await failing.append().catch((thrown: unknown) => thrown);
    assert.ok(error instanceof UnknownOutcomeError);
    assert.deepEqual(JSON.parse(failing.attempts[0]?.body ?? ""), { events: error.events });
  });
}

test("an append that was only ever refused, or never sent, is not in doubt", async () => {
  await assert.rejects((await scripted(refused, deleted)).append(), { code: "deleted" });
  await assert.rejects((await scripted(refused)).append({ deadlineMillis: 4_000 }), { code: "refused" });
  const client = new Streamlift({ nodes: [await deadNode()], deadlineMillis: 2_000 });
  await assert.rejects(client.append("s", [{ data: 1 }]), { code: "refused", message: /ECONNREFUSED/ });
});

test("a conflict ends the doubt only if the stream is past the expected position", async () => {
  const doubt = json(504, { error: "unknown" });
  const past = await scripted(doubt, conflict(6));
  await assert.rejects(past.append({ expectedPosition: 5 }), { code: "wrong_position", nextPosition: 6 });
  await assert.rejects((await scripted(doubt, conflict(4))).append({ expectedPosition: 5 }), { code: "unknown" });
});

test("erasures and deletions stay in doubt too, and reads never are", async () => {
  const doubt = json(504, { error: "unknown" });
  await assert.rejects((await scripted(doubt, deleted)).client.erase("s", [0]), { code: "unknown" });
  await assert.rejects((await scripted(doubt, deleted)).client.truncate("s", 0), { code: "unknown" });
  await assert.rejects((await scripted(doubt)).client.read("s", { deadlineMillis: 1_000 }), { code: "refused" });
});

test("heads ask again for the refused streams until the deadline, which then fail alone", async () => {
  const heads = (...all: object[]) => json(200, { heads: all });
  const [down, found] = [{ error: "refused" }, { first_position: 0, next_position: 1 }];
  const outage = heads({ stream: "a", ...down }, { stream: "b", ...down });
  const { client, attempts } = await scripted(
    outage,
    outage,
    heads({ stream: "a", ...found }, { stream: "b", ...down }),
    heads({ stream: "b", ...down }),
  );

  const [a, b] = await client.heads(["a", "b"], { deadlineMillis: 4_000 });

  assert.deepEqual([a, b?.error?.code], [{ stream: "a", firstPosition: 0, nextPosition: 1 }, "refused"]);
  assert.equal(attempts.at(-1)?.body, '{"streams":["b"]}');
});

test("no call is sent before Retry-After has passed", async () => {
  const { attempts, append } = await scripted(limited(1), stored);
  await append();
  assert.ok((attempts[1]?.at ?? 0) - (attempts[0]?.at ?? 0) >= 1_000);

  const long = await scripted(limited(600), stored);
  await assert.rejects(long.append(), (error) => error instanceof RateLimitedError && error.retryAfterMillis > 500_000);
  await assert.rejects(long.append(), { code: "rate_limited" });
  assert.equal(long.attempts.length, 1);
});

test("calls leave a node that does not answer, and stay away", async () => {
  const [silent, sound] = await Promise.all([scripted(() => undefined), scripted(stored)]);
  const client = new Streamlift({ nodes: [await deadNode(), silent.node, sound.node], inOrder: true });
  for (const data of range(3)) await client.append("s", [{ data }]);
  assert.deepEqual([silent.attempts.length, sound.attempts.length], [1, 3]);
});

test("an address that is no node's fails at once, unless another is one", async () => {
  const stranger = await scripted((response) => response.writeHead(404).end("<html>"));
  await assert.rejects(stranger.append(), { code: "misconfigured", message: /404, and not as a Streamlift node/ });
  await assert.rejects(stranger.client.follow("s"), { code: "misconfigured" });
  assert.equal(stranger.attempts.length, 2);
  const mixed = new Streamlift({ nodes: [stranger.node, (await scripted(stored)).node], inOrder: true });
  assert.equal((await mixed.append("s", [{ data: 1 }])).firstPosition, 7);
});

test("closing the client leaves a call that was sent in doubt, and one that waited not", async () => {
  const { attempts, node } = await scripted(() => undefined);
  const client = new Streamlift({ nodes: [node], maxRequests: 1 });
  const sent = assert.rejects(client.append("a", [{ data: 1 }]), { code: "unknown" });
  await eventually("the first is sent", () => attempts.length === 1);
  const waiting = assert.rejects(client.append("b", [{ data: 1 }]), { code: "closed" });
  client.close();
  await Promise.all([sent, waiting]);
  await assert.rejects(client.follow("s"), { code: "closed" });
});

test("a tail or a worker that finds no node says why", async () => {
  const client = new Streamlift({ nodes: [await deadNode()], deadlineMillis: 2_000 });
  const failure = { code: "refused", message: /ECONNREFUSED/ };
  await Promise.all([
    assert.rejects(client.follow("s"), failure),
    assert.rejects(client.joinGroup("g", {}, String), failure),
  ]);
});

/** A node that answers batches with these lines, and any single append as stored. */
async function batching(answer: Answer) {
  const paths: string[] = [];
  const node = await fakeNode((response, _, request) => {
    paths.push(request.url ?? "");
    (request.url === "/v1/batch" ? answer : stored)(response);
  });
  const client = new Streamlift({ nodes: [node] });
  const outcomeOf = (stream: string, given?: AppendOptions) =>
    client.append(stream, [{ data: 1 }], given).then(
      ({ firstPosition }) => firstPosition,
      (error: unknown) => (error as StreamliftError).code,
    );
  return { paths, outcomeOf };
}

const lines =
  (...all: object[]): Answer =>
  (response) =>
    response
      .writeHead(200, { "content-type": "application/x-ndjson" })
      .write(all.map((line) => `${JSON.stringify(line)}\n`).join(""));

test("each append of a batch ends alone, and one whose line does not come is in doubt", async () => {
  const { paths, outcomeOf } = await batching(
    lines({ index: 2, error: "deleted" }, { index: 0, first_position: 3 }, { index: 3, error: "refused" }),
  );
  const outcomes = [outcomeOf("a"), outcomeOf("b", { deadlineMillis: 2_000 }), outcomeOf("c"), outcomeOf("d")];
  assert.deepEqual(await Promise.all(outcomes), [3, "unknown", "deleted", 7]);
  assert.deepEqual(paths, ["/v1/batch", "/v1/streams/d/events"]);
});

test("the appends of a batch that is turned down as a whole go alone", async () => {
  const { outcomeOf } = await batching(json(400, { error: "malformed" }));
  assert.deepEqual(await Promise.all([outcomeOf("a"), outcomeOf("b")]), [7, 7]);
});

test("the retries of a stream that is down leave room for other calls", async () => {
  const asked = new Set<string>();
  const held: ServerResponse[] = [];
  const node = await fakeNode((response, _, { url = "" }) => {
    if (!url.includes("down")) json(200, { events: [] })(response);
    else if (asked.has(url)) held.push(response);
    else refused(response);
    asked.add(url);
  });
  const client = new Streamlift({ nodes: [node], maxRequests: 4 });
  const down = range(20).map((index) => client.read(`down${index}`).catch(() => undefined));
  await eventually("all are being retried", () => asked.size === 20 && held.length >= 2);
  await client.read("up");
  assert.equal(held.filter((response) => !response.destroyed).length, 2);
  client.close();
  await Promise.all(down);
});

test("the attempts at one erasure share a key, and another erasure has its own", async () => {
  const keys: unknown[] = [];
  const node = await fakeNode((response, _, request) => {
    const isLost = keys.push(request.headers["idempotency-key"]) === 1;
    return isLost ? response.destroy() : json(200, { position: 9 })(response);
  });
  const client = new Streamlift({ nodes: [node] });
  await client.erase("s", [0]);
  await client.erase("s", [0]);
  assert.equal(keys.length, 3);
  assert.equal(keys[1], keys[0]);
  assert.notEqual(keys[2], keys[0]);
});

test("a worker that reconnects names its group's incarnation, and ends if that group is gone", async () => {
  const named: unknown[] = [];
  const node = await fakeNode((response, _, request) => {
    named.push(request.headers["streamlift-incarnation"]);
    if (named.length > 1) deleted(response);
    else
      response
        .writeHead(200, { "content-type": "text/event-stream" })
        .end('event: worker\ndata: {"id":"1","incarnation":"77"}\n\n');
  });
  const worker = await new Streamlift({ nodes: [node] }).joinGroup("g", {}, String);
  await assert.rejects(worker.ended, { code: "deleted" });
  assert.deepEqual(named, [undefined, "77"]);
});

/** A node that sends a worker three items of as many streams, and then ends its next worker. */
async function feeding(acknowledged = json(200, { unacknowledged: 0 })) {
  const acknowledgements: string[] = [];
  let workers = 0;
  const node = await fakeNode((response, body, request) => {
    if (request.url?.endsWith("/ack")) {
      acknowledgements.push(body);
      acknowledged(response);
    } else if (++workers > 1) {
      deleted(response);
    } else {
      const items = range(3).map((i) => `event: deleted\nid: ${i + 1}\ndata: {"stream":"${i + 1}"}\n\n`);
      response
        .writeHead(200, { "content-type": "text/event-stream" })
        .write(`event: worker\ndata: {"id":"1","incarnation":"77"}\n\n${items.join("")}`);
    }
  });
  return { acknowledgements, client: new Streamlift({ nodes: [node] }) };
}

test("an acknowledgement that is over the limit waits for as long as the node asks", async () => {
  const times: number[] = [];
  const { client } = await feeding((response) => {
    times.push(performance.now());
    limited(1)(response);
  });
  const worker = await client.joinGroup("g", {}, String);
  await eventually("it is repeated", () => times.length > 1);
  client.close();
  await worker.ended.catch(String);
  const [first = 0, second = 0] = times;
  assert.ok(second - first >= 990, `it was repeated after ${second - first} ms`);
});

test("an acknowledgement is not given up for the time that handlers have kept the thread", async () => {
  let answer: (() => void) | undefined;
  const { acknowledgements, client } = await feeding((response) => {
    const acknowledge = () => void json(200, { unacknowledged: 0 })(response);
    if (answer) acknowledge();
    else answer = acknowledge;
  });
  const worker = await client.joinGroup("g", {}, String);
  await eventually("one is under way", () => answer !== undefined);
  Atomics.wait(new Int32Array(new SharedArrayBuffer(4)), 0, 0, 3_000);
  await sleep(200);
  answer?.();
  worker.close();
  await worker.ended;
  assert.equal(acknowledgements.filter((body) => body === acknowledgements[0]).length, 1);
});

test("a worker acknowledges the items that follow a slow one", async () => {
  const { acknowledgements, client } = await feeding();
  let finish!: () => void;
  const slow = new Promise<void>((resolve) => (finish = resolve));
  const worker = await client.joinGroup("g", {}, (item) =>
    "stream" in item && item.stream === "1" ? slow : undefined,
  );
  await eventually("they are acknowledged", () => acknowledgements.some((body) => /"through":0,"also":.*3/.test(body)));
  finish();
  worker.close();
  await worker.ended;
  assert.equal(acknowledgements.at(-1), '{"through":3}');
});

/** Sends each worker one item. It counts the acknowledgements of the second, if that has promised heartbeats. */
const NODE_IN_A_THREAD = `
  const { parentPort, workerData: beats } = require("node:worker_threads");
  const promised = [];
  const server = require("node:http").createServer((request, response) => {
    if (request.url.endsWith("/ack")) {
      if (request.url.includes("/2/") && promised[1] === "true") Atomics.add(beats, 0, 1), Atomics.notify(beats, 0);
      return response.end('{"unacknowledged":0}');
    }
    const id = promised.push(request.headers["streamlift-heartbeats"]);
    response.writeHead(200, { "content-type": "text/event-stream" });
    response.write('event: worker\\ndata: {"id":"' + id + '"}\\n\\nevent: deleted\\nid: 1\\ndata: {"stream":"s"}\\n\\n');
  });
  server.listen(0, "127.0.0.1", () => parentPort.postMessage(server.address().port));`;

test("once a handler has blocked the thread, its worker's heartbeats go on while it blocks again", async (context) => {
  const beats = new Int32Array(new SharedArrayBuffer(4));
  const node = new Worker(NODE_IN_A_THREAD, { eval: true, workerData: beats });
  context.after(() => node.terminate());
  const client = new Streamlift({ nodes: [`http://127.0.0.1:${String(await once(node, "message"))}`] });
  const now = performance.now.bind(performance);
  let items = 0;
  const worker = await client.joinGroup("g", {}, () => {
    if (++items === 1) context.mock.method(performance, "now", () => now() + 20_000);
    else {
      // This thread may have sent one just before.
      for (const seen of [0, 1]) assert.notEqual(Atomics.wait(beats, 0, seen, PATIENCE_MILLIS), "timed-out");
      worker.close();
    }
  });
  await worker.ended;
});

test("a worker that was paused acknowledges what it has handled, and drops the items that have waited", async (context) => {
  const { acknowledgements, client } = await feeding();
  const begun: FeedItem[] = [];
  const now = performance.now.bind(performance);
  const worker = await client.joinGroup("g", {}, (item) => {
    begun.push(item);
    context.mock.method(performance, "now", () => now() + 9_000);
  });
  await assert.rejects(worker.ended, { code: "deleted" });
  assert.deepEqual(begun, [{ kind: "deleted", stream: "1" }]);
  assert.equal(acknowledgements.at(-1), '{"through":1}');
});
