import { errorOf, StreamliftError, type WireError } from "./errors.js";
import { decode, type WireEvent } from "./events.js";
import { Follower, type Source } from "./follower.js";
import { Retries } from "./retries.js";
import { type Purpose, Session } from "./session.js";
import { type Start, Subscription } from "./subscription.js";
import type { Transport } from "./transport.js";

/** A node takes 10,000. One that has just started would take too long over as many. */
const MAX_CHANGES = 2_000;

const REFUSAL_PAUSE_MILLIS = 500;

type Notice = { key: string; first_kept: number } & WireError;

/**
 * All of a client's tails, on one connection. When that breaks, it opens another from the last checkpoints. Each follower begins with a
 * subscription of its own, so a node judges its start. Subscriptions of one stream that meet become one.
 */
export class TailSet implements Source, Purpose {
  readonly opening = {
    method: "POST",
    path: "/v1/tails?ids=checked&truncations=true",
    body: "{}",
    patienceMillis: 4_000,
  };
  heldBytes = 0;

  readonly #followers = new Set<Follower>();
  readonly #byStream = new Map<string, Set<Subscription>>();

  /** Those that the node has been asked for. Messages with any other key are of tails that are being dropped. */
  readonly #byKey = new Map<number, Subscription>();

  readonly #toAdd = new Set<Subscription>();
  readonly #toDrop = new Set<string>();
  #lastKey = 0;

  /** The key of the events that are coming. */
  #deliveringKey = 0;

  #session: Session | undefined;
  #running = false;
  #problem: string | undefined;

  constructor(
    private readonly transport: Transport,
    private readonly patienceMillis: number,
    private readonly warn: (message: string) => void,
  ) {}

  async follow(
    stream: string,
    start: Start,
    deadlineMillis: number,
    signal: AbortSignal | undefined,
  ): Promise<Follower> {
    const follower = new Follower(stream, this, signal);
    this.#followers.add(follower);
    if (signal?.aborted || this.transport.isClosed) follower.close();
    else this.#subscribe(follower, start, deadlineMillis);
    await follower.opened;
    return follower;
  }

  close(): void {
    for (const follower of this.#followers) follower.close();
  }

  resume(follower: Follower, after: string): void {
    this.#subscribe(follower, { after }, this.patienceMillis);
  }

  pause(follower: Follower): void {
    for (const subscription of this.#byStream.get(follower.stream) ?? []) {
      if (subscription.followers.delete(follower)) {
        if (subscription.followers.size === 0) this.#unsubscribe(subscription);
        return;
      }
    }
  }

  forget(follower: Follower): void {
    this.pause(follower);
    this.#followers.delete(follower);
    if (this.#followers.size === 0) this.#session?.close();
  }

  steering(id: string) {
    return { method: "PATCH", path: `/v1/tails/${id}`, body: "{}", answerHas: "tails" };
  }

  nextBody(): string | undefined {
    const drop = takeSome(this.#toDrop);
    const add = takeSome(this.#toAdd).map((subscription) => {
      this.#byKey.set((subscription.key = ++this.#lastKey), subscription);
      return { stream: subscription.stream, key: String(subscription.key), ...subscription.start };
    });
    return add.length + drop.length === 0 ? undefined : JSON.stringify({ drop, add });
  }

  opened(): void {
    this.#problem = undefined;
  }

  hear(event: string, id: string, data: string): void {
    if (event === "message") {
      const subscription = this.#byKey.get(this.#deliveringKey);
      if (subscription) this.#deliver(subscription, id, data);
      return;
    }
    const notice = JSON.parse(data) as Notice;
    const subscription = this.#byKey.get(Number(notice.key));
    if (event === "events") this.#deliveringKey = Number(notice.key);
    else if (event === "truncated") subscription?.truncate(notice.first_kept);
    else if (event === "failed" && subscription) this.#failed(subscription, errorOf(notice));
    else if (event === "open" && subscription) this.#open(subscription, id);
    // A request that was given up for lost can still arrive, after the one that dropped its tail.
    else if (event === "open") this.#drop(notice.key);
  }

  #subscribe(follower: Follower, start: Start, patienceMillis: number): void {
    const subscription = new Subscription(follower, follower.stream, start);
    this.#byStream.set(follower.stream, (this.#byStream.get(follower.stream) ?? new Set()).add(subscription));
    this.#unserved(subscription, patienceMillis);
    this.#add(subscription);
    if (!this.#running) void this.#run();
  }

  #unsubscribe(subscription: Subscription): void {
    const ofItsStream = this.#byStream.get(subscription.stream);
    ofItsStream?.delete(subscription);
    if (ofItsStream?.size === 0) this.#byStream.delete(subscription.stream);
    clearTimeout(subscription.patience);
    subscription.isOpen = false;
    this.#toAdd.delete(subscription);
    if (this.#byKey.delete(subscription.key)) this.#drop(String(subscription.key));
  }

  #add(subscription: Subscription): void {
    if (subscription.followers.size > 0) this.#toAdd.add(subscription);
    this.#session?.wake();
  }

  #drop(key: string): void {
    this.#toDrop.add(key);
    this.#session?.wake();
  }

