# Leads that outside tests left, after 70ac8b2b

These are suspected, or were seen and not followed up.

- With kills, pauses and steps of clocks together, events outlived their age by up to 32 s. Nobody checked that unmeasured time explains it.
- 70ac8b2b restores a later backup's wholly expired streams as absent, and tells an opening id such as `+4` "lost". Its `confirm-reset --all` does not end a restored prefix's mark.
- `confirm-reset --all` did 1,500 streams a second on three busy cores, before it also told their nodes. That is seven hours for 38 million.
- Seen once: with one link relayed, nothing was acknowledged for 8 s while a node was paused. By reading, a stream whose majority exists only through a relay counts as waiting.
- Seen once: a node that restarted with damaged history was not ready for over 30 s in a healthy cluster.
- Seen once: `cluster vouch --registry` exited with 1 while the members were electing.
- A node whose history reads take 300 ms seems to count as fit once it has shed its streams, and gets them back.
- A lone owner with flushes of 2 s had appends time out in a wave. Nodes whose disks are offered twice what they can write are listed as down again and again.
- A reader that stopped for 12 to 15 s beside slow ones had its tail ended, though that frees nothing for them.
- By reading: a resumed backward search for a time can lose its progress.
- By reading: a seed behind a forwarded port is never used as a relay.
- By reading: `RetiredDisks.witnessedPosition` ignores an unverified boot's testimony, so a recovery may not call an old copy old. A recovery labels all events with the last ballot, so a partial copy could outrank a longer one in a second recovery. `Startup.takeOver` sends no list of what the node has heard.
- A position that names epoch 1, such as `4@1`, passes the cut of a restore in place. No client was seen to be given one.
- By reading: after `cluster finalize`, a stale set of the Java client may put back limits that were changed before it.
- With one link cut, `node list` counted 324 streams at factor 2 as waiting, while those under load served.
- An append that waits after a restore can end with the false reason "no leader was reached". By reading, a redirect overwrites the true one.
- Election timeouts of the registry seem to stay 16 times as long after an outage. Two later failovers took 13 and 17 s.
- A round trip that wavers around 400 ms makes leaders bounce: 20 handovers in 16 s, with no failure.
- A leader that is cut off from the registry uses up three or four epochs for each truncation, which may keep restarting a move.
- By calculation, a large append over TLS does not cross a link of under 200 kbit/s.

Five leads were closed with no change. Revision 1,000,000,000 survives a backup. By reading, a merge adds at most one finding. A get of a tombstoned stream's metadata finds none, as 70ac8b2b documents. A recovery refuses a node that still has a left copy, which it must not overwrite. A restore exits with 1 beside a stream that is down, since that one may be empty and need a cut.

Six changed rules of the registry had tests but no model. [Their models](models-of-six-rules.md) came later, and left further leads.
