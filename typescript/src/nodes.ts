import { randomInt } from "node:crypto";
import { malformed } from "./errors.js";
import { requireArray, shown } from "./input.js";

/** The addresses that the client was given. Any node serves any stream, so it stays with one until that fails. */
export class Nodes {
  readonly all: readonly URL[];
  current: URL;

  constructor(addresses: readonly string[], inOrder: boolean) {
    requireArray(addresses, "nodes");
    const all: URL[] = [];
    for (const address of addresses) all.splice(inOrder ? all.length : randomInt(all.length + 1), 0, urlOf(address));
    if (all[0] === undefined) throw malformed("nodes must name at least one address");
    this.all = all;
    this.current = all[0];
  }

  after(node: URL): URL {
    return this.all[(this.all.indexOf(node) + 1) % this.all.length] ?? node;
  }

  /** Moves on to the next node, unless another call has done so already. */
  leave(node: URL): void {
    if (node === this.current) this.current = this.after(node);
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
