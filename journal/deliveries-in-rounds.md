# Deliveries leave in rounds, in a loop's spare time

**Problem.** At a twentieth of Hearthline, loops were 55 to 70% busy with 1,560 appends a second each, and those of hot streams up to 90%. An append also cost 7% more than in the release, and the calm p99 was 0.8 ms higher.

A profile of six nodes under that load gave this account of a loop:

| | % of the loop |
|---|--:|
| `send` to clients, of which three fifths are deliveries | 28 |
| `send` to peers | 14 |
| Reading and decoding | 15 |
| Sleeping and waking | 7 |
| Serving requests; peers' messages | 8; 8 |
| The rest, with no part over 2% | 20 |

A packet to a client took 26 µs, and half of that was waking the client's thread on another virtual processor. Each went out inside the turn that committed its event, so every append that arrived meanwhile waited for it.
`DeliverySpacing` held deliveries back only while turns were spaced. The release spaced them by about 0.19 ms on such a machine, and [that had since gone to nothing](what-a-wave-costs-appends.md), which turned this rule off too.

## Options

| | |
|---|---|
| A thread that sends | Not built. It must never write to a descriptor that the loop has closed and another client has been given, and Netty offers no lock for that. It also saves no work, and small machines have no core for it. |
| A fixed gap on each connection | It catches only hot streams. Most connections get an event every 40 ms. |
| **Rounds in spare time** | Connections that have only deliveries wait in a queue. The loop writes to them for 80 µs after each turn, or until its next turn is due, and then looks at its sockets again. |

A round is followed by a gap of 0.5 ms for each of its connections but the first, and of 4 ms at most. So a lone subscriber never waits, and a program that waits for each event before it writes the next is no slower. On a busy machine the gap is 12 turns, and 8 ms at most.

## Measurements

Variants took turns of 0.3 s in random order within one run, 26 times each. Eight nodes had their share of Hearthline, with two hot streams, on a 32-core machine. The p99 is that of each turn of a variant, as its lower quartile and median. Times are in ms.
**The host stole 16%, and over a quarter of the turns had failed appends**, so only the differences mean anything. The load's lag p99 was 1.5 to 1.7.

| | loop, ms a second: mean; busiest | packets sent | append p50 | append p99 | delivery p50 |
|---|---|--:|--:|---|--:|
| Before | 603; 726 | 11,350 | 2.17 | 9.5; 20.6 | 2.2 |
| As in the release: turns 0.19 ms apart | 595; 703 | 10,710 | 2.54 | 10.3; 17.1 | 3.0 |
| **Rounds** | 619; 722 | 11,090 | 1.96 | 7.0; 12.1 | 3.2 |
| Rounds up to 8 ms apart | 616; 728 | 10,760 | 2.02 | 6.8; 11.6 | 3.6 |
| Rounds that are not cut into slices | 618; 716 | 10,830 | 2.29 | 8.5; 17.3 | 3.5 |

So the gain is in the order of the work, and not in its amount. A loop that is free sooner takes more turns, and uses what it has saved. The price is a millisecond for the median delivery.

With the few tails of `bench`, and nothing stolen, rounds changed nothing: the append p50 was 1.33 and 1.35, and the p99 3.6 and 3.8.
On 16 cores of a busy machine, two runs could not tell the variants apart. In a third, rounds took the calm p50 from 2.43 to 2.21 and the p99 from 12.7 to 10.4, and changed neither in a wave that overloaded it.
