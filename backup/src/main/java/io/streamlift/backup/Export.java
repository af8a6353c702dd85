package io.streamlift.backup;

import io.streamlift.backup.format.Birth;
import io.streamlift.backup.run.Pacer;
import io.streamlift.backup.run.Progress;
import io.streamlift.client.StreamPage;
import io.streamlift.client.StreamliftClient;
import io.streamlift.client.StreamliftException;
import io.streamlift.protocol.client.ErrorCode;
import io.streamlift.protocol.client.Response;
import io.streamlift.protocol.cluster.StreamMode;
import io.streamlift.protocol.stream.ImportedBirths;
import io.streamlift.protocol.stream.StoredEvent;
import io.streamlift.protocol.stream.StreamName;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.stream.Gatherers;
import java.util.stream.Stream;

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
        new Export(
                        name -> new PacedStream(client.waitingForRoom(), StreamName.of(name), pacer),
                        progress,
                        Backup.laterOf(System::currentTimeMillis, Backup.clusterMillis(client)),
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
        long written = -1;
        long latestMillis = 0;
        try {
            for (var page = opened.first.or(cursor::next);
                    page.isPresent() && (written < 0 || page.get().firstPosition() == written);
                    page = cursor.next()) {
                latestMillis = handOver(opened, page.get(), latestMillis);
                progress.copied(page.get().events());
                written = cursor.position();
            }
            if (written < 0 && !cursor.isAtEnd() && attempt < MAX_ATTEMPTS) {
                open(opened.name).ifPresent(again -> write(again, attempt + 1));
            } else if (!cursor.isAtEnd() || (written >= 0 && written != cursor.position())) {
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
            fail(opened.name, e, written >= 0);
        }
    }

    /** An export has no records, so an import would take half a stream for the whole. */
    private static String shortfallOf(Response.Surveyed state) {
        return switch (state.record().recovery().modeAt(state.nextPosition())) {
            case StreamMode.Restoring restoring -> restoring.describeAt(state.nextPosition());
            case StreamMode.Open _, StreamMode.AwaitingReset _, StreamMode.Standby _ -> "";
        };
    }

    /** Is given the latest time in the stream before the page, and returns that after it. */
    private long handOver(Opened opened, Response.Page page, long latestMillis) {
        ImportedBirths measured = opened.births.next(page.firstPosition(), page.events());
        List<StoredEvent> events = page.events().toEvents(page.firstPosition());
        long latest = latestMillis;
        for (int i = 0; i < events.size(); i++) {
            latest = Math.max(latest, events.get(i).timeMillis());
            long birth = measured.isEmpty() ? latest : measured.millis().get(i);
            taker.accept(opened.name, events.get(i), Math.abs(birth - latest) > Birth.TOLERANCE_MILLIS ? birth : 0);
        }
        return latest;
    }

    /** A stream that has been deleted for good since it was listed has nothing to export. */
    private void fail(String name, StreamliftException cause, boolean begun) {
        if (begun || cause.code() != ErrorCode.DELETED) {
            progress.streamFailed(name, cause.getMessage());
        }
    }
}
