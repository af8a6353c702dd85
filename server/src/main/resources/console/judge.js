// Answers "is the upgrade safe, and when will it end?" in words. Nothing here touches the page.

import { clock, count, countOf, duration, millis, plural, some, sum } from "./format.js";
import { isActive, p99Before, p99Now, paceOf } from "./pace.js";

/** Moves avoid a disk from 90%, so this leaves time to act. */
const FULL_SHARE = 0.85;

/** As in the example alert. */
const SLOW_MILLIS = 100;

export const diskShare = (node) => node.used_bytes / Math.max(1, node.used_bytes + node.free_bytes);

export const isNearlyFull = (node) => node.disk_nearly_full === true || diskShare(node) >= FULL_SHARE;

export const inService = (cluster) => cluster.nodes.filter((node) => node.state !== "retired");

/** `{level, answer, outlook, findings}`. A finding has a level, a title, advice and perhaps a link; the worst is first. */
export function judge(known) {
  const { cluster, recent, failure } = known;
  if (failure) return inTheDark(known);
  const waves = known.waves.filter(isActive);
  const findings = [
    ...ofStreams(cluster),
    ...ofNodes(cluster),
    ...ofRegistry(cluster),
    ...waves.flatMap((wave) => [...ofWave(wave, recent)]),
    ...ofAppends(waves, known),
  ];
  const subject = waves.length === 0 ? null : waves.every((wave) => wave.kind === "upgrade") ? "upgrade" : "move";
  return {
    level: findings[0]?.level ?? "good",
    answer: findings.length > 0 ? `${findings[0].title}.` : subject ? `The ${subject} is safe.` : "All is well.",
    outlook: outlook(waves, recent, findings.length > 0 ? `The ${subject}` : "It"),
    findings,
  };
}

/** Old figures must never be passed off as good news. */
function inTheDark({ failure, recent }) {
  const since = recent ? `What follows is from ${clock(recent.time, true)}.` : "";
  const finding =
    failure.status === 0
      ? {
          title: "This node does not answer",
          advice: "The cluster may be well. Every node serves this console: try another.",
        }
      : {
          title: "The cluster's state cannot be had",
          advice: `The node says: ${failure.message}. If the registry has no majority, start its members; if they wait for one that is gone, see \`streamlift cluster vouch --help\`. Appends, reads and failovers go on without it; new streams and waves wait.`,
        };
  return { level: "bad", answer: `${finding.title}.`, outlook: since, findings: [{ level: "bad", ...finding }] };
}

function outlook(waves, recent, subject) {
  if (waves.length === 0) return "No wave is running.";
  if (waves.every((wave) => wave.state === "paused")) return `${subject} is paused.`;
  const paces = waves.filter((wave) => wave.state === "running").map((wave) => ({ wave, ...paceOf(wave, recent) }));
  if (paces.some((pace) => pace.stalled || (pace.wave.obstacle && !pace.moving))) return `${subject} is held up.`;
  if (paces.some((pace) => pace.wave.obstacle)) return `${subject} goes on, but some streams may have to wait.`;
  if (paces.some((pace) => pace.secondsLeft === null)) return `${subject} is getting under way.`;
  const seconds = Math.max(1, ...paces.map((pace) => pace.secondsLeft));
  const at = seconds > 60 && seconds < 20 * 3600 ? `, at ${clock(recent.time + 1000 * seconds)}` : "";
  return `${subject} ends in about ${duration(seconds)}${at}${paces.length < waves.length ? ", but for what is paused" : ""}.`;
}

function* ofStreams({ streams, nodes, grace_seconds, vouch_advice }) {
  const down = some(nodes.filter((node) => node.state === "down").map((node) => node.name));
  const are = (n) => plural(n, "stream is", "streams are");
  if (streams.lost > 0) {
    yield {
      level: "bad",
      title: `${are(streams.lost)} lost`,
      advice:
        "Most of their nodes are retired. `streamlift stream recover NAME` shows what copies survive, and changes nothing.",
      link: "#/streams/lost",
    };
  }
  if (streams.unreachable > 0) {
    yield {
      level: "bad",
      title: `${are(streams.unreachable)} unreachable`,
      advice: `The registry is out of touch with ${down || "their nodes"}. The streams are unavailable, except perhaps on the far side of a partition. Retire a node only if its disk is gone for good: streams that have no majority without it are then lost.`,
      link: "#/streams/unreachable",
    };
  }
  if (countOf(streams, "waiting") > 0) {
    yield {
      level: "bad",
      title: `${are(countOf(streams, "waiting"))} unavailable`,
      advice:
        vouch_advice ??
        `They wait for ${down || "nodes that cannot reach each other"}, and serve again when that is back. Retire a node only if its disk is gone for good: streams that have no majority without it are then lost.`,
      link: "#/streams/waiting",
    };
  }
  if (streams.degraded > 0) {
    yield {
      level: "warn",
      title: `${are(streams.degraded)} short of a copy`,
      advice: `They still serve. Repair starts by itself once a node has been down or cut off for ${duration(grace_seconds)}, unless it is in maintenance. Restart no other node until then.`,
      link: "#/streams/degraded",
    };
  }
}

