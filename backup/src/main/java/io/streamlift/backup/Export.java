package io.streamlift.backup;

import io.streamlift.backup.run.Pacer;
import io.streamlift.backup.run.Progress;
import io.streamlift.client.StreamPage;
import io.streamlift.client.StreamliftClient;
import io.streamlift.client.StreamliftException;
import io.streamlift.protocol.client.ErrorCode;
import io.streamlift.protocol.client.Response;
import io.streamlift.protocol.stream.StoredEvent;
import io.streamlift.protocol.stream.StreamName;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.Function;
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

    /** A stream, and its first page if that was read ahead. */
    private record Opened(
            String name,
            StreamSource stream,
            Response.Surveyed state,
            PageCursor cursor,
            Optional<Response.Page> first) {}

    private final Function<String, StreamSource> streams;
    private final Progress progress;
    private final BiConsumer<String, StoredEvent> taker;

    Export(Function<String, StreamSource> streams, Progress progress, BiConsumer<String, StoredEvent> taker) {
        this.streams = streams;
        this.progress = progress;
        this.taker = taker;
    }

    /** The taker is given each event with the name of its stream, on the caller's thread. */
    public static void run(
            StreamliftClient client,
            String prefix,
            Pacer pacer,
            Progress progress,
            BiConsumer<String, StoredEvent> taker) {
        new Export(name -> new PacedStream(client.waitingForRoom(), StreamName.of(name), pacer), progress, taker)
                .run(client.blocking().list(prefix).map(StreamPage.Entry::name));
    }

    void run(Stream<String> names) {
        names.gather(Gatherers.mapConcurrent(STREAMS_AHEAD, this::open))
                .flatMap(Optional::stream)
                .forEach(opened -> write(opened, 1));
    }

    private Optional<Opened> open(String name) {
        StreamSource stream = streams.apply(name);
        try {
            Response.Surveyed state = stream.survey();
            PageCursor cursor = new PageCursor(stream, state, state.firstPosition());
            return Optional.of(new Opened(
                    name,
                    stream,
                    state,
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
        try {
            for (var page = opened.first.or(cursor::next);
                    page.isPresent() && (written < 0 || page.get().firstPosition() == written);
                    page = cursor.next()) {
                page.get()
                        .events()
                        .toEvents(page.get().firstPosition())
                        .forEach(event -> taker.accept(opened.name, event));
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
                progress.streamDone();
            }
        } catch (StreamliftException e) {
            fail(opened.name, e, written >= 0);
        }
    }

    /** A stream that has been deleted for good since it was listed has nothing to export. */
    private void fail(String name, StreamliftException cause, boolean begun) {
        if (begun || cause.code() != ErrorCode.DELETED) {
            progress.streamFailed(name, cause.getMessage());
        }
    }
}
