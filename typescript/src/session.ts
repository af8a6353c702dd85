import type { IncomingMessage } from "node:http";
import { setTimeout as sleep } from "node:timers/promises";
import { closed, errorOf, RateLimitedError, StreamliftError, type WireError } from "./errors.js";
import { beginHeartbeats } from "./heartbeats.js";
import { messageSplitter } from "./lines.js";
import { Retries } from "./retries.js";
import { type Abort, Failure, type Request, type Transport } from "./transport.js";

/** A node sends a comment every 15 s. A machine that loses power closes nothing. */
const SILENCE_MILLIS = 20_000;

/** So that a frozen node is noticed sooner than that, a quiet session is sent a request that changes nothing. */
const PROBE_AFTER_MILLIS = 2_000;

const STEERING_PATIENCE_MILLIS = 2_500;
const STEERING_ATTEMPTS = 2;

/** What a session is for. A set of tails and a worker of the feed are each an answer of server-sent events, steered by other requests. */
export interface Purpose {
  opening: Omit<Request, "answerHas">;
  /** Whether its node must hear from it every few seconds, however busy the answer is. */
  readonly sendsHeartbeats?: boolean;
  /** The request that steers the session with that id, and the body of one that changes nothing. */
  steering(id: string): Omit<Request, "patienceMillis">;
  /** The body of the next such request, or undefined if there is nothing to say. It must be safe to repeat. */
  nextBody(): string | undefined;
  /** Is given the data of the first message. */
  opened?(data: string): void;
  hear(event: string, id: string, data: string): void;
}

/** One such answer, from one node. */
export class Session {
  /** Resolves with the reason, and never rejects. */
  readonly ended: Promise<Failure>;

  readonly #resolve: (failure: Failure) => void;
  readonly #abort: Abort;
  readonly #probe = setInterval(() => this.#steerSoon(true), PROBE_AFTER_MILLIS);
  #silence: NodeJS.Timeout;
  #id: string | undefined;
  #steering: Promise<void> | undefined;
  #openedAt = Infinity;
  #chunks = 0;
  #over = false;

  constructor(
    private readonly transport: Transport,
    private readonly node: URL,
    private readonly purpose: Purpose,
  ) {
    let resolve!: (failure: Failure) => void;
    this.ended = new Promise((given) => (resolve = given));
    this.#resolve = resolve;
    this.#abort = transport.begin(
      node,
      purpose.opening,
      (failure) => this.#end(failure),
      (response) => this.#read(response),
    );
    this.#silence = setTimeout(this.#abort, purpose.opening.patienceMillis, "no answer in time");
  }

  /** Whether it has worked for long enough that its end is a new fault, and not the next of a series. */
  get wasSteady(): boolean {
    return performance.now() - this.#openedAt > PROBE_AFTER_MILLIS;
  }

  /** From now until its end, its node hears from it even while this thread is blocked. It must have opened. */
  beatFromAnotherThread(failed: (error: unknown) => void): void {
    const request = { ...this.purpose.steering(this.#id ?? ""), patienceMillis: STEERING_PATIENCE_MILLIS };
    const access = this.transport.accessTo(this.node);
    void this.ended.then(beginHeartbeats({ access, request, intervalMillis: PROBE_AFTER_MILLIS }, failed));
  }

  /** Says that `nextBody` may have something to say. */
  wake(): void {
    this.#steerSoon(false);
  }

  /** Resolves once all that there was to say has been sent, or cannot be. */
  async flush(): Promise<void> {
    await Promise.race([this.#steering, this.ended]);
  }

  close(): void {
    this.#end(new Failure(closed()));
  }

  #end(failure: Failure): void {
    if (this.#over) return;
    this.#over = true;
    clearTimeout(this.#silence);
    clearInterval(this.#probe);
    this.#abort("the session is over");
    this.#resolve(failure);
  }

  endAsLost(problem: string): void {
    this.#end(new Failure(new StreamliftError("refused", problem), false, true));
  }

  /** If this thread was blocked, the timer has fired before the bytes that came meanwhile could be read. */
  #endIfSilent(): void {
    const chunks = this.#chunks;
    setImmediate(() => chunks === this.#chunks && this.#abort("the connection is silent"));
  }

  #read(response: IncomingMessage): void {
    if (response.statusCode !== 200 || !response.headers["content-type"]?.startsWith("text/event-stream")) {
      this.transport.readFailure(this.node, response, (failure) => this.#end(failure));
      return;
    }
    const split = messageSplitter((event, id, data) => this.#hear(event, id, data));
    response.on("data", (chunk: Buffer) => {
      if (this.#over) return;
      this.#chunks++;
      this.#silence.refresh();
      if (!this.purpose.sendsHeartbeats) this.#probe.refresh();
      try {
        split(chunk);
      } catch (error) {
        this.endAsLost(`a message could not be read: ${String(error)}`);
      }
    });
    response.on("end", () => this.endAsLost("the node has ended the answer"));
  }

  #hear(event: string, id: string, data: string): void {
    if (this.#over) return;
    if (event === "error") {
      const error = errorOf(JSON.parse(data) as WireError);
      this.#end(new Failure(error, false, error.code === "refused"));
    } else if (this.#id === undefined) {
      this.#id = (JSON.parse(data) as { id: string }).id;
      this.#openedAt = performance.now();
      this.transport.nodes.hasWorked = true;
      clearTimeout(this.#silence);
      this.#silence = setTimeout(() => this.#endIfSilent(), SILENCE_MILLIS);
      this.purpose.opened?.(data);
      this.wake();
    } else {
      this.purpose.hear(event, id, data);
    }
  }

  #steerSoon(probes: boolean): void {
    if (this.#id !== undefined) this.#steering ??= this.#steer(this.purpose.steering(this.#id), probes);
  }

  /** One request at a time, so that they take effect in order. Each says all that has gathered meanwhile. */
  async #steer(idle: Omit<Request, "patienceMillis">, probes: boolean): Promise<void> {
    await new Promise(setImmediate);
    let body = this.#nextBody() ?? (probes ? idle.body : undefined);
    for (; body !== undefined; body = this.#nextBody()) {
      const excusesOwnWork = this.purpose.sendsHeartbeats ?? false;
      await this.#send({ ...idle, body, patienceMillis: STEERING_PATIENCE_MILLIS, excusesOwnWork });
    }
    this.#steering = undefined;
  }

  #nextBody(): string | undefined {
    return this.#over ? undefined : this.purpose.nextBody();
  }

  /** Behind a balancer, a failure may be that of another node, so the first does not end the session. */
  async #send(request: Request): Promise<void> {
    const retries = new Retries(this.transport);
    for (let failures = 0; ;) {
      if (!this.purpose.sendsHeartbeats) await retries.outwaitLimit(() => !this.#over);
      if (this.#over) return;
      const outcome = await this.transport.send(this.node, request);
      if (!(outcome instanceof Failure)) return;
      const { code, message } = outcome.error;
      if (code !== "rate_limited" && (code === "not_found" || ++failures === STEERING_ATTEMPTS)) {
        this.endAsLost(message);
      }
      // A worker's requests pass while other calls are held back for bytes, but must not prolong a hold of their own making.
      if (outcome.error instanceof RateLimitedError && this.purpose.sendsHeartbeats) {
        await sleep(outcome.error.retryAfterMillis, undefined, { ref: false });
      }
      await retries.pause();
    }
  }
}
