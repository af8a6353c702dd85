// Questions that may take several requests.
import type { Calls } from "./calls.js";
import { errorOf, malformed, StreamliftError, type WireError } from "./errors.js";
import { decode, type WireEvent } from "./events.js";
import { allow, requireWhole, shown } from "./input.js";
import { Failure, type Request } from "./transport.js";
import type { Head, ReadOptions, StoredEvent } from "./types.js";

/** A node answers a request about streams within 2 s. */
export const PATIENCE_MILLIS = 3_000;

const MAX_HEADS = 1_000;

type WireHead = { stream: string } & (WireError | { first_position: number; next_position: number; last?: WireEvent });

export const pathOf = (stream: string) => `/v1/streams/${encodeURIComponent(stream)}`;

/** One answer of a node. It has `more` if it stopped short of the limit for its size. */
async function readPage<Data>(calls: Calls, stream: string, options: ReadOptions, due: number) {
  const path = `${pathOf(stream)}/events?${queryOf(options)}`;
  const request = { method: "GET", path, stream, answerHas: "events", patienceMillis: PATIENCE_MILLIS };
  const page = await calls.ask<{ events: WireEvent[]; more?: true }>(request, due, { no_such_stream: { events: [] } });
  return { events: page.events.map(decode<Data>), more: page.more === true };
}

export async function read<Data>(calls: Calls, stream: string, options: ReadOptions, due: number) {
  const { backward, limit = 1_000 } = options;
  let page = await readPage<Data>(calls, stream, { ...options, limit }, due);
  let { events } = page;
  for (let from; page.more && events.length < limit && (from = positionAfter(events, backward)) !== undefined;) {
    page = await readPage<Data>(calls, stream, { from, backward, limit: limit - events.length }, due);
    // The events between have just been deleted, and a read shows no gap.
    if (page.events[0]?.position !== from) break;
    events = events.concat(page.events);
  }
  return events;
}

export async function* scan<Data>(
  calls: Calls,
  stream: string,
  options: ReadOptions & { limit: number },
  deadlineMillis: number,
) {
  const { backward, limit } = options;
  const dueNow = () => performance.now() + deadlineMillis;
  let page = await readPage<Data>(calls, stream, options, dueNow());
  const isLast = () => page.events.length < limit && !page.more;
  // A hot stream may never give a short page.
  const end = backward || isLast() ? undefined : await endOf(calls, stream, dueNow());
  for (;;) {
    const from = positionAfter(page.events, backward);
    const isOver = from === undefined || (end === undefined ? isLast() : from >= end);
    yield* page.events;
    if (isOver) return;
    page = await readPage<Data>(
      calls,
      stream,
      { from, backward, limit: Math.min(limit, (end ?? Infinity) - from) },
      dueNow(),
    );
    if (!backward && page.events[0]?.position !== from) {
      throw new StreamliftError("overtaken", `the event at position ${from} of ${stream} was deleted during the scan`);
    }
  }
}

async function endOf(calls: Calls, stream: string, due: number): Promise<number> {
  const [head] = await heads(calls, [stream], false, due);
  if (head && !head.error) return head.nextPosition;
  throw head?.error ?? new StreamliftError("refused", `no node said where ${stream} ends`);
}

/** Where the next page begins, if there can be one. */
function positionAfter(events: readonly StoredEvent[], backward: boolean | undefined): number | undefined {
  const last = events.at(-1);
  return last === undefined || (backward && last.position === 0) ? undefined : last.position + (backward ? -1 : 1);
}

function queryOf({ from, fromTime, backward, limit }: ReadOptions): string {
  allow("boolean", backward, "backward");
  requireWhole(limit, "limit", 1, 2 ** 31 - 1);
  const query = `limit=${String(limit)}${backward ? "&direction=backward" : ""}`;
  if (fromTime !== undefined) {
    if (from !== undefined) throw malformed("give from or fromTime, not both");
    if (!(fromTime instanceof Date) || Number.isNaN(fromTime.getTime())) {
      throw malformed(`fromTime must be a valid Date, not ${shown(fromTime)}`);
    }
    return `${query}&from_time=${encodeURIComponent(fromTime.toISOString())}`;
  }
  if (from !== undefined) requireWhole(from, "from");
  return from === undefined ? query : `${query}&from=${from}`;
}

/** Streams that are refused are asked for again until the deadline, and then keep their refusals. */
export async function heads<Data>(calls: Calls, streams: readonly string[], last: boolean, due: number) {
  const found = new Map<string, Head<Data>>();
  const bodyOf = (names: string[]) => JSON.stringify(last ? { streams: names, last } : { streams: names });
  const askFor = async (names: string[]) => {
    const request: Request = {
      method: "POST",
      path: "/v1/heads",
      stream: names.length === 1 ? names[0] : undefined,
      body: bodyOf(names),
      answerHas: "heads",
      patienceMillis: PATIENCE_MILLIS,
    };
    request.review = (answer) => {
      const given = (answer as { heads: WireHead[] }).heads.map(headOf<Data>);
      for (const head of given) found.set(head.stream, head);
      const refused = given.filter((head) => head.error?.code === "refused");
      request.body = bodyOf(refused.map((head) => head.stream));
      return refused[0]?.error && new Failure(refused[0].error);
    };
    await calls.ask(request, due).catch((error: unknown) => {
      if (!names.every((name) => found.has(name))) throw error;
    });
  };
  const [distinct, parts] = [[...new Set(streams)], [] as string[][]];
  while (distinct.length > 0) parts.push(distinct.splice(-MAX_HEADS));
  await Promise.all(parts.map(askFor));
  return streams.flatMap((stream) => found.get(stream) ?? []);
}

function headOf<Data>(wire: WireHead): Head<Data> {
  const { stream } = wire;
  if ("error" in wire) return { stream, error: errorOf(wire) };
  const head = { stream, firstPosition: wire.first_position, nextPosition: wire.next_position };
  return wire.last ? { ...head, last: decode(wire.last) } : head;
}
