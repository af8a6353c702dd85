package io.streamlift.backup;

import io.streamlift.protocol.stream.StoredEvent;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;

/**
 * Checks the erasures among one stream's lines. Whoever renumbers the lines may forget the erasures' lists, which then name other events.
 *
 * <p>An erasure names lines that are marked as erased, with one exception. An export that a limit has overtaken begins after position 0,
 * and reads on into erasures that were made after it had written their events whole. It reads in order, so each line that a still later
 * erasure has marked comes after those events. In a file that has been renumbered to close a gap, the true target comes before.
 */
final class ImportedErasures {
    private final long firstPosition;

    /** The lines that have no content to lose. */
    private final Set<Long> empty = new HashSet<>();

    /** The erased lines that no erasure has named yet. */
    private final NavigableSet<Long> unnamed = new TreeSet<>();

    private final List<Long> beforeTheFile = new ArrayList<>();
    private boolean erasesWholeLine;

    ImportedErasures(long firstPosition) {
        this.firstPosition = firstPosition;
    }

    /** Takes each line that is erased or an erasure. Throws {@link IllegalArgumentException} if no export would have it. */
    void add(long position, StoredEvent event) {
        List<Long> targets = event.erases();
        targets.forEach(unnamed::remove);
        for (long target : targets) {
            if (target < firstPosition) {
                beforeTheFile.add(target);
            } else if (!empty.contains(target)) {
                if (firstPosition == 0 || target >= position || unnamed.lower(target) != null) {
                    throw new IllegalArgumentException(
                            "this erasure names position " + target
                                    + ", but no earlier line has that as erased; if you have renumbered the stream's events, change its list too");
                }
                erasesWholeLine = true;
            }
        }
        empty.add(position);
        if (event.erased()) {
            unnamed.add(position);
        }
    }

    /** Comes before the lines so far are stored. Throws {@code BackupException} if they would change what the stream had before them. */
    void requireFit(TargetStream stream) {
        beforeTheFile.forEach(stream::requireNoContentAt);
        beforeTheFile.clear();
        if (erasesWholeLine) {
            // Lines that have been renumbered onto the end of a stream look like such an export.
            stream.requireNothingShownBelow(firstPosition);
        }
    }
}
