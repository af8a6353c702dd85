// Finds each user's messages through the feed, and erases those of a user who asks to be forgotten. See README.md.
import { Cluster } from "../chat-gateway/cluster.js";
import { follow } from "./feed.js";

const CHANNELS = "chat/";
const USER = /^[\w.-]{1,64}$/;
const PAGE = 1_000;

const [command, nodes, user] = process.argv.slice(2);
const cluster = new Cluster(nodes?.split(",") ?? [], process.env.STREAMLIFT_TOKEN);

if (command === "run" && nodes) await run();
else if (command === "forget" && USER.test(user ?? "")) console.log(`Erased ${await forget(user)} messages.`);
else {
  console.error("Usage: node indexer.js run NODE_URL,... | forget NODE_URL,... USER");
  process.exitCode = 2;
}

async function run() {
  const stopping = new AbortController();
  for (const name of ["SIGINT", "SIGTERM"]) process.once(name, () => stopping.abort());
  const onOpen = (node) => console.log(`Indexing through ${node}.`);
  await follow(cluster, { group: "indexer", prefix: CHANNELS, onOpen, signal: stopping.signal }, handle);
}

/** An entry of the index is checked before it is used, so one that a deletion or a recovery has outdated can stay. */
async function handle(kind, { stream, events }) {
  if (kind === "fell_behind" || kind === "vouched") console.error(`The index may lack messages: ${kind}.`);
  if (kind !== "events") return;
  const byUser = new Map();
  for (const event of events.filter(authorOf)) {
    byUser.set(authorOf(event), [...(byUser.get(authorOf(event)) ?? []), event.position]);
  }
  for (const [author, positions] of byUser) {
    await cluster.append(`index/${author}`, [{ data: { stream, positions } }]);
    // This writes the index and then reads the mark, and `forget` does the reverse. So one of the two sees each message.
    if ((await cluster.read(`forgotten/${author}`, { limit: 1 })).length > 0) await erase(author, stream, positions);
  }
}

async function forget(author) {
  await cluster.append(`forgotten/${author}`, [{ data: {} }]);
  let erased = 0;
  for (let from = 0, page; (page = await cluster.read(`index/${author}`, { from, limit: PAGE })).length > 0; ) {
    for (const { data } of page) erased += await erase(author, data.stream, data.positions);
    from = page.at(-1).position + 1;
  }
  return erased;
}

/** Erases those of the positions that still hold a message of that user, and says how many. */
async function erase(author, stream, candidates) {
  try {
    const positions = [];
    for (const from of candidates) {
      const [event] = await cluster.read(stream, { from, limit: 1 });
      if (event?.position === from && authorOf(event) === author) positions.push(from);
    }
    if (positions.length > 0) {
      await cluster.request("POST", `/v1/streams/${encodeURIComponent(stream)}/erase`, { positions });
    }
    return positions.length;
  } catch (error) {
    if (["deleted", "no_such_stream"].includes(error.code)) return 0;
    throw error;
  }
}

function authorOf({ data }) {
  return typeof data?.user === "string" && USER.test(data.user) ? data.user : undefined;
}
