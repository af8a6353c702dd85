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

/**
 * Reads the log for all the members of a term. Sync nodes want the same pieces, a grant or two apart. So a piece of history is kept
 * until each of them has been sent it, and is read and checked only once.
 */
final class SliceReader {
    private final ReplicationContext shard;
    private final Replica replica;
    private final ProgressTracker members;

    /** Null until a piece is first kept, which most terms never do. */
    private SharedPieces.@Nullable Reader kept;

    /** The latest read that the disk has begun and not finished. */
    private @Nullable Reading open;

    /** Whether the members are being served one after another, and the piece from memory that the last was given. */
    private boolean isInPass;

    private @Nullable LogSlice lastOfPass;

    /** A read that began before a release is not kept. */
    private int releases;

    private record Reading(Point after, List<Consumer<@Nullable LogSlice>> waiting) {}

    SliceReader(ReplicationContext shard, Replica replica, ProgressTracker members) {
        this.shard = shard;
        this.members = members;
        this.replica = replica;
    }

    /** As {@link LogReader#slice}. */
    void read(Point after, boolean background, BooleanSupplier stillWanted, Consumer<@Nullable LogSlice> done) {
        if (after.position() >= replica.log().memoryStart()) {
            readFromMemory(after, stillWanted, done);
            return;
        }
        if (!stillWanted.getAsBoolean() || share(after, done)) {
            return;
        }
        int releasesBefore = releases;
        var reading = new Reading(after, new ArrayList<>(List.of(done)));
        // Another member's read of the same piece may have begun while this one waited for room.
        BooleanSupplier begins = () -> {
            boolean needed = stillWanted.getAsBoolean() && !share(after, done);
            open = needed ? reading : open;
            return needed;
        };
        shard.history.slice(replica, after, background, begins, slice -> {
            open = reading.equals(open) ? null : open;
            reading.waiting().forEach(each -> each.accept(slice));
            dropPassed();
            if (slice != null && releases == releasesBefore && members.leastSent() <= after.position()) {
                kept = kept == null ? new SharedPieces.Reader() : kept;
                shard.sharedPieces.keep(kept, slice);
            }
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

    /** Lets go of all that has been read so far. */
    void release() {
        releases++;
        if (kept != null) {
            shard.sharedPieces.dropBefore(kept, Long.MAX_VALUE);
        }
    }

    private void dropPassed() {
        if (kept != null) {
            shard.sharedPieces.dropBefore(kept, members.leastSent());
        }
    }

    /** Gives a piece that has been read or is being read, and says whether there was one. */
    private boolean share(Point after, Consumer<@Nullable LogSlice> done) {
        if (open != null && open.after().equals(after)) {
            open.waiting().add(done);
            return true;
        }
        LogSlice piece = kept == null ? null : shard.sharedPieces.get(kept, after);
        // The births of events that have been trimmed since are no longer known.
        if (piece == null || after.position() + piece.gap() < replica.log().floor()) {
            return false;
        }
        // As from the disk, a member gets one piece a turn. Otherwise appends would wait for its whole grant.
        shard.host.execute(() -> {
            done.accept(piece);
            dropPassed();
        });
        return true;
    }
}
