// Each call against a real cluster with TLS and tokens, which TypeScriptClientTest has started.
import assert from "node:assert/strict";
import { getEventListeners } from "node:events";
import { readFileSync } from "node:fs";
import { after, test } from "node:test";
import { type ClientOptions, type FeedItem, Streamlift } from "@streamlift/client";
import { environment, eventually, PATIENCE_MILLIS, positions, range, take } from "./helpers.js";

const nodes = environment("NODES").split(",");
const ca = readFileSync(environment("CA"));
const connect = (options: Partial<ClientOptions> = {}) =>
  new Streamlift({ nodes, ca, token: `${environment("TOKEN")}\n`, deadlineMillis: PATIENCE_MILLIS, ...options });
const client = connect();
after(() => client.close());

const numbered = (count: number) => range(count).map((data) => ({ data }));

test("names, JSON and bytes come back as they were written", async () => {
  const contents = [{ text: 'é\n\n"\u2028😀\ud800' }, null, "", Buffer.from([0, 255, 10]), Buffer.alloc(0)];
  for (const stream of ["..", "a b/c?d#e%f+g", "é\u0085😀"]) {
    const tail = await client.follow(stream);
    await client.append(
      stream,
      contents.map((data) => ({ type: "t\n", data, metadata: { by: "ada" } })),
    );
    const events = await client.read(stream);
    assert.deepEqual(
      events.map(({ type, data, metadata }) => [type, data, metadata]),
      contents.map((data) => ["t\n", data, { by: "ada" }]),
    );
    assert.deepEqual(await take(tail, contents.length), events);
    assert.deepEqual((await client.list({ prefix: stream })).streams, [stream]);
    tail.close();
  }
});

test("metadata that is given as bytes comes back as bytes, though it could be read as JSON", async () => {
  const given = ["1234567890123456789", '{"a":1}', "null", "", "x"].map((text) => Buffer.from(text));
  const fromAClass = new (class {
    data = 0;
    get metadata() {
      return { a: 1 };
    }
  })();
  await client.append("bytes", [...given.map((metadata) => ({ data: 0, metadata })), fromAClass]);
  assert.deepEqual(
    (await client.read("bytes")).map(({ metadata }) => metadata),
    [...given, { a: 1 }],
  );
});

test("a scan that a limit or a truncation overtakes fails, and one of a growing stream ends", async () => {
  await client.append("scanned", numbered(6));
  const grown = [];
  for await (const { position } of client.scan("scanned", { pageSize: 2 })) {
    if (grown.push(position) < 20) await client.append("scanned", numbered(1));
  }
  assert.deepEqual(grown, range(6));

  const scan = client.scan("scanned", { pageSize: 1 });
  await scan.next();
  await client.truncate("scanned", 12);
  await assert.rejects(scan.next(), { code: "overtaken" });
});

test("a repeated append is stored once, and a conditional one only in its place", async () => {
  const events = [{ id: crypto.randomUUID(), data: 1 }];
  assert.deepEqual(await client.append("once", events), await client.append("once", events));
  await assert.rejects(client.append("once", numbered(1), { expectedPosition: 0 }), {
    code: "wrong_position",
    nextPosition: 1,
  });
  await assert.rejects(client.append("once", [{ data: new Uint8Array(2 << 20) }]), { code: "too_large" });
});

test("large histories are read whole, and a tail that is left unread holds up no other and misses nothing", async () => {
  const [unread, quick] = await Promise.all([client.follow("large"), client.follow("large")]);
  const heard = take(quick, 40);
  for (const index of range(40)) await client.append("large", [{ data: Buffer.alloc(500_000, index) }]);

  assert.deepEqual(positions(await heard), range(40));
  assert.deepEqual(positions(await take(unread, 40)), range(40));
  assert.deepEqual(positions(await client.read("large", { limit: 30 })), range(30));
  assert.deepEqual(positions(await client.read("large", { backward: true })), range(40).reverse());
  const scanned = [];
  for await (const event of client.scan("large", { from: 3 })) scanned.push(event.position);
  assert.deepEqual(scanned, range(40).slice(3));
  assert.deepEqual(await client.read("never written"), []);
  unread.close();
  quick.close();
});

