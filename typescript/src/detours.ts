import type { Nodes } from "./nodes.js";

/** A stream is forgotten after one to two such times without use, or as many other streams. */
const GENERATION_MILLIS = 30_000;
const GENERATION_STREAMS = 50_000;

interface Detour {
  node: URL;
  /** Whether no node has served the stream since one failed it. */
  isFailing: boolean;
}

/**
 * Where to try the streams that a node has lately failed. In a partition only some nodes can serve a stream, and a call with a short
 * deadline has time for only one of them, so the next call must begin where the last left off.
 */
export class Detours {
  #recent = new Map<string, Detour>();
  #older = new Map<string, Detour>();
  #turnedAt = 0;

  constructor(private readonly nodes: Nodes) {}

  nodeOf(stream: string | undefined): URL | undefined {
    const detour = this.#find(stream);
    return detour && this.nodes.orNextIfDown(detour.node);
  }

  isFailing(stream: string | undefined): boolean {
    return this.#find(stream)?.isFailing ?? false;
  }

  failed(stream: string | undefined, node: URL): void {
    if (stream === undefined || (this.nodeOf(stream) ?? node) !== node) return;
    this.#turnIfDue();
    this.#recent.set(stream, { node: this.nodes.after(node), isFailing: true });
  }

  /** `usual` is where the stream would go without a detour. */
  served(stream: string | undefined, node: URL, usual: URL | undefined): void {
    if (stream === undefined || !this.#find(stream)) return;
    if (node === usual) this.#recent.delete(stream);
    else this.#recent.set(stream, { node, isFailing: false });
  }

  #find(stream: string | undefined): Detour | undefined {
    if (stream === undefined || this.#recent.size + this.#older.size === 0) return undefined;
    this.#turnIfDue();
    const older = this.#older.get(stream);
    if (older && this.#older.delete(stream)) this.#recent.set(stream, older);
    return this.#recent.get(stream);
  }

  #turnIfDue(): void {
    const ageMillis = performance.now() - this.#turnedAt;
    if (ageMillis < GENERATION_MILLIS && this.#recent.size < GENERATION_STREAMS) return;
    this.#older = ageMillis < 2 * GENERATION_MILLIS ? this.#recent : new Map<string, Detour>();
    this.#recent = new Map();
    this.#turnedAt += ageMillis;
  }
}
