// Hands each channel's live messages to the people who are watching it. A channel has one tail, however many they are.
import { once } from "node:events";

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

  /** Sends the stream's messages from a position on, or only new ones, until the response closes. */
  async watch(stream, from, response) {
    const channel = this.#open.get(stream) ?? this.#follow(stream);
    const closed = once(response, "close");
    const watcher = { response, next: from, live: false };
    channel.watchers.add(watcher);
    closed.then(() => this.#leave(stream, channel, watcher));

    await Promise.race([channel.opened, closed]);
    if (response.destroyed) return;
    watcher.next ??= channel.next;
    // Firefox keeps only the id of a message that has a data field.
    response.writeHead(200, { "content-type": "text/event-stream" }).write(`id: ${watcher.next - 1}\nevent: start\ndata\n\n`);
    // Nothing is awaited between the last comparison and going live, so no message falls between the two.
    while (watcher.next < channel.next && !response.destroyed) {
      const end = channel.next;
      const page = await this.#cluster.read(stream, { from: watcher.next, limit: 200 });
      page.forEach((event) => send(watcher, event));
      if (page.length === 0) watcher.next = end; // They have expired.
      if (response.writableNeedDrain) await Promise.race([once(response, "drain"), closed]);
    }
    watcher.live = true;
  }

  #follow(stream) {
    const channel = { next: undefined, watchers: new Set() };
    this.#open.set(stream, channel);
    channel.opened = new Promise((resolve) =>
      this.#tails.follow(stream, {
        onOpen: (position) => resolve((channel.next = position)),
        onEvent: (event) => {
          channel.next = event.position + 1;
          for (const watcher of channel.watchers) {
            if (watcher.live && watcher.response.writableLength > MAX_UNSENT_BYTES) watcher.response.destroy();
            else if (watcher.live) send(watcher, event);
          }
        },
        onFailure: (error) => {
          console.error(`${stream}: ${error.message}`);
          this.#open.delete(stream);
          channel.watchers.forEach((watcher) => watcher.response.destroy());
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

/** A read may have been ahead of the tail. */
function send(watcher, event) {
  if (event.position >= watcher.next) {
    watcher.next = event.position + 1;
    watcher.response.write(`id: ${event.position}\ndata: ${JSON.stringify(messageOf(event))}\n\n`);
  }
}
