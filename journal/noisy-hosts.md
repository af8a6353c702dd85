# A wave on noisy hosts

**Problem.** [At full size](where-the-time-goes.md#the-second-run), senders were held by their own pace 73% of the time, and the wave took 202 s. Its p99 was only an eighth above that before it.
The feedback allows 1.5 ms over a baseline. Where the host sets the p99, that baseline swings by hundreds of milliseconds, so every bad spell was blamed on the wave.

| option | |
|---|---|
| Make the even pace a floor everywhere | Not built. A small machine that the even pace does harm would lose its protection. |
| Copy in turns, and compare them | Not built. A node cannot stop what its peers send it within a turn, and a second holds too few late appends to compare. |
| Read the stolen time | Not built. A calm node's appends wait for its noisy peers too. |
| **Compare long waits at the least work with those at more** | Taken, as `HostNoise`. The controller visits its floor anyway, so the comparison costs nothing. |

If over 1% of a shard's waits take 15 ms at rest or at the floor, and more work does not triple that share, slowing down has been seen not to help. The shard then sends at the pace that ends in time, up to 32 MiB/s, and takes three times its floor from its senders.
Storage that is behind, a disk whose flushes are mostly long, and a node that is slow all overrule that.

**Two forms failed their tests.** The first tripled the floor of a target whose every flush took half a second. The second learnt the share at the floor so slowly that the controller had left the floor by then, and spent 35 s of 120 below its aim.

**Evidence.** `RateControllerTest` plays made-up hosts, and `WavePacingTest` stops every simulated node for 5 to 25% of the time. The latter was not run against the old controller.
One run of the twentieth with the second form met a host that stole 7.6%, and its wave took 120 s. [The last run on separate machines](last-run-on-machines.md) has the rest.

**The price.** One step counts for at most 10%. So a machine with over 3.3% of long waits at the floor never blames the wave, even if it is only too small. It has missed the limits by far already, and only a cap slows its wave.
Hosts whose stalls stay under 15 ms are still taken for the wave's doing.
