// Follows any number of streams over one connection. When that breaks, it opens another from its last ids.
// Those are checked ids, which name their events, so a tail never goes on in another history after a recovery or a restore.
import { setTimeout as sleep } from "node:timers/promises";
import { StreamliftError } from "./cluster.js";

const MAX_STREAMS_A_REQUEST = 10_000;

/** A node sends a comment every 15 s. A machine that loses power closes nothing. */
const SILENCE_MILLIS = 40_000;
const RETRY_MILLIS = 500;

export class Tails {
  #cluster;
  #wanted = new Map();
  #connection;
  #closed = false;

  constructor(cluster) {
    this.#cluster = cluster;
    this.#run();
  }

  /**
   * Follows a stream from after an id, or else from its end. The listener has `onOpen(id)`, which each new connection calls,
   * `onEvent(event, id)` and `onFailure(error)`.
   */
  follow(stream, listener, after) {
    this.#wanted.set(stream, { listener, after });
    this.#connection?.reconcile(stream);
  }

  drop(stream) {
    this.#wanted.delete(stream);
    this.#connection?.reconcile(stream);
  }

  close() {
    this.#closed = true;
    this.#connection?.abort();
  }

  async #run() {
    while (!this.#closed) {
      const node = this.#cluster.node;
      this.#connection = new Connection(this.#cluster, node, this.#wanted);
      await this.#connection.run().catch((error) => this.#closed || console.error(`tails at ${node}: ${error.message}`));
      this.#connection.abort();
      if (this.#closed) return;
      this.#cluster.leave(node);
      await sleep(RETRY_MILLIS * Math.random());
    }
  }
}

/** One answer to POST /v1/tails. It keeps the node's set of tails equal to those that are wanted. */
class Connection {
  #cluster;
  #node;
  #wanted;
  #id;
  #aborter = new AbortController();
  #patching = false;

  /** The tails that were added, until the node says that they have been dropped or have failed. */
  #added = new Map();

  /** The streams for which the two may differ. */
  #unsettled;

  constructor(cluster, node, wanted) {
    this.#cluster = cluster;
    this.#node = node;
    this.#wanted = wanted;
    this.#unsettled = new Set(wanted.keys());
  }

  async run() {
    const silence = setTimeout(() => this.abort(), SILENCE_MILLIS);
    try {
      const answer = await this.#cluster.send(this.#node, "POST", "/v1/tails?ids=checked", {}, this.#aborter.signal);
      let rest = "";
      for await (const text of answer.body.pipeThrough(new TextDecoderStream())) {
        silence.refresh();
        const messages = (rest + text).split("\n\n");
        rest = messages.pop();
        messages.forEach((message) => this.#hear(fieldsOf(message)));
      }
    } finally {
      clearTimeout(silence);
    }
  }

  abort() {
    this.#aborter.abort();
  }

  reconcile(stream) {
    this.#unsettled.add(stream);
    this.#patch();
  }

  #hear({ event = "message", id, data }) {
    if (data === undefined) return;
    const body = JSON.parse(data);
    if (event === "error") throw new StreamliftError(200, body);
    if (event === "tails") {
      this.#id = body.id;
      this.#patch();
      return;
    }
    const { stream } = body;
    const tail = this.#added.get(stream);
    const isWanted = tail === this.#wanted.get(stream);
    if (event === "dropped" || event === "failed") {
      this.#added.delete(stream);
      if (isWanted && body.error !== "refused") {
        this.#wanted.delete(stream);
        tail.listener.onFailure(new StreamliftError(200, body));
      }
      setTimeout(() => this.reconcile(stream), isWanted ? RETRY_MILLIS : 0);
    } else if (isWanted) {
      tail.after = id;
      if (event === "message") tail.listener.onEvent(body, id);
      else tail.listener.onOpen(id);
    }
  }

  /** One request at a time, so that they take effect in order. If one fails, the connection starts afresh. */
  async #patch() {
    if (this.#patching || this.#id === undefined) return;
    this.#patching = true;
    try {
      while (this.#unsettled.size > 0 && !this.#aborter.signal.aborted) {
        const changes = this.#nextChanges();
        if (changes.add.length + changes.drop.length === 0) continue;
        await (await this.#cluster.send(this.#node, "PATCH", `/v1/tails/${this.#id}`, changes)).json();
      }
    } catch (error) {
      this.#aborter.abort(error);
    } finally {
      this.#patching = false;
    }
  }

  /** A stream is added again only once its last tail has ended, so each message belongs to the tail in #added. */
  #nextChanges() {
    const changes = { add: [], drop: [] };
    for (const stream of this.#unsettled) {
      if (changes.add.length + changes.drop.length === MAX_STREAMS_A_REQUEST) break;
      this.#unsettled.delete(stream);
      const tail = this.#wanted.get(stream);
      if (this.#added.has(stream)) {
        if (this.#added.get(stream) !== tail) changes.drop.push(stream);
      } else if (tail) {
        this.#added.set(stream, tail);
        changes.add.push(tail.after === undefined ? { stream, from: "end" } : { stream, after: tail.after });
      }
    }
    return changes;
  }
}

function fieldsOf(message) {
  const lines = message.split("\n").map((line) => [line.slice(0, line.indexOf(":")), line.slice(line.indexOf(":") + 2)]);
  return Object.fromEntries(lines);
}
