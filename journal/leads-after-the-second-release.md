# Leads that outside tests left, after 70ac8b2b

These are suspected, or were seen and not followed up.

- A limit that is changed over HTTP does not raise the metadata's revision, so a conditional gRPC get and set could put back a tighter one.
- A backup that a count overtakes may save a state that the stream never had. No test recovers a restored stream by force.
- A copy of a disk from before `cluster finalize` may inherit a vouch.
- `stream recover` does not see that a copy is old if it was taken after its node's last heartbeat. Its wait for retries counts from the retirement, though cut-off nodes may have served longer. Its dry run can record a node as stopped.
- Incoming history is bounded by its compressed size, but is expanded before it is queued.
- New streams can be placed on a node that still waits for its witnesses.
- Other callers' small batches may pass one caller's large batch in `TailMemory` for ever. Evicting one of many readers of a shared batch frees almost nothing.
- Seen once: damage among expired events hid sound ones.

These changed rules of the registry have tests but no model: the fence before a recovery, a vouch after a retirement, a witness's credibility, the proof of a member's floor, crash loops, confirmed rollouts, and a restored stream's first epoch.
