import { type Abort, WITHDRAWN } from "./transport.js";

/** A question is stuck once it has waited this many times as long as is usual, and for some time at least. */
const TIMES_THE_USUAL = 4;
const LEAST_MILLIS = 100;

/**
 * The first attempts of calls that change nothing. When a node dies, thousands of streams can be down that the client has yet to try, and
 * the questions about them would take all slots. So those that are stuck make way, and are asked again among the failing.
 */
export class Questions {
  /** When each was sent, oldest first. */
  readonly unanswered = new Map<Abort, number>();

  /** A moving average, so that a slow link or a busy cluster does not make every question count as stuck. */
  #usualMillis = LEAST_MILLIS;

  noteAnswer(millis: number): void {
    this.#usualMillis += (millis - this.#usualMillis) / 8;
  }

  withdrawStuck(most: number): void {
    const stuckBefore = performance.now() - Math.max(LEAST_MILLIS, TIMES_THE_USUAL * this.#usualMillis);
    for (const [abort, sentAt] of this.unanswered) {
      if (sentAt > stuckBefore || most-- === 0) return;
      abort(() => WITHDRAWN);
    }
  }
}
