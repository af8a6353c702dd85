// The feed of all streams, and how far each of its groups has got.

import { get } from "./api.js";
import { badge, card, h, table } from "./dom.js";
import { count, duration, plural, some, untrusted } from "./format.js";
import { redraw } from "./watch.js";

const POLL_MILLIS = 3000;

/** A worker's death takes about twelve seconds to make good. */
const BEHIND_MILLIS = 30_000;

export function feedPage() {
  let feed = null;
  let failure = null;
  let timer;
  let stopped = false;

  async function poll() {
    if (!document.hidden) {
      try {
        feed = await get("feed");
        failure = null;
      } catch (caught) {
        failure = caught;
      }
    }
    if (stopped) return;
    timer = setTimeout(poll, POLL_MILLIS);
    redraw();
  }

  function stop() {
    stopped = true;
    clearTimeout(timer);
  }

  function draw() {
    if (failure) return [card("Feed", null, h("p.problem", `The feed could not be read: ${failure.message}.`))];
    const aside = feed?.on && h("span.note", plural(feed.partitions, "partition"));
    return [card("Feed", aside, feed ? groups(feed) : h("p.empty", "Asking the cluster…"))];
  }

  return { start: poll, stop, draw };
}

function groups(feed) {
  if (!feed.on) return h("p.empty", "The feed is off. Turn it on with ", h("code", "streamlift feed enable"), ".");
  if (feed.awaited.length > 0) return h("p.empty", `The feed has yet to reach ${some(feed.awaited)}.`);
  if (feed.groups.length === 0) return h("p.empty", "The feed has no consumer group.");
  return table(
    ["Group", "Prefix", "State", ">Lag", ">Partitions with a worker", ">Unfinished streams"],
    feed.groups.map((group) => [
      group.name,
      group.prefix ? h("code", untrusted(group.prefix)) : "all streams",
      stateOf(group, feed.partitions),
      group.lag_millis < 1000 ? "under 1 s" : duration(group.lag_millis / 1000),
      `${count(group.partitions_held)} of ${count(feed.partitions)}`,
      count(group.unfinished_streams),
    ]),
  );
}

function stateOf(group, partitions) {
  if (group.partitions_held === 0) return badge("warn", "no worker");
  if (group.lag_millis >= BEHIND_MILLIS) return badge("warn", "behind");
  return group.partitions_held < partitions ? badge("busy", "handing over") : badge("good", "keeping up");
}
