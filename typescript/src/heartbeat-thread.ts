// The thread that `beginHeartbeats` starts.
import { workerData } from "node:worker_threads";
import type { Heartbeats } from "./heartbeats.js";
import { Transport } from "./transport.js";

const { access, request, intervalMillis } = workerData as Heartbeats;
const transport = new Transport(access);
const beat = () => void transport.send(transport.nodes.current, request);
beat();
setInterval(beat, intervalMillis);
