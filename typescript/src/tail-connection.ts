import { errorOf, type StreamliftError, type WireError } from "./errors.js";
import { type Purpose, Session } from "./session.js";
import type { Subscription } from "./subscription.js";
import type { Transport } from "./transport.js";

/** A node takes 10,000. One that has just started would take too long over as many. */
const MAX_CHANGES = 2_000;

type Notice = { key: string; first_kept: number } & WireError;

/** What a connection tells of its subscriptions. */
export interface Listener {
  /** A key that is higher than all before, on any connection. */
  nextKey(): number;
  onConnected(): void;
  onOpen(subscription: Subscription, checkpoint: string, node: URL): void;
  onEvent(subscription: Subscription, checkpoint: string, data: string): void;
  onFailed(subscription: Subscription, error: StreamliftError, node: URL): void;
}

/** One set of tails at one node, for as long as its answer lasts. */
export class TailConnection implements Purpose {
  readonly opening = {
    method: "POST",
    path: "/v1/tails?ids=checked&truncations=true",
    body: "{}",
    patienceMillis: 4_000,
  };
  readonly session: Session;

  /** Those that the node has been asked for. Messages with any other key are of tails that are being dropped. */
  readonly #byKey = new Map<number, Subscription>();

  readonly #toAdd = new Set<Subscription>();
  readonly #toDrop = new Set<string>();

  /** The key of the events that are coming. */
  #deliveringKey = 0;

  constructor(
    transport: Transport,
    readonly node: URL,
    private readonly listener: Listener,
  ) {
    this.session = new Session(transport, node, this);
  }

  get isEmpty(): boolean {
    return this.#byKey.size + this.#toAdd.size === 0;
  }

  add(subscription: Subscription): void {
    subscription.connection = this;
    this.#toAdd.add(subscription);
    this.session.wake();
  }

  remove(subscription: Subscription): void {
    if (this.#forget(subscription)) this.#drop(String(subscription.key));
  }

  /** Gives up all its subscriptions, once the session has ended. */
  takeAll(): Subscription[] {
    const all = [...this.#byKey.values(), ...this.#toAdd];
    for (const subscription of all) this.#forget(subscription);
    return all;
  }

  steering(id: string) {
    return { method: "PATCH", path: `/v1/tails/${id}`, body: "{}", answerHas: "tails" };
  }

  nextBody(): string | undefined {
    const drop = takeSome(this.#toDrop);
    const add = takeSome(this.#toAdd).map((subscription) => {
      this.#byKey.set((subscription.key = this.listener.nextKey()), subscription);
      return { stream: subscription.stream, key: String(subscription.key), ...subscription.start };
    });
    return add.length + drop.length === 0 ? undefined : JSON.stringify({ drop, add });
  }

  opened(): void {
    this.listener.onConnected();
  }

  hear(event: string, id: string, data: string): void {
    if (event === "message") {
      const subscription = this.#byKey.get(this.#deliveringKey);
      if (subscription) this.listener.onEvent(subscription, id, data);
      return;
    }
    const notice = JSON.parse(data) as Notice;
    const subscription = this.#byKey.get(Number(notice.key));
    if (event === "events") this.#deliveringKey = Number(notice.key);
    else if (event === "truncated") subscription?.truncate(notice.first_kept);
    else if (event === "failed" && subscription) {
      this.#forget(subscription);
      this.listener.onFailed(subscription, errorOf(notice), this.node);
    } else if (event === "open" && subscription) this.listener.onOpen(subscription, id, this.node);
    // A request that was given up for lost can still arrive, after the one that dropped its tail.
    else if (event === "open") this.#drop(notice.key);
  }

  /** Says whether the node had been asked for it. */
  #forget(subscription: Subscription): boolean {
    subscription.connection = undefined;
    subscription.isOpen = false;
    this.#toAdd.delete(subscription);
    return this.#byKey.delete(subscription.key);
  }

  #drop(key: string): void {
    this.#toDrop.add(key);
    this.session.wake();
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
