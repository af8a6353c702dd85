// What Prometheus would scrape from a real cluster, and the example rules, as its own tool judges them.
import assert from "node:assert/strict";
import { spawnSync } from "node:child_process";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { OPERATOR_TOKEN, ROOT, api, eventually, feedWorker, members, nodes, slowWave } from "./cluster.js";

const EXAMPLES = `${ROOT}deploy/prometheus`;

function promtool(words, input) {
  const { status, stdout, stderr } = spawnSync("promtool", words.split(" "), {
    cwd: EXAMPLES,
    input,
    encoding: "utf8",
  });
  assert.equal(status, 0, stdout + stderr);
}

const scrape = async (url) => (await fetch(url, { headers: { authorization: `Bearer ${OPERATOR_TOKEN}` } })).text();
const valueOf = (text, series) =>
  Number(
    text
      .split("\n")
      .find((line) => line.startsWith(`${series} `))
      ?.split(" ")[1],
  );

test("the example rules are sound, and fire when they should", () => {
  promtool("check config prometheus.yml");
  promtool("test rules alerts.test.yml");
});

test("in mid-wave, the metrics are well formed, name no stream, and have all that the rules and the docs use", async (t) => {
  await feedWorker(t, "watched", { prefix: "scraped/" });
  const wave = await slowWave("scraped/");
  t.after(() => api("POST", `/v1/waves/${wave.id}/cancel`));
  let ofCluster;
  await eventually("streams are syncing", async () => {
    ofCluster = await scrape(`${nodes[0].http}/metrics/cluster`);
    return valueOf(ofCluster, "streamlift_cluster_streams_syncing") > 0;
  });
  const ofNodes = await Promise.all(nodes.map((node) => scrape(`${node.http}/metrics`)));
  const ofMembers = await Promise.all(members.map((member) => scrape(`${member}/metrics`)));

  for (const text of [ofCluster, ...ofNodes, ...ofMembers]) {
    promtool("check metrics", text);
    assert.doesNotMatch(text, /scraped/);
  }
  assert.equal(valueOf(ofCluster, "streamlift_cluster_streams_degraded"), 0);
  assert.equal(valueOf(ofCluster, `streamlift_cluster_wave_running{wave="${wave.id}"}`), 1);
  const total = (series) => ofNodes.reduce((sum, text) => sum + valueOf(text, series), 0);
  assert.ok(total("streamlift_append_duration_seconds_count") >= 12);
  assert.ok(total("streamlift_append_duration_seconds_sum") > 0);
  assert.equal(total("streamlift_registry_connected"), nodes.length);
  assert.equal(ofMembers.filter((text) => valueOf(text, "streamlift_registry_leader") === 1).length, 1);
  const backedUp = valueOf(ofCluster, 'streamlift_cluster_last_backup_timestamp_seconds{kind="streams",prefix=""}');
  assert.ok(Math.abs(Date.now() / 1000 - backedUp) < 600, ofCluster);

  const written = [`${EXAMPLES}/alerts.yml`, `${ROOT}docs/operations/monitoring.md`]
    .map((file) => readFileSync(file, "utf8"))
    .join();
  for (const name of new Set(written.match(/streamlift_\w+/g))) {
    assert.match(ofCluster + ofNodes[0] + ofMembers[0], new RegExp(`^(# TYPE )?${name}[ {]`, "m"));
  }
});
