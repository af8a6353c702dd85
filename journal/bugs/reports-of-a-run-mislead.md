# Two reports of a run on many machines misled

**Found by** an outside run at full size, by a model.

**How it showed.** A later wave overruled the last 1.4% of the runner's wave, and the runner reported "someone cancelled it". `bin/where-time-goes` printed negative figures for every span in which a server had restarted.

**Cause.** The runner took every end other than "done" for a cancellation. The script subtracted two readings of a counter, which begins again at zero with its process.

**Fix.** The runner names the state that the wave ended in. The script adds up only the rises between neighbouring readings, so it loses at most what a server counted between its start and its first reading.

**Tests.** The workload runner's `WavesTest`, and `WhereTimeGoesTest`. The fix costs nothing.
