import { Backlog } from "./backlog.js";
import { Detours } from "./detours.js";
import { StreamliftError } from "./errors.js";
import { decode, type WireEvent } from "./events.js";
import { Follower, type Source } from "./follower.js";
import { mayPass, Retries } from "./retries.js";
import { type Start, Subscription } from "./subscription.js";
import { type Listener, TailConnection } from "./tail-connection.js";
import type { Transport } from "./transport.js";

const REFUSAL_PAUSE_MILLIS = 500;

/**
 * All of a client's tails. They share one connection, and when that breaks it opens another from the last checkpoints. A tail that its
 * node refuses tries the other nodes in turn, on spare connections. Each follower begins with a subscription of its own, so a node judges
 * its start. Subscriptions of one stream that meet become one.
 */
export class TailSet implements Source, Listener {
  readonly backlog = new Backlog();

  readonly #followers = new Set<Follower>();
  readonly #byStream = new Map<string, Set<Subscription>>();
  readonly #detours: Detours;
  readonly #spares = new Map<URL, TailConnection>();

  /** Those that wait for the next main connection. */
  readonly #waiting = new Set<Subscription>();

  #main: TailConnection | undefined;
  #lastKey = 0;
  #running = false;
  #problem: string | undefined;

  constructor(
    private readonly transport: Transport,
    private readonly patienceMillis: number,
    private readonly warn: (message: string) => void,
  ) {
    this.#detours = new Detours(transport.nodes);
  }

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
    if (this.#followers.size === 0) this.#main?.session.close();
  }

  nextKey(): number {
    return ++this.#lastKey;
  }

  onConnected(): void {
    this.#problem = undefined;
  }

  onOpen(subscription: Subscription, checkpoint: string, node: URL): void {
    clearTimeout(subscription.patience);
    subscription.patience = subscription.problem = undefined;
    subscription.isOpen = true;
    subscription.start = { after: checkpoint };
    subscription.next = Number.parseInt(checkpoint) + 1;
    this.transport.nodes.served(node);
    this.#detours.served(subscription.stream, node, this.#main?.node);
    for (const follower of subscription.followers) follower.onOpen(checkpoint);
    this.#mergeIfItMeetsAnother(subscription);
  }

  onEvent(subscription: Subscription, checkpoint: string, data: string): void {
    const item = { kind: "event", event: decode(JSON.parse(data) as WireEvent), checkpoint } as const;
    const shared = { item, bytes: data.length, holders: 0 };
    subscription.start = { after: checkpoint };
    subscription.next = item.event.position + 1;
    for (const follower of subscription.followers) follower.onEvent(shared);
    if (subscription.isOpen) this.#mergeIfItMeetsAnother(subscription);
  }

  onFailed(subscription: Subscription, error: StreamliftError, node: URL): void {
    if (error.code === "refused") this.#tryElsewhere(subscription, error.message, node);
    else for (const follower of subscription.followers) follower.end(error);
    this.#closeIfUnused(this.#spares.get(node));
  }

  #tryElsewhere(subscription: Subscription, problem: string, node: URL): void {
    subscription.problem = problem;
    this.#noteFailure(subscription, node);
    this.#unserved(subscription, this.patienceMillis);
    setTimeout(() => this.#add(subscription), REFUSAL_PAUSE_MILLIS * (0.5 + Math.random()));
  }

  #noteFailure({ stream }: Subscription, node: URL): void {
    this.transport.nodes.failed(node);
    this.#detours.failed(stream, node);
  }

  #subscribe(follower: Follower, start: Start, patienceMillis: number): void {
    const subscription = new Subscription(follower, follower.stream, start);
    this.#byStream.set(follower.stream, (this.#byStream.get(follower.stream) ?? new Set()).add(subscription));
    this.#unserved(subscription, patienceMillis);
    this.#add(subscription);
  }

  #unsubscribe(subscription: Subscription): void {
    const ofItsStream = this.#byStream.get(subscription.stream);
    ofItsStream?.delete(subscription);
    if (ofItsStream?.size === 0) this.#byStream.delete(subscription.stream);
    clearTimeout(subscription.patience);
    this.#waiting.delete(subscription);
    const { connection } = subscription;
    connection?.remove(subscription);
    this.#closeIfUnused(connection);
  }

  #add(subscription: Subscription): void {
    if (subscription.followers.size === 0) return;
    const node = this.#spareNodeFor(subscription.stream);
    if (node && node !== this.#main?.node) this.#spareAt(node).add(subscription);
    else if (this.#main) this.#main.add(subscription);
    else {
      this.#waiting.add(subscription);
      if (!this.#running) void this.#run();
    }
  }

  #spareNodeFor(stream: string): URL | undefined {
    const { nodes, limitedUntil } = this.transport;
    if (nodes.all.length === 1 || limitedUntil > performance.now()) return undefined;
    return (
      this.#detours.nodeOf(stream) ?? (this.#main && nodes.servesNothing(this.#main.node) ? nodes.current : undefined)
    );
  }

  #spareAt(node: URL): TailConnection {
    const known = this.#spares.get(node);
    if (known) return known;
    const spare = new TailConnection(this.transport, node, this);
    this.#spares.set(node, spare);
    void spare.session.ended.then((failure) => {
      if (this.#spares.get(node) === spare) this.#spares.delete(node);
      for (const subscription of spare.takeAll()) {
        this.#tryElsewhere(subscription, failure.error.message, node);
        if (!mayPass(failure)) for (const follower of subscription.followers) follower.end(failure.error);
      }
      if (failure.error.code === "closed") return;
      if (failure.unanswered) this.transport.nodes.leave(node);
      this.warn(`tails at ${node.origin}: ${failure.error.message}`);
    });
    return spare;
  }

  #closeIfUnused(connection: TailConnection | undefined): void {
    if (!connection?.isEmpty || this.#spares.get(connection.node) !== connection) return;
    this.#spares.delete(connection.node);
    connection.session.close();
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

  #unserved(subscription: Subscription, patienceMillis: number): void {
    if (patienceMillis === Infinity) return;
    subscription.patience ??= setTimeout(() => {
      const problem = this.#problem ?? subscription.problem ?? "its nodes have yet to answer";
      const message = `no node has served the tail of ${subscription.stream} for ${patienceMillis} ms: ${problem}`;
      // A short deadline leaves a node no time to refuse.
      if (subscription.connection) this.#noteFailure(subscription, subscription.connection.node);
      for (const follower of subscription.followers) follower.end(new StreamliftError("refused", message));
    }, patienceMillis);
  }

  /** Keeps a main connection for as long as any subscription needs one. */
  async #run(): Promise<void> {
    this.#running = true;
    const isWanted = () => this.#waiting.size > 0;
    for (let retries = new Retries(this.transport); isWanted();) {
      await retries.outwaitLimit(isWanted);
      if (!isWanted()) break;
      const main = (this.#main = new TailConnection(this.transport, retries.node, this));
      for (const subscription of this.#waiting) main.add(subscription);
      this.#waiting.clear();
      const failure = await main.session.ended;
      this.#main = undefined;
      for (const subscription of main.takeAll()) {
        this.#unserved(subscription, this.patienceMillis);
        this.#waiting.add(subscription);
      }
      if (main.session.wasSteady) retries = new Retries(this.transport);
      if (failure.error.code === "closed") continue;
      this.#problem = failure.error.message;
      if (retries.mayMend(main.node, failure)) this.warn(`tails at ${main.node.origin}: ${failure.error.message}`);
      else for (const follower of this.#followers) follower.end(failure.error);
      await retries.pause();
    }
    this.#running = false;
  }
}
