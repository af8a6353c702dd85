package io.streamlift.backup.mirror;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.streamlift.protocol.stream.EventBlock;
import io.streamlift.protocol.stream.StreamName;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * What fills the gap of a {@link Step}.
 *
 * @param haveIds whether they have the ids of all the missed events that may still be retried. A promoted standby then recognises those
 *     retries. Otherwise its record needs the source's filter of gone ids, which a busy stream fills, so that it turns new appends away too
 */
record StandIns(EventBlock events, boolean haveIds) {
    private static final EventBlock BLANK = EventBlock.expiredStandIn().toStandIns();

    /** The source must read the missed events themselves for their ids. */
    private static final int MAX_PAGES = 16;

    static StandIns blank(long count) {
        return new StandIns(blanks(count), false);
    }

    static CompletableFuture<StandIns> fetch(Cluster source, StreamName stream, long from, long toExclusive) {
        return fetch(source, stream, from, toExclusive, new ArrayList<>(), MAX_PAGES)
                .thenApply(blocks ->
                        blocks.isEmpty() ? blank(toExclusive - from) : new StandIns(EventBlock.concat(blocks), true));
    }

    /** Empty if they cannot all be had. */
    private static CompletableFuture<List<EventBlock>> fetch(
            Cluster source, StreamName stream, long from, long toExclusive, List<EventBlock> found, int pagesLeft) {
        if (from == toExclusive || pagesLeft == 0) {
            return completedFuture(from == toExclusive ? found : List.of());
        }
        return source.goneIds(stream, from).thenCompose(page -> {
            long first = Math.clamp(page.firstPosition(), from, toExclusive);
            int count = (int) Math.min(page.events().count(), toExclusive - first);
            found.add(blanks(first - from));
            found.add(page.events().slice(0, count));
            return fetch(source, stream, first + count, toExclusive, found, first + count > from ? pagesLeft - 1 : 0);
        });
    }

    private static EventBlock blanks(long count) {
        return EventBlock.concat(Collections.nCopies(Math.toIntExact(count), BLANK));
    }
}
