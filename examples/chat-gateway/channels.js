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
    const place = lastId === undefined ? channel : placeAfter(lastId);
    watcher.next = place.next;
    if (place.epoch !== channel.epoch || place.next > channel.next) await this.#requireResumable(stream, lastId, closed);
    if (response.destroyed) return;
    // Firefox keeps only the id of a message that has a data field.
    response.writeHead(200, { "content-type": "text/event-stream" }).write(`id: ${watcher.next - 1}${channel.epoch}\nevent: start\ndata\n\n`);
    // Nothing is awaited between the last comparison and going live, so no message falls between the two.
    while (watcher.next < channel.next && !response.destroyed) {
      const end = channel.next;
      const page = await this.#cluster.read(stream, { from: watcher.next, limit: 200 });
      page.forEach((event) => send(watcher, event, channel));
      if (page.length === 0) watcher.next = end; // They have expired.
      if (response.writableNeedDrain) await Promise.race([once(response, "drain"), closed]);
    }
    watcher.live = true;
  }

  /** A recovery or a restore may have given the watcher's positions to other messages. Only a node can tell. */
  async #requireResumable(stream, lastId, closed) {
    const trial = new Tails(this.#cluster);
    const opened = new Promise((onOpen, reject) => {
      trial.follow(stream, { onOpen, onEvent: onOpen, onFailure: (error) => reject(asFinal(error)) }, lastId);
    });
    await Promise.race([opened, closed]).finally(() => trial.close());
  }

  #follow(stream) {
    const channel = { next: undefined, epoch: undefined, watchers: new Set() };
    this.#open.set(stream, channel);
    channel.opened = new Promise((resolve, reject) =>
      this.#tails.follow(stream, {
        onOpen: (id) => resolve(advance(channel, id)),
        onEvent: (event, id) => {
          advance(channel, id);
          for (const watcher of channel.watchers) {
            if (watcher.live && watcher.response.writableLength > MAX_UNSENT_BYTES) watcher.response.destroy();
            else if (watcher.live) send(watcher, event, channel);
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

/** An id is a position, followed by "@" and an epoch once the stream has been recovered or restored. */
const placeAfter = (id) => ({ next: Number.parseInt(id) + 1, epoch: id.replace(/^[^@]*/, "") });

/** In a new epoch the watchers are cut off, so that each comes back and has its last id checked. */
function advance(channel, id) {
  const place = placeAfter(id);
  if ((channel.epoch ?? place.epoch) !== place.epoch) channel.watchers.forEach((watcher) => watcher.response.destroy());
  Object.assign(channel, place);
}

/** A read may have been ahead of the tail. */
function send(watcher, event, { epoch }) {
  if (event.position >= watcher.next) {
    watcher.next = event.position + 1;
    watcher.response.write(`id: ${event.position}${epoch}\ndata: ${JSON.stringify(messageOf(event))}\n\n`);
  }
}
