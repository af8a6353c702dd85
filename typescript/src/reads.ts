// Questions that may take several requests.
import type { Calls } from "./calls.js";
import { errorOf, malformed, type WireError } from "./errors.js";
import { decode, type WireEvent } from "./events.js";
import { allow, requireWhole, shown } from "./input.js";
import type { Head, ReadOptions, StoredEvent } from "./types.js";

/** A node answers a request about streams within 2 s. */
export const PATIENCE_MILLIS = 3_000;

const MAX_HEADS = 1_000;

type WireHead = { stream: string } & (WireError | { first_position: number; next_position: number; last?: WireEvent });

export const pathOf = (stream: string) => `/v1/streams/${encodeURIComponent(stream)}`;

/** One answer of a node. It has `more` if it stopped short of the limit for its size. */
export async function readPage<Data>(calls: Calls, stream: string, options: ReadOptions, due: number) {
  const path = `${pathOf(stream)}/events?${queryOf(options)}`;
  const request = { method: "GET", path, answerHas: "events", patienceMillis: PATIENCE_MILLIS };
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

/** Where the next page begins, if there can be one. */
export function positionAfter(events: readonly StoredEvent[], backward: boolean | undefined): number | undefined {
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

/** A stream is asked for again while others are being served, since it may have been refused only because the answer was full. */
export async function heads<Data>(calls: Calls, streams: readonly string[], last: boolean, due: number) {
  const found = new Map<string, Head<Data>>();
  const askFor = async (names: string[]): Promise<void> => {
    const body = JSON.stringify(last ? { streams: names, last } : { streams: names });
    const request = { method: "POST", path: "/v1/heads", body, answerHas: "heads", patienceMillis: PATIENCE_MILLIS };
    const answer = await calls.ask<{ heads: WireHead[] }>(request, due);
    for (const wire of answer.heads) found.set(wire.stream, headOf(wire));
    const refused = names.filter((name) => found.get(name)?.error?.code === "refused");
    // If this fails, they keep their refusals, and the other streams their heads.
    if (refused.length > 0 && refused.length < names.length) await askFor(refused).catch(() => undefined);
  };
  const distinct = [...new Set(streams)];
  for (let start = 0; start < distinct.length; start += MAX_HEADS)
    await askFor(distinct.slice(start, start + MAX_HEADS));
  return streams.flatMap((stream) => found.get(stream) ?? []);
}

function headOf<Data>(wire: WireHead): Head<Data> {
  const { stream } = wire;
  if ("error" in wire) return { stream, error: errorOf(wire) };
  const head = { stream, firstPosition: wire.first_position, nextPosition: wire.next_position };
  return wire.last ? { ...head, last: decode(wire.last) } : head;
}
