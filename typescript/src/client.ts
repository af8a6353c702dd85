import { randomUUID } from "node:crypto";
import { MAX_ITEM_CHARACTERS } from "./batches.js";
import { Calls } from "./calls.js";
import { checkpointOf } from "./checkpoints.js";
import { closed, malformed, StreamliftError, UnknownOutcomeError, WrongPositionError } from "./errors.js";
import { encode, identified } from "./events.js";
import { allow, requireArray, requireDeadline, requireName, requireOnly, requireWhole, shown } from "./input.js";
import { heads, PATIENCE_MILLIS, pathOf, read, scan } from "./reads.js";
import { TailSet } from "./tail-set.js";
import { Failure, type Request, Transport } from "./transport.js";
import type * as Types from "./types.js";
import { Worker } from "./worker.js";

const OPTIONS = ["nodes", "inOrder", "token", "ca", "deadlineMillis", "tailPatienceMillis", "maxRequests", "onWarning"];
const MAX_BODY_BYTES = 8 << 20;
const MAX_TIMER_MILLIS = 2 ** 31 - 1;

/** A node answers within 10 s if it needs the registry. */
const REGISTRY_PATIENCE_MILLIS = 11_000;

/** A client of one cluster, for a whole application. Each call retries until its deadline, and fails with a `StreamliftError`. */
export class Streamlift {
  readonly #transport: Transport;
  readonly #calls: Calls;
  readonly #tails: TailSet;
  readonly #workers = new Set<Worker>();
  readonly #deadlineMillis: number;
  readonly #warn: (message: string) => void;

  /** It connects only when it is first used. */
  constructor(options: Types.ClientOptions) {
    requireOnly(options, "the client's options", OPTIONS);
    const { deadlineMillis = 30_000, tailPatienceMillis = deadlineMillis, maxRequests = 128, onWarning } = options;
    requireDeadline(deadlineMillis);
    if (tailPatienceMillis !== Infinity) requireWhole(tailPatienceMillis, "tailPatienceMillis", 1, MAX_TIMER_MILLIS);
    requireWhole(maxRequests, "maxRequests", 1);
    allow("function", onWarning, "onWarning");
    this.#deadlineMillis = deadlineMillis;
    // Outside the client's own steps, which a callback that throws would break off.
    this.#warn = (message) => queueMicrotask(() => onWarning?.(message));
    this.#transport = new Transport(options);
    this.#calls = new Calls(this.#transport, maxRequests);
    this.#tails = new TailSet(this.#transport, tailPatienceMillis, this.#warn);
  }

