import { closed, type ErrorCode, RateLimitedError, StreamliftError } from "./errors.js";
import { Queue } from "./queue.js";
import { Retries } from "./retries.js";
import { Failure, type Request, type Transport } from "./transport.js";

const MAX_WAITING = 100_000;

/** An attempt that the deadline caught on its way would turn a plain refusal into "unknown". A node answers within 2 s. */
const LAST_ATTEMPT_MILLIS = 2_000;

/** Repeats requests until they have a final answer or their deadline has passed, with a bound on those that are on their way. */
export class Calls {
  readonly #waiting = new Queue<() => void>();
  #room: number;

  constructor(
    private readonly transport: Transport,
    maxRequests: number,
  ) {
    this.#room = maxRequests;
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
    const { transport } = this;
    const retries = new Retries(transport);
    const lastAttemptMillis = Math.min(LAST_ATTEMPT_MILLIS, (due - performance.now()) / 4);
    let last: StreamliftError | undefined;
    let inDoubt = false;
    for (;;) {
      await retries.outwaitLimit(() => transport.limitedUntil < due);
      if (this.#room > 0) this.#room--;
      else if (this.#waiting.length < MAX_WAITING) await new Promise<void>((resolve) => this.#waiting.push(resolve));
      else return new Failure(new StreamliftError("refused", `${MAX_WAITING} calls are waiting already`), inDoubt);
      const obstacle = this.#obstacle(last && !inDoubt ? due - lastAttemptMillis : due, last);
      const node = retries.node;
      const outcome = obstacle ? new Failure(obstacle) : await transport.send(node, request, due - performance.now());
      this.#release();
      if (!(outcome instanceof Failure)) {
        if (last) transport.nodes.current = node;
        return outcome;
      }
      inDoubt ||= outcome.inDoubt;
      last = outcome.error;
      if (obstacle || !retries.mayMend(node, outcome)) return new Failure(last, inDoubt);
      await retries.pause(due);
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

  #release(): void {
    const next = this.#waiting.shift();
    if (next) next();
    else this.#room++;
  }
}