test("heads take any number of streams, with last events that fill several answers", async () => {
  const large = range(25).map((index) => `heads/${index}`);
  for (const stream of large) await client.append(stream, [{ data: Buffer.alloc(500_000) }]);
  await client.append("heads/gone", numbered(1));
  await client.deleteForGood("heads/gone", 1);

  const heads = await client.heads([...large, "heads/gone", ...range(1_200).map(() => "heads/none")], { last: true });

  assert.deepEqual(
    heads.map((head) => (head.error ? head.error.code : head.last?.position)),
    [...large.map(() => 0), "deleted", ...range(1_200).map(() => undefined)],
  );
  assert.equal((await client.heads(range(2_100).map((index) => `heads/${index}`))).length, 2_100);
});

test("a tail goes on after an event from a read, and is lost if the stream has another there", async () => {
  await client.append("checked", numbered(3));
  const [first, second] = await client.read("checked");
  assert.ok(first && second);
  const tail = await client.follow("checked", { after: second });
  assert.deepEqual(positions(await take(tail, 1)), [2]);
  tail.close();
  await assert.rejects(client.follow("checked", { after: { ...first, position: 1 } }), { code: "lost" });
  await assert.rejects(client.follow("checked", { after: "9" }), { code: "lost" });
});

test("a tail hears of an erasure, a truncation and a deletion", async () => {
  await client.append("fading", numbered(2));
  const tail = await client.follow("fading", { from: "end" });
  assert.equal(await client.erase("fading", [1]), 2);
  assert.deepEqual((await take(tail, 1))[0]?.erases, [1]);
  assert.deepEqual(
    (await client.read("fading")).map(({ data, erased }) => [data, erased]),
    [
      [0, false],
      [undefined, true],
      [undefined, false],
    ],
  );
  await client.truncate("fading", 3);
  assert.deepEqual((await tail.next()).value, { kind: "truncated", firstKept: 3 });
  await client.deleteForGood("fading", 3);
  await assert.rejects(tail.next(), { code: "deleted" });
});

test("a signal closes a tail, before or after it has opened", async () => {
  await assert.rejects(client.follow("signal", { signal: AbortSignal.abort() }), { code: "closed" });
  const aborter = new AbortController();
  const tails = await Promise.all(range(20).map(() => client.follow("signal", { signal: aborter.signal })));
  const results = Promise.all(tails.map((tail) => tail.next()));
  assert.equal(getEventListeners(aborter.signal, "abort").length, 1, "Node.js would warn of more than ten");
  aborter.abort();
  assert.ok((await results).every((result) => result.done));
});

test("a handler that throws ends its worker, and the next is given that item again", async () => {
  const failing = await client.joinGroup("g", { prefix: "feed/" }, () => Promise.reject(new Error("broken")));
  const ended = assert.rejects(failing.ended, /broken/);
  await client.append("feed/a", numbered(1));
  await ended;

  const items: FeedItem[] = [];
  const worker = await client.joinGroup("g", { prefix: "feed/" }, (item) => items.push(item));
  await eventually("it comes again", () => items.some((item) => item.kind === "events" && item.events[0]?.data === 0));
  await client.truncate("feed/a", 1);
  await eventually("the truncation comes", () =>
    items.some((item) => item.kind === "truncated" && item.firstKept === 1),
  );
  await assert.rejects(client.joinGroup("g", { prefix: "other/" }, String), { code: "malformed" });
  worker.close();
  await worker.ended;
});

test("a limited token is slowed, and keeps to its rights", async () => {
  const limited = connect({ token: environment("LIMITED_TOKEN") });
  await Promise.all(range(70).map((data) => limited.append("limited/a", [{ data }])));
  assert.equal((await client.read("limited/a")).length, 70);
  await assert.rejects(limited.read("limited/a"), { code: "forbidden" });
  await assert.rejects(limited.follow("limited/a"), { code: "forbidden" });
});

test("wrong settings are named", async () => {
  await assert.rejects(connect({ token: undefined }).read("s"), { code: "unauthenticated" });
  await assert.rejects(connect({ token: undefined }).follow("s"), { code: "unauthenticated" });
  await assert.rejects(connect({ ca: undefined }).append("s", numbered(1)), {
    code: "misconfigured",
    message: /ca\.pem/,
  });
});
