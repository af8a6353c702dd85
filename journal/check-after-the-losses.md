# The check after the fixes for losses

These ran on a shared machine of 32 cores, after erasing, backups in buckets and the new rule for a vouch had been merged.

| check | on | result |
|---|---|---|
| The 246 full runs of the models | 6a8fa33f | All came out as expected. The runs for exclusions were repeated after their rule's last change. The feed's model came later, and was not among them. |
| The reproductions of losses, wrong answers and guards, with those of the gossip flood, the unread log and the bucket's address | Before the feed | 79 of 81 pass. |
| Seeds 700001 to about 707200 | The feed's first merge | 56 failed. Of these, 54 broke [the feed's promise](feed.md), and two showed [faults of exclusions](vouch-excludes-absent-members.md#two-seeds-in-ten-thousand). All were fixed. |
| Seeds 800001 to 810000 | With those fixes | Four failed. |

**The two reproductions** use the Java client of fc342921, which is told "lost" for a recovered stream. Nodes no longer make up for that client, and the changelog gives the upgrade step. So these two cannot pass again.

**The four seeds** are 800119, 802302, 804243 and 806160. Each fails the drill in which a wave runs on disks that are only slow, and every append must be stored. The three that were traced have no feed, and their appends were refused, so nothing was lost.
In two, whose flushes took 0.2 and 0.3 s a step, the client refused appends as overload. In the third, at 1 s a step, a stream with one copy found no witness in time. The last check before these fixes saw that drill fail too, about once in 20,000 seeds. Whether the rate has really risen is not known, and it is not fixed.
