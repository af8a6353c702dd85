# At factor 1, a slightly old disk passed for a good one

**Found by.** The outside review of `90fe847`.

**How it showed.** A node came back on a copy of its disk that lacked its last half second, or all that it had written while the registry could not hear it. Acknowledged events were gone with no error,
their positions got second winners, and the cluster called itself healthy. A snapshot that was started beside a frozen original forked a stream in the same way.

**Cause.** The registry was the only witness of a journal's position, and heard of it twice a second at best.

**Fix.** A stream at factor 1 commits an event only once [witnesses](../../docs/design/disk-rollback.md#witnesses-at-factor-1) have flushed the journal's position, once for each batch. A boot hears enough of them
to find that position, and each stops witnessing before it testifies, which fences the last process. The rule also covers joint ballots of a lone owner, and of a node that is to become one.
A stream whose disk is exposed says "lost". Its events are gone unless some copy has them.

**Tests.** `WitnessesTest`, `LateAbortTest`, `WitnessFileTest`, and the model's "witnessed" runs, of which three weakenings fail. The simulator now excuses an unnoticed rollback only if the disk of a witness was harmed too.

**Cost.**
- An append at factor 1 takes two flushes in a row and a round trip, and a read takes a round trip. Each batch causes a flush on up to three peers. The median append [went from 1.1 to 2.3 ms](../baseline.md#what-the-fixes-of-correctness-cost).
- In a cluster of one node each append [and read](displaced-lone-node-reads.md) waits for a commit of the registry, which makes one every 15 ms at most, and they stop while it is down. So do appends and reads on a node that reaches nobody.
- After a reboot, a node with such streams waits for witnesses that died together with it. A restart of the process alone [does not](restart-beside-a-dead-peer.md).
- More disks are found to be old. One whose last frame was damaged used to pass for one with a torn write. Now all its streams at factor 1 are lost until they are recovered from it.
- There is a new file, two new messages between peers, and new fields in boots, heartbeats and the registry's rows.

**What was considered.**
- Witnesses that keep positions in memory would save a flush. But a power cut of every machine is just when a disk is found to have lied about its own.
- Asking the witnesses at the same time as the flush would save the wait. But a sound disk that lost power in between would then look old.
- The registry alone as the witness would have stopped every stream at factor 1 during its outages.
- Letting the node start while only those streams wait would have given an old disk a later boot than the true one, which could then never be put back.

**What cannot be had.** With two peers, either an append needs both or a boot does. The one that is up cannot know what the other alone has witnessed. Appends go on without the registry and one peer, so it is the boot
that waits. With no peer, an append either waits for the registry or has no witness. Both are in `FrozenStreamIssues`.
And if the witnesses have lost their disks as well, nothing is left that knows of the forgotten events, so an old disk cannot be told from a sound one.

**Since then.** The node [starts anyway](../starting-without-witnesses.md), and testimony that is missing never counts for the disk.
