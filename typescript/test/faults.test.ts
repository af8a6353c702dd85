// Loads the cluster while TypeScriptFaultTest makes its nodes fail, and then checks all that the clients were told against the streams.
// One client calls the nodes directly, and one through a balancer that has faults of its own.
import assert from "node:assert/strict";
import { existsSync, writeFileSync } from "node:fs";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import {
  type NewEvent,
  type StoredEvent,
  Streamlift,
  StreamliftError,
  type Tail,
  UnknownOutcomeError,
} from "@streamlift/client";
import { startBalancer } from "./balancer.js";
import { environment, eventually, PATIENCE_MILLIS, positions, range, seeded } from "./helpers.js";

const STREAMS = 2_000;

/** The busiest streams. Tails of these come and go. */
const HOT = 8;

/** Its events are truncated all along, so it is checked apart. */
const CLEARED = "cleared";

interface Append {
  tags: string[];
  outcome: number | "unknown" | "failed";
}

/** What one subscriber has been given, over all its tails. */
interface Heard {
  stream: string;
  ids: string[];
}

const random = seeded(Number(environment("SEED")));
const below = (count: number) => Math.floor(random() * count);
const nodes = environment("NODES").split(",");
const state = { over: false, checked: false, reconnections: 0, unknowns: 0 };
const options = { deadlineMillis: PATIENCE_MILLIS, onWarning: () => state.reconnections++ };
const direct = new Streamlift({ nodes, ...options });
const balanced = new Streamlift({ nodes: [await startBalancer(nodes, random, () => !state.over)], ...options });
const anyClient = () => (random() < 0.5 ? direct : balanced);

const streams = range(STREAMS).map((index) => `load/${index}`);
const appends = new Map(streams.map((stream) => [stream, [] as Append[]]));
const acknowledgedEnds = new Map<string, number>();
const erased = new Set<string>();
const subscribers: Heard[] = [];
const fed = new Map(streams.map((stream) => [stream, [] as string[]]));
const unevenStream = () => `load/${random() < 0.4 ? below(HOT) : Math.floor(STREAMS * random() ** 2)}`;

async function repeat(step: () => Promise<void>): Promise<void> {
  while (!state.over) {
    await step();
    await sleep(below(60));
  }
}

/** Short deadlines leave outcomes unknown. Half of those are repeated by the caller. */
async function write(): Promise<void> {
  const stream = unevenStream();
  const append: Append = { tags: range(1 + below(3)).map(() => crypto.randomUUID()), outcome: "failed" };
  appends.get(stream)?.push(append);
  const endBefore = acknowledgedEnds.get(stream) ?? 0;
  const expectedPosition = random() < 0.2 ? endBefore : undefined;
  let events: readonly NewEvent[] = append.tags.map((data) => ({ data }));
  for (const deadlineMillis of [random() < 0.3 ? 1 + below(300) : 10_000, 30_000]) {
    try {
      const { firstPosition, nextPosition } = await anyClient().append(stream, events, {
        expectedPosition,
        deadlineMillis,
      });
      assert.ok(firstPosition >= endBefore && firstPosition === (expectedPosition ?? firstPosition));
      append.outcome = firstPosition;
      acknowledgedEnds.set(stream, Math.max(nextPosition, acknowledgedEnds.get(stream) ?? 0));
      return;
    } catch (error) {
      if (!(error instanceof UnknownOutcomeError)) {
        assert.ok(
          error instanceof StreamliftError && ["refused", "wrong_position"].includes(error.code),
          String(error),
        );
        return;
      }
      state.unknowns++;
      [append.outcome, events] = ["unknown", error.events];
      if (random() < 0.5) return;
    }
  }
}

async function readOrErase(): Promise<void> {
  const stream = unevenStream();
  const [end, erasedBefore] = [acknowledgedEnds.get(stream) ?? 0, new Set(erased)];
  const page = await anyClient().read(stream, { backward: true, limit: 20 });
  const next = (page[0]?.position ?? -1) + 1;
  assert.ok(next >= end, "a read sees every acknowledged append");
  assert.deepEqual(
    positions(page),
    range(Math.min(20, next)).map((back) => next - 1 - back),
  );
  for (const event of page) assert.ok(event.erased || !erasedBefore.has(event.id), "erased content stays erased");
  const [head] = await anyClient().heads([stream], { last: true });
  assert.ok(head?.error ? head.error.code === "refused" : (head?.last?.position ?? -1) + 1 >= next);
  const victim = page.find((event) => event.data !== undefined);
  if (victim && random() < 0.2) {
    await anyClient().erase(stream, [victim.position]);
    erased.add(victim.id);
  }
}

function subscriber(stream: string): Heard {
  const heard = { stream, ids: [] };
  subscribers.push(heard);
  return heard;
}

async function listen(tail: Tail, heard: Heard, erasedBefore = new Set<string>()): Promise<void> {
  for await (const item of tail) {
    assert.ok(item.kind === "event");
    assert.equal(item.event.position, heard.ids.push(item.event.id) - 1, `${heard.stream} has no gap or repeat`);
    assert.ok(item.event.erased || !erasedBefore.has(item.event.id), "erased content stays erased");
  }
}

