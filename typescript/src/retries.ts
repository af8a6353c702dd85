import { setTimeout as sleep } from "node:timers/promises";
import type { Failure, Transport } from "./transport.js";

const FIRST_PAUSE_MILLIS = 20;
const LONGEST_PAUSE_MILLIS = 500;

/** Where and when one call tries again. */
export class Retries {
  #next: URL | undefined;
  #pauseMillis = FIRST_PAUSE_MILLIS;
  #misconfigured: Set<URL> | undefined;

  constructor(private readonly transport: Transport) {}

  /** The node for the next attempt. */
  get node(): URL {
    return this.#next ?? this.transport.nodes.current;
  }

  /** Takes the failure of an attempt, and says whether another attempt could help. */
  mayMend(node: URL, { error, unanswered }: Failure): boolean {
    const { nodes } = this.transport;
    if (error.code === "rate_limited") return true;
    if (error.code === "misconfigured") {
      if ((this.#misconfigured ??= new Set()).add(node).size === nodes.all.length) return false;
    } else if (error.code !== "refused" && error.code !== "unknown") {
      return false;
    }
    // A refusal may be one stream's alone, so the other calls stay where they are.
    if (unanswered) nodes.leave(node);
    this.#next = nodes.after(node);
    return true;
  }

  /** Waits before the next attempt, but not beyond that time of `performance.now`. */
  async pause(due = Infinity): Promise<void> {
    await sleep(Math.max(0, Math.min(this.#pauseMillis * Math.random(), due - performance.now())));
    this.#pauseMillis = Math.min(2 * this.#pauseMillis, LONGEST_PAUSE_MILLIS);
  }

  /** Waits for the end of a node's `Retry-After`, for as long as the call is wanted. */
  async outwaitLimit(isWanted: () => boolean): Promise<void> {
    while (!this.transport.isClosed && isWanted() && performance.now() < this.transport.limitedUntil) {
      const leftMillis = Math.min(this.transport.limitedUntil - performance.now(), LONGEST_PAUSE_MILLIS);
      await sleep(leftMillis + FIRST_PAUSE_MILLIS * Math.random());
    }
  }
}
