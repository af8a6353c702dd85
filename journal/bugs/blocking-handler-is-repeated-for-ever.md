# A TypeScript handler that blocked the thread was repeated for ever

Found by an outside test of the feed's fixes, by a model. No release had it.

**How it showed.** A group had two workers, and one item kept the handler's thread busy for over 14 s. The workers handled it in turn, six times in 100 s, and the group never got past it.

**The cause.** Workers had been given heartbeats, so that a paused one loses its partitions after twelve seconds and not after a minute. A blocked thread sends none either, so each worker lost the partition before it could acknowledge the item.

**The fix.** A process cannot tell the node which of the two is happening while it happens. So a worker that finds that it has stood still inside its handler asks for the limit of 60 s from then on, as 0.4.0 had. Each worker then repeats such an item at most once.

**The cost.** A worker that was really paused inside its handler keeps its partitions for a minute at its next pause. Heartbeats from a second thread would avoid that, but would need a second connection and a second copy of the session's state.

**Test.** "A worker whose handler has blocked the thread no longer lets a silence cost it its partitions", in `retries.test.ts`.
