# Evidence that a disk is old was not used

**Found by** outside tests of the admitted failures, at 70ac8b2b.

**How it showed.** A stream at factor 1 came back shorter, and reused a position, in three ways.

1. Its owner and one witness returned on old copies, while the other witness that had heard the events was down.
2. The owner was admitted on the word of a witness that had already been stopped for its old disk.
3. The operator vouched falsely, and the witness that knew better returned and was never asked.

**Cause.** Testimony was a set of ids that only grew. Nothing asked how good the disk behind each id was, and admission discarded all that a later witness could be compared with.

**Fix.** `Testimonies` works out whose word counts each time that it is asked. A witness that has restarted counts only beside the whole panel. One whose own witnesses are unheard, or have exposed it, does not count. Each start testifies anew. A vouch leaves an `OwedTestimony`, which keeps the missing witnesses out of the node's panel until they have testified, since they store only the latest position.

Requiring that a witness be admitted first was rejected, because nodes witness for each other and would wait for ever. A clean stop counts as a restart too, because a farewell does not report the statements that a witness has stored.

The same change notes the loss of a witness's file only for a start that passes the checks of its disk. A refused start had frozen other nodes' streams until a vouch.

**Tests.** `DiskVerificationTest`, and `OLD=1` in the model of witnesses, which has the first rule only. The simulator now excuses a shorter stream only if as many witnesses are harmed as an acknowledgement needs.

**Cost.** After a power cut with one machine dead, the streams at factor 1 of the nodes that it witnessed for wait for it or for a vouch, in clusters of any size. So do those of the nodes that these witness for. The node's row has two more fields. The fix applies from the third cluster version.

**What remains.** After a false vouch, a disk that lacks only the events of its last flush is not exposed, since a power cut leaves a sound disk in the same state.
