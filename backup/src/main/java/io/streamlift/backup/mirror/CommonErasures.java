package io.streamlift.backup.mirror;

import static io.streamlift.backup.mirror.StreamPair.then;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.streamlift.protocol.Limits;
import io.streamlift.protocol.client.Response;
import io.streamlift.protocol.cluster.ForcedRecovery;
import io.streamlift.protocol.stream.Erasure;
import io.streamlift.protocol.stream.EventBlock;
import io.streamlift.protocol.stream.ImportedBirths;
import io.streamlift.protocol.stream.StoredEvent;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;

/**
 * Erases on a stream that takes no more of its source's events what the source has erased of their common part (P11). The source's erasures
 * lie beyond that part, so the standby gets erasures of its own, at its own end.
 */
final class CommonErasures {
    /** How far the source has been read for erasures. It lasts for as long as the stream stays diverged in this process. */
    static final class Cursor {
        private int recoveryEpoch;
        private long position;
    }

    private final StreamPair pair;
    private final Cursor cursor;

    CommonErasures(StreamPair pair, Cursor cursor) {
        this.pair = pair;
        this.cursor = cursor;
    }

    /** Says whether all have been made. */
    CompletableFuture<Boolean> copy(Response.Surveyed state) {
        ForcedRecovery recovery = state.record().recovery();
        if (cursor.recoveryEpoch != recovery.epoch()) {
            cursor.recoveryEpoch = recovery.epoch();
            cursor.position = 0;
        }
        if (cursor.position >= state.nextPosition() || pair.copy.last() == null) {
            return completedFuture(true);
        }
        return pair.source()
                .read(pair.name, cursor.position, Limits.MAX_READ_EVENTS, Limits.PAGE_BYTES)
                .thenCompose(page -> {
                    int count = page.events().count();
                    long next = count == 0 ? state.nextPosition() : page.firstPosition() + count;
                    return then(erase(erasedIn(page), new ArrayList<>(), recovery), () -> {
                        cursor.position = next;
                        return copy(state);
                    });
                });
    }

    private ArrayDeque<Long> erasedIn(Response.Page page) {
        ArrayDeque<Long> positions = new ArrayDeque<>();
        EventBlock events = page.events();
        long at = page.firstPosition();
        for (int offset = 0; offset < events.sizeBytes(); offset = events.after(offset), at++) {
            for (long position : events.erasedBy(offset, at)) {
                if (position >= pair.copy.first() && position < pair.copy.end()) {
                    positions.add(position);
                }
            }
        }
        return positions;
    }

    private CompletableFuture<Boolean> erase(ArrayDeque<Long> unchecked, List<Long> due, ForcedRecovery recovery) {
        if (due.size() == Erasure.MAX_POSITIONS || (unchecked.isEmpty() && !due.isEmpty())) {
            return then(store(due), () -> erase(unchecked, new ArrayList<>(), recovery));
        }
        if (unchecked.isEmpty()) {
            return completedFuture(true);
        }
        long position = unchecked.remove();
        return eventAt(pair.standby(), position)
                .thenCombine(
                        eventAt(pair.source(), position),
                        (own, theirs) -> own.isPresent()
                                && own.get().kind() == StoredEvent.Kind.ORDINARY
                                && isCommon(own.get(), theirs, recovery))
                .thenCompose(isDue -> {
                    if (isDue) {
                        due.add(position);
                    }
                    return erase(unchecked, due, recovery);
                });
    }

    /** Where the source no longer shows the event, only its recovery's cut tells. */
    private static boolean isCommon(StoredEvent own, Optional<StoredEvent> theirs, ForcedRecovery recovery) {
        return theirs.map(event -> event.event().id().equals(own.event().id())).orElse(own.position() < recovery.cut());
    }

    private CompletableFuture<Optional<StoredEvent>> eventAt(Cluster cluster, long position) {
        return cluster.read(pair.name, position, 1, 0)
                .thenApply(page -> page.events().toEvents(page.firstPosition()).stream()
                        .filter(event -> event.position() == position)
                        .findFirst());
    }

    private CompletableFuture<Boolean> store(List<Long> positions) {
        RandomGenerator random = pair.context.driver().random();
        long wallMillis = pair.context.wallMillis();
        EventBlock erasure = EventBlock.erasing(Erasure.of(
                new UUID(random.nextLong(), random.nextLong()),
                positions.stream()
                        .mapToLong(Long::longValue)
                        .distinct()
                        .sorted()
                        .toArray()));
        erasure.stamp(wallMillis, 0);
        return pair.copy.store(pair.standby(), erasure, new ImportedBirths(0, List.of(wallMillis)), wallMillis);
    }
}
