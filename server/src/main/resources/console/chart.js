// The progress of waves above append latency, on one time axis. Shapes stretch with the page; labels are plain text.

import { h } from "./dom.js";
import { clock, count, millis, percent } from "./format.js";
import { isActive, p99Before, shareDone } from "./pace.js";
import { redraw } from "./watch.js";

const TICK_SECONDS = [5, 10, 15, 30, 60, 120, 300, 600, 900, 1800, 3600, 7200, 10_800, 21_600];
const LEVELS_MS = [0.03, 0.1, 0.3, 1, 3, 10, 30, 100, 300, 1000, 3000];

/** Where the pointer is, from 0 at the left to 1, or null. */
let pointer = null;

export function chart({ history, recent, waves }) {
  const end = recent.time;
  // Of a cluster that is younger than the range, only its life is shown.
  const start = Math.min(end - 30_000, Math.max(end - 1000 * history.seconds, history.points[0]?.time ?? 0));
  const x = (time) => Math.min(1, Math.max(0, (time - start) / (end - start)));
  const shown = waves.filter((wave) => isActive(wave) || Date.parse(wave.ended) > start);
  const spans = shown.map((wave) => [x(Date.parse(wave.started)), isActive(wave) ? 1 : x(Date.parse(wave.ended))]);
  const pointed = pointer !== null && history.points.findLast((point) => x(point.time) <= pointer);
  return h(
    "div.chart",
    { onpointermove: follow, onpointerleave: follow },
    shown.length > 0 && progress(shown, history, x, end),
    latency(shown.findLast(isActive) ?? shown.at(-1), history, x, spans),
    h(
      "div.times",
      ticks(start, end).map(([time, label]) => h("span", { style: `left:${100 * x(time)}%` }, label)),
    ),
    pointed && readout(pointed, shown, history.step_seconds, x(pointed.time)),
  );
}

function follow(event) {
  const box = event.currentTarget.getBoundingClientRect();
  pointer = event.type === "pointerleave" ? null : (event.clientX - box.left) / box.width;
  redraw();
}

function progress(waves, history, x, now) {
  const lines = waves.map((wave) => {
    const known = history.points.filter((point) => wave.id in point.upgraded);
    const started = Date.parse(wave.started);
    const line = [
      ...(started >= history.points[0]?.time ? [[x(started), 0]] : []),
      ...known.map((point) => [x(point.time), Math.min(1, point.upgraded[wave.id] / Math.max(1, wave.selected))]),
      [x(isActive(wave) ? now : Date.parse(wave.ended)), shareDone(wave)],
    ];
    return { wave, line, last: line.at(-1) };
  });
  return panel(
    [key("progress", "Streams that have reached their wave's goal")],
    [0, 0.5, 1].map((share) => [share, percent(share)]),
    lines.map(({ line, last }) => [
      h("path.area", { d: pathOf([[[line[0][0], 0], ...line, [last[0], 0]]]) }),
      h("path.progress", { d: pathOf([line]) }),
    ]),
    lines
      .slice(-4)
      .map(({ wave, last }) =>
        h("span.tag", { style: `right:${100 - 100 * last[0]}%;bottom:${100 * last[1]}%` }, `Wave ${wave.id}`),
      ),
  );
}

/** The scale is logarithmic, so that one stall does not flatten everything else. */
function latency(wave, { points, step_seconds }, x, spans) {
  const busy = points.filter((point) => point.appends > 0);
  const low = LEVELS_MS.findLast((ms) => ms <= Math.min(1, ...busy.map((point) => point.p50_ms))) ?? LEVELS_MS[0];
  const high = LEVELS_MS.find((ms) => ms >= Math.max(10, ...busy.map((point) => point.p99_ms)));
  const y = (ms) => Math.log(Math.max(low, ms) / low) / Math.log(high / low);
  const levels = LEVELS_MS.filter((ms) => ms >= low && ms <= high);
  const runs = [];
  busy.forEach((point, index) => {
    if (index === 0 || point.time - busy[index - 1].time > 2000 * step_seconds) runs.push([]);
    runs.at(-1).push(point);
  });
  const line = (field) => pathOf(runs.map((run) => run.map((point) => [x(point.time), y(point[field])])));
  const before = wave ? p99Before(wave, { points }) : null;
  return panel(
    [
      key("p99", "Append p99, all nodes"),
      key("p50", "Median"),
      before !== null && key("before", `p99 before wave ${wave.id}: ${millis(before)}`),
    ],
    levels.filter((ms) => levels.length < 7 || Number.isInteger(Math.log10(ms))).map((ms) => [y(ms), `${ms} ms`]),
    [
      spans.map(([from, to]) => h("rect.span", { x: 1000 * from, width: 1000 * (to - from), height: 100 })),
      before !== null &&
        h("path.before", {
          d: pathOf([
            [
              [0, y(before)],
              [1, y(before)],
            ],
          ]),
        }),
      h("path.p50", { d: line("p50_ms") }),
      h("path.p99", { d: line("p99_ms") }),
    ],
    busy.length === 0 && h("span.nothing", "No appends in this time"),
  );
}

function panel(keys, levels, shapes, notes) {
  return [
    h("div.keys", keys),
    h(
      "div.plot",
      levels.map(([y, label]) => h("div.level", { style: `bottom:${100 * y}%` }, h("span", label))),
      h("svg", { viewBox: "0 0 1000 100", preserveAspectRatio: "none", "aria-hidden": true }, shapes),
      notes,
    ),
  ];
}

function readout(point, waves, stepSeconds, x) {
  const rows = [
    point.appends > 0 && ["p99", millis(point.p99_ms)],
    point.appends > 0 && ["Median", millis(point.p50_ms)],
    ["Appends", `${count(point.appends / stepSeconds)}/s`],
    point.turned_away > 0 && ["Turned away", count(point.turned_away)],
    ...waves.map((wave) => wave.id in point.upgraded && [`Wave ${wave.id}`, count(point.upgraded[wave.id])]),
  ];
  return h(
    "div.cursor",
    { style: `left:${100 * x}%` },
    h(
      x > 0.6 ? "div.readout.left" : "div.readout",
      h("strong", clock(point.time, true)),
      rows.map((row) => row && h("div", h("span", row[0]), row[1])),
    ),
  );
}

const key = (kind, label) => h("span", h(`i.${kind}`), label);

/** Each run is a list of [x, y], both from 0 to 1. The closing "h0" makes a lone point a dot. */
function pathOf(runs) {
  const place = ([x, y]) => `${(1000 * x).toFixed(1)},${(100 - 100 * y).toFixed(1)}`;
  return runs.map((run) => `M${run.map(place).join("L")}h0`).join("");
}

function ticks(start, end) {
  const step = 1000 * (TICK_SECONDS.find((seconds) => (end - start) / 1000 / seconds <= 7) ?? TICK_SECONDS.at(-1));
  const all = [];
  for (let time = Math.ceil(start / step) * step; time < end - step / 5; time += step)
    all.push([time, clock(time, step < 60_000)]);
  return all;
}
