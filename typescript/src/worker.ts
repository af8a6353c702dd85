import { closed, StreamliftError } from "./errors.js";
import { decode, type WireEvent } from "./events.js";
import { Retries } from "./retries.js";
import { type Purpose, Session } from "./session.js";
import type { Transport } from "./transport.js";
import type { FeedHandler, FeedItem, FeedWorker } from "./types.js";

/** A node asks the registry, and may have to make the group. */
const OPENING_PATIENCE_MILLIS = 15_000;

/** In one request. */
const MOST_ALSO = 1_000;

/** Other workers may take its partitions from about 12 s after its last heartbeat. */
const LONGEST_PAUSE_MILLIS = 8_000;

/** Handlers that keep the thread busy make way for heartbeats this often. */
const TURN_MILLIS = 50;

interface WireItem {
  stream: string;
  events: WireEvent[];
  first_kept: number;
  from: number;
  to_exclusive: number;
  recovery_epoch: number;
  cut: number;
  partition: number;
  count: number;
}

/** A worker of a group of the feed. When its node fails it goes on at another, where the unacknowledged items come again. */
export class Worker implements FeedWorker, Purpose {
  readonly opening: Purpose["opening"];
  readonly sendsHeartbeats = true;

  /** Settles when the group exists, or the worker cannot start. */
  readonly started: Promise<void>;

  readonly ended: Promise<void>;

  /** Unlike a reaction to `ended`, this leaves a failure that nobody awaits to be reported as unhandled. */
  onEnd: (() => void) | undefined;

  #starting: { resolve(): void; reject(error: unknown): void } | undefined;
  #session: Session | undefined;
  #problem = "no node has answered";

  /** Once set, the worker takes no more items. */
  #ending: { error: unknown } | "closed" | undefined;

  /** Each link of this chain waits for every earlier item too. It never rejects. */
  #handling: Promise<unknown> = Promise.resolve();

  /** Every item up to this number has been handled. */
  #handled = 0;

  #acknowledged = 0;

  /** Handled items that have yet to be acknowledged by name, so that their streams need not wait for a slow one before them. */
  #also: number[] = [];

  #nodeTakesAlso = false;

  /** Items begin in the order of this chain. */
  #turns: Promise<unknown> = Promise.resolve();

  #yieldedAt = 0;
  #heartbeatAt = 0;
  #itemsInHand = 0;

  /** Whether this thread has ever stood still inside the handler. Only then is a second thread worth its memory. */
  #handlerMayBlock = false;

  /** Whether this session begins no more items. */
  #isStale = false;

  constructor(
    private readonly transport: Transport,
    private readonly group: string,
    body: string,
    deadlineMillis: number,
    private readonly handler: FeedHandler,
    private readonly warn: (message: string) => void,
  ) {
    const path = `/v1/feed/groups/${group}/workers`;
    this.opening = {
      method: "POST",
      path,
      body,
      headers: { "streamlift-heartbeats": "true" },
      patienceMillis: OPENING_PATIENCE_MILLIS,
    };
    const deadline = setTimeout(() => {
      this.#end({ error: new StreamliftError("refused", `no node has started the worker: ${this.#problem}`) });
    }, deadlineMillis);
    this.started = new Promise<void>((resolve, reject) => (this.#starting = { resolve, reject })).finally(() => {
      clearTimeout(deadline);
    });
    this.ended = this.#run();
  }

  close(): void {
    this.#end("closed");
  }

  steering(id: string) {
    return { method: "POST", path: `/v1/feed/workers/${id}/ack`, body: '{"through":0}', answerHas: "unacknowledged" };
  }

