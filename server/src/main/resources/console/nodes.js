// Nodes by zone: a map on which a thousand fit, and a table.

import { badge, card, h, table } from "./dom.js";
import { bytes, count, millis, percent, plural, sum } from "./format.js";
import { diskShare, inService, isNearlyFull } from "./judge.js";
import { redraw } from "./watch.js";

const ROWS_SHOWN = 12;
const byName = new Intl.Collator("en", { numeric: true }).compare;

const ORDERS = {
  Name: () => 0,
  Appends: (node) => node.appends_per_second,
  p99: (node) => node.p99_ms,
  Disk: diskShare,
};

export function nodeMap(known) {
  const zones = zonesOf(known);
  const all = zones.flatMap(([, nodes]) => nodes);
  const busiest = Math.max(1, ...all.map((node) => node.appends_per_second));
  const scale = all.length > 300 ? "fine" : all.length > 24 ? "medium" : "coarse";
  const cell = (node) =>
    h(
      `a.${node.level}`,
      {
        href: `#/nodes/${encodeURIComponent(node.name)}`,
        title: `${node.name}: ${node.condition}, ${count(node.appends_per_second)} appends/s`,
        tabindex: -1,
        style: `--load:${Math.round(22 + 78 * Math.sqrt(node.appends_per_second / busiest))}%`,
      },
      scale === "coarse" && [
        h("span", node.name),
        h("span", node.level === "good" ? `${count(node.appends_per_second)}/s` : node.condition),
      ],
    );
  return h(
    `div.map.${scale}`,
    zones.map(([zone, nodes]) =>
      h("div.zone", h("div.heading", h("span", zone), h("span.note", summary(nodes))), h("div.cells", nodes.map(cell))),
    ),
    h(
      "div.keys",
      h("span", h("i.swatch.load"), "Idle to busiest"),
      h("span", h("i.swatch.warn"), "Needs a look"),
      h("span", h("i.swatch.bad"), "Down"),
    ),
  );
}

export function nodesPage(filter) {
  let order = "Name";
  const unfolded = new Set();
  const change = (action) => (event) => {
    action(event);
    redraw();
  };

  function zoneCard([zone, all]) {
    const nodes = all
      .filter((node) => `${node.name} ${node.zone} ${node.address} ${node.condition}`.includes(filter.trim()))
      .sort((a, b) => ORDERS[order](b) - ORDERS[order](a));
    const shown = unfolded.has(zone) ? nodes : nodes.slice(0, ROWS_SHOWN);
    return (
      nodes.length > 0 &&
      h(
        "div.nodes",
        card(
          zone,
          h("span.note", summary(all)),
          table(
            ["Node", "State", "Address", ">Appends/s", ">p99", ">Copying", ">Copies", ">Leads", ">Disk", ">Versions"],
            shown.map(row),
          ),
          shown.length < nodes.length &&
            h("button.more", { onclick: change(() => unfolded.add(zone)) }, `Show all ${count(nodes.length)}`),
        ),
      )
    );
  }

  function draw(known) {
    const zones = zonesOf(known);
    const troubled = zones.flatMap(([, nodes]) => nodes).filter((node) => ["warn", "bad"].includes(node.level));
    const cards = [["In need of a look", troubled], ...zones].map(zoneCard).filter(Boolean);
    const retired = known.cluster.nodes.length - inService(known.cluster).length;
    return [
      h(
        "div.heading",
        h("input", {
          value: filter,
          placeholder: "Filter by name, zone or state",
          "aria-label": "Filter",
          oninput: change((event) => (filter = event.target.value)),
        }),
        h(
          "div.choices",
          Object.keys(ORDERS).map((name) =>
            h("button", { "aria-pressed": String(name === order), onclick: change(() => (order = name)) }, name),
          ),
        ),
      ),
      h("div.stack", cards.length > 0 ? cards : h("p.empty", "No node matches.")),
      card(
        "Registry",
        h("span.note", `Cluster version ${known.cluster.cluster_version}`),
        retired > 0 && h("span.note", `${plural(retired, "retired node is", "retired nodes are")} not shown`),
        table(
          ["Member", "State", "Address", ">Versions"],
          known.cluster.registry.map((member) => [
            h("strong", member.name),
            badge(member.up ? "good" : "bad", member.leader ? "leader" : member.up ? "up" : "down"),
            member.address,
            versionsOf(member),
          ]),
        ),
      ),
    ];
  }
  return { draw };
}

function row(node) {
  return [
    h("strong", node.name),
    badge(node.level, node.condition),
    node.address,
    node.state === "up" ? count(node.appends_per_second) : "–",
    node.p99_ms > 0 ? millis(node.p99_ms) : "–",
    node.copied_bytes_per_second > 0 ? `${bytes(node.copied_bytes_per_second)}/s` : "–",
    count(node.replicas),
    count(node.leads),
    [bytes(node.used_bytes), h("span.note.share", percent(diskShare(node)))],
    versionsOf(node),
  ];
}

function versionsOf({ versions = [] }) {
  return versions.join(", ") || "–";
}

function summary(nodes) {
  const up = nodes.filter((node) => node.state === "up").length;
  return `${count(up)} of ${count(nodes.length)} up · ${count(sum(nodes, (node) => node.appends_per_second))} appends/s`;
}

function zonesOf({ cluster, recent }) {
  const loads = new Map(recent.nodes.map((load) => [load.id, load]));
  const nodes = inService(cluster)
    .map((node) => ({ appends_per_second: 0, p99_ms: 0, ...node, ...loads.get(node.id), ...conditionOf(node) }))
    .sort((a, b) => byName(a.name, b.name));
  return [...Map.groupBy(nodes, (node) => node.zone)].sort(([a], [b]) => byName(a, b));
}

function conditionOf(node) {
  const inMaintenance = node.maintenance_seconds_left > 0;
  if (node.state === "down" && inMaintenance) return { level: "warn", condition: "down for maintenance" };
  if (node.state === "down") return { level: "bad", condition: "down" };
  if (!node.proven) return { level: "warn", condition: "recovering" };
  if (node.readiness !== "ready") return { level: "warn", condition: node.readiness.replace("_", " ") };
  if (isNearlyFull(node)) return { level: "warn", condition: "nearly full" };
  if (inMaintenance) return { level: "busy", condition: "in maintenance" };
  if (node.demoted) return { level: "warn", condition: "demoted" };
  return node.draining ? { level: "busy", condition: "draining" } : { level: "good", condition: "up" };
}
