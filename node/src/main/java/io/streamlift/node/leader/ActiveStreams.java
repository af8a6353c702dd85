package io.streamlift.node.leader;

import io.streamlift.node.dedup.RecentIds;
import io.streamlift.node.replica.Replica;
import io.streamlift.node.row.RowTable;
import io.streamlift.protocol.Limits;
import io.streamlift.protocol.stream.StreamName;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * One survey of the streams that a shard leads and that were lately written. A leader already keeps the ids of the last minutes' events, so the
 * survey counts those, and neither an append nor an idle stream pays for it. A stream that changes its form meanwhile may be missed.
 */
public final class ActiveStreams {
    /** A stream of this heat has been given 512 events or more within minutes. */
    public static final int HOT = 9;

    /** A stream that has been quiet for longer takes too few of the appends to matter. */
    private static final long ACTIVE_MILLIS = 120_000;

    /** Each visit misses the processor's cache, so a step takes about 0.1 ms. */
    private static final int VISITS_PER_STEP = 256;

    /** Of each heat. The others wait for their turn by name. */
    private static final int MAX_STREAMS = 16_384;

    private final LeaderContext shard;
    private final long stepGapMillis;
    private final Consumer<List<List<StreamName>>> done;
    private final List<Replica> replicas;
    private final long lastingUntilMillis;
    private final List<List<StreamName>> byHeat = IntStream.rangeClosed(0, HOT)
            .<List<StreamName>>mapToObj(_ -> new ArrayList<>())
            .toList();
    private int nextReplica;
    private int nextRow;

    /** {@code done} is given the streams by heat, which is the logarithm of their recent events, from 0 to {@link #HOT}. */
    ActiveStreams(LeaderContext shard, long stepGapMillis, Consumer<List<List<StreamName>>> done) {
        this.shard = shard;
        this.stepGapMillis = stepGapMillis;
        this.done = done;
        replicas = shard.cache.all();
        lastingUntilMillis = shard.clock.now() - ACTIVE_MILLIS + Limits.ID_MEMORY_MILLIS;
    }

    void step() {
        for (int visits = 0; visits < VISITS_PER_STEP; visits++) {
            if (nextReplica < replicas.size()) {
                Replica replica = replicas.get(nextReplica++);
                List<StreamName> list = listFor(idsOf(shard.cache.peek(replica.stream())));
                if (list != null) {
                    list.add(replica.stream());
                }
                continue;
            }
            int row = shard.rows.next(nextRow);
            if (row == RowTable.NONE) {
                done.accept(byHeat);
                return;
            }
            nextRow = row + 1;
            List<StreamName> list = listFor(RowLeaders.idsOf(shard.rows.role(row)));
            if (list != null) {
                list.add(shard.rows.stream(row));
            }
        }
        shard.host.schedule(stepGapMillis, this::step);
    }

    private @Nullable List<StreamName> listFor(@Nullable RecentIds ids) {
        long events = ids == null ? 0 : ids.countIfAnyLasts(lastingUntilMillis);
        if (events == 0) {
            return null;
        }
        List<StreamName> list = byHeat.get(Math.min(HOT, Long.SIZE - 1 - Long.numberOfLeadingZeros(events)));
        return list.size() < MAX_STREAMS ? list : null;
    }

    static @Nullable RecentIds idsOf(@Nullable Replica replica) {
        return switch (replica == null ? null : replica.role()) {
            case Leader leader -> leader.ids();
            case QuiescedLeader quiesced -> quiesced.ids();
            case null, default -> null;
        };
    }
}
