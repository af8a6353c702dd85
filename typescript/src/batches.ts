import { setTimeout as sleep } from "node:timers/promises";
import { StreamliftError, type WireError } from "./errors.js";
import { lineSplitter } from "./lines.js";
import { Queue } from "./queue.js";
import type { Slots } from "./slots.js";
import { Failure, overdue, type Request, type Transport } from "./transport.js";

/** A larger append gains little by sharing a request. */
export const MAX_ITEM_CHARACTERS = 16 << 10;

const MAX_APPENDS = 256;

/** With one more item, and at three bytes a character, this is within a node's limit. */
const MAX_CHARACTERS = 40 << 10;

/** A node answers each append within 2 s, and takes nearly as long for a stream that is down. */
const PATIENCE_MILLIS = 3_000;
const LONGEST_ANSWER_MILLIS = 2_000;

/** After a batch has taken most of that time, the next ones are paced for this long. */
const PACING_MILLIS = 5_000;

/** "unsent" if the attempt was no longer wanted when its turn came, and "alone" if it had no effect and must go by itself. */
export type BatchOutcome = object | Failure | "unsent" | "alone";

interface Attempt {
  request: Request;
  due: number;
  isWanted(): boolean;
  resolve(outcome: BatchOutcome): void;
}

type Line = { index: number; retry_after_seconds?: number } & (WireError | { first_position: number });

/**
 * Sends the appends that have gathered for a node in one request. Nothing waits for company: they gather during one turn of the event
 * loop, and while all slots are taken.
 */
export class Batches {
  readonly #gathered = new Map<URL, Queue<Attempt>>();
  #pacedUntil = 0;

  constructor(
    private readonly transport: Transport,
    private readonly slots: Slots,
  ) {}

  send(node: URL, request: Request, due: number, isWanted: () => boolean): Promise<BatchOutcome> {
    return new Promise((resolve) => {
      const queue = this.#gathered.get(node) ?? new Queue();
      if (!this.#gathered.has(node)) {
        this.#gathered.set(node, queue);
        setImmediate(() => void this.#drain(node, queue));
      }
      queue.push({ request, due, isWanted, resolve });
    });
  }

  async #drain(node: URL, queue: Queue<Attempt>): Promise<void> {
    const isWanted = () => {
      queue.keep(isStillWanted);
      return queue.length > 0;
    };
    while (queue.length > 0) {
      if (this.#pacedUntil > performance.now()) await this.#pace(queue);
      if (!(await this.slots.acquire(`/${node.href}`, isWanted))) continue;
      const sentAt = performance.now();
      void this.#dispatch(node, takeBatch(queue)).finally(() => {
        const now = performance.now();
        if (now - sentAt > LONGEST_ANSWER_MILLIS / 2) this.#pacedUntil = now + PACING_MILLIS;
        this.slots.release();
      });
    }
    this.#gathered.delete(node);
  }

  /** One append to a stream that is down holds its batch's slot. If batches left at every turn, all slots would be held in bursts. */
  async #pace(queue: Queue<Attempt>): Promise<void> {
    const { taken, capacity } = this.slots;
    const isFull = queue.length * (queue.peek()?.request.inBatch?.length ?? 0) >= MAX_CHARACTERS;
    if (taken > capacity / 4 && !isFull && queue.length < MAX_APPENDS) {
      await sleep(Math.min(LONGEST_ANSWER_MILLIS / (0.75 * capacity), 100));
    }
  }

  async #dispatch(node: URL, batch: Attempt[]): Promise<void> {
    const [first, second] = batch;
    if (second) await this.#post(node, batch);
    else if (first) first.resolve(await this.transport.send(node, first.request, first.due));
  }

  /** An attempt that has been resolved ignores all that follows. */
  #post(node: URL, batch: Attempt[]): Promise<void> {
    const { transport } = this;
    const body = `{"appends":[${batch.map(({ request }) => request.inBatch).join()}]}`;
    const now = performance.now();
    const patienceMillis = transport.patienceFor({ body, patienceMillis: PATIENCE_MILLIS });
    const timers = batch
      .filter(({ due }) => due - now < patienceMillis)
      // Timers count whole milliseconds. One that fired early would be followed by a retry with no time left.
      .map((attempt) => setTimeout(() => attempt.resolve(overdue(true)), Math.ceil(attempt.due - now) + 1));
    return new Promise((done) => {
      const finish = (outcome: BatchOutcome) => {
        timers.forEach(clearTimeout);
        for (const attempt of batch) attempt.resolve(outcome);
        done();
      };
      // One append's bad input, or a node that takes no batches, must fail no other.
      const refuse = (failure: Failure) =>
        finish(failure.inDoubt || ["refused", "rate_limited"].includes(failure.error.code) ? failure : "alone");
      const abort = transport.begin(node, { method: "POST", path: "/v1/batch", body }, finish, (response) => {
        if (response.statusCode !== 200 || !response.headers["content-type"]?.startsWith("application/x-ndjson")) {
          transport.readFailure(node, response, refuse);
          return;
        }
        const split = lineSplitter((text) => {
          const line = JSON.parse(text) as Line;
          batch[line.index]?.resolve(
            "error" in line ? transport.failureFrom(line, 1_000 * (line.retry_after_seconds ?? 1)) : line,
          );
        });
        response.on("data", (chunk: Buffer) => {
          try {
            split(chunk);
          } catch (error) {
            abort(`an answer could not be read: ${String(error)}`);
          }
        });
        response.on("end", () => finish(UNANSWERED));
      });
      timers.push(setTimeout(abort, patienceMillis, `no answer within ${patienceMillis} ms`));
    });
  }
}

const UNANSWERED = new Failure(
  new StreamliftError("refused", "the answer to a batch left this append out"),
  true,
  true,
);

/** One that is not wanted is told so. */
function isStillWanted(attempt: Attempt): boolean {
  if (attempt.isWanted()) return true;
  attempt.resolve("unsent");
  return false;
}

function takeBatch(queue: Queue<Attempt>): Attempt[] {
  const batch = [];
  for (let characters = 0, next; batch.length < MAX_APPENDS && characters < MAX_CHARACTERS && (next = queue.shift());) {
    if (isStillWanted(next)) {
      batch.push(next);
      characters += next.request.inBatch?.length ?? 0;
    }
  }
  return batch;
}
