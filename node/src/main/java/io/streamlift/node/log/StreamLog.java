package io.streamlift.node.log;

import static io.streamlift.protocol.Invariants.check;

import io.streamlift.protocol.wire.WireReader;
import io.streamlift.protocol.wire.WireWriter;
import io.streamlift.storage.Chunk;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The part of one replica's log that is in memory. What comes before is committed, and sealed in storage.
 *
 * <pre>
 *   history in storage | being sealed | committed | not yet committed
 *                    base           sealed    committed             last
 * </pre>
 */
public final class StreamLog {
    /**
     * Less committed data than this stays inside the replica's state. Most streams never have more, so one lookup
     * loads them whole and one write seals them.
     */
    private static final int INLINE_BYTES = 1 << 10;

    private static final int RUN_OVERHEAD_BYTES = 80;

    private final ArrayList<Run> runs = new ArrayList<>(2);
    private Point base;
    private Point sealed;
    private Point committed;
    private Point last;
    private long sealedTimeMillis;
    private long sizeBytes;

    StreamLog() {
        this(Point.START, 0);
    }

    private StreamLog(Point base, long sealedTimeMillis) {
        this.base = base;
        this.sealed = base;
        this.committed = base;
        this.last = base;
        this.sealedTimeMillis = sealedTimeMillis;
    }

    static StreamLog read(WireReader in, Ballot previous) {
        Piece tail = Piece.read(in, previous);
        StreamLog log = new StreamLog(tail.after(), in.varlong());
        log.write(tail);
        return log;
    }

    /** Writes everything that has not been handed to storage as chunks. */
    void write(WireWriter out, Ballot previous) {
        new Piece(sealed, runs.subList(indexAfter(sealed), runs.size()), committed).write(out, previous);
        out.varint(sealedTimeMillis);
    }

    public Point last() {
        return last;
    }

    public Point committed() {
        return committed;
    }

    /** The first position that is in memory. */
    public long memoryStart() {
        return base.position();
    }

    /** No event in storage has a later time than this. */
    public long sealedTimeMillis() {
        return sealedTimeMillis;
    }

    public long sizeBytes() {
        return sizeBytes;
    }

    /**
     * Whether this log has the prefix that ends at a point of a current leader's log. Anything up to the commit point
     * is held, since every such leader has all that is committed.
     */
    public boolean holds(Point point) {
        if (!point.isAfter(committed)) {
            return true;
        }
        for (int i = runs.size() - 1; i >= 0 && runs.get(i).endPosition() >= point.position(); i--) {
            Run run = runs.get(i);
            if (run.firstPosition() <= point.position() && run.ballot().equals(point.ballot())) {
                return true;
            }
        }
        return false;
    }

    /** Where to start sending to a replica whose log ends, and is committed, at these points. */
    public Point commonPoint(Point theirLast, Point theirCommitted) {
        // Below our commit point all ballots but the last are merged away, so we cannot tell if their tail is ours.
        boolean ours = committed.isAfter(theirLast) ? committed.ballot().equals(theirLast.ballot()) : holds(theirLast);
        return ours ? theirLast : theirCommitted;
    }

    /**
     * The part of a piece that this log lacks, or null if it lacks none. Writing it cuts the log only where it
     * conflicts. The log must hold the point that the piece follows.
     */
    public @Nullable Piece lacking(Piece piece) {
        Point keep = piece.after().max(committed);
        List<Run> offered = piece.runs();
        for (int i = 0; i < offered.size(); i++) {
            Point end = offered.get(i).end();
            if (!holds(end)) {
                if (i == 0 && keep.equals(piece.after())) {
                    return piece;
                }
                List<Run> rest = new ArrayList<>(offered.subList(i, offered.size()));
                rest.set(0, rest.get(0).from(keep.position()));
                return new Piece(keep, rest, piece.committed());
            }
            keep = keep.max(end);
        }
        return null;
    }

    /** Replaces whatever follows the piece's starting point with the piece. */
    void write(Piece piece) {
        if (!piece.after().equals(last)) {
            cutTo(piece.after());
        }
        for (Run run : piece.runs()) {
            check(run.firstPosition() == last.position(), "a run must continue the log", run, last);
            add(run);
            last = run.end();
        }
        commit(piece.committed().min(last));
    }

