import { setTimeout as sleep } from "node:timers/promises";
import type { Failure, Transport } from "./transport.js";

const FIRST_PAUSE_MILLIS = 20;
const LONGEST_PAUSE_MILLIS = 500;

/** Whether another node, or the same one later, could do better. */
export const mayPass = ({ error: { code } }: Failure) =>
  code === "refused" || code === "unknown" || code === "rate_limited" || code === "misconfigured";

/** Where and when one call tries again. */
export class Retries {
  #next: URL | undefined;
  #pauseMillis = FIRST_PAUSE_MILLIS;
  #misconfigured: Set<URL> | undefined;

  /** `first` may name another node than the client's for the first attempt. */
  constructor(
    private readonly transport: Transport,
    private readonly first?: () => URL | undefined,
  ) {}

  /** The node for the next attempt. */
  get node(): URL {
    const { nodes } = this.transport;
    return this.#next ? nodes.orNextIfDown(this.#next) : (this.first?.() ?? nodes.current);
  }

  /** Takes the failure of an attempt, and says whether another attempt could help. */
  mayMend(node: URL, failure: Failure): boolean {
    const { nodes } = this.transport;
    const { error, unanswered } = failure;
    if (!mayPass(failure)) return false;
    if (error.code === "rate_limited") return true;
    if (error.code === "misconfigured" && !nodes.hasWorked) {
      if ((this.#misconfigured ??= new Set()).add(node).size === nodes.all.length) return false;
    }
    if (unanswered) nodes.leave(node);
    else nodes.failed(node);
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
