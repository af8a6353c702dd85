# The tests that had been loosened

A model that wrote none of these tests read each beside its earlier form. Where it has put something back, that part passes on the present product, and none showed a bug. No seed or limit was changed.

## Loosened since 0.4.0

| test | what it let through | now |
|---|---|---|
| `StoreModelTest` | `.distinct()` hid any repeated range of ids. A read that began below the floor could be empty, and then nothing above the floor was checked. What a read showed below the floor was not compared. | Each chunk's ids come once. Only a walk below the floor may meet a longer copy of the last chunk, as the store's contract says. Every such read is also made from the floor, as a node makes it, and must then be whole. Positions, ids and types below the floor are compared. |
| `FlakyBucketTest` | "Still has files" was accepted from any step. | It is accepted from a prune only, and only if an object was made in that very folder while it was being deleted. |
| `MirrorStormTest` | After the standby had lost a disk, no stream was held to the lag. | Only the streams that were lost are spared, and only by a lag that reaches back before their recovery. |
| | Any stream that the mirror named after a recovery was truncated before the comparison. | It must be one that was recovered. It is first compared with the source's history, and may have nothing more than events that the source was told to delete. |
| `ThirdVersionVouchTest` | Three cases on the registry had replaced twelve in the simulator. | All twelve are cases on the registry. The simulator can no longer play them, since no node of this build serves version 3, so they do not show that the peer's copy stays readable. |
| `RollingUpgradeTest` | The two refusals about tokens had to go, since 0.4.0 has those requests, and thirteen new requests replace them. But they were the only ones asked of a cluster that is wholly upgraded and not yet finalized. | The thirteen are asked then too. |
| `HotHandoverTest` | Both followers now keep a hot stream's ids, by design, but only one was seen to give them up. | Both are. |
| `ActiveFirstTest` | Active streams no longer go before idle ones, by design. The test stopped looking at the half. | They must still be ahead at three quarters. |

I first required that the active streams end before the idle ones, and that failed. I guessed that they had come to count as idle, but writing to them again changed nothing.
The pacer divides by what each kind has left, so the two end nearly together: after 140 s, 569 of 600 active streams had moved, and 1,235 of 1,500 idle ones. That is what the manual says.

## Read, and left as they are

| test | verdict |
|---|---|
| `Keeping`, in the simulator | As strict. `emptiedAt` and `deletedAtEnd` take the ordered position, which a deletion sets to the same value as the first position. The check of a deletion now lets one succeed on a stream whose events have all expired, which is the changed rule. It does not itself require the two positions to be equal. |
| `StoredReportTest` | Sound. A fast clock may add to the lag of a mirror that is silent, and a lag is an upper bound. No clock lowers one. The manual said that a lag depends on no time of day, and is corrected. |
| `FullDiskTest` | As strict. Each kind of file has one parity, so the two halves try every kind that the whole did. |
| `WavePaceTest` | A hot stream may take half of a wave, where it had a fifth. That is the new design, and the test gained a bound on bursts. |
| The check of a failover in `Statuses` | A stream that needs the stopped node still fails it. As first written it gave 20 s to a machine of any slowness, and its waits gave repair the time to excuse other streams. Both were passed to its author. |

## Loosened before 0.4.0

| test | now |
|---|---|
| The mirror's storm, `MirrorClustersTest`, `RegistryWindowTest` | They had been restored already. The storm erases under age limits, the clusters must be equal as soon as the lags say so, and a refusal halves the batch. |
| `WavePaceTest` | Its 1.3 had been restored already. It applies to the pace of a wave of 108 s, which was one of 112 s. |
| `KilledRestoreTest` | The Java client must give the node's reason again. It has none if its deadline catches an attempt on its way, so the test asks until it does, and no attempt may be stored. |
| `TokenLimitsTest` | "Unknown" is accepted only once the deadline has come. No client can rule that out, since the last append that fits is sent just before it. Each such append must be stored, as before. **That older assertion failed in the one run of this case**, on three crowded cores: five appends ended "unknown" at the deadline, and were not stored. Probably their refusals came too late, which breaks no promise, but that was not shown. The assertion stays. |
| `RegistryLoss` | **Not put back.** The power cut that it leaves out makes a copy newer than its disk, which a rebuild refuses and `RebuildCommandsTest` covers. A node that awaits no copy still loses power. |
| The feed's model | **Not put back.** Two rules each stop a stale confirmation, so no run can fail for the lack of one alone. |
| The fault run's BACKUP | The masked bit is shown to no reader, and a restore sets it by design. The episode has now been played again, and passed. |
| The simulator's excuse for a feed whose own streams lost events | **Not put back.** The manual promises nothing of such a feed but that its workers end with "lost". The seeds do not check even that. |

## Outside scripts that gave no verdict

All three had stopped setting themselves up because the product had changed. Mended, each shows that its bug is still gone.

| case | why it had no verdict | the mended form |
|---|---|---|
| A failed flush is trusted after a restart | New segments are filled with a marker, so the thin disk had no holes, and the flush succeeded. | It frees the blocks that hold only the marker, and restores them after the failure. The flush fails, the retry is acknowledged, and the event survives the power cut. A read just after the start may be refused, and is repeated. With the fix taken out of the build, it shows the loss. |
| One unreadable sector stops the node | A node first reads from the page cache with `preadv2`, straight from libc, and so passed by the library that fakes the sector. | That call finds nothing cached. The node mends the range and goes on. |
| A move beside a full member never ends | Repair replaces a full member as soon as it lags, before the drain could begin. | The spare nodes stand still until the drain has been ordered. The stream leaves both nodes. |

## Tests that had failed on crowded cores

`OperatorReportsTest`, `SmallHeapTest`, `BadInputTest`, `SavedCopiesTest`, `MirrorClustersTest`, `KurrentTest`, `WholeRestartTest`, `StormTest` and `TokenLeaseTest` were **not repeated starved**, for lack of cores. The mirror's storm has still run only its twelve seeds.
