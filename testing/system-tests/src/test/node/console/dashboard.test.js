// A real Prometheus scrapes the cluster with the example's jobs, and is asked every query of the Grafana dashboard.
import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { once } from "node:events";
import { mkdtempSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { createServer } from "node:net";
import { tmpdir } from "node:os";
import { test } from "node:test";
import { parse, stringify } from "yaml";
import { OPERATOR_TOKEN, ROOT, api, append, eventually, feedWorker, members, nodes, slowWave } from "./cluster.js";

const dashboard = JSON.parse(readFileSync(`${ROOT}deploy/grafana/streamlift.json`, "utf8"));
const charts = dashboard.panels.filter((panel) => panel.type !== "row");

/** Prometheus drops an empty label, and a backup of everything has no prefix. */
const isNeverEmpty = (label) => label !== "prefix";

function exampleForThisCluster() {
  const example = parse(readFileSync(`${ROOT}deploy/prometheus/prometheus.yml`, "utf8"));
  const urls = nodes.map((node) => node.http);
  const targets = { streamlift: urls, "streamlift-cluster": urls.slice(0, 2), "streamlift-registry": members };
  return {
    global: { scrape_interval: "2s" },
    scrape_configs: example.scrape_configs.map((job) => ({
      ...job,
      scheme: "https",
      tls_config: { ca_file: process.env.NODE_EXTRA_CA_CERTS },
      authorization: { credentials: OPERATOR_TOKEN },
      static_configs: [{ targets: targets[job.job_name].map((url) => new URL(url).host) }],
    })),
  };
}

async function freePort() {
  const server = createServer().listen(0, "127.0.0.1");
  await once(server, "listening");
  const { port } = server.address();
  await once(server.close(), "close");
  return port;
}

/** Returns a function that runs a query. */
async function startPrometheus(t) {
  const dir = mkdtempSync(`${tmpdir()}/prometheus-`);
  const address = `127.0.0.1:${await freePort()}`;
  writeFileSync(`${dir}/prometheus.yml`, stringify(exampleForThisCluster()));
  const options = [`--config.file=${dir}/prometheus.yml`, `--storage.tsdb.path=${dir}/data`];
  const server = spawn("prometheus", [...options, `--web.listen-address=${address}`], { stdio: "ignore" });
  const exited = once(server, "exit");
  t.after(async () => {
    server.kill("SIGKILL");
    await exited;
    rmSync(dir, { recursive: true });
  });
  await eventually("Prometheus is ready", async () => (await fetch(`http://${address}/-/ready`).catch(() => ({}))).ok);
  return async (query) => {
    const answer = await (await fetch(`http://${address}/api/v1/query?${new URLSearchParams({ query })}`)).json();
    assert.equal(answer.status, "success", `${query}: ${answer.error}`);
    return answer.data.result;
  };
}

test("every query gives numbers, with the labels that its legend names", async (t) => {
  await feedWorker(t, "plotted", { prefix: "plotted/" });
  const wave = await slowWave("plotted/");
  t.after(() => api("POST", `/v1/waves/${wave.id}/cancel`));
  const ask = await startPrometheus(t);

  assert.ok(charts.length > 0);
  for (const chart of charts) {
    assert.equal(chart.datasource.uid, "${datasource}");
    for (const { expr, legendFormat } of chart.targets) {
      const labels = [...legendFormat.matchAll(/{{(\w+)}}/g)].map((match) => match[1]).filter(isNeverEmpty);
      await eventually(`${chart.title}: ${expr}`, async () => {
        await append("busy");
        const series = await ask(expr.replaceAll("$__rate_interval", "1m"));
        return series.some(({ metric, value }) => Number.isFinite(+value[1]) && labels.every((name) => name in metric));
      });
    }
  }
  await eventually("every target is scraped", async () => {
    const [up] = await ask("sum(up)");
    return +up.value[1] === nodes.length + 2 + members.length;
  });
});