/** Leaves a stream again and again, and goes on from its checkpoint with either client. */
async function visit(stream: string): Promise<void> {
  const heard = subscriber(stream);
  for (let after: string | undefined; !state.checked;) {
    const erasedBefore = new Set(erased);
    const tail = await anyClient().follow(stream, { after });
    setTimeout(() => tail.close(), below(1_500));
    await listen(tail, heard, erasedBefore);
    after = tail.checkpoint;
    await sleep(below(1_500));
  }
}

async function work(client: Streamlift): Promise<void> {
  while (!state.checked) {
    const worker = await client.joinGroup("load", { prefix: "load/" }, async (item) => {
      assert.ok(item.kind === "events");
      const ids = fed.get(item.stream) ?? [];
      await sleep(below(5));
      for (const { position, id } of item.events) {
        assert.ok(position <= ids.length, `the feed has no gap in ${item.stream}`);
        assert.equal((ids[position] ??= id), id);
      }
    });
    const due = performance.now() + 5_000 + below(15_000);
    const watch = setInterval(() => (state.checked || (!state.over && performance.now() > due)) && worker.close(), 100);
    await worker.ended.finally(() => clearInterval(watch));
  }
}

async function clearAgainAndAgain(): Promise<void> {
  const seen = { next: 0, firstKept: 0, asked: 0 };
  const tail = await balanced.follow(CLEARED);
  const listening = (async () => {
    for await (const item of tail) {
      if (item.kind === "truncated") {
        assert.ok(item.firstKept > seen.firstKept && item.firstKept <= seen.asked);
        seen.firstKept = item.firstKept;
      } else {
        assert.ok(item.event.position >= Math.max(seen.next, seen.firstKept), "nothing follows its own truncation");
        assert.ok(item.event.position <= Math.max(seen.next, seen.asked), "only deleted events are skipped");
        seen.next = item.event.position + 1;
      }
    }
  })();
  await repeat(async () => {
    seen.asked = (await anyClient().append(CLEARED, [{ data: 0 }])).nextPosition;
    await anyClient().truncate(CLEARED, seen.asked);
    await sleep(below(500));
  });
  await eventually("the tail has heard of the last truncation", () => seen.firstKept === seen.asked);
  tail.close();
  await listening;
}

function checkAppends(stream: string, stored: StoredEvent[]): void {
  const unexplained = new Set(stored.filter((event) => event.data !== undefined).map((event) => event.position));
  for (const { tags, outcome } of appends.get(stream) ?? []) {
    const copies = stored.filter((event) => tags.includes(event.data as string));
    if (outcome === "failed") assert.deepEqual(copies, [], "an append that failed is not stored");
    const first =
      typeof outcome === "number" ? outcome : copies[0] && copies[0].position - tags.indexOf(copies[0].data as string);
    if (first === undefined) continue;
    for (const [index, tag] of tags.entries()) {
      const event = stored[first + index];
      assert.ok(
        event && (erased.has(event.id) ? event.erased : event.data === tag),
        "an append is whole, and in its place",
      );
      unexplained.delete(event.position);
    }
  }
  assert.deepEqual([...unexplained], [], `${stream} has no event twice`);
}

async function check(): Promise<number> {
  // An append that ended unknown may still be on its way, for as long as a node's deadline.
  await sleep(4_000);
  const ids = new Map<string, string[]>();
  await Promise.all(
    streams.map(async (stream) => {
      const stored = await direct.read(stream, { limit: 1_000_000 });
      checkAppends(stream, stored);
      ids.set(
        stream,
        stored.map((event) => event.id),
      );
    }),
  );
  const all = [...subscribers, ...Array.from(fed, ([stream, given]) => ({ stream, ids: given }))];
  await eventually("all have heard all", () =>
    all.every((heard) => heard.ids.length >= (ids.get(heard.stream)?.length ?? 0)),
  );
  for (const heard of all) assert.deepEqual(heard.ids, ids.get(heard.stream));
  return [...ids.values()].flat().length;
}

test("no event is lost, repeated or out of order", async (context) => {
  context.after(() => {
    state.over = state.checked = true;
    direct.close();
    balanced.close();
  });
  const founder = await direct.joinGroup("load", { prefix: "load/" }, String);
  founder.close();
  await founder.ended;
  const tails = await Promise.all(
    [direct, balanced].flatMap((client) =>
      streams.map(async (stream) => ({ stream, tail: await client.follow(stream) })),
    ),
  );
  const listening = Promise.all(tails.map(({ stream, tail }) => listen(tail, subscriber(stream))));
  const readers = Promise.all([
    work(direct),
    work(balanced),
    ...range(3 * HOT).map((index) => visit(`load/${index % HOT}`)),
  ]);
  const writers = Promise.all([...range(16).map(() => repeat(write)), repeat(readOrErase), clearAgainAndAgain()]);
  const ending = async () => {
    writeFileSync("running", "");
    while (!existsSync("over") && !state.over) await sleep(100);
    state.over = true;
    await writers;
    const events = await check();
    state.checked = true;
    for (const { tail } of tails) tail.close();
    context.diagnostic(
      `${events} events, ${erased.size} erased, ${state.unknowns} unknown outcomes, ${state.reconnections} reconnections`,
    );
  };
  await Promise.all([listening, readers, writers, ending()]);
  assert.ok(state.unknowns > 0 && state.reconnections > 0 && erased.size > 0, "the faults were felt");
});
