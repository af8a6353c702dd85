# Loops that waited for each other's core

**Problem.** Since large machines [stopped spacing their turns](what-a-wave-costs-appends.md), the calm p99 of a twentieth of Hearthline had been 0.8 ms above the release's. In four runs on 16 cores, turns that were spaced had a *lower* p99 than turns that were not. Waiting should not do that.

The kernel's own count showed loops that were ready to run, and had no core, for 210 ms in each second, and for 365 in a wave. Over a third of the machine was idle.

**Cause**, as we read it. A packet on loopback wakes its receiver with a hint that the sender is about to sleep, so Linux likes to put it on the sender's core. A loop does not sleep after a send. A loop that spaces its turns is mostly woken by its own timer instead, which hid this in the release.
We did not trace single wake-ups, and this kernel is also set to pack threads onto few virtual cores, which may add to it.

**This is a fault of the test bed.** It needs several nodes on one machine. Nothing here makes a deployed node quicker.

## Measurements

Six nodes had their share of Hearthline, with one hot stream, on 16 cores of a machine whose other cores and disk were busy. Variants took turns of 0.3 s in random order, 26 times each before a wave and 46 times in it. The p99 is the median of those turns', and times are in ms.
The host stole 2%, and the load's lag p99 was at most 1.5. The wave overloaded that machine, and 13,752 operations failed; every check held. All rows have [crowded flushes](variants/crowded-flushes.patch).

| | calm: waiting for a core, ms a second | p50 | p99 | in the wave: waiting | p50 | p99 |
|---|--:|--:|--:|--:|--:|--:|
| As it was | 207 | 2.66 | 11.8 | 364 | 8.7 | 46 |
| Turns 0.19 ms apart, as in the release | 133 | 2.36 | 7.0 | 305 | 5.8 | 37 |
| Each loop on one core of its own | 119 | 1.77 | 6.1 | 222 | 3.0 | 14 |

On 32 cores the effect is less certain. Under `bench`'s load, with nothing stolen and a fifth of the machine busy, it changed no latency. Under Hearthline's, with 16% stolen, the p99 fell from 12 to 5.2.

## Not taken

[A variant](variants/loops-on-their-own-cores.patch) has a local cluster on at least 16 cores give each loop two of its own. With two, a loop can leave a core that is busy with interrupts or with another thread.

It was left out for three reasons. The table is of one core for each loop, and the one run with two was spoilt by other work on its cores and by a fault of the rig. Two local clusters on one machine would choose the same cores. And it would better the figures on one machine without making the product quicker, so the release would need it too for a fair comparison.
