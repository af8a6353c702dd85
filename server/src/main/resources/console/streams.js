// Streams by prefix; or those in some condition, or that a wave has yet to move, each with the reason.

import { get } from "./api.js";
import { card, h, table } from "./dom.js";
import { count, countOf, untrusted } from "./format.js";
import { isActive } from "./pace.js";
import { redraw } from "./watch.js";

export const CONDITIONS = {
  syncing: { level: "busy", meaning: "Being copied to further nodes. They are as safe as they were before." },
  degraded: { level: "warn", meaning: "One of their nodes is down, cut off or retired. The rest still serve them." },
  waiting: {
    level: "bad",
    meaning: "Too few of their nodes are up, proven and in touch. They serve again when one comes back.",
  },
  unreachable: {
    level: "bad",
    meaning: "Their nodes are silent. They may be dead, or serve on the far side of a partition.",
  },
  lost: { level: "bad", meaning: "Most of their nodes are retired. Only an operator can bring them back." },
};

export const streamLink = (name) => `#/stream/${encodeURIComponent(name)}`;

/** A search reads the registry's records in turn, so it is made when asked for, and not at every refresh. */
export function streamsPage(condition, argument = "") {
  const byPrefix = condition === "all";
  const wave = condition === "wave" && argument;
  let page = null;
  let problem = null;
  const query = byPrefix ? { prefix: argument } : wave ? { wave } : { condition };

  async function load(after = "") {
    page = problem = null;
    redraw();
    await get(`streams?${new URLSearchParams({ ...query, after })}`).then(
      (answer) => (page = answer),
      (failure) => (problem = failure.message),
    );
    redraw();
  }

  function results() {
    if (problem) return h("p.problem", `The list cannot be had: ${problem}.`);
    if (!page) return h("p.empty", "Looking…");
    const shown = page.streams.filter((stream) => condition !== "waiting" || !stream.unreachable);
    const rows = shown.map((stream) => [
      h("a.name", { href: streamLink(stream.stream) }, untrusted(stream.stream)),
      ...(byPrefix ? [stream.factor] : diagnosis(stream)),
    ]);
    return [
      rows.length > 0
        ? table(byPrefix ? ["Stream", ">Factor"] : ["Stream", "Nodes", "Why"], rows)
        : h("p.empty", page.after ? `None so far, up to ${untrusted(page.after)}.` : "None."),
      page.after && h("button.more", { onclick: () => load(page.after) }, "Look further"),
    ];
  }

  function draw({ cluster, waves }) {
    const tab = (path, current, ...label) =>
      h("a", { href: `#/streams/${path}`, "aria-current": current && "page" }, label);
    return [
      h(
        "div.heading",
        h(
          "div.choices",
          tab("all", byPrefix, "all"),
          Object.keys(CONDITIONS).map((name) =>
            tab(name, name === condition, name, h("span.note", count(countOf(cluster.streams, name)))),
          ),
          waves
            .filter(isActive)
            .map(({ id, selected, upgraded }) =>
              tab(`wave/${id}`, String(id) === wave, `Left in wave ${id}`, h("span.note", count(selected - upgraded))),
            ),
        ),
        byPrefix && prefixForm(argument),
      ),
      card(
        wave
          ? `Wave ${wave} has yet to move these.`
          : (CONDITIONS[condition]?.meaning ?? "In the order of their names."),
        h("button", { onclick: () => load() }, "Refresh"),
        results(),
      ),
    ];
  }
  return { draw, start: () => load() };
}

function diagnosis(stream) {
  return [
    stream.replicas.map((replica) => replica.node + (replica.state === "up" ? "" : ` (${replica.state})`)).join(", "),
    h("span.prose", stream.why),
  ];
}

function prefixForm(value) {
  function onsubmit(event) {
    event.preventDefault();
    location.hash = `#/streams/all/${encodeURIComponent(new FormData(event.target).get("prefix"))}`;
  }
  return h(
    "form",
    { onsubmit },
    h("input", {
      name: "prefix",
      value,
      placeholder: "Names that begin with…",
      "aria-label": "Prefix",
      autocomplete: "off",
    }),
  );
}
