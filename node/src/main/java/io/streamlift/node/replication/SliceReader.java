package io.streamlift.node.replication;

import io.streamlift.node.log.LogSlice;
import io.streamlift.node.log.Point;
import io.streamlift.node.replica.Replica;
import io.streamlift.node.replica.ShardContext;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Reads the log for all the members of a term. Sync nodes want the same pieces at about the same time, so they share. */
final class SliceReader {
    private final ShardContext shard;
    private final Replica replica;
    private @Nullable Reading latest;

    private static final class Reading {
        final Point after;
        final List<Consumer<@Nullable LogSlice>> waiting = new ArrayList<>(2);

        @Nullable
        LogSlice slice;

        Reading(Point after) {
            this.after = after;
        }
    }

    SliceReader(ShardContext shard, Replica replica) {
        this.shard = shard;
        this.replica = replica;
    }

    /** As {@link History#slice}. */
    void read(Point after, boolean background, Consumer<@Nullable LogSlice> done) {
        Reading shared = latest;
        if (after.position() >= replica.log().memoryStart()) {
            latest = null;
            shard.history.slice(replica, after, background, done);
        } else if (shared == null || !shared.after.equals(after)) {
            start(after, background, done);
        } else if (shared.slice == null) {
            shared.waiting.add(done);
        } else {
            done.accept(shared.slice);
        }
    }

    private void start(Point after, boolean background, Consumer<@Nullable LogSlice> done) {
        Reading reading = new Reading(after);
        reading.waiting.add(done);
        latest = reading;
        shard.history.slice(replica, after, background, slice -> {
            reading.slice = slice;
            if (slice == null && reading.equals(latest)) {
                latest = null;
            }
            reading.waiting.forEach(each -> each.accept(slice));
        });
    }
}
