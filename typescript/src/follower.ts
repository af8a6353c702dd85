import type { Backlog, Holder, Shared } from "./backlog.js";
import { closed, type StreamliftError } from "./errors.js";
import { Queue } from "./queue.js";
import { onAbort } from "./signals.js";
import type { Tail, TailItem } from "./types.js";

/** What a follower needs of the set of tails. */
export interface Source {
  readonly backlog: Backlog;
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
export class Follower implements Tail, Holder {
  checkpoint = "";
  heldBytes = 0;

  /** Settles when the tail has opened, or cannot. */
  readonly opened: Promise<void>;

  readonly #items = new Queue<Shared>();
  readonly #takers = new Queue<(result: Result | Promise<Result>) => void>();
  readonly #leaveSignal: (() => void) | undefined;
  #opening: { resolve(): void; reject(error: StreamliftError): void } | undefined;

  /** Of the last truncation that was queued, and of the last that the caller was given. */
  #firstKept = 0;
  #firstKeptGiven = 0;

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
    source.backlog.join(this);
    this.#leaveSignal = signal && onAbort(signal, () => this.close());
  }

  onOpen(checkpoint: string): void {
    if (this.#opening) this.checkpoint = checkpoint;
    this.#opening?.resolve();
    this.#opening = undefined;
  }

  onEvent(shared: Shared & { item: { checkpoint: string } }): void {
    this.#offer(shared);
    if (this.heldBytes > this.source.backlog.mostBytesOfOne) this.#pauseAfter(shared.item.checkpoint);
  }

  /** Each new connection tells of the same truncation again. */
  onTruncated(firstKept: number): void {
    if (firstKept <= this.#firstKept) return;
    this.#firstKept = firstKept;
    this.#offer({ item: { kind: "truncated", firstKept }, bytes: 0, holders: 0 });
  }

  shrinkTo(bytes: number): void {
    let [after, seenBytes] = [this.checkpoint, 0];
    this.#firstKept = this.#firstKeptGiven;
    this.#items.keep((shared) => {
      const stays = (seenBytes += shared.bytes) <= bytes;
      if (!stays) this.#release(shared);
      else if (shared.item.kind === "event") after = shared.item.checkpoint;
      else this.#firstKept = shared.item.firstKept;
      return stays;
    });
    this.#pauseAfter(after);
  }

  /** The caller is first given what is queued. */
  end(error: StreamliftError | undefined): void {
    if (this.#ended) return;
    this.#ended = true;
    this.#error = error;
    this.#pausedAfter = undefined;
    // A caller may abandon a tail that has ended, and its queue must not count against the others for ever.
    this.#items.keep((shared) => {
      this.#release(shared);
      return true;
    });
    this.source.backlog.leave(this);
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
    if (queued && !this.#ended) this.#release(queued);
    this.#resumeIfThereIsRoom();
    if (queued) return Promise.resolve(this.#hand(queued.item));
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

  #offer(shared: Shared): void {
    const taker = this.#takers.shift();
    if (taker) {
      taker(this.#hand(shared.item));
    } else {
      this.#items.push(shared);
      this.heldBytes += shared.bytes;
      this.source.backlog.hold(shared);
    }
  }

  #hand(item: TailItem): Result {
    if (item.kind === "event") this.checkpoint = item.checkpoint;
    else this.#firstKeptGiven = item.firstKept;
    return { done: false, value: item };
  }

  #release(shared: Shared): void {
    this.heldBytes -= shared.bytes;
    this.source.backlog.release(shared);
  }

  #pauseAfter(checkpoint: string): void {
    this.#pausedAfter = checkpoint;
    this.source.pause(this);
  }

  #resumeIfThereIsRoom(): void {
    const after = this.#pausedAfter;
    if (after === undefined || this.heldBytes > this.source.backlog.mostBytesOfOne / 2) return;
    this.#pausedAfter = undefined;
    this.source.resume(this, after);
  }
}
