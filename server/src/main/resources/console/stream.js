// One stream: its record, each node's copy, and its newest events as they come.

import { get, lastEvents, streamPath, tail } from "./api.js";
import { badge, card, figure, h, table } from "./dom.js";
import { count, date, plural, untrusted } from "./format.js";
import { redraw } from "./watch.js";

const EVENTS_SHOWN = 30;
const POLL_MILLIS = 2000;
const DRAW_MILLIS = 250;
const STATE_LEVELS = { up: "good", unreachable: "warn", down: "bad", retired: "plain" };

const sleep = (millis) => new Promise((resolve) => setTimeout(resolve, millis));

export function streamPage(name) {
  let open = true;
  let record = null;
  let recordProblem = null;
  let events = [];
  let eventsProblem = null;
  let mayRead = true;
  let paused = false;
  let following = new AbortController();
  let drawDue = false;

  async function watchRecord() {
    for (; open; await sleep(POLL_MILLIS)) {
      if (document.hidden) {
        following.abort();
        continue;
      }
      recordProblem = await get(`${streamPath(name)}/replicas`).then(
        (answer) => void (record = answer),
        (failure) => failure,
      );
      redraw();
    }
  }

  /** The read comes first also because it fails for a stream that does not exist, which a tail would create. */
  async function watchEvents() {
    for (; open && mayRead; await sleep(POLL_MILLIS / 2)) {
      if (paused || document.hidden) continue;
      const { signal } = (following = new AbortController());
      try {
        const last = await lastEvents(name, EVENTS_SHOWN);
        signal.throwIfAborted();
        events = [];
        eventsProblem = null;
        const from = last.length > 0 ? last[0].position + 1 : "end";
        take(last.reverse());
        await tail(name, from, EVENTS_SHOWN, signal, take);
      } catch (failure) {
        mayRead = failure.status !== 403;
        eventsProblem = signal.aborted ? null : failure.message;
        redraw();
      }
    }
  }

  /** A hot stream brings thousands a second, and the page is drawn only a few times. */
  function take(oldestFirst) {
    events = [...oldestFirst.reverse(), ...events].slice(0, EVENTS_SHOWN);
    if (drawDue) return;
    drawDue = true;
    setTimeout(() => {
      drawDue = false;
      redraw();
    }, DRAW_MILLIS);
  }

  function togglePause() {
    paused = !paused;
    following.abort();
    redraw();
  }

  function draw() {
    const title = h("h1.name", untrusted(name));
    if (recordProblem?.status === 404)
      return [title, h("p.empty", "There is no such stream. The first append creates it.")];
    return [
      title,
      h(
        "div.stack",
        recordProblem && h("p.problem", `The record cannot be had: ${recordProblem.message}.`),
        record && recordView(record, events),
      ),
      mayRead ? eventsView() : h("p.empty", "This token may not read this stream's events."),
    ];
  }

  function eventsView() {
    const state = paused ? badge("plain", "paused") : eventsProblem ? badge("warn", "cut off") : badge("good", "live");
    return card(
      "Newest events",
      h("div.buttons", state, h("button", { onclick: togglePause }, paused ? "Follow" : "Pause")),
      eventsProblem && h("p.problem", `The events cannot be had: ${eventsProblem}.`),
      events.length > 0
        ? h("div.events", table([">Position", "Time", "Type", "Data"], events.map(eventRow)))
        : !eventsProblem && h("p.empty", "None yet."),
    );
  }

  return {
    draw,
    start() {
      watchRecord();
      watchEvents();
    },
    stop() {
      open = false;
      following.abort();
    },
  };
}

function recordView({ epoch, factor, why, replicas }, [newest]) {
  const known = (value) => (value === undefined ? "–" : count(value));
  const syncing = replicas.filter((replica) => replica.role === "sync").length;
  const ends = replicas.flatMap((replica) => replica.committed_end ?? []).concat(newest ? newest.position + 1 : []);
  const leader = replicas.find((replica) => replica.role === "leader");
  return [
    h(
      "div.figures",
      figure(
        "Factor",
        factor,
        syncing > 0 ? `${plural(syncing, "more node")} syncing` : factor === 1 ? "on one disk only" : "copies",
      ),
      figure("Epoch", epoch, "rises with every move"),
      figure("Next position", ends.length > 0 ? count(Math.max(...ends)) : "–", "after the last committed event"),
      figure("Leader", leader?.node ?? "–", leader ? "takes its appends" : "elected when one is needed"),
    ),
    card(
      "Replicas",
      h("span.note", why),
      table(
        ["Node", "Role", "State", ">Epoch", ">Committed to", ">Written to", ">Waits for"],
        replicas.map((replica) => [
          h("a", { href: `#/nodes/${encodeURIComponent(replica.node)}` }, replica.node),
          replica.role,
          badge(STATE_LEVELS[replica.state], replica.state),
          known(replica.epoch),
          known(replica.committed_end),
          known(replica.end),
          replica.waits_for?.join(", ") || "–",
        ]),
      ),
    ),
  ];
}

function eventRow(event) {
  const metadata = contentOf(event, "metadata");
  return [
    h("span", { title: event.id }, count(event.position)),
    date(event.time),
    h("span.name", untrusted(event.type, 60)),
    [h("code.name", contentOf(event, "data")), metadata && h("code.name.note", `metadata: ${metadata}`)],
  ];
}

/** Bytes that are not JSON are shown as text if they are text. */
function contentOf(event, field) {
  if (field in event) return untrusted(JSON.stringify(event[field]));
  const encoded = event[`${field}_base64`];
  if (encoded === undefined) return null;
  const bytes = Uint8Array.from(atob(encoded.slice(0, 400)), (character) => character.charCodeAt(0));
  const text = new TextDecoder().decode(bytes, { stream: true });
  if (/[\ufffd\0]/.test(text)) return `base64: ${untrusted(encoded, 100)}`;
  return untrusted(text) + (encoded.length > 400 ? "…" : "");
}
