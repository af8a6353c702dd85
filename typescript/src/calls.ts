import { Batches, MAX_ITEM_CHARACTERS } from "./batches.js";
import { Detours } from "./detours.js";
import { closed, type ErrorCode, RateLimitedError, StreamliftError } from "./errors.js";
import { Questions } from "./questions.js";
import { Retries } from "./retries.js";
import { Slots } from "./slots.js";
import { Failure, type Request, type Transport, WITHDRAWN } from "./transport.js";
import { Uploads } from "./uploads.js";

const MAX_CALLS = 100_000;

/** An attempt that the deadline caught on its way would turn a plain refusal into "unknown". A node answers within 2 s. */
const LAST_ATTEMPT_MILLIS = 2_000;

/** Where attempts wait for their turn. */
interface Lane {
  slots: Slots;
  uploads: Uploads;
  batches: Batches;
}

/**
 * Repeats requests until they have a final answer or their deadline has passed, with a bound on those that are on their way.
 *
 * An attempt at a stream that is down holds its slot for 2 s, so a few dozen a second would hold them all. Those at streams that have just
 * failed therefore have a lane of their own, with half of the slots. Of the others, batches have a share, and questions can be withdrawn.
 */
export class Calls {
  readonly #sound: Lane;
  readonly #failing: Lane;
  readonly #questions = new Questions();
  readonly #detours: Detours;
  #open = 0;

  constructor(
    private readonly transport: Transport,
    maxRequests: number,
  ) {
    const all = new Slots(maxRequests);
    all.onCrowded = (waiting) => this.#questions.withdrawStuck(waiting);
    const laneOf = (slots: Slots) => {
      const ofBatches = new Slots(Math.ceil((3 * slots.capacity) / 8), slots);
      return { slots, uploads: new Uploads(slots), batches: new Batches(transport, ofBatches) };
    };
    this.#sound = laneOf(all);
    this.#failing = laneOf(new Slots(Math.ceil(maxRequests / 2), all));
    this.#detours = new Detours(transport.nodes);
  }

  /** For a request that changes nothing, so that no outcome is in doubt. `inPlaceOf` has the answers that some errors stand for. */
  async ask<Answer>(
    request: Request,
    due: number,
    inPlaceOf: Partial<Record<ErrorCode, Answer>> = {},
  ): Promise<Answer> {
    const outcome = await this.run(request, due, true);
    if (!(outcome instanceof Failure)) return outcome as Answer;
    const { error } = outcome;
    const answer = inPlaceOf[error.code];
    if (answer !== undefined) return answer;
    throw error.code === "unknown" ? new StreamliftError("refused", error.message) : error;
  }

  /** The failure is the last attempt's, and is in doubt if any attempt was. `due` is a time of `performance.now`. */
  async run(request: Request, due: number, isQuestion = false): Promise<object | Failure> {
    if (this.#open === MAX_CALLS)
      return new Failure(new StreamliftError("refused", `${MAX_CALLS} calls are open already`));
    this.#open++;
    try {
      return await this.#repeat(request, due, isQuestion);
    } finally {
      this.#open--;
    }
  }

  async #repeat(request: Request, due: number, isQuestion: boolean): Promise<object | Failure> {
    const { transport } = this;
    const { stream } = request;
    const retries = new Retries(transport, () => this.#detours.nodeOf(stream));
    const lastAttemptMillis = Math.min(LAST_ATTEMPT_MILLIS, (due - performance.now()) / 4);
    let last: StreamliftError | undefined;
    let inDoubt = false;
    let wasRefused = false;
    let alone = request.inBatch === undefined;
    const needsTime = () => !inDoubt && (last !== undefined || isUpload(request));
    const obstacle = () => this.#obstacle(needsTime() ? due - lastAttemptMillis : due, last);
    const laneNow = () => (wasRefused || this.#detours.isFailing(stream) ? this.#failing : this.#sound);
    for (;;) {
      if (transport.limitedUntil > 0) await retries.outwaitLimit(() => !obstacle());
      const error = obstacle();
      if (error) return new Failure(error, inDoubt);
      const lane = laneNow();
      let { node } = retries;
      // Much may happen while it waits for its turn.
      const isWanted = () => lane === laneNow() && transport.limitedUntil <= performance.now() && !obstacle();
      const outcome = await (alone
        ? this.#inTurn(lane, request, isWanted, () =>
            this.#sendAlone((node = retries.node), request, due, isQuestion && lane === this.#sound),
          )
        : lane.batches.send(node, request, due, () => node === retries.node && isWanted()));
      if (outcome === "alone") alone = true;
      else if (outcome === WITHDRAWN) [wasRefused, last] = [true, last ?? WITHDRAWN.error];
      else if (outcome instanceof Failure) {
        inDoubt ||= outcome.inDoubt;
        last = outcome.error;
        if (!retries.mayMend(node, outcome)) {
          if (last.code !== "misconfigured" && last.code !== "closed") this.#served(stream, node);
          return new Failure(last, inDoubt);
        }
        if (!outcome.unanswered && last.code !== "rate_limited") {
          wasRefused = true;
          this.#detours.failed(stream, node);
        }
        // The link may be slower than the transport reckons.
        if (outcome.unanswered && outcome.inDoubt && isUpload(request)) request.patienceMillis *= 2;
        await retries.pause(due);
      } else if (outcome !== "unsent") {
        this.#served(stream, node);
        return outcome;
      }
    }
  }

  #served(stream: string | undefined, node: URL): void {
    const { nodes } = this.transport;
    nodes.served(node);
    this.#detours.served(stream, node, nodes.current);
  }

  async #inTurn(lane: Lane, request: Request, isWanted: () => boolean, send: () => Promise<object | Failure>) {
    const key = request.stream ?? request.path;
    const bytes = isUpload(request) ? request.body?.length : undefined;
    const hasTurn = bytes ? lane.uploads.acquire(key, isWanted, bytes) : lane.slots.acquire(key, isWanted);
    if (!(await hasTurn)) return "unsent";
    const sentAt = isWanted() ? performance.now() : undefined;
    try {
      return sentAt === undefined ? "unsent" : await send();
    } finally {
      if (bytes) lane.uploads.release(bytes, sentAt && performance.now() - sentAt);
      else lane.slots.release();
    }
  }

  async #sendAlone(node: URL, request: Request, due: number, mayBeWithdrawn: boolean): Promise<object | Failure> {
    const sentAt = performance.now();
    const answer = await this.transport.send(
      node,
      request,
      due,
      mayBeWithdrawn ? this.#questions.unanswered : undefined,
    );
    const outcome = answer instanceof Failure ? answer : (request.review?.(answer) ?? answer);
    if (!(outcome instanceof Failure)) this.#questions.noteAnswer(performance.now() - sentAt);
    return outcome;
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

const isUpload = ({ body = "" }: Request) => body.length >= MAX_ITEM_CHARACTERS;
