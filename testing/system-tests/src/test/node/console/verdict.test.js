import assert from "node:assert/strict";
import { test } from "node:test";
import { judge } from "../../../../../../server/src/main/resources/console/judge.js";

/** The verdict on a sound cluster, given each second's appends, median and p99. */
function verdictOn(seconds) {
  const points = seconds.map(([appends, p50_ms, p99_ms], i) => ({
    time: 1000 * i,
    appends,
    turned_away: 0,
    p50_ms,
    p99_ms,
  }));
  const recent = { time: 10_000, points, nodes: [] };
  const cluster = { streams: { lost: 0, waiting: 0, degraded: 0 }, nodes: [], registry: [] };
  return judge({ cluster, waves: [], recent, history: recent }).level;
}

const times = (count, second) => Array(count).fill(second);

test("slow appends are not safe, however few", () => {
  assert.equal(verdictOn(times(10, [90, 800, 1400])), "warn");
  assert.equal(verdictOn([...times(9, [0, 0, 0]), [1, 1400, 1400]]), "warn");
});

test("nor are a few slow seconds among quick ones", () => {
  assert.equal(verdictOn([...times(7, [5000, 2, 5]), ...times(3, [5000, 800, 1400])]), "warn");
});

test("quick appends, one straggler among many, and none at all are safe", () => {
  assert.equal(verdictOn(times(10, [3, 2, 5])), "good");
  assert.equal(verdictOn([...times(9, [90, 2, 5]), [90, 2, 400]]), "good");
  assert.equal(verdictOn(times(10, [0, 0, 0])), "good");
});

/** The verdict on a wave with an obstacle, given how many streams it had moved by each second. */
function verdictOnWave(movedBySecond) {
  const points = movedBySecond.map((moved, i) => ({
    time: 1000 * i,
    appends: 0,
    turned_away: 0,
    upgraded: { 1: moved },
    moved: { 1: moved },
  }));
  const recent = { time: points.at(-1).time, points, nodes: [] };
  const cluster = { streams: { lost: 0, waiting: 0, degraded: 0 }, nodes: [], registry: [] };
  const wave = { id: 1, kind: "upgrade", state: "running", selected: 9000, upgraded: 489, lost: 0, obstacle: "why" };
  const { answer, outlook } = judge({ cluster, waves: [wave], recent, history: recent });
  return `${answer} ${outlook}`;
}

test("a wave with an obstacle is held up only while it moves nothing", () => {
  assert.equal(
    verdictOnWave([0, 163, 326, 489]),
    "Wave 1 is moving, but some streams may wait. The upgrade goes on, but some streams may have to wait.",
  );
  assert.equal(verdictOnWave([0, ...times(5, 489)]), "Wave 1 is waiting. The upgrade is held up.");
});
