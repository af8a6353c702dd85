# Leads that outside tests left, after 70ac8b2b

These are suspected, or were seen and not followed up.

- `stream recover` leaves a stream on the node that has its best copy, even if that one has been drained. It chooses no drained node as an heir.
- Seen once: damage among expired events hid sound ones.
- Seen once: a gRPC get of a tombstoned stream's metadata said that there is none, and not "deleted".
- A set of metadata that expects "no stream" may lift a limit that was set after its get. No test takes revision 1,000,000,000 through a backup.
- In a stream of millions of events with over 16 stamps out of order, a search for a time may be refused at every try.
- With kills, pauses and steps of clocks together, events outlived their age by up to 32 s. Nobody checked that unmeasured time explains it.
- After a shrink from factor 3 to 1 among three nodes, `stream recover --from-dir` refused the retired node's copy, and asked for another node.
- 70ac8b2b restores a later backup's wholly expired streams as absent, and tells an opening id such as `+4` "lost". Its `confirm-reset --all` does not end a restored prefix's mark.
- A restore may exit with 1 when an unrelated stream under its prefix is down.
- `confirm-reset --all` did 1,500 streams a second on three busy cores, before it also told their nodes. That is seven hours for 38 million.
- `ReturnedDisk` logs "is no longer lost" of a stream that still waits out its four minutes.
- `ViewHistory.since` may send a client that is over eight views behind a difference that does not apply.

One changed rule of the registry has tests but no model: a restored stream's first epoch.
