// A chat gateway: node gateway.js PORT NODE... It keeps nothing itself, so any number can run side by side.
import { createServer } from "node:http";
import { Channels, messageOf } from "./channels.js";
import { Cluster, StreamliftError } from "./cluster.js";
import { Tails } from "./tails.js";

const PREFIX = "channel/";
const PAGE = 50;
const MAX_BODY_BYTES = 256 << 10;

const [port, ...nodes] = process.argv.slice(2);
const cluster = new Cluster(nodes, process.env.STREAMLIFT_TOKEN);
const channels = new Channels(cluster, new Tails(cluster));

const routes = {
  async "GET /channels"({ query }) {
    const page = await cluster.list({ prefix: PREFIX, after: query.has("after") ? PREFIX + query.get("after") : "" });
    return { channels: page.streams.map(({ stream }) => channelOf(stream)), after: page.after && channelOf(page.after) };
  },

  // A sender may repeat a post under its own id, or under the one that an answer of "unknown" names.
  async "POST /channels/NAME/messages"({ stream, request }) {
    const { id, user, text } = await bodyOf(request);
    const stored = await cluster.append(stream, [{ id, type: "posted", data: { user, text } }]);
    return { position: stored.first_position };
  },

  async "GET /channels/NAME/messages"({ stream, query }) {
    const events = query.has("since")
      ? await cluster.read(stream, { from_time: query.get("since"), limit: PAGE })
      : (await cluster.read(stream, { direction: "backward", limit: PAGE })).reverse();
    return { messages: events.map(messageOf) };
  },

  async "GET /channels/NAME/live"({ stream, request, response }) {
    const last = request.headers["last-event-id"];
    if (last !== undefined && !/^(-1|\d{1,15})(@\d{1,10})?(~[\w-]{32})?$/.test(last)) throw malformed("Last-Event-ID must be an id as it came");
    await channels.watch(stream, last, response);
  },

  // Takes, for each channel, the position of the first message that the user has not read. A count that cannot be known is null.
  async "POST /unread"({ request }) {
    const firstUnread = Object.entries(await bodyOf(request));
    const heads = await cluster.heads(firstUnread.map(([channel]) => PREFIX + channel));
    const count = (head, from) =>
      head.error || from > head.next_position ? null : head.next_position - Math.max(from, head.first_position);
    return Object.fromEntries(firstUnread.map(([channel, from], index) => [channel, count(heads[index], from)]));
  },
};

const server = createServer(async (request, response) => {
  const reply = (status, body) => response.writeHead(status, { "content-type": "application/json" }).end(JSON.stringify(body));
  try {
    const url = new URL(request.url, "http://gateway");
    const [, name] = url.pathname.match(/^\/channels\/([\w-]{1,64})\//) ?? [];
    const route = routes[`${request.method} ${name ? url.pathname.replace(`/channels/${name}`, "/channels/NAME") : url.pathname}`];
    if (!route) throw new StreamliftError(404, { error: "not_found", message: "there is no such path" });
    const answer = await route({ stream: PREFIX + name, query: url.searchParams, request, response });
    if (answer) reply(200, answer);
  } catch (error) {
    if (response.headersSent) response.destroy();
    else reply(error.status ?? 502, { error: error.code, message: error.message, id: error.ids?.[0] });
  }
});
// It checks no user, so it listens only on this machine.
server.listen(Number(port), "127.0.0.1", () => console.log(`http://127.0.0.1:${server.address().port}`));

const channelOf = (stream) => stream.slice(PREFIX.length);
const malformed = (message) => new StreamliftError(400, { error: "malformed", message });

async function bodyOf(request) {
  let text = "";
  for await (const part of request.setEncoding("utf8")) {
    text += part;
    if (text.length > MAX_BODY_BYTES) throw malformed("the body is too large");
  }
  try {
    return { ...JSON.parse(text) };
  } catch {
    throw malformed("the body must be JSON");
  }
}
