package io.streamlift.backup;

import io.streamlift.backup.format.BackupClocks;
import io.streamlift.backup.format.Birth;
import io.streamlift.backup.run.Pacer;
import io.streamlift.backup.run.Progress;
import io.streamlift.client.StreamPage;
import io.streamlift.client.StreamliftClient;
import io.streamlift.client.StreamliftException;
import io.streamlift.protocol.client.ErrorCode;
import io.streamlift.protocol.client.Response;
import io.streamlift.protocol.cluster.StandbyNote;
import io.streamlift.protocol.cluster.StreamMode;
import io.streamlift.protocol.stream.ImportedBirths;
import io.streamlift.protocol.stream.StoredEvent;
import io.streamlift.protocol.stream.StreamName;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Hands over the events of streams, in name order. A stream counts as done only if it was read to its end with no gap, in one history.
 * What has been handed over cannot be taken back, so any other is named.
 */
public final class Export {
    /** So many streams are asked for their ends ahead of their turn, and the short ones for their events too. */
    private static final int STREAMS_AHEAD = 128;

    private static final int SHORT_STREAM_BYTES = 64 << 10;
    private static final int MAX_ATTEMPTS = 100;

    /** Is given each event on the caller's thread. */
    public interface Taker {
        /** Also takes when the event was measured to have been stored, or 0 if an import can tell that from the times. */
        void accept(String stream, StoredEvent event, long storedMillis);
    }

    /** A stream, and its first page if that was read ahead. */
    private record Opened(
            String name,
            StreamSource stream,
            Response.Surveyed state,
            RestoredBirths births,
            PageCursor cursor,
            Optional<Response.Page> first) {}

    private final Function<String, StreamSource> streams;
    private final Progress progress;
    private final LongSupplier timeOfDay;
    private final Taker taker;

    Export(Function<String, StreamSource> streams, Progress progress, LongSupplier timeOfDay, Taker taker) {
        this.timeOfDay = timeOfDay;
        this.streams = streams;
        this.progress = progress;
        this.taker = taker;
    }

    public static void run(StreamliftClient client, String prefix, Pacer pacer, Progress progress, Taker taker) {
        long clusterMillis = Backup.clusterMillis(client);
        BackupClocks.of(System.currentTimeMillis(), clusterMillis).warning().ifPresent(progress::note);
        new Export(
                        name -> new PacedStream(client.waitingForRoom(), StreamName.of(name), pacer),
                        progress,
                        Backup.laterOf(System::currentTimeMillis, clusterMillis),
                        taker)
                .run(client.blocking()
                        .list(prefix)
                        .map(StreamPage.Entry::name)
                        .filter(name -> Listing.isOfApplications(StreamName.of(name))));
    }

    void run(Stream<String> names) {
        names.gather(Gatherers.mapConcurrent(STREAMS_AHEAD, this::open))
                .flatMap(Optional::stream)
                .forEach(opened -> write(opened, 1));
    }

    private Optional<Opened> open(String name) {
        StreamSource stream = streams.apply(name);
        try {
            long askedMillis = timeOfDay.getAsLong();
            Response.Surveyed state = stream.survey();
            long nowMillis = timeOfDay.getAsLong();
            PageCursor cursor = new PageCursor(stream, state, state.firstPosition());
            return Optional.of(new Opened(
                    name,
                    stream,
                    state,
                    new RestoredBirths(Birth.of(state.ages(), askedMillis, nowMillis), nowMillis),
                    cursor,
                    state.bytes() <= SHORT_STREAM_BYTES ? cursor.next() : Optional.empty()));
        } catch (StreamliftException e) {
            fail(name, e, false);
            return Optional.empty();
        }
    }

    private void write(Opened opened, int attempt) {
        PageCursor cursor = opened.cursor;
        Lines lines = new Lines(opened);
        try {
            var page = opened.first.or(cursor::next);
            while (page.isPresent() && lines.handOver(page.get())) {
                page = cursor.next();
            }
            long written = lines.end;
            boolean isAtEnd = lines.hasMetLaterErasure
                    ? written >= opened.state.nextPosition()
                    : cursor.isAtEnd() && (written < 0 || written == cursor.position());
            if (written < 0 && !isAtEnd && attempt < MAX_ATTEMPTS) {
                open(opened.name).ifPresent(again -> write(again, attempt + 1));
            } else if (!isAtEnd) {
                progress.streamFailed(
                        opened.name,
                        "its events from position " + Math.max(written, opened.state.firstPosition())
                                + " on were deleted, expired or lost while it was exported, so its export ends there");
            } else if (!cursor.wasAtomic()
                    && opened.stream.survey().record().recovery().epoch()
                            != opened.state.record().recovery().epoch()) {
                progress.streamFailed(
                        opened.name,
                        "it was recovered by force while it was exported, so its export may join two histories");
            } else {
                progress.streamEnded(opened.name, shortfallOf(opened.state));
            }
        } catch (StreamliftException e) {
            fail(opened.name, e, lines.end >= 0);
        }
    }

    /** An export has no records, so an import would take half a stream for the whole. */
    private static String shortfallOf(Response.Surveyed state) {
        return switch (state.record().recovery().modeAt(state.nextPosition())) {
            case StreamMode.Restoring restoring -> restoring.describeAt(state.nextPosition());
            case StreamMode.Standby _ ->
                StandbyNote.isInGap(state.record().recovery(), state.firstPosition(), state.nextPosition())
                        ? StandbyNote.IN_GAP
                        : "";
            case StreamMode.Open _, StreamMode.AwaitingReset _ -> "";
        };
    }

    /** What has been handed over of one stream. */
    private final class Lines {
        private final Opened opened;
        private @Nullable ImportedErasures erasures;
        private long latestMillis;

        /** The position after the last, or -1. */
        long end = -1;

        /** An export that a limit has overtaken reads on. It ends before the erasure of an event that it has handed over whole. */
        boolean hasMetLaterErasure;

        Lines(Opened opened) {
            this.opened = opened;
        }

        /** Says whether more may follow, which it may not after a gap. */
        boolean handOver(Response.Page page) {
            if (end >= 0 && page.firstPosition() != end) {
                return false;
            }
            erasures = erasures == null ? new ImportedErasures(page.firstPosition()) : erasures;
            ImportedBirths measured = opened.births.next(page.firstPosition(), page.events());
            int count = 0;
            for (StoredEvent event : page.events().toEvents(page.firstPosition())) {
                hasMetLaterErasure = erasures.wholeLineErasedBy(event).isPresent();
                if (hasMetLaterErasure) {
                    break;
                }
                if (event.kind() != StoredEvent.Kind.ORDINARY) {
                    erasures.add(event.position(), event);
                }
                latestMillis = Math.max(latestMillis, event.timeMillis());
                long birth =
                        measured.isEmpty() ? latestMillis : measured.millis().get(count);
                taker.accept(opened.name, event, Math.abs(birth - latestMillis) > Birth.TOLERANCE_MILLIS ? birth : 0);
                count++;
            }
            progress.copied(page.events().slice(0, count));
            end = page.firstPosition() + count;
            return !hasMetLaterErasure;
        }
    }

    /** A stream that has been deleted for good since it was listed has nothing to export. */
    private void fail(String name, StreamliftException cause, boolean begun) {
        if (begun || cause.code() != ErrorCode.DELETED) {
            progress.streamFailed(name, cause.getMessage());
        }
    }
}
