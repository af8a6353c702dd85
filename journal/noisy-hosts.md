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

## The margin follows the deviation

`HostNoise` has since been removed. Both parts of its price came due at full size: it could not blame a wave on the worst hosts, and the median sender still ended at 157 s. We infer that a small rise in all waits triples the share over 15 ms, so that the calmer nodes blamed the wave.

Each wait's margin is now at least four times the mean deviation of its p99, as with TCP's retransmission timeout. The deviation is learnt at rest or at the floor, and under more work it can only fall, over about a minute.
Where the swings alone reach 18 ms, the wave may also double the p99, by at most 50 ms. The worst hosts set the cluster's p99, so they get the least in proportion. There are no separate floors for noisy hosts any more.

**Two forms failed their tests.** A flat 50 ms let a wave triple a p99 of 20. And a disk whose every flush took half a second was learnt as noise, as in the first form of `HostNoise`, so such a disk still rules noise out.

**Evidence.** `RateControllerTest` keeps its earlier noisy hosts, and has two more: one that stalls 8% of its waits, and one whose stalls stay under 15 ms. [On separate machines](quick-waves.md#on-separate-machines), with the flat 50 ms, the wave took 98 and 105 s against 125 and 145. Those runs also had a shorter aim, so the margin's own gain is not known.
