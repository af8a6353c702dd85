# Pausing a capped wave made it copy faster

**What.** A node took its cap from the waves that the registry listed for it. A paused or cancelled wave is not listed, but its moves under way go on, so those lost their cap
just when the operator wanted less.

**How found.** By reading.

**Fix.** The job that finishes such moves carries a cap (at first the strictest of the stopped waves, and [now that of its own](stopped-waves-share-a-cap.md)), and a cancelled wave's cap can be changed until they have ended.
Remembering the cap on the node would have been shorter, but a restart would lose it, and nobody could lift it. `StoppedWaveTest` fails without the fix.

**What it taught.** A limit belongs to the work, which can outlive what asked for it.
