# The main job of 0.4.0 on separate machines

**The questions.** On hosts that steal time, does [the new pace](noisy-hosts.md) end the wave in 120 s? Does the rest of the job then end, and is a lost machine repaired, with no failed operation?

One machine cannot answer them, since its nodes share one host and one disk. Full size could not be had again, so this is a twentieth, which has the same load on each node.

## The run

`hearthline-finish.json --scale 0.05 --connections 256` ran once through `bin/many-machines`, at `75f3533c`, with phases of 40, 15, 125, 15, 250 and 105 s. There were 7 + 3 nodes and three runners on machines of four cores, and one registry member on two. Disks were capped at 125 MiB/s, and caches were dropped.
We started `wave start --all` at second 195, and one of the new nodes lost its power at 445, in the middle of that wave. [The summary](runs/machines/17-a-twentieth-of-0.4.0.txt) has the rest.

**Every check held, and no operation failed**, over 11.7 million events that were read back and 300,000 tails. The hosts stole too much for any latency to settle a target.

| | no wave | the first wave | the rest: its busy streams | its idle ones | with a node lost |
|---|---|---|---|---|---|
| **s that it took**; the target | | **125.6**; 120 | **not ended**; 420 | | |
| s that the busiest disk needs, which is the limit | | 6 | 24 | 7 | 8 |
| s that were measured | 15 | 126 | 135 | 115 | 105 |
| moves; GB copied | | 249,997; 6 | 78,155; 15 | 291,498; 4 | 407,766; 3 |
| s until half of the senders had ended; 90%; the last | | 120; 121; 126 | | | |
| % of a node's machine: user code; kernel; stolen; idle | 8; 23; 9; 60 | 13; 28; 9; 51 | 12; 29; 10; 49 | 13; 26; 10; 50 | 14; 24; 10; 42 |
| % of the time that its disk was busy | 20 | 23 | 25 | 24 | 22 |
| % of a sender's time held by its own pace; its targets; the registry | | **91**; 2; 1 | 70; 25; 0 | 52; 44; 2 | 56; 25; 1 |
| append p50; p99; the slowest, in ms | 7.5; 36; 189 | 9.0; 61; 594 | 9.9; 126; 995 | counted with those | 15; 146; 631 |
| a bare round trip's p99 | 11 | 17 | 18 | | 20 |
| the latest runner's lag p99 | 3.0 | 10 | 5.6 | | 12 |

**The first wave is now even, and waits for nothing but its own aim.** All seven senders ended within 11 s of each other, whether their hosts stole 2% or 19%. The last had one of the calmest machines. The p99 was 3.5 bare round trips, against 3.2 before the wave.
Only 2% of the wave's appends were at factor 3 after its first fifth, where the target is 90.

**The rest of the job would have missed its 420 s.** After 400 s it had moved 995,000 of 1.65 million streams, and its status gave it four minutes more. Our time on the machines then ended. Its p99 was seven bare round trips, so that wave is noticed. The idle streams wait for their targets' grants almost as much as for their own pace, while half of each machine is idle.

**The lost node had no replica left** when we looked, 150 s after its loss, of which 60 were the grace period. The slowest delivery to a stream at factor 3 took 4.6 s in the whole run, against a target of 2, and we did not trace it.
