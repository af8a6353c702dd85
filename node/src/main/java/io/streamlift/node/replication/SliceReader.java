package io.streamlift.node.replication;

import io.streamlift.node.log.LogSlice;
import io.streamlift.node.log.Point;
import io.streamlift.node.replica.LogReader;
import io.streamlift.node.replica.Replica;
import io.streamlift.node.replica.SharedPieces;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Reads the log for all the members of a term. Sync nodes want the same pieces at about the same time, so they share. */
final class SliceReader {
    private final ReplicationContext shard;
    private final Replica replica;
    private final SharedPieces.Key key = new SharedPieces.Key();

    /** The latest read that the disk has begun and not finished. */
    private @Nullable Reading open;

    /** Whether the members are being served one after another, and the piece from memory that the last was given. */
    private boolean isInPass;

    private @Nullable LogSlice lastOfPass;

    private record Reading(Point after, List<Consumer<@Nullable LogSlice>> waiting) {}

    SliceReader(ReplicationContext shard, Replica replica) {
        this.shard = shard;
        this.replica = replica;
    }

    /** As {@link LogReader#slice}. */
    void read(Point after, boolean background, BooleanSupplier stillWanted, Consumer<@Nullable LogSlice> done) {
        if (after.position() >= replica.log().memoryStart()) {
            release();
            readFromMemory(after, stillWanted, done);
            return;
        }
        if (!stillWanted.getAsBoolean() || share(after, done)) {
            return;
        }
        var reading = new Reading(after, new ArrayList<>(List.of(done)));
        // Another member's read of the same piece may have begun while this one waited for room.
        BooleanSupplier begins = () -> {
            boolean needed = stillWanted.getAsBoolean() && !share(after, done);
            open = needed ? reading : open;
            return needed;
        };
        shard.history.slice(replica, after, background, begins, slice -> {
            open = reading.equals(open) ? null : open;
            if (slice != null) {
                shard.sharedPieces.keep(key, slice);
            }
            reading.waiting().forEach(each -> each.accept(slice));
        });
    }

    /** Until {@link #endPass} the log must not change, so members that are equally far get one copy of their piece. */
    void beginPass() {
        isInPass = true;
    }

    void endPass() {
        isInPass = false;
        lastOfPass = null;
    }

    private void readFromMemory(Point after, BooleanSupplier stillWanted, Consumer<@Nullable LogSlice> done) {
        if (stillWanted.getAsBoolean()) {
            LogSlice piece = lastOfPass != null && lastOfPass.after().equals(after)
                    ? lastOfPass
                    : replica.log().pieceAfter(after, LogReader.PIECE_BYTES);
            lastOfPass = isInPass ? piece : null;
            done.accept(piece);
        }
    }

    /** Lets go of the last piece. */
    void release() {
        shard.sharedPieces.drop(key);
    }

    /** Gives a piece that has been read or is being read, and says whether there was one. */
    private boolean share(Point after, Consumer<@Nullable LogSlice> done) {
        if (open != null && open.after().equals(after)) {
            open.waiting().add(done);
            return true;
        }
        LogSlice kept = shard.sharedPieces.get(key, after);
        if (kept != null) {
            done.accept(kept);
        }
        return kept != null;
    }
}
