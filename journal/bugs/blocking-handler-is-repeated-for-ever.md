# A TypeScript handler that blocked the thread was repeated for ever

Found by an outside test of the feed's fixes, by a model. No release had it.

**How it showed.** A group had two workers, and one item kept the handler's thread busy for over 14 s. The workers handled it in turn, six times in 100 s, and the group never got past it.

**The cause.** Workers had been given heartbeats, so that a paused one loses its partitions after twelve seconds and not after a minute. A blocked thread sends none either, so each worker lost the partition before it could acknowledge the item.

**The first fix.** A worker that had stood still inside its handler asked for the limit of 60 s from then on, as 0.4.0 had. That broke another promise: a worker that had been paused once while an item was in hand kept its partitions for a minute at every later pause, and not for twelve seconds.

**The fix.** Such a worker now sends its heartbeats from a second thread, which runs while the handler blocks and stops when the process does. Each worker repeats a blocking item at most once.

**The cost.** That worker has one more thread and connection. Starting the thread with every worker would avoid the one repetition, but all users would pay its memory. If the thread cannot start, as when a bundler has left out its file, the worker warns and falls back to the first fix.

**Test.** "Once a handler has blocked the thread, its worker's heartbeats go on while it blocks again", in `retries.test.ts`.
