# A TypeScript client

A team that tried Streamlift from TypeScript wrote its own retries, failover and resuming. Our example gateway showed how much that is: 466 lines, of which about 380 were not about chat. It now has 114, with its type annotations.

## Choices

| question | taken | not taken, and why |
|---|---|---|
| The transport | `node:http`, with no dependency | `fetch` took 440 to 480 µs of the caller's time for a small append, against 70 to 130. It also resolves a stream named `..` as a path, takes no certificate authority, and does not say whether a failed request had left. The native protocol would need routing, windows and failure detection a second time. |
| A tail's form | An async iterator for each stream | Callbacks have no back-pressure. A slow loop's tail now leaves its subscription, and comes back from its checkpoint. |
| Many watchers of one stream | Each opens its own tail under a key, and tails that meet become one | Joining an open tail at once would skip the node's check of a checkpoint, and could show content that was erased before the watcher came. For the same reason the later of two tails is the one that goes on. The old gateway opened a connection for each watcher that was behind. |
| A frozen node | An empty `PATCH` or acknowledgement after 2 s of quiet, and two misses end the session | The node's comments come only every 15 s. |
| Cancelling a call | Only deadlines | A cancelled append is "unknown" anyway, and thousands of calls on one signal cost a listener each. Tails do take a signal. |
| The examples' build | `npm install --prefix examples` compiles the client | Compiled code in the repository would go stale. |

## Speed

`bin/time-typescript`, three alternating rounds on 16 cores; [the performance page](../docs/performance.md#the-typescript-client) has the whole table. The first client was within a fifth of bare `node:http` on small appends and reads, so the worst gap was the protocol's: with 500 small appends under way it made a thirtieth of the Java client's rate. One request costs Node.js about 100 µs, which is all of a core at 10,000 a second.

So a node now takes `POST /v1/batch`, and the client puts in one request whatever has gathered in a turn of its event loop. This change by itself, against the same servers:

| small appends a second | before | with batches | the caller's µs for each, before and after |
|---|---|---|---|
| One at a time | 916, 916, 1,028 | 907, 826, 945 | 400 to 460, and 540 to 650 |
| 16 at a time | 12,014, 12,782, 10,650 | 11,523, 11,401, 13,492 | 101 to 116, and 70 to 78 |
| 500 at a time | 11,027, 10,953, 10,303 | 72,301, 63,709, 106,161 | 98 to 105, and 10 to 18 |

A lone append became about 6% slower. It now waits for the end of the turn, which is the likely cause; that was not measured apart. With 16 callers nothing was gained in rate, since the wait for each answer is the limit there.

The answer is one line for each append, sent when that has ended. One JSON answer would have been simpler, but a single stream that is down would then hold every batch for 1.8 s. Answering early with "unknown" for the stragglers would have turned plain refusals into doubt.

**What stands in the way now.** At 500 callers the process is fully busy at 10 to 18 µs an append, against Java's 6 to 8 on several threads. Following is a fifth of Java's rate, and bare HTTP is little better, so JSON and the one thread that decodes it are the limit. Opening a tail costs 57 µs against 6 for bare HTTP, which neither makes an object for it nor drops it again; 10,000 still open in a third of a second.

## Checks

`TypeScriptFaultTest` kills, freezes and stops each of four nodes in a seeded order, under two clients that follow 2,000 streams each, write, erase, truncate and work in a group. One client goes through a balancer that picks nodes at random and cuts answers short. The seed fixes the faults and the choices, but not the timing. Seeds 1 to 3 pass, with 12,000 to 20,000 events and 240 to 700 unknown outcomes each. With a bug planted, so that a broken connection leaves no doubt, seed 1 fails with "an append that failed is not stored". It has not been run on starved cores, or with network partitions.

## Wrong guesses

- The first `heads` asked again only while some streams were being served, so that one dead stream could not delay the rest. A reader of the manual who built a chat on it found that any outage of two seconds then failed the call, whatever its deadline. It now retries like every other call.
- The chat guide first asked for each message's stream of edits, which for most does not exist. Only the registry can say that, so every page needed it. A changed message's post is now erased, and that is the sign to look.
- Retries first shared all of the client's request slots. A stream that is down holds a slot for 1.8 s in each attempt, so a few calls a second would have filled them. Retries now get half.
