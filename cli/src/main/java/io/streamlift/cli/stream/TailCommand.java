package io.streamlift.cli.stream;

import io.streamlift.cli.session.Output;
import io.streamlift.cli.session.Session;
import io.streamlift.cli.session.Target;
import io.streamlift.client.BlockingClient;
import io.streamlift.client.Checkpoint;
import io.streamlift.client.EventCursor;
import io.streamlift.client.StreamliftClient;
import io.streamlift.protocol.stream.StoredEvent;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "tail",
        header = "Print a stream's events as they are committed.",
        description = "Each event comes once and in order, whichever nodes fail and wherever the stream moves.")
public final class TailCommand implements Callable<Integer> {
    @Parameters(paramLabel = "STREAM")
    String stream;

    @Option(
            names = "--from",
            converter = PositionConverter.class,
            paramLabel = "POSITION",
            description = "Begin in history. Default: only new events.")
    long from = StreamliftClient.END;

    @Option(
            names = "--from-time",
            converter = TimeConverter.class,
            paramLabel = "TIME",
            description = "Begin at a time instead, " + TimeConverter.FORMS + ".")
    @Nullable
    Instant fromTime;

    @Option(names = "--limit", paramLabel = "N", description = "Stop after this many. Default: never.")
    long limit = Long.MAX_VALUE;

    @Option(
            names = "--checkpoint",
            paramLabel = "FILE",
            description = "Note in this file what has been printed, and go on from there if the file exists."
                    + " It fails as lost if a recovery or a restore has taken the last event that was printed.")
    @Nullable
    Path checkpoint;

    @Mixin
    Target target;

    @Mixin
    Output output;

    @Override
    public Integer call() throws InterruptedException {
        if (from != StreamliftClient.END && fromTime != null) {
            throw new IllegalArgumentException("give --from or --from-time, not both");
        }
        Optional<CheckpointFile> file = Optional.ofNullable(checkpoint).map(CheckpointFile::new);
        Checkpoint stored = file.flatMap(CheckpointFile::read).orElse(null);
        try (Session session = target.connect();
                EventCursor cursor = subscribe(session.client().blocking(), stored)) {
            long next = stored == null ? cursor.startPosition() : stored.nextPosition();
            // By the next run, the end or a time may be another place, and a position may be in another history.
            if (cursor.startPosition() == next) {
                file.ifPresent(each -> each.write(cursor.checkpoint()));
            }
            for (long left = limit; left > 0; ) {
                List<StoredEvent> events = cursor.poll(Duration.ofMinutes(1));
                if (!events.isEmpty()) {
                    if (events.getFirst().position() > next) {
                        output.warn("Events " + next + " to "
                                + (events.getFirst().position() - 1) + " were deleted before they could be shown.");
                    }
                    next = events.getLast().position() + 1;
                }
                List<StoredEvent> shown = events.stream().limit(left).toList();
                EventView.print(shown, output);
                output.requireOpen();
                if (!shown.isEmpty()) {
                    file.ifPresent(each -> each.write(cursor.checkpointAfter(shown.getLast())));
                }
                left -= events.size();
            }
        }
        return 0;
    }

    private EventCursor subscribe(BlockingClient client, @Nullable Checkpoint stored) {
        if (stored != null) {
            return client.resume(stream, stored);
        }
        return fromTime == null ? client.subscribe(stream, from) : client.subscribe(stream, fromTime);
    }
}
