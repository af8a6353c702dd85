import { randomInt } from "node:crypto";
import { setTimeout as sleep } from "node:timers/promises";
import { malformed } from "./errors.js";
import { requireArray, shown } from "./input.js";

/** A node that has been asked something, and has sent nothing at all for this long, is probed. */
const SILENCE_MILLIS = 500;

/** It is down if it has not answered after this long either, while another node does. Also the least time between two checks of it. */
const CHECK_MILLIS = 1_000;

/** What a node says to a health check. One that is cut off, starting or stopping is "unready", but may serve some streams. */
export type Health = "ready" | "unready" | "unreachable";

/** What judging the nodes needs of the transport. */
export interface Prober {
  probe(node: URL): Promise<Health>;
  /** Fails every request that is open at that node. */
  breakOff(node: URL, reason: string): void;
}

/** The times are those of `performance.now`. */
class Standing {
  isDown = false;
  isBeingChecked = false;
  checkedAt = -Infinity;
  heardAt = -Infinity;

  /** When the first request was sent after the node's last byte. */
  askedAt: number | undefined;

  /** When the first attempt failed after the last that it served. */
  failingSince: number | undefined;

  watch: NodeJS.Timeout | undefined;
}

/**
 * The addresses that the client was given, and which of them to use. Any node serves any stream, so the client stays with one until that
 * is down, unready or serves nothing. All calls, tails and workers add to one judgement, which goes on when their deadlines have passed.
 */
export class Nodes {
  readonly all: readonly URL[];

  /** Once a node has served this client, an answer that is no node's is a proxy's passing trouble, and no mistake in the addresses. */
  hasWorked = false;

  readonly #standings = new Map<URL, Standing>();
  #current: URL;

  constructor(
    addresses: readonly string[],
    inOrder: boolean,
    private readonly prober: Prober,
  ) {
    requireArray(addresses, "nodes");
    const all: URL[] = [];
    for (const address of addresses) all.splice(inOrder ? all.length : randomInt(all.length + 1), 0, urlOf(address));
    if (all[0] === undefined) throw malformed("nodes must name at least one address");
    this.all = all;
    this.#current = all[0];
  }

  get current(): URL {
    return (this.#current = this.orNextIfDown(this.#current));
  }

  orNextIfDown(node: URL): URL {
    return this.#of(node).isDown ? (this.#nextThatIsUp(node) ?? node) : node;
  }

  /** Where to try what that node has failed. */
  after(node: URL): URL {
    return this.#nextThatIsUp(node) ?? (this.#of(node).isDown ? this.#othersAfter(node)[0] : undefined) ?? node;
  }

  servesNothing(node: URL): boolean {
    const { failingSince } = this.#of(node);
    return failingSince !== undefined && performance.now() - failingSince > CHECK_MILLIS;
  }

  asked(node: URL): void {
    const standing = this.#of(node);
    standing.askedAt ??= performance.now();
    if (this.all.length > 1) standing.watch ??= setTimeout(() => this.#watch(node), SILENCE_MILLIS).unref();
  }

  heard(node: URL): void {
    const standing = this.#of(node);
    standing.askedAt = undefined;
    standing.heardAt = performance.now();
  }

  /** It has given a final answer. */
  served(node: URL): void {
    const standing = this.#of(node);
    this.hasWorked = true;
    standing.isDown = false;
    standing.failingSince = undefined;
    if (node !== this.#current && this.servesNothing(this.#current)) this.#current = node;
  }

  /** It has refused an attempt, or let its deadline pass. That may be one stream's fault alone. */
  failed(node: URL): void {
    this.#of(node).failingSince ??= performance.now();
    if (node === this.#current) void this.#check(node);
  }

  /** No node has answered at that address. */
  leave(node: URL): void {
    this.#of(node).isDown = true;
    if (node === this.#current) this.#current = this.after(node);
  }

  #watch(node: URL): void {
    const standing = this.#of(node);
    standing.watch = undefined;
    if (standing.askedAt === undefined) return;
    const leftMillis = standing.askedAt + SILENCE_MILLIS - performance.now();
    if (leftMillis > 0) standing.watch = setTimeout(() => this.#watch(node), leftMillis).unref();
    else void this.#check(node);
  }

  /** A node is left only for a better one, so neither a slow link nor a pause of this process counts against it. */
  async #check(node: URL): Promise<void> {
    await this.#aloneAndRarely(node, async (standing) => {
      const late = sleep(CHECK_MILLIS, "late" as const, { ref: false });
      const health = await Promise.race([this.prober.probe(node), late]);
      const isSilent = () => health === "late" && standing.heardAt < standing.checkedAt;
      const isWorse = () =>
        node === this.#current && (health === "unready" || health === "unreachable" || this.servesNothing(node));
      const other = isSilent() || isWorse() ? await this.#anotherThatIsReady(node) : undefined;
      if (other === undefined) return;
      this.#of(other).isDown = false;
      this.#of(other).failingSince = undefined;
      if (node === this.#current && (isSilent() || isWorse())) this.#current = other;
      if (isSilent()) {
        standing.isDown = true;
        this.prober.breakOff(node, "it is silent, while another node answers");
      }
    });
  }

  /** The others are asked a little apart, since the first is most often enough. */
  async #anotherThatIsReady(node: URL): Promise<URL | undefined> {
    let found: URL | undefined;
    const ask = async (other: URL, index: number) => {
      await sleep(index * 100, undefined, { ref: false });
      if (found === undefined && (await this.prober.probe(other)) === "ready") return (found ??= other);
      throw new Error("not this one");
    };
    return await Promise.any(this.#othersAfter(node).map(ask)).catch(() => undefined);
  }

  /** It also asks those that it passes over whether they are back. */
  #nextThatIsUp(node: URL): URL | undefined {
    for (const other of this.#othersAfter(node)) {
      if (!this.#of(other).isDown) return other;
      void this.#aloneAndRarely(other, async (standing) => {
        if ((await this.prober.probe(other)) !== "unreachable") standing.isDown = false;
      });
    }
    return undefined;
  }

  async #aloneAndRarely(node: URL, check: (standing: Standing) => Promise<void>): Promise<void> {
    const standing = this.#of(node);
    if (this.all.length === 1 || standing.isBeingChecked || performance.now() - standing.checkedAt < CHECK_MILLIS)
      return;
    standing.isBeingChecked = true;
    standing.checkedAt = performance.now();
    await check(standing);
    standing.isBeingChecked = false;
  }

  #othersAfter(node: URL): URL[] {
    const index = this.all.indexOf(node);
    return [...this.all.slice(index + 1), ...this.all.slice(0, index)];
  }

  #of(node: URL): Standing {
    let standing = this.#standings.get(node);
    if (!standing) this.#standings.set(node, (standing = new Standing()));
    return standing;
  }
}

function urlOf(address: unknown): URL {
  const url = typeof address === "string" && URL.canParse(address) ? new URL(address) : undefined;
  if (url?.password) throw malformed("a node's address cannot have a password; use the option token");
  if (
    !url ||
    !/^https?:$/.test(url.protocol) ||
    url.username ||
    url.search ||
    url.hash ||
    /\/v1\/?$/.test(url.pathname)
  ) {
    throw malformed(`a node's address looks like "http://10.0.0.11:7401", not ${shown(address)}`);
  }
  return url;
}
