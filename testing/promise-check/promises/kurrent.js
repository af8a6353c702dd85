// Makes the calls that load.py writes to it, one JSON array a line, with the stock KurrentDB client. It answers as Driver.java does.
import { createInterface } from "node:readline";
import { KurrentDBClient, jsonEvent } from "@kurrent/kurrentdb-client";

const DEADLINE_MILLIS = 10_000;
const clients = new Map();
const tails = new Map();
const say = (number, text) => process.stdout.write(`${number} ${text.replaceAll("\n", " ")}\n`);

/** The same event as event() in load.py. */
function event(key) {
  const n = Math.floor(key / 64);
  const pad = String.fromCharCode(97 + (key % 26)).repeat(n % 2003 === 0 ? 60000 : n % 53 === 0 ? 3000 : n % 100);
  const hex = ((BigInt.asUintN(64, BigInt(key) * 0x9e3779b97f4a7c15n) << 64n) | BigInt(key)).toString(16).padStart(32, "0");
  return jsonEvent({ id: hex.replace(/(.{8})(.{4})(.{4})(.{4})/, "$1-$2-$3-$4-"), type: `t${n % 7}`, metadata: key, data: `${key}${pad}` });
}

function seen({ event: got }) {
  const key = parseInt(got.id.slice(-12), 16);
  const same = ["id", "type", "metadata", "data"].every((field) => got[field] === event(key)[field]);
  return [Number(got.revision), same ? key : -1, got.created.getTime()];
}

const state = (expected) => (expected === null ? "any" : typeof expected === "string" ? expected : expected === 0 ? "no_stream" : BigInt(expected - 1));

/** Only a plain Append tells "refused" from "unknown". */
function failure(error, plain) {
  if (error.type === "wrong-expected-version") return `conflict ${typeof error.actualState === "bigint" ? error.actualState + 1n : 0}`;
  const words = { "stream-not-found": "no_such_stream", "stream-deleted": "deleted", timeout: plain ? "refused" : "unknown", "deadline-exceeded": "unknown", unsupported: "unsupported" };
  const byText = /event ids were used/.test(error.message) ? "invalid" : /UNIMPLEMENTED/.test(error.message) ? "unsupported" : /abort|timeout|deadline/i.test(error.message) ? "unknown" : "broken";
  return `${words[error.type] ?? byText} ${error.type} ${error.message}`;
}

async function call(client, number, plain, op, stream, a, b) {
  const options = { deadline: DEADLINE_MILLIS };
  if (op === "append") {
    const events = b.split(",").map(Number).map(event);
    // Credentials make the client use Append instead of BatchAppend.
    const credentials = plain ? { username: "any", password: "none" } : undefined;
    const next = Number((await client.appendToStream(stream, events, { ...options, credentials, streamState: state(a) })).nextExpectedRevision) + 1;
    return `ok ${next - events.length} ${next}`;
  }
  if (op === "forward" || op === "backward") {
    const events = [];
    const read = client.readStream(stream, { ...options, direction: `${op}s`, fromRevision: a === null ? "end" : BigInt(a), maxCount: b });
    // The client cuts the times of a read to whole seconds, so only a subscription's are compared.
    for await (const each of read) events.push([...seen(each).slice(0, 2), null]);
    return `ok ${JSON.stringify(events)}`;
  }
  if (op === "tail") {
    const tail = client.subscribeToStream(stream, { fromRevision: a === 0 ? "start" : BigInt(a - 1) });
    tails.set(number, tail);
    tail.once("confirmation", () => say(number, `open ${a}`));
    for await (const each of tail) say(number, `events ${JSON.stringify([seen(each)])}`);
    return "broken it ended with no error";
  }
  if (op === "delete") await client.deleteStream(stream, { ...options, expectedRevision: state(a) });
  else if (op === "tombstone") await client.tombstoneStream(stream, { ...options, expectedRevision: state(a) });
  else if (op === "metadata") await client.setStreamMetadata(stream, a, options);
  else if (op === "all") await new Promise((done, fail) => client.subscribeToAll().on("error", fail).on("confirmation", done).resume());
  else throw new Error(`no such call: ${op}`);
  return "ok done";
}

process.on("uncaughtException", (error) => console.error(error));
for await (const line of createInterface({ input: process.stdin })) {
  const [number, address, process, op, ...rest] = JSON.parse(line);
  if (op === "close") {
    tails.get(number)?.unsubscribe().catch(() => {});
    tails.delete(number);
    continue;
  }
  const name = `${address} ${process}`;
  if (!clients.has(name)) clients.set(name, KurrentDBClient.connectionString(`kurrentdb://${address}?tls=false&defaultDeadline=${DEADLINE_MILLIS}`));
  const client = clients.get(name);
  const plain = op === "append" && number % 2 === 0 && !rest[0].startsWith("joined/");
  const overdue = new Promise((done) => op !== "tail" && setTimeout(done, DEADLINE_MILLIS + 5000, "unknown the driver gave up"));
  Promise.race([call(client, number, plain, op, ...rest).catch((error) => failure(error, plain)), overdue]).then((text) => {
    // The client would otherwise back off, and go on failing after the node is back.
    if (text.startsWith("broken") && !text.includes("no error") && clients.get(name) === client) clients.delete(name);
    say(number, text);
  });
}
process.exit(0);
