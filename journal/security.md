# TLS and tokens

**Problem.** Whoever could reach a port could read every stream, or speak as a peer or as the registry. The fix had to leave the
plain append path and the deterministic core alone, and must not put the registry back on the path of appends.

## Tokens

The options were reasoned, not built.

| option | why not, or why |
|---|---|
| Ask the registry for each connection | Nobody could connect while it is down, though appends do not need it. |
| Signed tokens, and a list of the revoked | The list must reach every node anyway. Whoever saw the signing key could make tokens that no list names. |
| **Random tokens; every node holds a table of their digests** | Chosen. Nothing that the cluster stores can be used or forged. It costs a limit of 1,000 tokens. |

**Getting the table to the nodes.** Polling would have added 1,000 requests a second in the largest cluster. The answer to a heartbeat
carries the table's version instead, and the server reads it on its way to the core. That leaves half a second in which a new token is
unknown, and "wrong token" would be a false answer. So a token holds its id, which is the version that made it. If that is above the
node's, the node fetches first, and says "retry" if it cannot. Anyone can claim such an id, so fetches are shared and 200 ms apart.

**Revoking closes the connection,** because the core already ends a closed session's tails. Taking single tails out would have needed the
core to know of tokens. The client then reconnects, is denied in the greeting, and fails its calls without waiting out their deadline.

**HTTP and gRPC** share one internal client with every right, and ask the same `Caller` first. A client for each token would have made
forgetting a check impossible, but needs a connection to every node for every token. A test walks the table of routes instead. On the
native port, a kind of request that is not listed needs admin.

## Certificates

The role is in the certificate and is checked in the handshake. Host names are not checked between our own parties: a node's key gives
every stream wherever it is used, and addresses would make every move of a machine a new certificate. The first token needs some root, and an
operator's certificate is that, at the price that it cannot be revoked. The change of authority in [the manual](../docs/operations/security.md) was
carried out by hand on three nodes, with appends after each step, and so was securing a plain cluster.

The client keeps having no dependencies. `SSLEngine` sits between its frames and its existing write queue, with buffers shared by a
loop's sockets. It was also run on JDK 17. Ratis's gRPC first got a TLS of its own, told from our calls by the server name; that went
when Raft moved onto the registry's frames.

## What it costs

Everything here ran on 20 cores with a load average between 40 and 450 from other work.

**Comparing runs failed at first.** `workloads/tls-cost.json` on three nodes, the three kinds side by side, at 10,000 appends/s. The second round
drowned, plain included, and so did three earlier rounds at 30,000/s.

| | plain | BoringSSL | the JDK's TLS |
|---|---|---|---|
| Server CPU an append, rounds 1 and 3 | 167, 179 µs | 170, 196 µs | 182, 205 µs |
| Append p99 | 101, 208 ms | 367, 279 ms | 532, 109 ms |

The CPU figures lean the expected way. The p99 figures are the machine's: the same secured run, alone and a little later, gave 41 ms.

Two later rounds, with the load average down to 40 and 75, were usable. Each cell is plain, then secured.

| | CPU an append | p50 | p99 |
|---|---|---|---|
| 1,000/s | 1,919, 2,106 µs; 1,688, 1,721 µs | 5.3, 5.6 ms; 7.6, 8.2 ms | 15.1, 15.1 ms; 15.6, 17.5 ms |
| 10,000/s | 233, 258 µs; 197, 214 µs | 7.5, 8.0 ms; 9.2, 9.6 ms | 14.2, 17.4 ms; 44.0, 47.9 ms |

**A profile does not need a quiet machine as much.** Counting the nodes' samples that were inside TLS, and not in the socket below or our
code above it, with the compiler's threads left out: 8 to 11% with BoringSSL, and 9 to 12% with the JDK once it was warm (up to 37% before).
The share was about the same at 1,000 and at 10,000 appends/s. At those rates frames are small, and the samples were in the handling of
records more than in the cipher. A saturated node, with large frames, was not measured.

**BoringSSL stays for its handshakes,** not for its throughput: 2.3 ms on the accepting thread against 10 ms, by `openssl s_time` with a client
certificate. A restarted node accepts one from each peer and makes one to each. With 140 one-core peers that reckons to 0.6 s of its core
against 3 s, and with 1,000 to 5 s against 20. That was not run.

The workload of the system tests that has every kind of fault passed with `--secure`, in one run.

## What went wrong

- No peer could connect, though clients could: [the bytes behind a greeting were decrypted twice](bugs/early-frames-decrypted-twice.md).
- A node halts on any exception from a connection that is not an `IOException`, and Netty reports a bad TLS record as another kind. One forged
  packet would have stopped a node. This was seen by reading, and `TlsTest` now forges one.
- HTTP gathered a body before looking at its token, so strangers could fill the room that bodies share. The first test of the fix could not
  have failed, since its own request fitted in what was left. It now fails with the fix taken out.
