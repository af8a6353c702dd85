// A real Chromium, which fails the tests if a page throws, breaks its content policy or reaches for anything outside.
import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { mkdirSync } from "node:fs";
import { after } from "node:test";
import { chromium } from "playwright-core";
import { ADMIN_TOKEN, ROOT, nodes } from "./cluster.js";

const SCREENSHOTS = `${ROOT}testing/system-tests/target/screenshots`;

export const browser = await chromium.launch({
  executablePath: execFileSync("sh", ["-c", "command -v chromium"], { encoding: "utf8" }).trim(),
  args: ["--disable-background-networking", "--disable-component-update", "--disable-quic"],
});
after(() => browser.close());

export async function blankPage(test, options = {}) {
  // The cluster's authority cannot be given to the browser. Node.js does check it, in the other tests.
  const page = await browser.newPage({ ignoreHTTPSErrors: true, viewport: { width: 1360, height: 860 }, ...options });
  page.setDefaultTimeout(90_000);
  test.after(() => page.close());
  return page;
}

/** Opens the first node's console. `prepare` sees the page before it loads. */
export async function open(test, path, { token = ADMIN_TOKEN, prepare = () => {}, ...options } = {}) {
  const page = await blankPage(test, options);
  const complaints = [];
  page.on("pageerror", (error) => complaints.push(error.stack));
  page.on("dialog", (dialog) => complaints.push(`a script opened a dialog: ${dialog.message()}`));
  page.on(
    "console",
    (message) => /Content.Security.Policy|Trusted/i.test(message.text()) && complaints.push(message.text()),
  );
  page.on("request", (sent) => sent.url().startsWith(nodes[0].http) || complaints.push(`it asked for ${sent.url()}`));
  test.after(() => assert.deepEqual(complaints, []));
  if (token) await page.addInitScript((value) => sessionStorage.setItem("streamlift-token", value), token);
  await prepare(page);
  await page.goto(`${nodes[0].http}/#/${path}`);
  return page;
}

/** Waits until something that the selector finds has that text. */
export const sees = (page, selector, text) => page.locator(selector, { hasText: text }).first().waitFor();

export const press = (page, name) => page.getByRole("button", { name, exact: true }).click();

/** A window that has just been resized takes a moment to be laid out again. */
export async function fitsItsWindow(page) {
  const fits = () => page.evaluate(() => document.documentElement.scrollWidth <= innerWidth);
  for (let tries = 0; tries < 100 && !(await fits()); tries++) await page.waitForTimeout(100);
  assert.ok(await fits(), "nothing sticks out");
}

/** For people to look at; nothing compares them. */
export async function screenshot(page, name) {
  mkdirSync(SCREENSHOTS, { recursive: true });
  await page.screenshot({ path: `${SCREENSHOTS}/${name}.png`, fullPage: true });
}