  #open(subscription: Subscription, checkpoint: string): void {
    clearTimeout(subscription.patience);
    subscription.patience = subscription.problem = undefined;
    subscription.isOpen = true;
    subscription.start = { after: checkpoint };
    subscription.next = Number.parseInt(checkpoint) + 1;
    for (const follower of subscription.followers) follower.onOpen(checkpoint);
    this.#mergeIfItMeetsAnother(subscription);
  }

  #deliver(subscription: Subscription, checkpoint: string, data: string): void {
    const item = { kind: "event", event: decode(JSON.parse(data) as WireEvent), checkpoint } as const;
    subscription.start = { after: checkpoint };
    subscription.next = item.event.position + 1;
    for (const follower of subscription.followers) follower.onEvent(item, data.length);
    if (subscription.isOpen) this.#mergeIfItMeetsAnother(subscription);
  }

  /** The later one goes on. The earlier may have events on their way that were erased or deleted before the later's follower began. */
  #mergeIfItMeetsAnother(subscription: Subscription): void {
    for (const other of this.#byStream.get(subscription.stream) ?? []) {
      if (subscription.meets(other)) {
        const [earlier, later] = other.key < subscription.key ? [other, subscription] : [subscription, other];
        later.absorb(earlier);
        this.#unsubscribe(earlier);
        return;
      }
    }
  }

  #failed(subscription: Subscription, error: StreamliftError): void {
    if (error.code === "refused") {
      subscription.problem = error.message;
      this.#unserved(subscription, this.patienceMillis);
      setTimeout(() => this.#add(subscription), REFUSAL_PAUSE_MILLIS * (0.5 + Math.random())).unref();
    } else {
      this.#byKey.delete(subscription.key);
      for (const follower of subscription.followers) follower.end(error);
    }
  }

  #unserved(subscription: Subscription, patienceMillis: number): void {
    this.#byKey.delete(subscription.key);
    subscription.key = 0;
    subscription.isOpen = false;
    if (patienceMillis === Infinity) return;
    subscription.patience ??= setTimeout(() => {
      const problem = this.#problem ?? subscription.problem ?? "its nodes have yet to answer";
      const message = `no node has served the tail of ${subscription.stream} for ${patienceMillis} ms: ${problem}`;
      for (const follower of subscription.followers) follower.end(new StreamliftError("refused", message));
    }, patienceMillis);
  }

  async #run(): Promise<void> {
    this.#running = true;
    const isWanted = () => this.#byStream.size > 0;
    for (let retries = new Retries(this.transport); isWanted();) {
      await retries.outwaitLimit(isWanted);
      if (!isWanted()) break;
      const node = retries.node;
      const session = (this.#session = new Session(this.transport, node, this));
      const failure = await session.ended;
      this.#toDrop.clear();
      for (const subscription of this.#byKey.values()) {
        this.#unserved(subscription, this.patienceMillis);
        this.#toAdd.add(subscription);
      }
      if (session.wasSteady) retries = new Retries(this.transport);
      if (failure.error.code === "closed") continue;
      this.#problem = failure.error.message;
      if (retries.mayMend(node, failure)) this.warn(`tails at ${node.origin}: ${failure.error.message}`);
      else for (const follower of this.#followers) follower.end(failure.error);
      await retries.pause();
    }
    this.#running = false;
  }
}

function takeSome<Item>(set: Set<Item>): Item[] {
  const taken = [];
  for (const item of set) {
    if (taken.length === MAX_CHANGES) break;
    set.delete(item);
    taken.push(item);
  }
  return taken;
}
