# Leads that outside tests left, after 70ac8b2b

These are suspected, or were seen and not followed up.

- A limit that is changed over HTTP does not raise the metadata's revision, so a conditional gRPC get and set could put back a tighter one.
- A backup that a count overtakes may save a state that the stream never had. No test recovers a restored stream by force.
- `stream recover` leaves a stream on the node that has its best copy, even if that one has been drained. It chooses no drained node as an heir.
- Incoming history is bounded by its compressed size, but is expanded before it is queued.
- Other callers' small batches may pass one caller's large batch in `TailMemory` for ever. Evicting one of many readers of a shared batch frees almost nothing.
- Seen once: damage among expired events hid sound ones.

One changed rule of the registry has tests but no model: a restored stream's first epoch.
