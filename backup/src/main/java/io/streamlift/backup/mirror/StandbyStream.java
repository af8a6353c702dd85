package io.streamlift.backup.mirror;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.streamlift.client.core.RetentionChange;
import io.streamlift.protocol.client.LastEvent;
import io.streamlift.protocol.client.Response;
import io.streamlift.protocol.cluster.ForcedRecovery;
import io.streamlift.protocol.cluster.NodeList;
import io.streamlift.protocol.cluster.Retention;
import io.streamlift.protocol.cluster.StandbyNote;
import io.streamlift.protocol.cluster.StreamRecord;
import io.streamlift.protocol.registry.NewStream;
import io.streamlift.protocol.stream.EventBlock;
import io.streamlift.protocol.stream.ImportedBirths;
import io.streamlift.protocol.stream.StreamName;
import java.util.Collections;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * What the mirror knows of one stream of the standby, and the changes that it makes there. Each is conditional on all that is known, and
 * says whether it was made. If not, nothing {@link #isKnown} until the next {@link #look}.
 */
final class StandbyStream {
    private static final int STAND_INS_AT_ONCE = 10_000;

    private final StreamName name;
    private final int listedEpoch;
    private StreamRecord record = StreamRecord.NONE;
    private long first;
    private long end;
    private @Nullable LastEvent last;
    private boolean known;

    /** The registry has shown {@code listedEpoch}, which the leader may not have heard of. */
    StandbyStream(StreamName name, int listedEpoch) {
        this.name = name;
        this.listedEpoch = listedEpoch;
    }

    boolean isKnown() {
        return known;
    }

    StreamRecord record() {
        return record;
    }

    Retention retention() {
        return record.retention();
    }

    /** No event below this is shown. */
    long first() {
        return Math.max(first, record.firstKept(end));
    }

    long end() {
        return end;
    }

    /** The event before the end, or null if the stream does not show that. */
    @Nullable
    LastEvent last() {
        return last;
    }

    CompletableFuture<Boolean> look(Cluster standby) {
        return standby.survey(name, Math.max(listedEpoch, record.epoch())).thenCompose(state -> {
            record = state.record();
            first = state.firstPosition();
            end = state.nextPosition();
            last = null;
            if (state.firstPosition() == end) {
                return completedFuture(knownIf(true));
            }
            return standby.last(name).thenApply(event -> {
                last = event.map(LastEvent::of).orElse(null);
                return knownIf(event.isEmpty() || event.get().position() == end - 1);
            });
        });
    }

    CompletableFuture<Boolean> create(Creations creations, NewStream wanted) {
        return creations.create(wanted).thenApply(isNew -> {
            if (isNew) {
                ForcedRecovery recovery = wanted.recovery();
                record = new StreamRecord(
                        recovery.epoch(), NodeList.EMPTY, NodeList.EMPTY, wanted.retention(), recovery);
                end = wanted.retention().firstPosition();
            }
            return knownIf(isNew);
        });
    }

    CompletableFuture<Boolean> remember(Cluster standby, ForcedRecovery recovery) {
        int epoch = record.epoch();
        return standby.recordRestore(name, epoch, recovery).thenApply(next -> {
            record = next;
            return knownIf(next.epoch() == epoch + 1 && next.recovery().equals(recovery));
        });
    }

    StandbyNote note() {
        return StandbyNote.of(record.recovery());
    }

    /** Changes nothing but the note. */
    CompletableFuture<Boolean> note(Cluster standby, StandbyNote note) {
        return remember(standby, note.on(record.recovery()));
    }

    CompletableFuture<Boolean> change(Cluster standby, RetentionChange change) {
        return standby.change(name, record.epoch(), end, change).thenApply(made -> {
            made.ifPresent(this::take);
            return knownIf(made.filter(now -> now.nextPosition() == end).isPresent());
        });
    }

    CompletableFuture<Boolean> store(Cluster standby, EventBlock events, ImportedBirths births, long wallMillis) {
        return standby.store(name, record.epoch(), end, events, births, wallMillis)
                .thenApply(stored -> {
                    if (stored) {
                        end += events.count();
                        EventBlock lastEvent = events.slice(events.count() - 1, events.count());
                        last = lastEvent.isExpiredStandIn(0) ? null : LastEvent.of(lastEvent);
                    }
                    return knownIf(stored);
                });
    }

    /**
     * Ends the record's reliance on its skip. The leader records one that has come into force with any change of retention. That also shuts
     * out a late import, so one that has not can then be dropped.
     */
    CompletableFuture<Boolean> settleSkip(Cluster standby) {
        if (!StandbyRecords.restsOnSkip(record, end)) {
            return completedFuture(true);
        }
        return change(standby, new RetentionChange(0, null, false))
                .thenCompose(isMade -> isMade && StandbyRecords.restsOnSkip(record, end)
                        ? dropSkip(standby)
                        : completedFuture(isMade));
    }

    private CompletableFuture<Boolean> dropSkip(Cluster standby) {
        return record.firstKept(end) > retention().firstKept(end)
                ? completedFuture(knownIf(false))
                : note(standby, new StandbyNote.None());
    }

    /** Fills some of the positions below that one, whose events the source no longer has. The stream's age limit must hide them. */
    CompletableFuture<Boolean> storeStandIns(Cluster standby, long toExclusive, long wallMillis) {
        int count = (int) Math.min(STAND_INS_AT_ONCE, toExclusive - end);
        EventBlock one = EventBlock.expiredStandIn();
        var births = new ImportedBirths(0, Collections.nCopies(count, one.timeMillis(0)));
        return store(standby, EventBlock.concat(Collections.nCopies(count, one)), births, wallMillis);
    }

    private void take(Response.Retained now) {
        record = now.record();
        first = now.firstPosition();
        last = now.firstPosition() < end ? last : null;
    }

    private boolean knownIf(boolean holds) {
        known = holds;
        return holds;
    }
}
