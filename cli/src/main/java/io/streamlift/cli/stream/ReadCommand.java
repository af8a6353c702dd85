package io.streamlift.cli.stream;

import io.streamlift.cli.session.Output;
import io.streamlift.cli.session.Session;
import io.streamlift.cli.session.Target;
import io.streamlift.client.BlockingClient;
import io.streamlift.client.StreamliftClient;
import io.streamlift.protocol.stream.StoredEvent;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "read",
        header = "Print a stream's events, one a line.",
        description =
                "They have no gap: if the next are deleted meanwhile, it stops and exits 1. With --json it gives the exact bytes of data and metadata.",
        footer = {"%nThe last ten:", "  streamlift read chat/1 --backward --limit 10 --dir /tmp/c"})
public final class ReadCommand implements Runnable {
    private static final int PAGE_EVENTS = 1000;

    @Parameters(paramLabel = "STREAM")
    String stream;

    @Option(
            names = "--from",
            converter = PositionConverter.class,
            paramLabel = "POSITION",
            description = "Default: 0, or the end when reading backward.")
    @Nullable
    Long from;

    @Option(
            names = "--from-time",
            converter = TimeConverter.class,
            paramLabel = "TIME",
            description = "Begin at a time instead, " + TimeConverter.FORMS + ".")
    @Nullable
    Instant fromTime;

    @Option(names = "--limit", paramLabel = "N", description = "Default: all of them.")
    long limit = Long.MAX_VALUE;

    // Reaches the latest events without reading the rest. Off, because a stream's own order is oldest first. Turn it
    // on to see its end. Nothing was measured, and it has no journal entry.
    @Option(names = "--backward", description = "Newest first.")
    boolean backward;

    @Mixin
    Target target;

    @Mixin
    Output output;

    @Override
    public void run() {
        if (from != null && fromTime != null) {
            throw new IllegalArgumentException("give --from or --from-time, not both");
        }
        try (Session session = target.connect()) {
            BlockingClient client = session.client().blocking();
            long next = Objects.requireNonNullElse(from, backward ? StreamliftClient.END : 0);
            if (fromTime != null) {
                next = backward
                        ? client.positionAt(stream, fromTime.plusNanos(1)) - 1
                        : client.positionAt(stream, fromTime);
                if (next < 0) {
                    // Only to fail if there is no such stream.
                    var _ = client.read(stream, 0, 1);
                    return;
                }
            }
            long left = limit;
            do {
                int count = Math.clamp(left, 0, PAGE_EVENTS);
                List<StoredEvent> page =
                        backward ? client.readBackward(stream, next, count) : client.read(stream, next, count);
                if (page.isEmpty()) {
                    return;
                }
                if (left < limit && page.getFirst().position() != next) {
                    throw new IllegalStateException("the event at position " + next
                            + " was deleted during the read, which ends here; the next that is kept is at "
                            + page.getFirst().position());
                }
                EventView.print(page, output);
                output.requireOpen();
                left -= page.size();
                next = page.getLast().position() + (backward ? -1 : 1);
            } while (left > 0 && next >= 0);
        }
    }
}
