// Requests to a Streamlift cluster over HTTP. Any node serves any stream, so this stays with the last that gave a final answer.
import { setTimeout as sleep } from "node:timers/promises";

/** Well inside the two minutes for which an append's ids are remembered. */
const PATIENCE_MILLIS = 60_000;
const ATTEMPT_MILLIS = 12_000;

export class StreamliftError extends Error {
  constructor(status, { error, message, ids }) {
    super(message);
    this.status = status;
    this.code = error;
    this.ids = ids;
  }
}

export class Cluster {
  #nodes;
  #token;
  #current = 0;

  /** Takes the nodes' HTTP addresses, and a token if the cluster is secured. */
  constructor(nodes, token) {
    this.#nodes = nodes;
    this.#token = token;
  }

  get node() {
    return this.#nodes[this.#current];
  }

  /** Moves on to the next node, unless another request has done so already. */
  leave(node) {
    if (node === this.node) this.#current = (this.#current + 1) % this.#nodes.length;
  }

  /** One attempt. It throws unless the status is 200. */
  async send(node, method, path, body, signal = AbortSignal.timeout(ATTEMPT_MILLIS)) {
    const headers = this.#token ? { authorization: `Bearer ${this.#token}` } : {};
    const answer = await fetch(node + path, { method, headers, signal, body: body && JSON.stringify(body) });
    if (!answer.ok) throw new StreamliftError(answer.status, await answer.json());
    return answer;
  }

  /** Repeats the request at each node in turn, until it has a final answer. `onFailure` hears the error of each attempt. */
  async request(method, path, body, onFailure) {
    const deadline = Date.now() + PATIENCE_MILLIS;
    let index = this.#current;
    for (let pause = 20; ; pause = Math.min(2 * pause, 1_000)) {
      try {
        const answer = await (await this.send(this.#nodes[index], method, path, body)).json();
        this.#current = index;
        return answer;
      } catch (error) {
        onFailure?.(error);
        if (error.status < 503) this.#current = index;
        if (error.status < 503 || Date.now() > deadline) throw error;
      }
      // The fault may be this stream's alone, so the other requests stay where they are.
      index = (index + 1) % this.#nodes.length;
      await sleep(pause * Math.random());
    }
  }

  /** Stores the events once, since every attempt has the same ids. Any error but "unknown" means that none was stored. */
  async append(stream, given) {
    const events = given.map((event) => ({ ...event, id: event.id ?? crypto.randomUUID() }));
    const path = `/v1/streams/${encodeURIComponent(stream)}/events`;
    let inDoubt = false;
    try {
      return await this.request("POST", path, { events }, (error) => (inDoubt ||= !hadNoEffect(error)));
    } catch (error) {
      if (!inDoubt) throw error;
      const message = `it may have been stored; the last attempt ended with: ${error.message}`;
      throw new StreamliftError(504, { error: "unknown", message, ids: events.map(({ id }) => id) });
    }
  }

  async read(stream, query) {
    try {
      const path = `/v1/streams/${encodeURIComponent(stream)}/events?${new URLSearchParams(query)}`;
      return (await this.request("GET", path)).events;
    } catch (error) {
      if (error.code === "no_such_stream") return [];
      throw error;
    }
  }

  async heads(streams) {
    return (await this.request("POST", "/v1/heads", { streams })).heads;
  }

  list(query) {
    return this.request("GET", `/v1/streams?${new URLSearchParams(query)}`);
  }
}

const hadNoEffect = (error) => error.status < 500 || error.code === "refused" || error.cause?.code === "ECONNREFUSED";
