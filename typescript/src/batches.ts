import { StreamliftError, type WireError } from "./errors.js";
import { lineSplitter } from "./lines.js";
import { Queue } from "./queue.js";
import type { Slots } from "./slots.js";
import { Failure, type Request, type Transport } from "./transport.js";

/** A larger append gains little by sharing a request. */
export const MAX_ITEM_CHARACTERS = 16 << 10;

const MAX_APPENDS = 256;

/** With one more item, and at three bytes a character, this is within a node's limit. */
const MAX_CHARACTERS = 40 << 10;

/** For 56 KiB on a slow link, and a node's 2 s. */
const PATIENCE_MILLIS = 3_500;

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
    while (queue.length > 0) {
      await this.slots.acquire();
      void this.#dispatch(node, takeBatch(queue)).finally(() => this.slots.release());
    }
    this.#gathered.delete(node);
  }

  async #dispatch(node: URL, batch: Attempt[]): Promise<void> {
    const [first, second] = batch;
    if (second) await this.#post(node, batch);
    else if (first) first.resolve(await this.transport.send(node, first.request, first.due - performance.now()));
  }

  /** An attempt that has been resolved ignores all that follows. */
  #post(node: URL, batch: Attempt[]): Promise<void> {
    const { transport } = this;
    const body = `{"appends":[${batch.map(({ request }) => request.inBatch).join()}]}`;
    const now = performance.now();
    const timers = batch
      .filter(({ due }) => due - now < PATIENCE_MILLIS)
      .map((attempt) => {
        // Timers count whole milliseconds. One that fired early would be followed by a retry with no time left.
        return setTimeout(
          () => attempt.resolve(inDoubt("the deadline passed before a node answered", false)),
          Math.ceil(attempt.due - now) + 1,
        );
      });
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
      timers.push(setTimeout(abort, PATIENCE_MILLIS, `no answer within ${PATIENCE_MILLIS} ms`));
    });
  }
}

const inDoubt = (problem: string, unanswered: boolean) =>
  new Failure(new StreamliftError("refused", problem), true, unanswered);

const UNANSWERED = inDoubt("the answer to a batch left this append out", true);

function takeBatch(queue: Queue<Attempt>): Attempt[] {
  const batch = [];
  for (let characters = 0, next; batch.length < MAX_APPENDS && characters < MAX_CHARACTERS && (next = queue.shift());) {
    if (next.isWanted()) {
      batch.push(next);
      characters += next.request.inBatch?.length ?? 0;
    } else next.resolve("unsent");
  }
  return batch;
}
