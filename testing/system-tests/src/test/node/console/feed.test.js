// The console's page for the feed, on a real cluster.
import { test } from "node:test";
import { open, screenshot, sees } from "./browser.js";
import { append, feedWorker } from "./cluster.js";

test("it shows how far behind a group is", async (t) => {
  await feedWorker(t, "shown", { prefix: "lagging/" });
  const page = await open(t, "feed");
  await sees(page, "tr", /shown.*lagging\/.*keeping up.*under 1 s.*2 of 2/);

  await append("lagging/1");

  await sees(page, "tr", /shown.*(up|behind)\d+ s2 of 21$/);
  await screenshot(page, "feed");
});
