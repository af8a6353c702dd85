# A shrink could keep the one damaged copy

**What.** A move that adds a node reads every byte of the history. One that only drops nodes read none, so it could drop two good copies in favour of
one with damage that nobody had met.

**How found.** By reasoning, when damage was first simulated. A scenario then pinned down that the stream said "lost" rather than skipping, and the loss itself was listed as a limit.

**Fix.** Before such a move goes joint, the first node that stays reads its whole history (`Move`, `History.verify`). Damage aborts the move and is
mended, and the wave tries again. The scenario now requires every event.

**What it taught.** A test that passes on a loss makes the loss look decided.
