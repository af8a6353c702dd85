import { closed, type StreamliftError } from "./errors.js";
import { Queue } from "./queue.js";
import { onAbort } from "./signals.js";
import type { Tail, TailItem } from "./types.js";

/** Beyond this much JSON that its caller has yet to take, a tail pauses. It goes on at half of it. */
const MAX_BYTES = 8 << 20;

/** While all of a client's tails together hold more than this, each pauses as soon as it holds anything. */
const MAX_BYTES_OF_ALL = 64 << 20;

/** What a follower needs of the set of tails. */
export interface Source {
  /** The bytes that all its followers hold. */
  heldBytes: number;
  resume(follower: Follower, after: string): void;
  pause(follower: Follower): void;
  forget(follower: Follower): void;
}

type Result = IteratorResult<TailItem, undefined>;

const DONE: Result = { done: true, value: undefined };

/**
 * One caller's tail. It queues what the caller has yet to take, so that a slow caller holds up no other.
 *
 *     opening -> following <-> paused -> ended
 */
export class Follower implements Tail {
  checkpoint = "";

  /** Settles when the tail has opened, or cannot. */
  readonly opened: Promise<void>;

  readonly #items = new Queue<{ item: TailItem; bytes: number }>();
  readonly #takers = new Queue<(result: Result | Promise<Result>) => void>();
  readonly #leaveSignal: (() => void) | undefined;
  #opening: { resolve(): void; reject(error: StreamliftError): void } | undefined;
  #heldBytes = 0;
  #firstKept = 0;
  #pausedAfter: string | undefined;
  #ended = false;

  /** It is thrown once the queue is empty. */
  #error: StreamliftError | undefined;

  constructor(
    readonly stream: string,
    private readonly source: Source,
    signal: AbortSignal | undefined,
  ) {
    this.opened = new Promise((resolve, reject) => (this.#opening = { resolve, reject }));
    this.#leaveSignal = signal && onAbort(signal, () => this.close());
  }

  onOpen(checkpoint: string): void {
    if (this.#opening) this.checkpoint = checkpoint;
    this.#opening?.resolve();
    this.#opening = undefined;
  }

  onEvent(item: TailItem & { kind: "event" }, bytes: number): void {
    this.#offer(item, bytes);
    if (this.#heldBytes > (this.source.heldBytes > MAX_BYTES_OF_ALL ? 0 : MAX_BYTES)) {
      this.#pausedAfter = item.checkpoint;
      this.source.pause(this);
    }
  }

  /** Each new connection tells of the same truncation again. */
  onTruncated(firstKept: number): void {
    if (firstKept > this.#firstKept) this.#offer({ kind: "truncated", firstKept: (this.#firstKept = firstKept) }, 0);
  }

  /** The caller is first given what is queued. */
  end(error: StreamliftError | undefined): void {
    if (this.#ended) return;
    this.#ended = true;
    this.#error = error;
    this.#pausedAfter = undefined;
    // A caller may abandon a tail that has ended, and its queue must not count against the others for ever.
    this.source.heldBytes -= this.#heldBytes;
    this.#leaveSignal?.();
    this.source.forget(this);
    this.#opening?.reject(error ?? closed("the tail was closed before it had opened"));
    while (this.#takers.length > 0) this.#takers.shift()?.(this.next());
  }

  close(): void {
    this.end(undefined);
    this.#error = undefined;
    while (this.#items.length > 0) this.#items.shift();
  }

  next(): Promise<Result> {
    const queued = this.#items.shift();
    if (queued) {
      if (!this.#ended) this.#release(queued.bytes);
      return Promise.resolve(this.#hand(queued.item));
    }
    if (!this.#ended) return new Promise((resolve) => this.#takers.push(resolve));
    const error = this.#error;
    this.#error = undefined;
    return error ? Promise.reject(error) : Promise.resolve(DONE);
  }

  return(): Promise<Result> {
    this.close();
    return Promise.resolve(DONE);
  }

  [Symbol.asyncIterator](): this {
    return this;
  }

  #offer(item: TailItem, bytes: number): void {
    const taker = this.#takers.shift();
    if (taker) {
      taker(this.#hand(item));
    } else {
      this.#items.push({ item, bytes });
      this.#heldBytes += bytes;
      this.source.heldBytes += bytes;
    }
  }

  #hand(item: TailItem): Result {
    if (item.kind === "event") this.checkpoint = item.checkpoint;
    return { done: false, value: item };
  }

  #release(bytes: number): void {
    this.#heldBytes -= bytes;
    this.source.heldBytes -= bytes;
    const after = this.#pausedAfter;
    if (after !== undefined && this.#heldBytes <= (this.source.heldBytes > MAX_BYTES_OF_ALL / 2 ? 0 : MAX_BYTES / 2)) {
      this.#pausedAfter = undefined;
      this.source.resume(this, after);
    }
  }
}
