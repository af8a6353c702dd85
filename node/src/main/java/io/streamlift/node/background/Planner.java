package io.streamlift.node.background;

import io.streamlift.node.stats.Stat;
import io.streamlift.protocol.cluster.StreamRecord;
import io.streamlift.protocol.registry.RecordChange;
import io.streamlift.protocol.registry.WorkItem;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Asks the registry to plan moves, in batches. The moves of a batch take their later steps together too, so a slow wave costs the
 * registry about twelve requests a second from each shard.
 */
final class Planner {
    private static final int BATCH = 64;
    private static final long GATHER_MILLIS = 250;
    private static final int ATTEMPTS = 3;

    private record Request(WorkItem item, long wave, Consumer<@Nullable StreamRecord> planned) {}

    private final BackgroundContext shard;
    private final List<Request> gathered = new ArrayList<>();
    private long gatheringSinceMillis;

    Planner(BackgroundContext shard) {
        this.shard = shard;
    }

    /** {@code planned} is given the stream's record afterwards, or null if the registry did not answer. */
    void add(WorkItem item, long wave, Consumer<@Nullable StreamRecord> planned) {
        shard.stats.count(Stat.MOVES_PLANNED);
        gatheringSinceMillis = gathered.isEmpty() ? shard.nowMillis() : gatheringSinceMillis;
        gathered.add(new Request(item, wave, planned));
        if (gathered.size() == BATCH) {
            flush();
        }
    }

    void tick() {
        if (shard.nowMillis() - gatheringSinceMillis >= GATHER_MILLIS) {
            flush();
        }
    }

    void flush() {
        gathered.forEach(request -> ask(request, request.item().record(), ATTEMPTS));
        gathered.clear();
    }

    /** An item may have waited for minutes, and the record of a stream that is truncated often is never that old. */
    private void ask(Request request, StreamRecord basis, int attempts) {
        WorkItem item = request.item();
        shard.registryClient.changeInBatch(
                new RecordChange.Plan(item.stream(), basis.epoch(), item.target(), request.wave()), record -> {
                    if (record != null && attempts > 1 && hasOnlyChangedRetention(basis, record)) {
                        ask(request, record, attempts - 1);
                    } else {
                        request.planned().accept(record);
                    }
                });
    }

    /** A change to the same retention looks like a move that was aborted, after which it is as right to plan. */
    private static boolean hasOnlyChangedRetention(StreamRecord before, StreamRecord now) {
        return now.epoch() > before.epoch()
                && !now.isMoving()
                && now.quorum().equals(before.quorum())
                && now.recovery().equals(before.recovery());
    }
}
