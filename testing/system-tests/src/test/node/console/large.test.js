// The real console on made-up answers, for a cluster that no test machine could hold and troubles that take hours.
import assert from "node:assert/strict";
import { test } from "node:test";
import { fitsItsWindow, open, press, screenshot, sees } from "./browser.js";
import { range } from "./cluster.js";
import { complaintsAbout } from "./description.js";

const NOW = Date.parse("2030-03-05T03:00:00Z");
const WAVE_SECONDS = 1800;
const STREAMS = 38_000_000;

/** Half an hour into a wave that moves 10,000 streams a second, and so has 2,000 s to go. */
function world() {
  const nodes = range(1, 1001).map((id) => ({
    id,
    name: `node-${id}`,
    zone: `zone-${1 + (id % 3)}`,
    address: `10.0.${id >> 8}.${id & 255}:7400`,
    http: `https://node-${id}:7401`,
    state: "up",
    draining: false,
    proven: true,
    readiness: "ready",
    replicas: 74_000,
    leads: 38_000,
    used_bytes: 40e9,
    free_bytes: 60e9,
  }));
  const by_factor = { 1: 20_000_000, 2: 0, 3: 18_000_000, 4: 0, 5: 0 };
  return {
    cluster: {
      cluster: crypto.randomUUID(),
      healthy: true,
      cluster_version: 2,
      default_factor: 1,
      grace_seconds: 60,
      nodes,
      streams: { total: STREAMS, by_factor, syncing: 64_000, degraded: 0, waiting: 0, lost: 0 },
      registry: range(1, 4).map((n) => ({ name: `r${n}`, address: `10.1.0.${n}:7300`, leader: n === 1, up: true })),
    },
    wave: {
      id: 7,
      state: "running",
      selected: STREAMS,
      upgraded: 18_000_000,
      lost: 0,
      counted: true,
      obstacle: "",
      kind: "upgrade",
      prefix: "",
      selection: "all",
      factor: 3,
      onto: [],
      cap_bytes_per_second: 0,
      started: new Date(NOW - 1000 * WAVE_SECONDS).toISOString(),
    },
    upgraded: (ago) => 10_000 * (WAVE_SECONDS - ago),
    p99: (ago) => (ago > WAVE_SECONDS ? 4 : 5),
    failure: null,
  };
}

function activity({ cluster, upgraded, p99 }, seconds) {
  const step = seconds <= 720 ? 1 : 10;
  const point = (ago) => ({
    time: new Date(NOW - 1000 * ago).toISOString(),
    appends: 250_000 * step,
    turned_away: 0,
    p50_ms: 1.5,
    p99_ms: p99(ago),
    // A thousand streams a second are created at the goal, which is no progress of the wave's.
    upgraded: ago < WAVE_SECONDS ? { 7: Math.max(0, upgraded(ago) - 1_000 * ago) } : {},
    moved: ago < WAVE_SECONDS ? { 7: upgraded(ago) } : {},
  });
  return {
    time: new Date(NOW).toISOString(),
    step_seconds: step,
    points: range(0, Math.floor(seconds / step))
      .map((n) => point(n * step))
      .reverse(),
    nodes: cluster.nodes
      .filter((node) => node.state === "up")
      .map(({ id }) => ({
        id,
        appends_per_second: id === 777 ? 4000 : (id * 37) % 500,
        p99_ms: 5,
        copied_bytes_per_second: 100_000,
      })),
  };
}

function openOn(t, state, path, options) {
  const answer = (route) => {
    if (state.failure) return state.failure(route);
    const url = new URL(route.request().url());
    const json = {
      "/v1/cluster": () => state.cluster,
      "/v1/waves": () => ({ waves: [state.wave] }),
      "/v1/waves/7/appends": () => ({ sampled: 400, share_at_goal: 0.96 }),
      "/v1/cluster/activity": () => activity(state, Number(url.searchParams.get("seconds"))),
    }[url.pathname]();
    assert.equal(complaintsAbout("GET", url.pathname.replace("/7/", "/{id}/"), 200, json), null);
    return route.fulfill({ json });
  };
  return open(t, path, { timezoneId: "UTC", prepare: (page) => page.route("**/v1/**", answer), ...options });
}

