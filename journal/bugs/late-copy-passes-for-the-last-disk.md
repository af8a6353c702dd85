# A copy from after the last heartbeat passed for the last disk

**Found by** an outside test of [the checks before a recovery](gaps-in-the-checks-of-a-recovery.md). The case at factor 1 was found by reading.

**How it showed.** A stream at factor 2 took an append while its nodes could not reach the registry, and both were lost. A recovery from a copy that lacked the append did not say that it gave anything up.
A stream whose only event was missing came back empty with no `--allow-empty`. At factor 1 the same happened to a copy from just before the last flush.

**Cause.** A directory counted as the last unless something showed that it was old. Heartbeats can only show that. And witnesses dropped a node's last events as soon as it was retired, though they were evidence, and perhaps the only copy.

**Fix.** A directory is the last only if something shows it (`RetiredDisks`). That is the farewell of a proven node, or for streams at factor 1 the testimony that a start would need.
Witnesses keep a retired node's events until none of its streams is lost, and the recovery adds them to the directory (`LastDisks`). In every other case the command says that the copy may have lagged, and an empty stream needs `--allow-empty`.
The same proof lets a node [whose volume is back](standing-order-to-replace-a-disk.md) recover by itself after a crash.

**Rejected.** Trusting only farewells would have made every stream with no event need `--allow-empty` after every crash. Having witnesses say only whether they held events would have done that after every crash under load, and would have saved no event.

**Two mistakes in the first fix**, both shown by `RecoveryConsentTest`. A directory with a damaged identity never counted, so it is now known by a replica that it led.
And a rebooted member counted as whole a second after its only peer was retired, since that ends its comparison. The test had only ever asked within that second. A retirement now records the peers that still needed the node.

**Tests.** `LateCopyRecoveryTest`, `ReturnedDiskCheckTest`, and `HandBackTest.theyKeepThoseOfARetiredOwnerUntilItsStreamsAreRecovered`.

**Cost.** One new query of the registry, one new request to a node, and two fields in a retired node's row. A witness keeps up to 32 KiB for each loop of a retired node while streams are lost.
The proofs need the third cluster version. Before it, and for replicated streams of which most members crashed, a stream that never had an event needs `--allow-empty`.
