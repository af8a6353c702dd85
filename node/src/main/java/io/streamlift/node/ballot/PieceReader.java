package io.streamlift.node.ballot;

import io.streamlift.node.log.Piece;
import io.streamlift.node.log.Point;
import io.streamlift.node.replica.Replica;
import io.streamlift.node.replica.ShardContext;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Reads the log for all the members of a term. Sync nodes want the same pieces at about the same time, so they share. */
final class PieceReader {
    private final ShardContext shard;
    private final Replica replica;
    private @Nullable Reading latest;

    private static final class Reading {
        final Point after;
        final List<Consumer<@Nullable Piece>> waiting = new ArrayList<>(2);

        @Nullable
        Piece piece;

        Reading(Point after) {
            this.after = after;
        }
    }

    PieceReader(ShardContext shard, Replica replica) {
        this.shard = shard;
        this.replica = replica;
    }

    /** As {@link History#piece}. */
    void read(Point after, boolean background, Consumer<@Nullable Piece> done) {
        Reading shared = latest;
        if (after.position() >= replica.log().memoryStart()) {
            latest = null;
            shard.history.piece(replica, after, background, done);
        } else if (shared == null || !shared.after.equals(after)) {
            start(after, background, done);
        } else if (shared.piece == null) {
            shared.waiting.add(done);
        } else {
            done.accept(shared.piece);
        }
    }

    private void start(Point after, boolean background, Consumer<@Nullable Piece> done) {
        Reading reading = new Reading(after);
        reading.waiting.add(done);
        latest = reading;
        shard.history.piece(replica, after, background, piece -> {
            reading.piece = piece;
            if (piece == null && reading.equals(latest)) {
                latest = null;
            }
            reading.waiting.forEach(each -> each.accept(piece));
        });
    }
}
