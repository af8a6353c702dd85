import { Worker } from "node:worker_threads";
import type { Request } from "./transport.js";
import type { ClientOptions } from "./types.js";

export interface Heartbeats {
  access: ClientOptions;
  request: Request;
  intervalMillis: number;
}

/**
 * Repeats a request from a thread of its own, and returns a function that ends that. The thread goes on while a handler blocks this one,
 * and stands still when the whole process does, so the node can tell the two apart.
 */
export function beginHeartbeats(heartbeats: Heartbeats, failed: (error: unknown) => void): () => void {
  try {
    const thread = new Worker(new URL("heartbeat-thread.js", import.meta.url), {
      workerData: heartbeats,
      execArgv: [],
    });
    thread.on("error", failed).unref();
    return () => void thread.terminate();
  } catch (error) {
    failed(error);
    return () => undefined;
  }
}
