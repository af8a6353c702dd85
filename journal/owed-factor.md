# What a stream is owed

**The problem.** Three outside tests found streams with fewer replicas than they had been given, in clusters that called themselves healthy ([cancelled waves](bugs/cancelled-wave-takes-the-owed-factor.md), [internal streams](bugs/internal-streams-never-grow.md)). The registry already had one number for this, the owed factor of a row, which repair acts on and the status counts as degraded. The question was who may write it.

## Waves

| Option | Why not, or why |
|---|---|
| Keep a second number, the factor before the wave, and put it back at a cancellation. | A cancellation would have to sweep up to 38 million rows, and a row can be in several cancelled waves in turn. |
| Work the owed factor out from the wave whenever it is read. | Counts go by a row's shape, which would then change with a wave's state. |
| **Let a wave replace it only when that can no longer be undone.** | It needs no new field and no sweep. The price is a wasted copy when repair grows a stream that a wave is about to shrink. |

## Internal streams

The tester's advice was to record factor 3 as owed at creation. We began with that, and dropped it for two reasons.

- A cluster of one node with a feed would be degraded, and so unhealthy, for as long as it ran. That is how the feed's guide begins. Capping the owed factor by the number of nodes in the status does not help, since a stream that lost its third replica with a retired node must stay degraded.
- It would not mend the feeds that 0.4.0 has already left at factor 1.

So the registry keeps one number, the lowest factor that an internal stream may have been left with, and sweeps when the cluster can give more. A creation lowers the number, so a node that is replaced between two ticks is not missed. A wave that names those streams and lowers them on purpose does not, and its choice stands until the next such sweep.

A standby's streams are owed their source's factor from the start. There the operator did ask for that factor, so "degraded" is the truth, and `--factor` says otherwise.
