package io.streamlift.backup;

import io.streamlift.protocol.stream.StoredEvent;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * Checks the erasures among one stream's lines. Whoever renumbers the lines may forget the erasures' lists, which then name other events.
 * So an erasure may name only lines that have no content to lose. An export keeps to the same rule.
 */
final class ImportedErasures {
    private final long firstPosition;

    /** The lines that have no content to lose. */
    private final Set<Long> empty = new HashSet<>();

    private final List<Long> beforeTheFile = new ArrayList<>();

    ImportedErasures(long firstPosition) {
        this.firstPosition = firstPosition;
    }

    /** The position of a line whose content that event would erase. */
    Optional<Long> wholeLineErasedBy(StoredEvent event) {
        return event.erases().stream()
                .filter(target -> target >= firstPosition && !empty.contains(target))
                .findFirst();
    }

    /** Takes each line that is erased or an erasure. Throws {@link IllegalArgumentException} if it would erase the content of another. */
    void add(long position, StoredEvent event) {
        wholeLineErasedBy(event).ifPresent(target -> {
            throw new IllegalArgumentException(
                    "this erasure names position " + target
                            + ", but no earlier line has that as erased; if you have renumbered the stream's events, change its list too,"
                            + " and if that event is to be erased, give its line \"erased\": true, \"data_base64\": \"\" and no other data or metadata");
        });
        event.erases().stream().filter(target -> target < firstPosition).forEach(beforeTheFile::add);
        empty.add(position);
    }

    /** Comes before the lines so far are stored. Throws {@code BackupException} if they would change what the stream had before them. */
    void requireFit(TargetStream stream) {
        beforeTheFile.forEach(stream::requireNoContentAt);
        beforeTheFile.clear();
    }
}
