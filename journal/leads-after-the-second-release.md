# Leads that outside tests left, after 70ac8b2b

These are suspected, or were seen and not followed up.

- No test takes revision 1,000,000,000 through a backup.
- With kills, pauses and steps of clocks together, events outlived their age by up to 32 s. Nobody checked that unmeasured time explains it.
- 70ac8b2b restores a later backup's wholly expired streams as absent, and tells an opening id such as `+4` "lost". Its `confirm-reset --all` does not end a restored prefix's mark.
- `confirm-reset --all` did 1,500 streams a second on three busy cores, before it also told their nodes. That is seven hours for 38 million.
- Seen once: with one link relayed, nothing was acknowledged for 8 s while a node was paused. By reading, a stream whose majority exists only through a relay counts as waiting.
- Seen once: a node that restarted with damaged history was not ready for over 30 s in a healthy cluster.
- Seen once: `cluster vouch --registry` exited with 1 while the members were electing.
- A node whose history reads take 300 ms seems to count as fit once it has shed its streams, and gets them back.
- A lone owner with flushes of 2 s had appends time out in a wave. Nodes whose disks are offered twice what they can write are listed as down again and again.
- A reader that stopped for 12 to 15 s beside slow ones had its tail ended, though that frees nothing for them.
- By reading: a second vouch can overwrite `vouchedFor`, which would admit a peer that contradicts the first. Testimony after an unverified boot never lowers `vouchedSinceBoot`.
- By reading: `ExpiryDoubt` may never shrink for events from after the last report of the clock. A restore that finds a stream empty and in a high epoch records its cut only after the events.
- By reading: `Findings.add` has no bound when a merge calls it. A resumed backward search for a time can lose its progress.
- By reading: a seed behind a forwarded port is never used as a relay.

Three leads were closed with no change. A get of a tombstoned stream's metadata finds none, as 70ac8b2b documents. A recovery refuses a node that still has a left copy, which it must not overwrite. A restore exits with 1 beside a stream that is down, since that one may be empty and need a cut.

Six changed rules of the registry had tests but no model. [Their models](models-of-six-rules.md) came later, and left further leads.
