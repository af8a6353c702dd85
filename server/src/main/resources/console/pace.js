// How fast waves and appends go, worked out from the registry's timeline.

/** A wave has stalled when no stream has finished for this long. */
const STALL_SECONDS = 20;

export const isActive = (wave) => wave.state === "running" || wave.state === "paused";

export const shareDone = (wave) => (wave.selected > 0 ? wave.upgraded / wave.selected : Number(wave.state === "done"));

/** Streams a second and the seconds left, each null if unknown. Only the time since the last pause counts. */
export function paceOf(wave, recent) {
  const run = recent.points.slice(recent.points.findLastIndex((point) => !(wave.id in point.upgraded)) + 1);
  if (wave.state !== "running" || run.length < 2) return { rate: null, secondsLeft: null, stalled: false };
  const last = run.at(-1);
  const secondsSince = (point) => (last.time - point.time) / 1000;
  const rate = Math.max(0, last.upgraded[wave.id] - run[0].upgraded[wave.id]) / secondsSince(run[0]);
  const stalled = secondsSince(run.find((point) => point.upgraded[wave.id] >= last.upgraded[wave.id])) >= STALL_SECONDS;
  const remaining = wave.selected - wave.upgraded - wave.lost;
  return { rate, stalled, secondsLeft: rate > 0 && !stalled && !wave.obstacle ? remaining / rate : null };
}

/** The append p99 in a typical one of the last ten seconds, or null if there were no appends. */
export const p99Now = (recent) => medianP99(recent.points.slice(-10));

/** The same, just before a wave. */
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
