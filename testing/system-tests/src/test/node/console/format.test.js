// The console is served as it is written, with no build. This keeps it in one layout, as Spotless does the Java.
import assert from "node:assert/strict";
import { spawnSync } from "node:child_process";
import { test } from "node:test";

test("the console and its tests are formatted; if not, 'npm run format'", () => {
  const { status, stderr } = spawnSync("npm", ["run", "prettier", "--", "--check"], { encoding: "utf8" });
  assert.equal(status, 0, stderr);
});
