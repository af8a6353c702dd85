// A chat gateway: node gateway.js PORT NODE... It keeps nothing itself, so any number can run side by side.
import { once } from "node:events";
import { createServer } from "node:http";
import { Streamlift, StreamliftError, UnknownOutcomeError } from "@streamlift/client";

/** @import { IncomingMessage, ServerResponse } from "node:http" */
/** @import { StoredEvent } from "@streamlift/client" */
/** @typedef {{ stream: string, query: URLSearchParams, request: IncomingMessage, response: ServerResponse }} Call */

const PREFIX = "channel/";
const PAGE = 50;
const MAX_BODY_BYTES = 256 << 10;

/** @type {Record<string, number>} */
const STATUSES = { malformed: 400, forbidden: 403, not_found: 404, deleted: 410, lost: 410, unknown: 504 };

const [port, ...nodes] = process.argv.slice(2);
const client = new Streamlift({ nodes, inOrder: true, token: process.env.STREAMLIFT_TOKEN, onWarning: console.error });

/** @type {Record<string, (call: Call) => Promise<object | void>>} */
const routes = {
  async "GET /channels"({ query }) {
    const page = await client.list({ prefix: PREFIX, after: PREFIX + (query.get("after") ?? "") });
    return { channels: page.streams.map((name) => name.slice(PREFIX.length)), after: page.after?.slice(PREFIX.length) };
  },

  // A sender may repeat a post under its own id, or under the one that an answer of "unknown" names.
  async "POST /channels/NAME/messages"({ stream, request }) {
    const { id, user, text } = await bodyOf(request);
    return { position: (await client.append(stream, [{ id, type: "posted", data: { user, text } }])).firstPosition };
  },

  async "GET /channels/NAME/messages"({ stream, query }) {
    const since = query.get("since");
    const events = since
      ? await client.read(stream, { fromTime: new Date(since), limit: PAGE })
      : (await client.read(stream, { backward: true, limit: PAGE })).reverse();
    return { messages: events.map(messageOf) };
  },

  async "GET /channels/NAME/live"({ stream, request, response }) {
    const gone = new AbortController();
    response.on("close", () => gone.abort());
    const after = request.headers["last-event-id"]?.toString();
    const tail = await client.follow(stream, { ...(after ? { after } : { from: "end" }), signal: gone.signal });
    // Firefox keeps only the id of a message that has a data field.
    response
      .writeHead(200, { "content-type": "text/event-stream" })
      .write(`id: ${tail.checkpoint}\nevent: start\ndata\n\n`);
    for await (const item of tail) {
      const text =
        item.kind === "event"
          ? `id: ${item.checkpoint}\ndata: ${JSON.stringify(messageOf(item.event))}\n\n`
          : `event: cleared\ndata: {"before":${item.firstKept}}\n\n`;
      if (!response.write(text)) await once(response, "drain", { signal: gone.signal });
    }
  },

  // Takes, for each channel, the position of the first message that the user has not read. A count that cannot be known is null.
  async "POST /unread"({ request }) {
    const firstUnread = await bodyOf(request);
    const heads = await client.heads(Object.keys(firstUnread).map((channel) => PREFIX + channel));
    const counts = heads.map((head) => {
      const channel = head.stream.slice(PREFIX.length);
      const from = firstUnread[channel];
      return [
        channel,
        head.error || from > head.nextPosition ? null : head.nextPosition - Math.max(from, head.firstPosition),
      ];
    });
    return Object.fromEntries(counts);
  },
};

const server = createServer(async (request, response) => {
  /** @type {(status: number, body: object) => unknown} */
  const reply = (status, body) =>
    response.writeHead(status, { "content-type": "application/json" }).end(JSON.stringify(body));
  try {
    const { pathname, searchParams } = new URL(request.url ?? "", "http://gateway");
    const [, name] = pathname.match(/^\/channels\/([\w-]{1,64})\//) ?? [];
    const route =
      routes[`${request.method} ${name ? pathname.replace(`/channels/${name}`, "/channels/NAME") : pathname}`];
    if (!route) throw new StreamliftError("not_found", "there is no such path");
    const answer = await route({ stream: PREFIX + name, query: searchParams, request, response });
    if (answer) reply(200, answer);
  } catch (error) {
    const { code, message } = /** @type {StreamliftError} */ (error);
    const id = error instanceof UnknownOutcomeError ? error.events[0]?.id : undefined;
    // An EventSource comes back after a broken connection, but not after a status. If its tail is lost, it learns that then.
    const mayPass = request.url?.endsWith("/live") && !(code in STATUSES);
    if (response.headersSent || mayPass) response.destroy();
    else reply(STATUSES[code] ?? 503, { error: code, message, id });
  }
});
// It checks no user, so it listens only on this machine.
server.listen(Number(port), "127.0.0.1", () => console.log(`http://127.0.0.1:${Object(server.address()).port}`));

/** @param {StoredEvent} event */
const messageOf = ({ position, id, time, erases, data }) => ({ position, id, time, erases, ...Object(data) });

/** @param {IncomingMessage} request */
async function bodyOf(request) {
  let text = "";
  for await (const part of request.setEncoding("utf8")) {
    text += part;
    if (text.length > MAX_BODY_BYTES) throw new StreamliftError("malformed", "the body is too large");
  }
  try {
    return { ...JSON.parse(text) };
  } catch {
    throw new StreamliftError("malformed", "the body must be JSON");
  }
}
