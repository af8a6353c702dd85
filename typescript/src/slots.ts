import { Queue } from "./queue.js";

/** How often the waiters are asked whether they still want their turn, unless they are so many that this would take much of the time. */
const SWEEP_MILLIS = 20;
const SWEPT_PER_MILLI = 200;

interface Waiter {
  size: number;
  isWanted(): boolean;
  resolve(acquired: boolean): void;
}

interface Line {
  key: string;
  waiters: Queue<Waiter>;
}

/** A semaphore whose waiters leave when they are no longer wanted. Those with one key are served in order, and the keys in turn. */
export class Slots {
  /** Is called again and again while that many wait. */
  onCrowded: ((waiting: number) => void) | undefined;

  readonly #lines = new Map<string, Line>();
  readonly #turns = new Queue<Line>();
  #taken = 0;
  #sweep: NodeJS.Timeout | undefined;

  /** With `within`, these are a share of other slots, and each holder has one of those too. */
  constructor(
    public capacity: number,
    private readonly within?: Slots,
  ) {}

  get taken(): number {
    return this.#taken;
  }

  get hasWaiters(): boolean {
    return this.#turns.length > 0;
  }

  /** Gives false, and takes nothing, if it ceased to be wanted while it waited. */
  async acquire(key: string, isWanted: () => boolean, size = 1): Promise<boolean> {
    if (!this.hasWaiters && this.#fits(size)) this.#taken += size;
    else if (!(await new Promise<boolean>((resolve) => this.#wait(key, { size, isWanted, resolve })))) return false;
    if (!this.within || (await this.within.acquire(key, isWanted))) return true;
    this.#free(size);
    return false;
  }

  release(size = 1): void {
    this.within?.release();
    this.#free(size);
  }

  #fits(size: number): boolean {
    return this.#taken === 0 || this.#taken + size <= this.capacity;
  }

  #wait(key: string, waiter: Waiter): void {
    let line = this.#lines.get(key);
    if (!line) {
      this.#lines.set(key, (line = { key, waiters: new Queue() }));
      this.#turns.push(line);
    }
    line.waiters.push(waiter);
    this.#sweep ??= setTimeout(() => this.#dismissUnwanted(), SWEEP_MILLIS);
  }

  #free(size: number): void {
    this.#taken -= size;
    for (let line, next; (next = (line = this.#turns.peek())?.waiters.peek()) && line && this.#fits(next.size);) {
      this.#turns.shift();
      line.waiters.shift();
      if (line.waiters.length > 0) this.#turns.push(line);
      else this.#lines.delete(line.key);
      this.#taken += next.size;
      next.resolve(true);
    }
  }

  #dismissUnwanted(): void {
    let waiting = 0;
    this.#turns.keep(({ key, waiters }) => {
      waiters.keep((waiter) => {
        if (waiter.isWanted()) return true;
        waiter.resolve(false);
        return false;
      });
      waiting += waiters.length;
      return waiters.length > 0 || !this.#lines.delete(key);
    });
    this.#free(0);
    this.#sweep = undefined;
    if (!this.hasWaiters) return;
    this.#sweep = setTimeout(() => this.#dismissUnwanted(), Math.max(SWEEP_MILLIS, waiting / SWEPT_PER_MILLI));
    this.onCrowded?.(waiting);
  }
}
