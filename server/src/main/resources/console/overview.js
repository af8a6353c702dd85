// The first page.

import { chart } from "./chart.js";
import { card, figure, h } from "./dom.js";
import { bytes, count, countOf, millis, percent, plural, sum } from "./format.js";
import { inService, judge } from "./judge.js";
import { nodeMap } from "./nodes.js";
import { isActive, p99Before, p99Now } from "./pace.js";
import { CONDITIONS } from "./streams.js";
import { setRange } from "./watch.js";
import { activeWave, endedWaves } from "./waves.js";

const RANGES = [
  ["Fit", 0],
  ["10 min", 600],
  ["2 h", 7200],
  ["24 h", 86_400],
];

export function overview(known) {
  const active = known.waves.filter(isActive);
  const ranges = RANGES.map(([label, seconds]) =>
    h("button", { "aria-pressed": String(seconds === known.rangeSeconds), onclick: () => setRange(seconds) }, label),
  );
  return [
    figures(known, active),
    h(
      "div.columns",
      h(
        "div.stack",
        h(
          "section.card",
          h(
            "div.waves",
            active.map((wave) => activeWave(wave, known.recent)),
          ),
          h("div.heading", h("h2", "Waves and append latency"), h("div.choices", ranges)),
          chart(known),
        ),
        endedWaves(known.waves),
      ),
      h(
        "div.stack",
        streams(known.cluster),
        card("Nodes by zone", h("a", { href: "#/nodes" }, "Details"), nodeMap(known)),
      ),
    ),
  ];
}

export function verdict(known) {
  const { level, answer, outlook, findings } = judge(known);
  const others =
    known.failure?.status === 0 &&
    known.cluster?.nodes.filter(
      (node) => node.state === "up" && /^https?:\/\//.test(node.http) && node.http !== location.origin,
    );
  return h(
    `section.verdict.${level}`,
    h(
      "h1",
      h("span.mark", { "aria-hidden": true }, level === "good" ? "✓" : "!"),
      h("span", answer, " ", h("span.outlook", outlook)),
    ),
    findings.length === 0
      ? h("p", reassurance(known.cluster))
      : h(findings.length === 1 ? "div" : "ul", findings.map(finding)),
    others &&
      h(
        "p.buttons",
        others.slice(0, 6).map((node) => h("a", { href: node.http }, node.name)),
      ),
  );
}

function reassurance({ streams }) {
  const single = streams.by_factor[1];
  return (
    "Every node is up, no stream is short of a copy, and no request is being turned away." +
    (single > 0 ? ` ${plural(single, "stream is", "streams are")} still on one disk only.` : "")
  );
}

/** Commands in the advice are between backticks. */
function finding({ level, title, advice, link }, _, all) {
  const words = [
    advice.split("`").map((part, index) => (index % 2 ? h("code", part) : part)),
    " ",
    link && h("a", { href: link }, link === "#/nodes" ? "See the nodes" : "See the streams"),
  ];
  // The headline has already named a finding that is alone.
  return all.length === 1 ? h("p", words) : h(`li.${level}`, h("strong", title), h("span", words));
}

function figures({ cluster, recent, history }, active) {
  const nodes = inService(cluster);
  const up = nodes.filter((node) => node.state === "up").length;
  const now = p99Now(recent);
  const before = active.length > 0 ? p99Before(active.at(-1), history) : null;
  const members = cluster.registry;
  return h(
    "div.figures",
    figure(
      "Append p99",
      now === null ? "–" : millis(now),
      before === null ? "in a typical second" : `${millis(before)} before the wave`,
    ),
    figure("Appends", `${count(sum(recent.nodes, (node) => node.appends_per_second))}/s`, "on all nodes"),
    figure("Copying", `${bytes(sum(recent.nodes, (node) => node.copied_bytes_per_second))}/s`, "for waves and repair"),
    figure(
      "Nodes up",
      `${count(up)} of ${count(nodes.length)}`,
      `${bytes(sum(nodes, (node) => node.used_bytes))} stored`,
    ),
    figure(
      "Registry",
      `${members.filter((member) => member.up).length} of ${members.length}`,
      `led by ${members.find((member) => member.leader)?.name ?? "nobody"}`,
    ),
  );
}

function streams({ streams, default_factor }) {
  const factors = Object.entries(streams.by_factor).filter(([factor, n]) => n > 0 || factor === "1" || factor === "3");
  return card(
    "Streams by factor",
    h("span.note", `${count(streams.total)} in all`),
    h(
      "div.bar.split",
      factors.map(([factor, n]) => n > 0 && h(`i.factor-${factor}`, { style: `flex:${n}` })),
    ),
    h(
      "div.rows",
      factors.map(([factor, n]) =>
        h(
          "div",
          { "data-factor": factor },
          h(
            "span",
            h(`i.swatch.factor-${factor}`),
            plural(Number(factor), "copy", "copies"),
            Number(factor) === default_factor && h("span.note", " (default)"),
          ),
          h("strong", count(n)),
          h("span.note.share", percent(n / Math.max(1, streams.total))),
        ),
      ),
    ),
    h(
      "div.conditions",
      Object.entries(CONDITIONS).map(([name, { level, meaning }]) =>
        h(
          `a.${countOf(streams, name) > 0 ? level : "plain"}`,
          { href: `#/streams/${name}`, title: meaning },
          h("strong", count(countOf(streams, name))),
          name,
        ),
      ),
    ),
  );
}
