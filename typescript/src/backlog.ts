import type { TailItem } from "./types.js";

/** Beyond this much JSON that its caller has yet to take, a tail pauses. */
const MAX_BYTES = 8 << 20;

/** Beyond this much for all of a client's tails, those that hold most give back their newest events, until three quarters are left. */
const MAX_BYTES_OF_ALL = 64 << 20;

/** Events come in chunks, so a tail that could hold no chunk would pause however fast its caller is. */
const LEAST_BYTES = 256 << 10;

/** What a place in a queue costs. */
const PLACE_BYTES = 8;

/** An item in the queues of one or more tails. */
export interface Shared {
  readonly item: TailItem;
  readonly bytes: number;
  holders: number;
}

export interface Holder {
  readonly heldBytes: number;
  /** Gives back its newest items, and fetches them again when its caller needs them. */
  shrinkTo(bytes: number): void;
}

/** The memory for items that the callers of a client's tails have yet to take. An item that many of them hold counts once. */
export class Backlog {
  /** What one tail may hold. It is lower while many are behind, so that they do not fetch what they would have to give back. */
  mostBytesOfOne = MAX_BYTES;

  readonly #holders = new Set<Holder>();
  #bytes = 0;
  #reclaiming = false;

  join(holder: Holder): void {
    this.#holders.add(holder);
  }

  leave(holder: Holder): void {
    this.#holders.delete(holder);
  }

  hold(shared: Shared): void {
    this.#bytes += PLACE_BYTES + (shared.holders++ === 0 ? shared.bytes : 0);
    if (this.#bytes <= MAX_BYTES_OF_ALL || this.#reclaiming) return;
    this.#reclaiming = true;
    // By then the callers that keep up have taken what they hold now.
    setImmediate(() => this.#reclaim());
  }

  release(shared: Shared): void {
    this.#bytes -= PLACE_BYTES + (--shared.holders === 0 ? shared.bytes : 0);
    if (this.#bytes < MAX_BYTES_OF_ALL / 8) this.mostBytesOfOne = MAX_BYTES;
  }

  #reclaim(): void {
    this.#reclaiming = false;
    const holders = [...this.#holders].filter((holder) => holder.heldBytes > 0);
    let level = holders.reduce((most, holder) => Math.max(most, holder.heldBytes), 0);
    while (this.#bytes > 0.75 * MAX_BYTES_OF_ALL && level > 0) {
      level = Math.floor(0.75 * level);
      this.mostBytesOfOne = Math.min(MAX_BYTES, Math.max(LEAST_BYTES, level));
      for (const holder of holders) if (holder.heldBytes > level) holder.shrinkTo(level);
    }
  }
}
