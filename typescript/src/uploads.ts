import { Slots } from "./slots.js";

const LEAST_BYTES = 2 << 20;
const MOST_BYTES = 256 << 20;

/** A node answers within 2 s, so an upload that took longer has waited for the link. */
const PROMPT_MILLIS = 2_000;

/**
 * Bounds the bytes of large bodies that are on their way. All at once they would share a narrow link until each had timed out. The bound
 * doubles with each round of prompt answers, and falls as fast while they are late.
 */
export class Uploads {
  readonly #window: Slots;

  constructor(within: Slots) {
    this.#window = new Slots(LEAST_BYTES, within);
  }

  acquire(key: string, isWanted: () => boolean, bytes: number): Promise<boolean> {
    return this.#window.acquire(key, isWanted, bytes);
  }

  /** `answerMillis` is left out if nothing was sent. */
  release(bytes: number, answerMillis?: number): void {
    const window = this.#window;
    if (answerMillis !== undefined && answerMillis > PROMPT_MILLIS) {
      window.capacity = Math.max(LEAST_BYTES, window.capacity - bytes);
    } else if (answerMillis !== undefined && window.hasWaiters) {
      window.capacity = Math.min(MOST_BYTES, window.capacity + bytes);
    }
    // What was learnt of the link may be out of date by the next burst.
    if (window.taken === bytes && !window.hasWaiters) window.capacity = Math.max(LEAST_BYTES, window.capacity / 2);
    window.release(bytes);
  }
}