test("a wave that goes well is called safe, however many streams are syncing, and its end is foretold", async (t) => {
  const page = await openOn(t, world(), "");
  await sees(page, ".verdict.good h1", "The upgrade is safe. It ends in about 33 min, at 03:33.");
  await sees(page, ".wave .facts", /96(\.0)?% of its appends are at the goal/);
  await sees(page, ".facts", "10,000 streams/s");
  await sees(page, ".figure", /5.0 ms\s*4.0 ms before the wave/);
  assert.equal(await page.locator(".cells a").count(), 1000);
  await page.locator(".chart").hover();
  await sees(page, ".readout", "250,000/s");
  await screenshot(page, "thousand-nodes");
  await page.setViewportSize({ width: 390, height: 800 });
  await fitsItsWindow(page);
  await screenshot(page, "phone");
});

test("the one node in trouble, and the busiest, are found among a thousand", async (t) => {
  const state = world();
  state.cluster.nodes[997].state = "down";
  const page = await openOn(t, state, "nodes", { colorScheme: "dark" });
  await sees(page, ".nodes:first-child tbody tr", /node-998\s*down/);
  assert.ok((await page.locator("tbody tr").count()) < 50);
  await press(page, "Appends");
  await sees(page, "tbody tr:first-child", "node-777");
  await screenshot(page, "nodes");
  await page.getByLabel("Filter").fill("node-50");
  assert.equal(await page.locator(".nodes tbody tr").count(), 11);
});

const TROUBLES = {
  "3 streams are lost.": ({ cluster }) => Object.assign(cluster.streams, { lost: 3, degraded: 900 }),
  "74,000 streams are short of a copy.": ({ cluster }) => {
    cluster.streams.degraded = 74_000;
    cluster.nodes[0].state = "down";
  },
  "node-5 is recovering from a crash.": ({ cluster }) => (cluster.nodes[4].proven = false),
  "node-6 is catching up.": ({ cluster }) => (cluster.nodes[5].readiness = "catching_up"),
  "400 nodes are nearly full.": ({ cluster }) => cluster.nodes.slice(600).forEach((node) => (node.free_bytes = 1e9)),
  "node-7 is nearly full.": ({ cluster }) => (cluster.nodes[6].disk_nearly_full = true),
  "The registry is without r3.": ({ cluster }) => (cluster.registry[2].up = false),
  "Wave 7 has finished no stream lately. The upgrade is held up.": (state) =>
    (state.upgraded = (ago) => Math.min(18e6, 18e6 - 10_000 * (ago - 30))),
  "Append p99 is 400 ms.": (state) => (state.p99 = () => 400),
  "Append p99 has risen from 4.0 ms to 80 ms.": (state) => (state.p99 = (ago) => (ago > 300 ? 4 : 80)),
};

test("each trouble is the first thing said", async (t) => {
  const state = world();
  const page = await openOn(t, state, "", { colorScheme: "dark" });
  for (const [words, cause] of Object.entries(TROUBLES)) {
    cause(Object.assign(state, world()));
    await page.reload();
    await sees(page, ".verdict:not(.good) h1", words);
  }
  await screenshot(page, "slow-appends");
});

test("good news is taken back when the cluster falls silent", async (t) => {
  const state = world();
  const page = await openOn(t, state, "");
  await sees(page, ".verdict.good", "safe");

  state.failure = (route) =>
    route.fulfill({ status: 503, json: { error: "refused", message: "found no registry leader" } });
  await sees(page, ".verdict.bad", /What follows is from 03:00:00.*found no registry leader/);
  state.failure = (route) => route.abort();
  await sees(page, ".verdict.bad", "This node does not answer");
  assert.equal(await page.locator(".verdict a").first().getAttribute("href"), "https://node-1:7401");
  await screenshot(page, "out-of-touch");
  state.failure = null;
  await sees(page, ".verdict.good", "safe");
});