    /** Raises the commit point to a point that the log holds, and says whether that changed it. */
    public boolean commit(Point point) {
        if (!point.isAfter(committed)) {
            return false;
        }
        check(!point.isAfter(last), "only what the log holds can be committed", point, last);
        committed = point;
        return true;
    }

    /** About {@code maxBytes} of what follows a point of this log that is not before {@link #memoryStart}. */
    public Piece pieceAfter(Point point, int maxBytes) {
        check(point.position() >= base.position(), "the piece must be in memory", point, base);
        List<Run> taken = new ArrayList<>(2);
        if (base.isAfter(point)) {
            taken.add(Run.mark(base.ballot(), base.position()));
        }
        int size = 0;
        for (int i = indexAfter(point); i < runs.size() && size < maxBytes; i++) {
            Run run = runs.get(i).from(point.position());
            taken.add(run);
            size += run.events().sizeBytes();
        }
        return new Piece(point, taken, committed);
    }

    /** The runs in memory that have events in the range, in order. Valid until the log next changes. */
    public List<Run> runsBetween(long from, long toExclusive) {
        int start = firstIndex(run -> run.endPosition() > from);
        return runs.subList(start, Math.max(start, firstIndex(run -> run.firstPosition() >= toExclusive)));
    }

    /** Merges the committed runs, and gives them up as chunks if there are enough to be worth it. */
    List<Chunk> takeChunks() {
        List<Run> ripe = runs.subList(indexAfter(sealed), indexAfter(committed));
        List<Run> merged = Runs.merge(ripe);
        sizeBytes += (long) RUN_OVERHEAD_BYTES * (merged.size() - ripe.size());
        ripe.clear();
        ripe.addAll(merged);
        if (merged.isEmpty() || (merged.size() == 1 && merged.get(0).events().sizeBytes() < INLINE_BYTES)) {
            return List.of();
        }
        List<Chunk> chunks = new ArrayList<>(merged.size());
        for (Run run : merged) {
            if (run.events().count() > 0) {
                chunks.add(run.toChunk());
            }
        }
        sealed = merged.getLast().end();
        sealedTimeMillis = chunks.getLast().events().lastTimeMillis();
        return chunks;
    }

    public Point sealed() {
        return sealed;
    }

    /** Forgets the runs up to a point that {@link #sealed} once gave, now that storage can serve them. */
    public void release(Point point) {
        if (point.isAfter(base)) {
            List<Run> gone = runs.subList(0, indexAfter(point));
            for (Run run : gone) {
                sizeBytes -= weight(run);
            }
            gone.clear();
            runs.trimToSize();
            base = point;
        }
    }

    private void cutTo(Point point) {
        check(!committed.isAfter(point), "committed entries are never cut", point, committed);
        while (!runs.isEmpty() && runs.getLast().end().isAfter(point)) {
            Run run = runs.removeLast();
            sizeBytes -= weight(run);
            if (run.firstPosition() < point.position()) {
                add(new Run(run.ballot(), run.firstPosition(), run.between(0, point.position())));
                break;
            }
        }
        last = runs.isEmpty() ? base : runs.getLast().end();
        check(last.equals(point), "a log is cut at a point that it holds", point, last);
    }

    private void add(Run run) {
        runs.add(run);
        sizeBytes += weight(run);
    }

    private int indexAfter(Point point) {
        return firstIndex(run -> run.end().isAfter(point));
    }

    /** The first run that passes a test which all later ones pass too. Searches from the end, where it usually is. */
    private int firstIndex(Predicate<Run> test) {
        int high = runs.size();
        int low = high - 1;
        for (int step = 1; low >= 0 && test.test(runs.get(low)); step *= 2) {
            high = low;
            low = Math.max(-1, low - step);
        }
        while (high - low > 1) {
            int middle = (low + high) >>> 1;
            if (test.test(runs.get(middle))) {
                high = middle;
            } else {
                low = middle;
            }
        }
        return high;
    }

    private static int weight(Run run) {
        return RUN_OVERHEAD_BYTES + run.events().sizeBytes();
    }
}
