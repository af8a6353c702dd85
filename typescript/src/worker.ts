import { closed, StreamliftError } from "./errors.js";
import { decode, type WireEvent } from "./events.js";
import { Retries } from "./retries.js";
import { type Purpose, Session } from "./session.js";
import type { Transport } from "./transport.js";
import type { FeedHandler, FeedItem, FeedWorker } from "./types.js";

/** A node asks the registry, and may have to make the group. */
const OPENING_PATIENCE_MILLIS = 15_000;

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

  /** An acknowledgement covers every earlier item, so each link of this chain waits for those too. It never rejects. */
  #handling: Promise<unknown> = Promise.resolve();

  #handled = 0;
  #acknowledged = 0;

  constructor(
    private readonly transport: Transport,
    private readonly group: string,
    body: string,
    deadlineMillis: number,
    private readonly handler: FeedHandler,
    private readonly warn: (message: string) => void,
  ) {
    const path = `/v1/feed/groups/${group}/workers`;
    this.opening = { method: "POST", path, body, patienceMillis: OPENING_PATIENCE_MILLIS };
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
    return this.#handled > this.#acknowledged ? `{"through":${(this.#acknowledged = this.#handled)}}` : undefined;
  }

  opened(data: string): void {
    if (this.#ending) return;
    // From now on it must find this very group, and never make another. A node of 0.4.0 names none.
    const { incarnation } = JSON.parse(data) as { incarnation?: string };
    if (incarnation !== undefined) this.opening.headers = { "streamlift-incarnation": incarnation };
    this.#starting?.resolve();
    this.#starting = undefined;
  }

  hear(kind: string, id: string, data: string): void {
    if (this.#ending) return;
    const number = Number(id);
    const wire = JSON.parse(data) as WireItem;
    this.#handling = Promise.all([this.#handle(kind, wire), this.#handling]).then(([succeeded]) => {
      if (succeeded && this.#handled === number - 1) this.#handled = number;
      this.#session?.wake();
    });
  }

  async #handle(kind: string, wire: WireItem): Promise<boolean> {
    try {
      await this.handler(itemOf(kind, wire));
      return true;
    } catch (error) {
      this.#end({ error });
      return false;
    }
  }

  #end(ending: { error: unknown } | "closed"): void {
    // A handler's error counts even while the worker is closing.
    if (typeof this.#ending !== "object") this.#ending = ending;
    const session = this.#session;
    // Later, since a handler that calls this has yet to join the chain.
    void Promise.resolve()
      .then(() => this.#handling)
      .then(() => session?.flush())
      .then(() => session?.close());
  }

  async #run(): Promise<void> {
    const isWanted = () => !this.#ending;
    for (let retries = new Retries(this.transport); isWanted();) {
      await retries.outwaitLimit(isWanted);
      if (!isWanted()) break;
      const node = retries.node;
      this.#handled = this.#acknowledged = 0;
      const session = (this.#session = new Session(this.transport, node, this));
      const failure = await session.ended;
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