  nextBody(): string | undefined {
    this.#notePause();
    this.#heartbeatAt = performance.now();
    const later = this.#also.filter((number) => number > this.#handled);
    const also = later.splice(0, MOST_ALSO);
    this.#also = later;
    if (this.#handled === this.#acknowledged && also.length === 0) return undefined;
    this.#acknowledged = this.#handled;
    return JSON.stringify({ through: this.#handled, also: also.length > 0 ? also : undefined });
  }

  opened(data: string): void {
    if (this.#ending) return;
    // From now on it must find this very group, and never make another. A node of 0.4.0 names none.
    const { incarnation } = JSON.parse(data) as { incarnation?: string };
    if (incarnation !== undefined)
      this.opening.headers = { ...this.opening.headers, "streamlift-incarnation": incarnation };
    this.#heartbeatAt = performance.now();
    this.#nodeTakesAlso = incarnation !== undefined;
    if (this.#handlerMayBlock) this.#session?.beatFromAnotherThread((error) => this.#doWithoutHeartbeats(error));
    this.#starting?.resolve();
    this.#starting = undefined;
  }

  hear(kind: string, id: string, data: string): void {
    if (this.#ending) return;
    const number = Number(id);
    const wire = JSON.parse(data) as WireItem;
    const turn = this.#turns.then(() => this.#mayBegin());
    const begun = turn.then((mayBegin) => mayBegin && this.#handle(kind, wire));
    this.#turns = turn.then(() => undefined);
    const handling = begun.then((succeeded) => {
      if (succeeded && this.#nodeTakesAlso) this.#also.push(number);
      this.#session?.wake();
      return succeeded;
    });
    this.#handling = Promise.all([handling, this.#handling]).then(([succeeded]) => {
      if (succeeded && this.#handled === number - 1) this.#handled = number;
      this.#session?.wake();
    });
  }

  async #mayBegin(): Promise<boolean> {
    if (performance.now() - this.#yieldedAt > TURN_MILLIS) {
      await new Promise(setImmediate);
      this.#yieldedAt = performance.now();
    }
    this.#notePause();
    return !this.#isStale && !this.#ending;
  }

  /** After a pause, another worker may have gone beyond the items that have waited here. */
  #notePause(): void {
    if (this.#isStale || performance.now() - this.#heartbeatAt < LONGEST_PAUSE_MILLIS) return;
    this.#isStale = true;
    // The handler may have kept the thread. It would do so at each worker that took the item over, and none would ever get past it.
    this.#handlerMayBlock ||= this.#itemsInHand > 0;
    this.#finishSession((session) => session.endAsLost("this process has been paused"));
  }

  /** A bundler may have left the thread's file out. The node then waits a minute for a worker that is silent. */
  #doWithoutHeartbeats(error: unknown): void {
    this.opening.headers = { ...this.opening.headers, "streamlift-heartbeats": "false" };
    this.warn(`worker of ${this.group}: no thread for heartbeats could be started: ${String(error)}`);
  }

  async #handle(kind: string, wire: WireItem): Promise<boolean> {
    this.#itemsInHand++;
    try {
      await this.handler(itemOf(kind, wire));
      this.#notePause();
      return true;
    } catch (error) {
      this.#end({ error });
      return false;
    } finally {
      this.#itemsInHand--;
    }
  }

  #end(ending: { error: unknown } | "closed"): void {
    // A handler's error counts even while the worker is closing.
    if (typeof this.#ending !== "object") this.#ending = ending;
    this.#finishSession((session) => session.close());
  }

  /** Ends it once the items that have begun are handled and acknowledged. */
  #finishSession(end: (session: Session) => void): void {
    const session = this.#session;
    if (!session) return;
    // Later, since a handler that calls this has yet to join the chain.
    void Promise.resolve()
      .then(() => this.#handling)
      .then(() => session.flush())
      .then(() => end(session));
  }

  async #run(): Promise<void> {
    const isWanted = () => !this.#ending;
    for (let retries = new Retries(this.transport); isWanted();) {
      await retries.outwaitLimit(isWanted);
      if (!isWanted()) break;
      const node = retries.node;
      this.#handled = this.#acknowledged = 0;
      this.#also = [];
      this.#isStale = false;
      const session = (this.#session = new Session(this.transport, node, this));
      const failure = await session.ended;
      this.#isStale = true;
      // Otherwise an item that comes again could be handled beside itself.
      await this.#handling;
      if (!isWanted()) break;
      if (session.wasSteady) retries = new Retries(this.transport);
      this.#problem = failure.error.message;
      if (retries.mayMend(node, failure)) this.warn(`worker of ${this.group} at ${node.origin}: ${this.#problem}`);
      else this.#ending = { error: failure.error };
      await retries.pause();
    }
    this.onEnd?.();
    const failed = typeof this.#ending === "object" ? this.#ending : undefined;
    if (this.#starting) this.#starting.reject(failed?.error ?? closed());
    else if (failed) throw failed.error;
  }
}

function itemOf(kind: string, wire: WireItem): FeedItem {
  const { stream } = wire;
  switch (kind) {
    case "events":
      return { kind, stream, events: wire.events.map(decode) };
    case "truncated":
      return { kind, stream, firstKept: wire.first_kept };
    case "deleted":
      return { kind, stream };
    case "skipped":
      return { kind, stream, from: wire.from, toExclusive: wire.to_exclusive };
    case "recovered":
      return { kind, stream, epoch: wire.recovery_epoch, cut: wire.cut };
    case "fell_behind":
      return { kind, partition: wire.partition };
    case "vouched":
      return { kind, count: wire.count };
    default:
      throw new StreamliftError("misconfigured", `the feed has an item "${kind}", which needs a newer client`);
  }
}
