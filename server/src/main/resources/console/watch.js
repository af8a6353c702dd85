// Keeps what every page knows of the cluster up to date, while somebody is looking.

import { get } from "./api.js";
import { isActive } from "./pace.js";

const POLL_MILLIS = 2000;
const RECENT_SECONDS = 60;
const DAY_SECONDS = 86_400;
const MAX_WAVES_SAMPLED = 4;

/**
 * `recent` is the last minute, by the second, and `history` what the chart shows. They outlast a `failure`.
 * `rangeSeconds` is 0 to have the chart fit the waves.
 */
export const known = { cluster: null, waves: [], recent: null, history: null, failure: null, rangeSeconds: 0 };

let listener = () => {};
let timer;
let round = 0;

export function watch(changed) {
  listener = changed;
  document.addEventListener("visibilitychange", refresh);
  refresh();
}

/** Whether the node wants a token, or a better one. */
export const isLocked = () => [401, 403].includes(known.failure?.status);

export const redraw = () => listener();

export function setRange(seconds) {
  known.rangeSeconds = seconds;
  known.history.stale = true;
  refresh();
}

/** Asks now, and from then on at intervals. An answer that a later call has overtaken is dropped. */
export async function refresh() {
  clearTimeout(timer);
  if (document.hidden) return;
  const mine = ++round;
  const began = performance.now();
  const news = await fetchAll().catch((failure) => ({ failure }));
  if (mine !== round) return;
  Object.assign(known, news);
  // A cluster that answers slowly is asked less often, and a bad token is not tried again.
  const pause = news.failure
    ? POLL_MILLIS
    : Math.min(5 * POLL_MILLIS, Math.max(POLL_MILLIS, 4 * (performance.now() - began)));
  if (!isLocked()) timer = setTimeout(refresh, pause);
  listener();
}

async function fetchAll() {
  const [cluster, { waves }, recent] = await Promise.all([get("cluster"), get("waves"), activity(RECENT_SECONDS)]);
  const old = known.history;
  const seconds = known.rangeSeconds || fitting(waves, recent.time);
  const current = old && !old.stale && seconds < 1.1 * old.seconds && recent.time - old.time < 1000 * old.step_seconds;
  const [history] = await Promise.all([current ? old : activity(seconds), addSharesOfAppends(waves)]);
  return { cluster, waves, recent, history, failure: null };
}

/** The page does without a figure that the registry is too busy to give. */
function addSharesOfAppends(waves) {
  const add = async (wave) => {
    wave.share_at_goal = (await get(`waves/${wave.id}/appends`).catch(() => ({}))).share_at_goal;
  };
  return Promise.all(waves.filter(isActive).slice(0, MAX_WAVES_SAMPLED).map(add));
}

async function activity(seconds) {
  const answer = await get(`cluster/activity?seconds=${seconds}`);
  const points = answer.points.map((point) => ({ ...point, time: Date.parse(point.time) }));
  return { ...answer, seconds, points, time: Date.parse(answer.time) };
}

/** Far enough back to show what was usual before the waves that run, or that have only just ended. */
function fitting(waves, now) {
  const shown = waves.filter((wave) => isActive(wave) || now - Date.parse(wave.ended) < 300_000);
  if (shown.length === 0) return 600;
  const age = (now - Math.min(...shown.map((wave) => Date.parse(wave.started)))) / 1000;
  return Math.min(DAY_SECONDS, Math.max(RECENT_SECONDS, Math.ceil(1.25 * age + 30)));
}
