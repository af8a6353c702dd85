import { Batches } from "./batches.js";
import { closed, type ErrorCode, RateLimitedError, StreamliftError } from "./errors.js";
import { Retries } from "./retries.js";
import { Slots } from "./slots.js";
import { Failure, type Request, type Transport } from "./transport.js";

const MAX_CALLS = 100_000;

/** An attempt that the deadline caught on its way would turn a plain refusal into "unknown". A node answers within 2 s. */
const LAST_ATTEMPT_MILLIS = 2_000;

/** Repeats requests until they have a final answer or their deadline has passed, with a bound on those that are on their way. */
export class Calls {
  readonly #slots: Slots;

  /** Retries get only half of the slots. Those of streams that are down would otherwise soon hold them all. */
  readonly #retrySlots: Slots;

  readonly #batches: Batches;
  #open = 0;

  constructor(
    private readonly transport: Transport,
    maxRequests: number,
  ) {
    this.#slots = new Slots(maxRequests);
    this.#retrySlots = new Slots(Math.ceil(maxRequests / 2));
    this.#batches = new Batches(transport, this.#slots);
  }

  /** For a request that changes nothing, so that no outcome is in doubt. `inPlaceOf` has the answers that some errors stand for. */
  async ask<Answer>(
    request: Request,
    due: number,
    inPlaceOf: Partial<Record<ErrorCode, Answer>> = {},
  ): Promise<Answer> {
    const outcome = await this.run(request, due);
    if (!(outcome instanceof Failure)) return outcome as Answer;
    const { error } = outcome;
    const answer = inPlaceOf[error.code];
    if (answer !== undefined) return answer;
    throw error.code === "unknown" ? new StreamliftError("refused", error.message) : error;
  }

  /** The failure is the last attempt's, and is in doubt if any attempt was. `due` is a time of `performance.now`. */
  async run(request: Request, due: number): Promise<object | Failure> {
    if (this.#open === MAX_CALLS)
      return new Failure(new StreamliftError("refused", `${MAX_CALLS} calls are open already`));
    this.#open++;
    try {
      return await this.#repeat(request, due);
    } finally {
      this.#open--;
    }
  }

  async #repeat(request: Request, due: number): Promise<object | Failure> {
    const { transport } = this;
    const retries = new Retries(transport);
    const lastAttemptMillis = Math.min(LAST_ATTEMPT_MILLIS, (due - performance.now()) / 4);
    let last: StreamliftError | undefined;
    let inDoubt = false;
    let alone = request.inBatch === undefined;
    const obstacle = () => this.#obstacle(last && !inDoubt ? due - lastAttemptMillis : due, last);
    for (;;) {
      if (transport.limitedUntil > 0) await retries.outwaitLimit(() => !obstacle());
      const error = obstacle();
      if (error) return new Failure(error, inDoubt);
      const { node } = retries;
      // Much may happen while it waits for a slot.
      const isWanted = () => node === retries.node && transport.limitedUntil <= performance.now() && !obstacle();
      const outcome = await (alone
        ? this.#sendAlone(node, request, due, isWanted, last !== undefined)
        : this.#batches.send(node, request, due, isWanted));
      if (outcome === "alone") alone = true;
      else if (outcome instanceof Failure) {
        inDoubt ||= outcome.inDoubt;
        last = outcome.error;
        if (!retries.mayMend(node, outcome)) return new Failure(last, inDoubt);
        await retries.pause(due);
      } else if (outcome !== "unsent") {
        if (last) transport.nodes.current = node;
        return outcome;
      }
    }
  }

  async #sendAlone(node: URL, request: Request, due: number, isWanted: () => boolean, isRetry: boolean) {
    if (isRetry) await this.#retrySlots.acquire();
    await this.#slots.acquire();
    try {
      if (!isWanted()) return "unsent";
      const outcome = await this.transport.send(node, request, due - performance.now());
      return outcome instanceof Failure ? outcome : (request.review?.(outcome) ?? outcome);
    } finally {
      this.#slots.release();
      if (isRetry) this.#retrySlots.release();
    }
  }

  /** Why no attempt may begin now, if so. */
  #obstacle(latest: number, last: StreamliftError | undefined): StreamliftError | undefined {
    const { isClosed, limitedUntil } = this.transport;
    const now = performance.now();
    if (isClosed) return closed();
    if (limitedUntil > now && limitedUntil >= latest) {
      const message = last?.code === "rate_limited" ? last.message : "the token is over its limit";
      return new RateLimitedError(message, Math.ceil(limitedUntil - now));
    }
    if (now < latest) return undefined;
    return last ?? new StreamliftError("refused", "the deadline passed while the call waited behind others");
  }
}