  /**
   * Stores the events once, all or none. The first append creates the stream. Appends that are on their way together may be stored in
   * any order.
   *
   * @throws UnknownOutcomeError if they may have been stored. Any other error means that they were not.
   */
  async append(
    stream: string,
    events: readonly Types.NewEvent[],
    options: Types.AppendOptions = {},
  ): Promise<Types.Appended> {
    requireName(stream);
    const due = this.#dueBy(options, "expectedPosition");
    const { expectedPosition: expected } = options;
    if (expected !== undefined) requireWhole(expected, "expectedPosition");
    const withIds = identified(events);
    const condition = expected === undefined ? "" : `"expected_position":${expected},`;
    const fields = `${condition}"events":[${withIds.map(encode).join()}]`;
    const body = `{${fields}}`;
    if (body.length > MAX_BODY_BYTES) throw new StreamliftError("too_large", "an append takes 4 MiB at most");
    const path = `${pathOf(stream)}/events`;
    const inBatch = body.length < MAX_ITEM_CHARACTERS ? `{"stream":${JSON.stringify(stream)},${fields}}` : undefined;
    const outcome = await this.#calls.run(
      { method: "POST", path, stream, body, inBatch, answerHas: "first_position", patienceMillis: PATIENCE_MILLIS },
      due,
    );
    if (outcome instanceof Failure) {
      // A stream that is past the expected position without these events can never take them.
      const ruledOut =
        outcome.error instanceof WrongPositionError && outcome.error.nextPosition > (expected ?? Infinity);
      throw outcome.inDoubt && !ruledOut ? new UnknownOutcomeError(outcome.error, withIds) : outcome.error;
    }
    const answer = outcome as { first_position: number; next_position: number };
    return { firstPosition: answer.first_position, nextPosition: answer.next_position };
  }

  /**
   * Reads one page, with no gap. It is shorter than the limit only at an end of the stream, or where the next events have just been
   * deleted. A stream that does not exist reads as empty.
   */
  async read<Data = unknown>(stream: string, options: Types.ReadOptions = {}): Promise<Types.StoredEvent<Data>[]> {
    requireName(stream);
    return await read(this.#calls, stream, options, this.#dueBy(options, "from", "fromTime", "backward", "limit"));
  }

  /**
   * Reads to where the stream ended when the scan began, or backward to its start. Each page has a deadline of its own. It fails as
   * `overtaken` if the next events are deleted before it has reached that end.
   */
  async *scan<Data = unknown>(
    stream: string,
    options: Types.ScanOptions = {},
  ): AsyncGenerator<Types.StoredEvent<Data>, void> {
    requireName(stream);
    const deadlineMillis = this.#deadlineOf(options, "from", "fromTime", "backward", "pageSize");
    const { pageSize: limit = 1_000 } = options;
    requireWhole(limit, "pageSize", 1);
    yield* scan<Data>(this.#calls, stream, { ...options, limit }, deadlineMillis);
  }

  /** Where each of any number of streams ends, in the order given. Each stream fails alone. */
  async heads<Data = unknown>(
    streams: readonly string[],
    options: Types.HeadsOptions = {},
  ): Promise<Types.Head<Data>[]> {
    requireArray(streams, "the streams");
    for (const stream of streams) requireName(stream);
    const due = this.#dueBy(options, "last");
    allow("boolean", options.last, "last");
    return await heads(this.#calls, streams, options.last ?? false, due);
  }

  /** One page of the streams that the token may read, in the order of their names. */
  async list(options: Types.ListOptions = {}): Promise<Types.StreamPage> {
    const due = this.#dueBy(options, "prefix", "after", "limit");
    const { prefix = "", after = "", limit = 100 } = options;
    allow("string", prefix, "prefix");
    allow("string", after, "after");
    requireWhole(limit, "limit", 1, 1_000);
    const path = `/v1/streams?${new URLSearchParams({ prefix, after, limit: String(limit) }).toString()}`;
    const request = { method: "GET", path, answerHas: "streams", patienceMillis: REGISTRY_PATIENCE_MILLIS };
    const page = await this.#calls.ask<{ streams: { stream: string }[]; after?: string }>(request, due);
    return { streams: page.streams.map(({ stream }) => stream), after: page.after };
  }

  /**
   * Follows a stream through failovers and the loss of its connection. It resolves once the tail is open, so every later append will
   * come. All tails of a client share one connection. It creates the stream if the token may append to it, and otherwise waits for it.
   */
  async follow<Data = unknown>(stream: string, options: Types.FollowOptions = {}): Promise<Types.Tail<Data>> {
    requireName(stream);
    const deadlineMillis = this.#deadlineOf(options, "from", "after", "signal");
    const { from = 0, after, signal } = options;
    if (after !== undefined && options.from !== undefined) throw malformed("give from or after, not both");
    if (from !== "end") requireWhole(from, 'from, unless it is "end",', 0, 10 ** 15);
    if (signal !== undefined && !(signal instanceof AbortSignal)) throw malformed("signal must be an AbortSignal");
    const start = after === undefined ? { from } : { after: checkpointOf(after) };
    return (await this.#tails.follow(stream, start, deadlineMillis, signal)) as Types.Tail<Data>;
  }

  /** Erases the data and metadata of up to 10,000 events, for good. It gives the position of the event that records the erasure. */
  async erase(stream: string, positions: readonly number[], options: Types.CallOptions = {}): Promise<number> {
    requireName(stream);
    requireArray(positions, "the positions");
    requireWhole(positions.length, "the number of positions", 1, 10_000);
    for (const position of positions) requireWhole(position, "a position");
    const [path, body] = [`${pathOf(stream)}/erase`, JSON.stringify({ positions })];
    // A header, since a node of 0.4.0 would refuse an unknown field of the body.
    const headers = { "idempotency-key": randomUUID() };
    const answer = await this.#change(
      { method: "POST", path, stream, body, headers, answerHas: "position", patienceMillis: PATIENCE_MILLIS },
      options,
    );
    return (answer as { position: number }).position;
  }

  /** Deletes the events before that position. To clear a stream, give its head's `nextPosition`. */
  async truncate(stream: string, before: number, options: Types.CallOptions = {}): Promise<void> {
    requireName(stream);
    requireWhole(before, "the position to truncate before");
    const [path, body] = [`${pathOf(stream)}/truncate`, JSON.stringify({ before })];
    await this.#change(
      { method: "POST", path, stream, body, answerHas: "first_position", patienceMillis: REGISTRY_PATIENCE_MILLIS },
      options,
    );
  }

  /** Deletes the stream if it still ends at that position. Its name can never be used again. */
  async deleteForGood(stream: string, expectedPosition: number, options: Types.CallOptions = {}): Promise<void> {
    requireName(stream);
    requireWhole(expectedPosition, "the expected position");
    const path = `${pathOf(stream)}?for_good=true&expected_position=${expectedPosition}`;
    await this.#change(
      { method: "DELETE", path, stream, answerHas: "first_position", patienceMillis: REGISTRY_PATIENCE_MILLIS },
      options,
    );
  }

  /** Starts a worker of a consumer group of the feed. It resolves once the group exists, which it makes if it is new. */
  async joinGroup<Data = unknown>(
    group: string,
    options: Types.GroupOptions,
    handler: Types.FeedHandler<Data>,
  ): Promise<Types.FeedWorker> {
    if (typeof group !== "string" || !/^[\w.-]{1,100}$/.test(group)) {
      throw malformed(`a group's name has 1 to 100 letters, digits, ".", "_" or "-", unlike ${shown(group)}`);
    }
    const deadlineMillis = this.#deadlineOf(options, "prefix", "from");
    allow("string", options.prefix, "prefix");
    if (typeof handler !== "function") throw malformed(`the handler must be a function, not ${shown(handler)}`);
    if (this.#transport.isClosed) throw closed();
    const body = JSON.stringify({ prefix: options.prefix, from: options.from });
    const worker = new Worker(this.#transport, group, body, deadlineMillis, handler as Types.FeedHandler, this.#warn);
    this.#workers.add(worker);
    worker.onEnd = () => this.#workers.delete(worker);
    await worker.started;
    return worker;
  }

  /** Ends all tails and workers at once. Calls that are on their way fail as `closed`, or as `unknown`. */
  close(): void {
    this.#tails.close();
    for (const worker of this.#workers) worker.close();
    this.#transport.close();
  }

  async #change(request: Request, options: Types.CallOptions): Promise<object> {
    const outcome = await this.#calls.run(request, this.#dueBy(options));
    if (!(outcome instanceof Failure)) return outcome;
    throw outcome.inDoubt ? new UnknownOutcomeError(outcome.error, []) : outcome.error;
  }

  /** Also checks that the call has no options but these. */
  #deadlineOf(options: Types.CallOptions, ...known: string[]): number {
    requireOnly(options, "the options", [...known, "deadlineMillis"]);
    const { deadlineMillis = this.#deadlineMillis } = options;
    requireDeadline(deadlineMillis);
    return deadlineMillis;
  }

  #dueBy(options: Types.CallOptions, ...known: string[]): number {
    return performance.now() + this.#deadlineOf(options, ...known);
  }
}