function* ofNodes(cluster) {
  const kinds = [
    [
      (node) => node.state === "down" && node.maintenance_seconds_left > 0,
      "down for maintenance",
      "Repair waits until the maintenance ends. If the node will not be back, `streamlift node maintenance NAME --end`.",
    ],
    [
      (node) => node.state === "down" && !node.maintenance_seconds_left,
      "down",
      "Start what has stopped, or read why in its log. For a machine that is gone for good, `streamlift node retire NAME`.",
    ],
    [
      (node) => node.state === "up" && !node.proven,
      "recovering from a crash",
      "Such a node compares its copies with each of its peers. If that lasts, a peer is down: start it, or see `streamlift cluster vouch --help`.",
    ],
    [
      (node) => node.state === "up" && node.readiness === "unreachable",
      "out of a peer's reach",
      "Heartbeats arrive, but a peer has lost touch. Check the network and `streamlift certs status`, and restart no node meanwhile.",
    ],
    [
      (node) => node.state === "up" && node.readiness === "catching_up",
      "catching up",
      "Some replicas there lack events that their leaders have. Restart no other node until that ends.",
    ],
    [
      (node) => node.state === "up" && node.readiness === "backlogged",
      "backlogged",
      "A node is slow for a while after it starts. If that lasts, it is overloaded or its disk is slow.",
    ],
    [
      (node) => node.state === "up" && node.readiness === "wrong_clock",
      "running on a wrong clock",
      "Its clock is over 30 s from the others, so its events get wrong times. Check NTP.",
    ],
    [
      (node) => node.state === "up" && (isNearlyFull(node) || node.readiness === "full"),
      "nearly full",
      "A node refuses appends when its disk is almost full. Add nodes, then `streamlift rebalance`.",
    ],
  ];
  for (const [test, words, advice] of kinds) {
    const names = inService(cluster)
      .filter(test)
      .map((node) => node.name);
    if (names.length === 1) yield { level: "warn", title: `${names[0]} is ${words}`, advice, link: "#/nodes" };
    if (names.length > 1)
      yield {
        level: "warn",
        title: `${count(names.length)} nodes are ${words}`,
        advice: `${some(names)}. ${advice}`,
        link: "#/nodes",
      };
  }
}

function* ofRegistry({ registry }) {
  const down = registry.filter((member) => !member.up).map((member) => member.name);
  if (down.length > 0) {
    yield {
      level: "warn",
      title: `The registry is without ${some(down)}`,
      advice:
        "Start what has stopped, or look for an expired certificate with `streamlift certs status`. If the registry loses its majority, new streams and waves wait.",
    };
  }
}

function* ofWave(wave, recent) {
  const link = `#/streams/wave/${wave.id}`;
  if (wave.state === "running" && wave.obstacle) {
    const title = paceOf(wave, recent).moving
      ? `Wave ${wave.id} is moving, but some streams may wait`
      : `Wave ${wave.id} is waiting`;
    yield { level: "warn", title, advice: `${wave.obstacle}.`, link };
  } else if (paceOf(wave, recent).stalled) {
    const copying = recent.nodes.some((node) => node.copied_bytes_per_second > 0);
    const advice = copying
      ? "Nodes are copying, so what is left may just be large. The list says what each stream waits for."
      : "Nothing is being copied. The list says what each stream waits for.";
    yield { level: "warn", title: `Wave ${wave.id} has finished no stream lately`, advice, link };
  }
}

function* ofAppends(waves, { recent, history }) {
  const running = waves.find((wave) => wave.state === "running");
  const turnedAway = sum(recent.points.slice(-10), (point) => point.turned_away);
  if (turnedAway > 0) {
    yield {
      level: "warn",
      title: `${plural(turnedAway, "request was", "requests were")} turned away in the last 10 s`,
      advice: `Nodes had no room, or no majority in time. Clients retry. Look for a slow node${running ? ", or pause the wave" : ""}.`,
      link: "#/nodes",
    };
  }
  const before = running ? p99Before(running, history) : null;
  const now = p99Now(recent) ?? 0;
  // Doubling from 1 ms to 2 is nothing that a person notices.
  if (before !== null && now > 2 * before && now > before + 10) {
    yield {
      level: "warn",
      title: `Append p99 has risen from ${millis(before)} to ${millis(now)}`,
      advice:
        "Copying slows down by itself, to a floor. If that is not enough, pause the wave, which loses nothing, or use `streamlift wave cap`.",
      link: "#/nodes",
    };
  } else if (now > SLOW_MILLIS) {
    yield {
      level: "warn",
      title: `Append p99 is ${millis(now)}`,
      advice: "Sort the nodes by p99. One slow node points to its disk; many, to too much load.",
      link: "#/nodes",
    };
  }
}
