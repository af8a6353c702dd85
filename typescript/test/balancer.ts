import { connect, createServer } from "node:net";
import { addressOf } from "./helpers.js";

/** Sends each connection to a random node. While `isFaulty`, it loses some answers, and breaks some connections in mid-answer. */
export function startBalancer(
  nodes: readonly string[],
  random: () => number,
  isFaulty: () => boolean,
): Promise<string> {
  return addressOf(
    createServer({ noDelay: true }, (caller) => {
      const { hostname, port } = new URL(nodes[Math.floor(random() * nodes.length)] ?? "");
      const node = connect({ host: hostname, port: Number(port), noDelay: true });
      caller.pipe(node);
      node.on("data", (bytes) => {
        if (isFaulty() && random() < 0.003)
          caller.end(bytes.subarray(0, Math.floor(random() * bytes.length)), () => node.destroy());
        else if (caller.writable) caller.write(bytes);
      });
      node.on("close", () => caller.end());
      caller.on("close", () => node.destroy());
      for (const end of [caller, node]) end.on("error", () => undefined).unref();
    }),
  );
}
