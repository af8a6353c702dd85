package io.streamlift.storage.engine;

import io.streamlift.storage.Seal;
import io.streamlift.storage.journal.Journal;
import io.streamlift.storage.sealed.SealedStore;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * Applies all shards' seals in the order they arrive, and works out how much of the journal each makes unnecessary.
 *
 * <p>It stops while the buffer is full, which it stays while the last is being spilled or merging is far behind. The
 * queue is bounded by the shards, which limit what they have in flight, and so refuse appends in the end.
 */
final class Sealer {
    private record Work(Holds holds, List<Seal> seals, long sealedBatches, Runnable applied) {}

    private final Journal journal;
    private final SealedStore store;
    private final Executor executor;
    private final Runnable afterEach;
    private final List<Holds> shards = new CopyOnWriteArrayList<>();
    private final Queue<Work> queue = new ConcurrentLinkedQueue<>();
    private final AtomicBoolean busy = new AtomicBoolean();

    Sealer(Journal journal, SealedStore store, Executor executor, Runnable afterEach) {
        this.journal = journal;
        this.store = store;
        this.executor = executor;
        this.afterEach = afterEach;
    }

    Holds addShard() {
        Holds holds = new Holds();
        shards.add(holds);
        return holds;
    }

    void submit(Holds holds, List<Seal> seals, long sealedBatches, Runnable applied) {
        queue.add(new Work(holds, seals, sealedBatches, applied));
        wake();
    }

    void wake() {
        if (!queue.isEmpty() && store.fullness() < 1 && busy.compareAndSet(false, true)) {
            executor.execute(this::applyNext);
        }
    }

    private void applyNext() {
        Work work = queue.poll();
        if (work != null) {
            work.holds().releaseBelow(work.sealedBatches());
            // Read before the holds: a batch that is not among them yet will land at or after this position.
            long durable = journal.durablePosition();
            long replayFrom = durable;
            for (Holds holds : shards) {
                replayFrom = Math.min(replayFrom, holds.oldest());
            }
            store.apply(work.seals(), replayFrom, durable);
            work.applied().run();
            afterEach.run();
        }
        busy.set(false);
        wake();
    }
}
