// The console of a real cluster.
import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer } from "node:http";
import { test } from "node:test";
import { blankPage, fitsItsWindow, open, press, screenshot, sees } from "./browser.js";
import {
  ADMIN_TOKEN,
  OPERATOR_TOKEN,
  READER_TOKEN,
  api,
  append,
  eventsOf,
  eventually,
  nodes,
  range,
  request,
} from "./cluster.js";

const stateOf = async (wave) => (await api("GET", `/v1/waves/${wave.id}`)).state;

test("it asks for a token, and takes no reader's", async (t) => {
  const page = await open(t, "", { token: null });
  const signIn = async (token) => {
    await page.getByLabel("Token").fill(token);
    await press(page, "Sign in");
  };

  await signIn("nonsense");
  await sees(page, "[role=alert]", "The node says");
  await signIn(READER_TOKEN);
  await sees(page, "[role=alert]", "no admin right");
  await screenshot(page, "sign-in");
  await signIn(ADMIN_TOKEN);
  await sees(page, ".figure", "4 of 4");
  assert.deepEqual(await page.context().cookies(), []);
  await press(page, "Sign out");
  await sees(page, "h1", "token");
});

test("an operator's token opens every page, and shows no event", async (t) => {
  await append("private/1", { data: "a secret" });
  const page = await open(t, "", { token: OPERATOR_TOKEN });
  await sees(page, ".figure", "4 of 4");

  await page.evaluate(() => (location.hash = "#/stream/private%2F1"));
  await sees(page, ".figure", "on one disk only");
  await sees(page, ".empty", "may not read this stream's events");
  assert.doesNotMatch(await page.content(), /a secret/);
});

test("someone who comes in mid-wave sees its past and what holds it up, and can steer it", async (t) => {
  for (const hundred of range(0, 2)) await Promise.all(range(0, 100).map((n) => append(`chat/${100 * hundred + n}`)));
  const frozen = nodes[3];
  process.kill(frozen.pid, "SIGSTOP");
  t.after(() => process.kill(frozen.pid, "SIGCONT"));
  await eventually("the node is missed", async () => (await api("GET", "/v1/cluster")).streams.unreachable > 0);
  const wave = await api("POST", "/v1/waves", { prefix: "chat/", factor: 3 });
  await eventually("the wave has a past", async () => {
    const { points } = await api("GET", "/v1/cluster/activity");
    return points.filter((point) => point.moved[wave.id] > 0).length >= 2;
  });

  const page = await open(t, "");
  await sees(page, ".verdict.bad h1", /streams are unreachable. The upgrade is held up/);
  await sees(page, ".verdict li", `streams wait for nodes that are down: ${frozen.name}`);
  assert.match(await page.locator("path.progress").last().getAttribute("d"), /L.*L.*L/);
  assert.match(await page.locator("path.p99").getAttribute("d"), /^M[\d.]+,[\d.]+/);
  assert.equal(await page.locator(".cells .bad").count(), 1);
  assert.doesNotMatch(await page.locator(".facts").textContent(), /left/);
  await screenshot(page, "held-up");

  await page.getByRole("link", { name: "What is left" }).click();
  await sees(page, "td", `it waits for nodes that are down: ${frozen.name}`);
  await screenshot(page, "what-is-left");
  await page.goBack();

  await press(page, "Pause");
  await sees(page, "h1", "is paused");
  assert.equal(await stateOf(wave), "paused");
  await press(page, "Cancel…");
  await press(page, "Keep it");
  await press(page, "Resume");
  await sees(page, ".wave .badge", "running");
  assert.equal(await stateOf(wave), "running");
  await press(page, "Cancel…");
  await press(page, "Cancel the wave");
  await sees(page, "h1", "No wave is running");
  assert.equal(await stateOf(wave), "cancelled");

  process.kill(frozen.pid, "SIGCONT");
  await api("POST", "/v1/waves", { prefix: "chat/", factor: 3 });
  await sees(page, "tr", /done\s*200 of 200/);
  const { streams } = await api("GET", "/v1/cluster");
  await sees(page, "[data-factor='3'] strong", String(streams.by_factor[3]));
  await sees(page, ".figure", "4 of 4");
});

test("a stream's events are followed live, and shown as text whatever they hold", async (t) => {
  const name = "<img src=x onerror=alert(1)>/#?%\u202e";
  const markup = "</code><script>alert(2)</script><a href=javascript:alert(3)>";
  await append(name, { type: "<svg onload=alert(4)>", metadata: markup, data: { markup } });
  const page = await open(t, "");
  await page.getByLabel("Stream name").fill(name);
  await page.keyboard.press("Enter");
  await sees(page, ".events td", markup);

  await append(name, { data: '\n\nid: 99\ndata: {"position":99}\n\n' });
  await append(name, { data: "W".repeat(900_000) });
  await append(name, { data_base64: btoa("\0\xff") });
  await append(name, { data_base64: btoa("<b>plain</b>") });
  await api(
    "POST",
    eventsOf(name),
    `{"events": [{"id": "${crypto.randomUUID()}", "data": {"id": 12345678901234567891}}]}`,
  );

  await sees(page, ".events td", '{"id":12345678901234567891}');
  assert.deepEqual(await page.locator(".events td:first-child").allTextContents(), ["5", "4", "3", "2", "1", "0"]);
  for (const text of ["900,002 characters", "base64: AP8=", "<b>plain</b>"]) await sees(page, ".events td", text);
  await sees(page, "h1", "<img src=x onerror=alert(1)>/#?%\\u{202e}");
  await sees(page, "tr", /node-\d\s*(leader|member)\s*up/);
  assert.equal(await page.locator("main :is(img, script, svg, b, [href^=javascript])").count(), 0);
  await fitsItsWindow(page);
  await screenshot(page, "stream");
});

test("streams are listed by prefix", async (t) => {
  for (const name of ["found%2F1", "found%2F2"])
    await api("POST", `/v1/streams/${name}/events`, { events: [{ data: 1 }] });
  const page = await open(t, "streams/all");

  await page.getByLabel("Prefix").fill("found/");
  await page.keyboard.press("Enter");

  await sees(page, "tbody", /^found\/1\dfound\/2\d$/);
  await screenshot(page, "listing");
});

test("looking at a stream that does not exist does not create it", async (t) => {
  const page = await open(t, "stream/absent");
  const asked = [];
  page.on("request", (sent) => asked.push(sent.url()));
  await sees(page, "main", "There is no such stream");
  await eventually("it looks again", () => asked.filter((url) => url.includes("/events")).length >= 2);
  assert.equal((await request("GET", "/v1/streams/absent")).status, 404);
});

test("another site can neither post to a node nor frame its console", async (t) => {
  const target = nodes[0].http;
  const site = createServer((_, answer) =>
    answer
      .setHeader("content-type", "text/html")
      .end(
        `<iframe src="${target}/"></iframe><form method=post action="${target}/v1/waves/1/cancel"><button>Win</button></form>`,
      ),
  );
  await once(site.listen(0, "127.0.0.1"), "listening");
  t.after(() => site.close());
  const page = await blankPage(t);

  await page.goto(`http://127.0.0.1:${site.address().port}/`);
  assert.equal(await page.frames()[1].locator(".brand").count(), 0);
  await press(page, "Win");
  await sees(page, "body", '"cross_site"');
});
