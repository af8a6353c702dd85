package io.streamlift.node.log;

import io.streamlift.protocol.stream.EventBlock;
import io.streamlift.protocol.wire.WireReader;
import io.streamlift.protocol.wire.WireWriter;
import io.streamlift.storage.Chunk;
import io.streamlift.storage.CompressedBlock;
import org.jspecify.annotations.Nullable;

/**
 * Consecutive entries of a log. With no events, it is a ballot's mark.
 *
 * <p>Committed runs are merged, and then the ballot is only that of the last entry. So a run may always lose its
 * head, but its end may be cut only if it is uncommitted or larger than {@link #MERGED_BYTES}, and only between appends.
 *
 * @param begins as for a {@link Chunk}
 */
public record Run(
        Ballot ballot,
        long firstPosition,
        EventBlock events,
        @Nullable CompressedBlock begins) {
    /** The most that merging puts in one run, and so the usual size of a chunk of a busy stream's history. */
    static final int MERGED_BYTES = 32 << 10;

    public Run(Ballot ballot, long firstPosition, EventBlock events) {
        this(ballot, firstPosition, events, null);
    }

    public static Run mark(Ballot ballot, long position) {
        return new Run(ballot, position, EventBlock.EMPTY);
    }

    public static Run of(Chunk chunk) {
        return new Run(
                Ballot.read(new WireReader(chunk.label()), Ballot.NONE),
                chunk.firstPosition(),
                chunk.events(),
                chunk.begins());
    }

    public Chunk toChunk() {
        WireWriter label = new WireWriter(16);
        ballot.write(label, Ballot.NONE);
        return new Chunk(firstPosition, label.toByteArray(), events, begins);
    }

    public long endPosition() {
        return firstPosition + events.count();
    }

    public Point end() {
        return new Point(ballot, endPosition());
    }

    /** This run without its events before the position. */
    public Run from(long position) {
        return position <= firstPosition ? this : new Run(ballot, position, between(position, endPosition()));
    }

    /** Those of its events that lie in the range, which must touch it. */
    public EventBlock between(long from, long toExclusive) {
        return events.slice(
                (int) Math.max(0, from - firstPosition), (int) (Math.min(toExclusive, endPosition()) - firstPosition));
    }

    @Override
    public String toString() {
        return ballot + "[" + firstPosition + "," + endPosition() + ")";
    }
}
