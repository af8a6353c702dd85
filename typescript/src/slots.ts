import { Queue } from "./queue.js";

/** A semaphore that serves its waiters in order. */
export class Slots {
  readonly #waiting = new Queue<() => void>();

  constructor(private free: number) {}

  async acquire(): Promise<void> {
    if (this.free > 0) this.free--;
    else await new Promise<void>((resolve) => this.#waiting.push(resolve));
  }

  release(): void {
    const next = this.#waiting.shift();
    if (next) next();
    else this.free++;
  }
}
