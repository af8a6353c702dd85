# A node that was restarted under load stayed down

**Eased here. [Two more cycles](crowd-is-never-read-in-time.md) were fixed later.**

**What.** A two-core node with 262,000 streams at factor 1, 43,000 subscriptions and 272 client connections was killed, and started again 20 s later. It served after 5 s. Ten seconds on it was refusing requests, and
the registry went on listing it as down for five minutes, while `/healthz` said that it served. It reached its limit of 16,000 connections. At one look 6,500 had been closed by the other end and not yet by it, many with bytes unread.
It refused 40,000 requests a second, completed 27 appends, and flushed about once. The machine was full: 50,000 packets a second came in, the network's tunnel took 0.4 core and the host 0.5, and the loop got 0.13.

It recovered when it was cut off from the clients for 20 s, and then carried the same load.

**How found.** By [the faults at full size](../runs/machines.md#faults-and-the-outage-at-full-size), at 5a50ba5. Another node, killed later in that run for 30 s, came back by itself, as did those at half size, with 96 client connections.
In the run before, a node that fell behind with no restart nearly doubled its connections, and got out after a minute.

## The cycle

1. The acceptor's thread accepted a greeting whatever the state of the loop.
2. The client took the node for up, sent all its waiting calls and tails, heard nothing for 700 ms, closed, and at once connected again.
3. `Intake` should have kept that input out of the loop. But when the other side has closed, Netty's epoll transport reads the socket to its end, even with reading turned off. So the only
   input with no limit on it was the input that nobody waited for. In a profile of the stuck node, 93 of the loop's 133 samples were in `epollRdHupReady`.

## The fix

- A client's greeting is answered by the loop that will read it, once that loop's intake has room. Each counts as one full read, so about 16 get in for each round through the loops. A client that
  waits at the greeting sends nothing, holds on for 5 s, and takes its calls elsewhere after 700 ms, as before.
- While its intake is full, a loop asks the kernel before taking a client's input whether that client has closed, and if so drops the connection unserved. The client already counts those calls as in doubt.

`TransportTest` has a test for each, and both fail on the old code. The client is unchanged.

## Old against new

One node with one loop, confined to a core. 34 clients with 8 connections each, 43,000 tails on 14,000 streams, appends of 426 bytes, deadlines of 30 s. The node is killed and started again
10 s later (2 s in the first row), and once it serves, busy loops join it on its core. "Normal" is the time from serving until nine tenths of the offered appends are acknowledged within a second,
for 6 s running. Each figure is one run, to within 2 s, on a busy machine whose other work could use the same cores.

| busy loops | appends/s | normal, old | normal, new | failed appends, old | new | silences seen by clients, old | new |
|---|---|---|---|---|---|---|---|
| 0 | 1,800 | not in 17 s | 9 s | 0 | 0 | 4,912 | 399 |
| 1 | 5,000 | 49 s | 25 s | 148,899 | 34,073 | 13,829 | 3,024 |
| 3 | 1,800 | not in 65 s | 33 s | 86,381 | 18,630 | 20,218 | 3,551 |
| 3 | 5,000 | not in 59 s | not in 59 s | 207,098 | 195,624 | 18,075 | 8,315 |

Where the old code was not normal in time, it acknowledged nothing until the last 2 s, and may have been about to recover. So this shows the cycle, but not an outage of five minutes.
In these runs it had up to 1,208 closed connections waiting, and the new code up to 263. In an earlier run with four busy loops the old code had 6,573, and rising.

On an idle node, 272 clients that came at once had all been greeted and had a ping answered after a median of 104 and 121 ms before, and 143 and 140 ms after. Failover was not measured:
the client's timers and the peers' greeting are as they were.

Letting in one client for each round, and not 16, was tried on the last row. It was not normal in time either, acknowledged nothing for 28 s, and failed 229,098 appends.

## What is left

- **Clients are still dropped during the recovery.** Each connection may read once more after the intake is full, so a turn can take in 272 reads of 64 KiB. That this is what outlasts the
  700 ms is reasoned, and not measured. The node now makes progress in between, but in the last row too little. Whether a quarter of a core can carry that load at all was not measured.
- The fix has not been run on separate machines.
- Without epoll a loop cannot tell that a client has left. There it obeys the intake, and serves the dead connection in its turn.

**What it taught.** Accepting a greeting is a promise to listen, so the thread that listens must make it. And a limit that works by not reading is only as good as the library's obedience. No test had enough clients to show either.
