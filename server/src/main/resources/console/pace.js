// How fast waves and appends go, worked out from the registry's timeline.

import { sum } from "./format.js";

/** A wave has stalled when no stream has finished for this long. */
const STALL_SECONDS = 20;

/** A wave is moving if a stream has finished within this time. */
const MOVING_SECONDS = 3;

export const isActive = (wave) => wave.state === "running" || wave.state === "paused";

export const shareDone = (wave) => (wave.selected > 0 ? wave.upgraded / wave.selected : Number(wave.state === "done"));

/** Streams moved a second and the seconds left, each null if unknown. Only the time since the last pause counts. */
export function paceOf(wave, recent) {
  const run = recent.points
    .slice(recent.points.findLastIndex((point) => !(wave.id in point.upgraded)) + 1)
    .filter((point) => wave.id in point.moved);
  if (wave.state !== "running" || run.length < 2)
    return { rate: null, secondsLeft: null, stalled: false, moving: false };
  const last = run.at(-1);
  const secondsSince = (point) => (last.time - point.time) / 1000;
  const rate = Math.max(0, last.moved[wave.id] - run[0].moved[wave.id]) / secondsSince(run[0]);
  const idleSeconds = secondsSince(run.find((point) => point.moved[wave.id] >= last.moved[wave.id]));
  const stalled = idleSeconds >= STALL_SECONDS;
  const moving = rate > 0 && idleSeconds < MOVING_SECONDS;
  const remaining = wave.selected - wave.upgraded - wave.lost;
  return { rate, stalled, moving, secondsLeft: rate > 0 && !stalled && !wave.obstacle ? remaining / rate : null };
}

/** The append p99 of the last ten seconds, or null if there were no appends. A few bad seconds outweigh the typical one. */
export function p99Now(recent) {
  const points = recent.points.slice(-10);
  const typical = medianP99(points);
  return typical === null ? null : Math.max(typical, leastP99(points));
}

/** What the p99 of all these appends is at least: in each second, a hundredth took its p99, and half its median. */
function leastP99(points) {
  const slowestFirst = points
    .flatMap((point) => [
      { millis: point.p99_ms, hundredths: point.appends },
      { millis: point.p50_ms, hundredths: 49 * point.appends },
    ])
    .sort((a, b) => b.millis - a.millis);
  let left = sum(points, (point) => point.appends);
  return slowestFirst.find((share) => (left -= share.hundredths) <= 0).millis;
}

/** The append p99 of a typical second just before a wave. */
export function p99Before(wave, history) {
  const started = Date.parse(wave.started);
  return medianP99(history.points.filter((point) => point.time <= started).slice(-30));
}

function medianP99(points) {
  const values = points
    .filter((point) => point.appends > 0)
    .map((point) => point.p99_ms)
    .sort((a, b) => a - b);
  return values[Math.floor(values.length / 2)] ?? null;
}
