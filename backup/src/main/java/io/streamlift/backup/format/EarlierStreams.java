package io.streamlift.backup.format;

import io.streamlift.protocol.stream.StreamName;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * What earlier runs have saved of each stream. It is a merge join over their indexes, so it holds at most one segment of each in memory,
 * and names must be asked for in rising order. Damage only makes it know less.
 */
public final class EarlierStreams {
    private final List<Cursor> newestFirst = new ArrayList<>();
    private final int lastFinished;

    /** Takes the generations oldest first. */
    EarlierStreams(List<Generation> generations) {
        lastFinished = generations.stream()
                .filter(Generation::isFinished)
                .mapToInt(Generation::number)
                .max()
                .orElse(0);
        for (Generation generation : generations.reversed()) {
            newestFirst.add(new Cursor(generation));
        }
    }

    /**
     * What a run begins with.
     *
     * @param latest the entry to go on from, which may be a part that an interrupted run left. It needs no generation that the last
     *     finished one does not, since the operator may have been told that those can be deleted
     * @param best what to keep if the stream cannot be read
     * @param interrupted whether all of the latest was copied by runs that were interrupted since the last one that finished
     */
    public record Found(@Nullable SavedStream latest, SavedStream best, boolean interrupted) {}

    /** Null if no entry has all its files. It looks behind the last finished generation only if that lacks the stream's events. */
    public @Nullable Found find(StreamName name) {
        SavedStream latest = null;
        SavedStream best = null;
        for (Cursor cursor : newestFirst) {
            SavedStream saved = cursor.advanceTo(name);
            if (latest != null
                    && cursor.generation.number() == lastFinished
                    && latest.needsGenerationBefore(oldestNeededBy(saved))) {
                // Its run began before this generation was finished.
                latest = null;
            }
            if (saved != null && saved.extents().stream().allMatch(cursor.generation::holds)) {
                latest = latest == null && cursor.generation.number() >= lastFinished ? saved : latest;
                best = best == null || hasMore(saved, best) ? saved : best;
                if (cursor.finished
                        && (saved.problem().isEmpty() || !saved.extents().isEmpty())) {
                    break;
                }
            } else if (saved == null && cursor.finished && !cursor.hasGaps) {
                break;
            }
        }
        boolean interrupted =
                latest != null && latest.extents().stream().allMatch(extent -> extent.generation() > lastFinished);
        return best == null ? null : new Found(latest, best, interrupted);
    }

    private int oldestNeededBy(@Nullable SavedStream ofLastFinished) {
        return ofLastFinished == null
                ? lastFinished
                : ofLastFinished.extents().stream().mapToInt(Extent::generation).reduce(lastFinished, Math::min);
    }

    /** Gives an entry that has no events, since its stream could not be read, the best that there is of it. */
    SavedStream fillIn(SavedStream unread) {
        Found found = find(unread.name());
        return found == null ? unread : unread.withHistoryOf(found.best);
    }

    /** A longer history that a recovery has given up does not count as more. */
    private static boolean hasMore(SavedStream older, SavedStream newer) {
        return (newer.extents().isEmpty()
                        || older.recovery().epoch() == newer.recovery().epoch())
                && older.nextPosition() > newer.nextPosition();
    }

    static final class Cursor {
        private final Generation generation;
        private final boolean finished;
        private final Queue<SavedStream> segment = new ArrayDeque<>();

        private @Nullable Iterator<List<SavedStream>> segments;
        private boolean hasGaps;

        Cursor(Generation generation) {
            this.generation = generation;
            finished = generation.isFinished();
        }

        @Nullable
        SavedStream advanceTo(StreamName name) {
            if (segments == null) {
                segments = generation.segments(_ -> hasGaps = true);
            }
            while (!segment.isEmpty() || segments.hasNext()) {
                SavedStream next = segment.peek();
                if (next == null) {
                    segment.addAll(segments.next());
                } else if (next.name().compareTo(name) < 0) {
                    segment.remove();
                } else {
                    return next.name().equals(name) ? next : null;
                }
            }
            return null;
        }
    }
}
