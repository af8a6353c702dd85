// Makes the appends, reads and tails that load.py writes to it with the TypeScript client. It answers as Driver.java does.
import { createInterface } from "node:readline";
import { Streamlift } from "../../../typescript/dist/index.js";
import { event, isAsSent, keyOf } from "./events.js";

const NOTICES_A_FROZEN_NODE_SECONDS = 7;
// By a tail's deadline, within which it must be served or ended.
const clients = new Map(
  [10, 30].map((seconds) => [seconds, new Streamlift({ nodes: process.argv.slice(2), deadlineMillis: 10_000, tailPatienceMillis: 1000 * (seconds - NOTICES_A_FROZEN_NODE_SECONDS) })]),
);
const tails = new Map();
const say = (number, text) => process.stdout.write(`${number} ${text.replaceAll("\n", " ")}\n`);
const position = (word) => (word === "None" ? undefined : Number(word));
const show = (events) => JSON.stringify(events.map((got) => [got.position, isAsSent(got) ? keyOf(got) : -1, got.time.getTime()]));

async function follow(number, stream, from, seconds) {
  const closer = new AbortController();
  tails.set(number, closer);
  const tail = await clients.get(seconds).follow(stream, { from: from ?? "end", signal: closer.signal });
  say(number, `open ${parseInt(tail.checkpoint) + 1}`);
  for await (const item of tail) say(number, item.kind === "event" ? `events ${show([item.event])}` : `skip ${item.firstKept}`);
  return "broken it ended with no error";
}

async function call(number, op, stream, a, b) {
  const client = clients.get(number % 2 ? 10 : 30);
  if (op === "append") {
    const stored = await client.append(stream, b.split(",").map(Number).map(event), { expectedPosition: position(a) });
    return `ok ${stored.firstPosition} ${stored.nextPosition}`;
  }
  if (op === "forward" || op === "backward") return `ok ${show(await client.read(stream, { from: position(a), limit: Number(b), backward: op === "backward" }))}`;
  if (op === "tail") return follow(number, stream, position(a), Number(b));
  if (op === "close") {
    tails.get(number).abort();
    tails.delete(number);
  }
  return "ok done";
}

const failure = (error) => (error.code === "wrong_position" ? `conflict ${error.nextPosition}` : `${error.code === "malformed" ? "invalid" : (error.code ?? "other")} ${error.message}`);

for await (const line of createInterface({ input: process.stdin })) {
  const [number, ...words] = line.split(" ");
  call(Number(number), ...words).catch(failure).then((text) => say(number, text));
}
process.exit(0);
