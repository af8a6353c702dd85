// A worker of a consumer group of Streamlift's feed, over server-sent events.
import { setTimeout as sleep } from "node:timers/promises";
import { StreamliftError } from "../chat-gateway/cluster.js";

/** A node sends something every 15 s, so one that is silent for longer has frozen or is out of reach. */
const SILENCE_MILLIS = 20_000;
const RETRY_MILLIS = 1_000;

/**
 * Gives each item to `handle(kind, data)`, and goes on at another node whenever one fails. Items of different streams are handled side
 * by side, and any item may come again. It returns once `signal` stops it, and throws if trying again cannot help.
 */
export async function follow(cluster, { group, prefix, onOpen, signal }, handle) {
  while (!signal.aborted) {
    const node = cluster.node;
    try {
      await work(cluster, node, { group, prefix, onOpen, signal }, handle);
    } catch (error) {
      if (signal.aborted) return;
      if (error instanceof StreamliftError && !["refused", "unknown"].includes(error.code)) throw error;
      console.error(`${node}: ${error.message}`);
    }
    cluster.leave(node);
    await sleep(RETRY_MILLIS);
  }
}

async function work(cluster, node, { group, prefix, onOpen, signal }, handle) {
  const connection = new AbortController();
  const stop = () => connection.abort();
  const silence = setTimeout(() => connection.abort(new Error("the node is silent")), SILENCE_MILLIS);
  signal.addEventListener("abort", stop);
  try {
    const answer = await cluster.send(node, "POST", `/v1/feed/groups/${group}/workers`, { prefix }, connection.signal);
    let acknowledge;
    let handled = Promise.resolve();
    for await (const { event, id, data } of messagesOf(answer.body, () => silence.refresh())) {
      const body = JSON.parse(data);
      if (event === "error") throw new StreamliftError(answer.status, body);
      if (event === "worker") {
        acknowledge = acknowledger(cluster, node, body.id, connection);
        onOpen?.(node);
      } else {
        // An acknowledgement covers every earlier item, so it waits for those too.
        handled = Promise.all([handled, handle(event, body)]).then(() => acknowledge(Number(id)));
        handled.catch((error) => connection.abort(error));
      }
    }
  } finally {
    clearTimeout(silence);
    signal.removeEventListener("abort", stop);
    stop();
  }
}

/** One request at a time, which covers all that has been handled meanwhile. If one fails, the worker starts afresh. */
function acknowledger(cluster, node, worker, connection) {
  let through = 0;
  let sent = 0;
  let sending = false;
  async function send() {
    sending = true;
    while (sent < through && !connection.signal.aborted) {
      sent = through;
      await (await cluster.send(node, "POST", `/v1/feed/workers/${worker}/ack`, { through: sent })).json();
    }
    sending = false;
  }
  return (number) => {
    through = number;
    if (!sending) send().catch((error) => connection.abort(new Error(`an acknowledgement failed: ${error.message}`)));
  };
}

async function* messagesOf(body, heard) {
  let partial = "";
  for await (const text of body.pipeThrough(new TextDecoderStream())) {
    heard();
    const messages = (partial + text).split("\n\n");
    partial = messages.pop();
    for (const message of messages.filter((each) => !each.startsWith(":"))) {
      yield Object.fromEntries(message.split("\n").map((line) => line.split(/: (.*)/s, 2)));
    }
  }
}
