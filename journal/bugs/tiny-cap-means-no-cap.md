# A tiny cap meant no cap

**Found by** an outside reading of the operator's commands.

**How it showed.** A `--cap` below half a byte a second, or `NaN`, became 0, which means no cap.

**Cause.** The figure was rounded to whole bytes.

**Fix.** Only 0 gives 0, and `NaN` is refused.

**Test.** `CapTest`.

**Cost.** None.
