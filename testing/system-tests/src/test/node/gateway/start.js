// Runs the example gateway as a process of its own.
import { spawn } from "node:child_process";
import { once } from "node:events";

export async function startGateway(addresses) {
  const child = spawn("node", [process.env.GATEWAY, "0", ...addresses], { stdio: ["ignore", "pipe", "inherit"] });
  return { http: String((await once(child.stdout, "data"))[0]).trim(), stop: () => child.kill() };
}
