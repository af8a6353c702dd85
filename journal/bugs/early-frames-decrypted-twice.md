# With TLS, no peer could connect

**What.** A peer sends frames right behind its greeting. The node keeps them while it moves the connection to the right loop, and then fed
them in again at the head of the pipeline. That was now TLS, which took the plain bytes for a broken record and closed the connection.

**How found.** The first wave on a secured cluster never moved. Clients worked, because they wait for the greeting's answer.

**Fix.** The kept bytes go straight to the connection's handler. `TransportTest` now runs every case with and without TLS.

**What it taught.** The error, `WRONG_VERSION_NUMBER`, pointed at the sender's handshake, and that was the first guess. Run a layer's
existing tests through a new layer before trying the whole system.
