// Finds each user's messages through the feed, and erases those of a user who asks to be forgotten. See README.md.
import { Streamlift, StreamliftError } from "@streamlift/client";

/** @import { FeedItem, StoredEvent } from "@streamlift/client" */

const CHANNELS = "chat/";
const USER = /^[\w.-]{1,64}$/;

const [command, addresses, user = ""] = process.argv.slice(2);
if (!addresses || !(command === "run" || (command === "forget" && USER.test(user)))) {
  console.error("Usage: node indexer.js run NODE_URL,... | forget NODE_URL,... USER");
  process.exit(2);
}
const [nodes, token] = [addresses.split(","), process.env.STREAMLIFT_TOKEN];
const client = new Streamlift({ nodes, inOrder: true, token, deadlineMillis: 60_000, onWarning: console.error });

if (command === "run") {
  const worker = await client.joinGroup("indexer", { prefix: CHANNELS }, handle);
  console.log("Indexing.");
  for (const name of ["SIGINT", "SIGTERM"]) process.once(name, () => worker.close());
  await worker.ended;
} else {
  console.log(`Erased ${await forget(user)} messages.`);
}

/**
 * An entry of the index is checked before it is used, so one that a deletion or a recovery has outdated can stay.
 * @param {FeedItem} item
 */
async function handle(item) {
  if (item.kind === "fell_behind" || item.kind === "vouched")
    console.error(`The index may lack messages: ${item.kind}.`);
  if (item.kind !== "events") return;
  const { stream, events } = item;
  for (const author of new Set(events.flatMap((event) => authorOf(event) ?? []))) {
    const positions = events.filter((event) => authorOf(event) === author).map((event) => event.position);
    await throughOutages(async () => {
      await client.append(`index/${author}`, [{ data: { stream, positions } }]);
      // This writes the index and then reads the mark, and `forget` does the reverse. So one of the two sees each message.
      if ((await client.read(`forgotten/${author}`, { limit: 1 })).length > 0) await erase(author, stream, positions);
    });
  }
}

/**
 * A handler that throws ends its worker, so this repeats a step that an outage has made fail.
 * @param {() => Promise<void>} step
 */
async function throughOutages(step) {
  for (;;) {
    try {
      return await step();
    } catch (error) {
      if (!(error instanceof StreamliftError && ["refused", "unknown"].includes(error.code))) throw error;
      console.error(error.message);
    }
  }
}

/** @param {string} author */
async function forget(author) {
  await client.append(`forgotten/${author}`, [{ data: {} }]);
  let erased = 0;
  for await (const entry of client.scan(`index/${author}`)) {
    const { stream, positions } = Object(entry.data);
    erased += await erase(author, stream, positions);
  }
  return erased;
}

/**
 * Erases those of the positions that still hold a message of that user, and says how many.
 * @param {string} author
 * @param {string} stream
 * @param {number[]} candidates
 */
async function erase(author, stream, candidates) {
  try {
    const positions = [];
    for (const from of candidates) {
      const [event] = await client.read(stream, { from, limit: 1 });
      if (event?.position === from && authorOf(event) === author) positions.push(from);
    }
    if (positions.length > 0) await client.erase(stream, positions);
    return positions.length;
  } catch (error) {
    if (error instanceof StreamliftError && ["deleted", "no_such_stream"].includes(error.code)) return 0;
    throw error;
  }
}

/** @param {StoredEvent} event */
function authorOf({ data }) {
  const { user } = Object(data);
  return typeof user === "string" && USER.test(user) ? user : undefined;
}
