// Hands each channel's live messages to the people who are watching it. A channel has one tail, however many they are.
import { once } from "node:events";
import { Tails } from "./tails.js";

/** A watcher who is this far behind is cut off, and comes back with its last id. */
const MAX_UNSENT_BYTES = 1 << 20;

export class Channels {
  #cluster;
  #tails;
  #open = new Map();

  constructor(cluster, tails) {
    this.#cluster = cluster;
    this.#tails = tails;
  }

  /** Sends the stream's messages after an id, or only new ones, until the response closes. */
  async watch(stream, lastId, response) {
    const channel = this.#open.get(stream) ?? this.#follow(stream);
    const closed = once(response, "close");
    const watcher = { response, next: undefined, live: false };
    channel.watchers.add(watcher);
    closed.then(() => this.#leave(stream, channel, watcher));

    await Promise.race([channel.opened, closed]);
    if (response.destroyed) return;
    if (lastId === undefined || (lastId === channel.id && lastId.includes("~"))) start(watcher, channel.id, channel);
    else await this.#catchUp(stream, lastId, watcher, channel, closed);
  }

  /**
   * Gives the watcher a tail of its own until it has reached the channel's. A recovery or a restore may have given its position to
   * another message, and only a node can tell.
   */
  async #catchUp(stream, lastId, watcher, channel, closed) {
    const own = new Tails(this.#cluster);
    const caughtUp = new Promise((resolve, reject) => {
      const unlessLive = (step) => (...given) => {
        if (!watcher.live) step(...given);
        if (watcher.live) resolve();
      };
      const listener = {
        onOpen: unlessLive((id) => start(watcher, id, channel)),
        onEvent: unlessLive((event, id) => send(watcher, event, id, channel)),
        onFailure: (error) => (watcher.response.headersSent ? watcher.response.destroy() : reject(asFinal(error))),
      };
      own.follow(stream, listener, lastId);
    });
    await Promise.race([caughtUp, closed]).finally(() => own.close());
  }

  #follow(stream) {
    const channel = { id: undefined, next: undefined, epoch: undefined, watchers: new Set() };
    this.#open.set(stream, channel);
    channel.opened = new Promise((resolve, reject) =>
      this.#tails.follow(stream, {
        onOpen: (id) => resolve(advance(channel, id)),
        onEvent: (event, id) => {
          advance(channel, id);
          for (const watcher of channel.watchers) {
            if (watcher.live) send(watcher, event, id, channel);
          }
        },
        onFailure: (error) => {
          console.error(`${stream}: ${error.message}`);
          this.#open.delete(stream);
          // Watchers of a channel that had opened are cut off, and learn why when they come back.
          if (channel.next === undefined) reject(asFinal(error));
          else channel.watchers.forEach((watcher) => watcher.response.destroy());
        },
      }),
    );
    return channel;
  }

  #leave(stream, channel, watcher) {
    channel.watchers.delete(watcher);
    if (channel.watchers.size === 0 && this.#open.get(stream) === channel) {
      this.#open.delete(stream);
      this.#tails.drop(stream);
    }
  }
}

export const messageOf = (event) => ({ position: event.position, id: event.id, time: event.time, ...event.data });

/** An EventSource does not come back after these statuses. */
const asFinal = (error) => Object.assign(error, { status: error.code === "forbidden" ? 403 : 410 });

/** An id begins with a position. The epoch of the stream's last recovery or restore follows "@", and is 1 if it has had none. */
const placeAfter = (id) => ({ id, next: Number.parseInt(id) + 1, epoch: id.match(/@(\d+)/)?.[1] ?? "1" });

/** In a new epoch the watchers are cut off, so that each comes back and has its last id checked. */
function advance(channel, id) {
  const place = placeAfter(id);
  if ((channel.epoch ?? place.epoch) !== place.epoch) channel.watchers.forEach((watcher) => watcher.response.destroy());
  Object.assign(channel, place);
}

function start(watcher, id, channel) {
  // Firefox keeps only the id of a message that has a data field.
  if (!watcher.response.headersSent) watcher.response.writeHead(200, { "content-type": "text/event-stream" }).write(`id: ${id}\nevent: start\ndata\n\n`);
  reach(watcher, id, channel);
}

/** The watcher's own tail may have been ahead of the channel's. */
function send(watcher, event, id, channel) {
  if (watcher.response.writableLength > MAX_UNSENT_BYTES) watcher.response.destroy();
  else if (event.position >= watcher.next) {
    watcher.response.write(`id: ${id}\ndata: ${JSON.stringify(messageOf(event))}\n\n`);
    reach(watcher, id, channel);
  }
}

/** Nothing is awaited between this comparison and going live, so no message falls between the two. */
function reach(watcher, id, channel) {
  watcher.next = placeAfter(id).next;
  watcher.live ||= watcher.next >= channel.next;
}
