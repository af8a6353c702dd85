// The console's only way to the node: the same HTTP API that anyone may use.

const TOKEN = "streamlift-token";

/** Longer than the 8 s in which a node answers even when the registry does not. */
const PATIENCE_MILLIS = 10_000;

/** A node sends something on an idle tail every 15 s. */
const SILENCE_MILLIS = 40_000;

/** The status is 0 if the node did not answer. */
export class Failure extends Error {
  constructor(status, message) {
    super(message);
    this.status = status;
  }
}

/** It is kept for this tab only, and never as a cookie, which other sites could make the browser send. */
export const token = {
  get: () => sessionStorage.getItem(TOKEN),
  set: (value) => sessionStorage.setItem(TOKEN, value),
  forget: () => sessionStorage.removeItem(TOKEN),
};

export const streamPath = (name) => `streams/${encodeURIComponent(name)}`;

export const get = (path) => call("GET", path, JSON.parse);

export const post = (path) => call("POST", path, JSON.parse);

/** Newest first. */
export const lastEvents = (stream, limit) =>
  call("GET", `${streamPath(stream)}/events?direction=backward&limit=${limit}`, (text) => parseExactly(text).events);

/**
 * Gives `take` the newest `most` of the events that arrive together, oldest first, until the tail is cut or `signal`
 * stops it. EventSource would not do, since it cannot send a token.
 */
export async function tail(stream, from, most, signal, take) {
  const silence = new AbortController();
  const response = await send(
    "GET",
    `${streamPath(stream)}/events?from=${from}`,
    AbortSignal.any([signal, silence.signal]),
    "text/event-stream",
  );
  const reader = response.body.pipeThrough(new TextDecoderStream()).getReader();
  let partial = "";
  for (;;) {
    const timer = setTimeout(() => silence.abort(), SILENCE_MILLIS);
    const { done, value } = await reader.read().finally(() => clearTimeout(timer));
    if (done) return;
    const messages = (partial + value).split("\n\n");
    partial = messages.pop();
    const events = messages.slice(-most).flatMap((message) => /^id: \S+\ndata: (.*)/s.exec(message)?.[1] ?? []);
    take(events.map(parseExactly));
    const ending = /^event: error\ndata: (.*)/m.exec(messages.at(-1) ?? "");
    if (ending) throw new Failure(response.status, JSON.parse(ending[1]).message);
  }
}

/** Keeps the spelling of numbers that a double would change, such as 64-bit ids, where the browser can. */
function parseExactly(text) {
  return JSON.parse(text, (_, value, context) =>
    typeof value === "number" && context && context.source !== String(value) ? JSON.rawJSON(context.source) : value,
  );
}

async function call(method, path, parse) {
  const response = await send(method, path, AbortSignal.timeout(PATIENCE_MILLIS), "application/json");
  return parse(await response.text().catch(unanswered));
}

async function send(method, path, signal, accept) {
  const headers = token.get() ? { accept, authorization: `Bearer ${token.get()}` } : { accept };
  const response = await fetch(`v1/${path}`, { method, headers, signal, cache: "no-store" }).catch(unanswered);
  if (response.ok) return response;
  const body = await response.json().catch(() => ({ message: `status ${response.status}` }));
  throw new Failure(response.status, body.message);
}

function unanswered() {
  throw new Failure(0, "the node that serves this page does not answer");
}
