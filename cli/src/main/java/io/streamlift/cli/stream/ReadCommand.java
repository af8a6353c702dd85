package io.streamlift.cli.stream;

import io.streamlift.cli.session.Output;
import io.streamlift.cli.session.Session;
import io.streamlift.cli.session.Target;
import io.streamlift.client.BlockingClient;
import io.streamlift.client.Kept;
import io.streamlift.client.ReadPage;
import io.streamlift.client.StreamliftClient;
import io.streamlift.gateway.NodeCalls;
import io.streamlift.protocol.client.Response;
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
            StreamliftClient client = session.client();
            if (fromTime == null) {
                print(client, Objects.requireNonNullElse(from, backward ? StreamliftClient.END : 0), List.of());
            } else {
                BlockingClient.await(client.eventAt(stream, fromTime, backward))
                        .ifPresent(first -> print(client, first.position(), List.of(first)));
            }
        }
    }

    /** {@code seen} has been read already, and is printed if everything has gone since. */
    private void print(StreamliftClient client, long start, List<StoredEvent> seen) {
        ReadPage first = read(client, start, limit);
        List<StoredEvent> page = first.events().isEmpty() ? seen : first.events();
        if (page.isEmpty()) {
            return;
        }
        // P1: the end that the stream had then is that of an append. A hot stream would never give an empty page.
        Response.Bounds bounds = first.bounds() == null ? askForBounds(client) : first.bounds();
        for (long left = limit; ; ) {
            EventView.print(page, output);
            output.requireOpen();
            long next = page.getLast().position() + (backward ? -1 : 1);
            left = Math.min(left - page.size(), backward ? next + 1 - bounds.firstKept() : bounds.end() - next);
            if (left <= 0) {
                return;
            }
            page = read(client, next, left).events();
            if (page.isEmpty() || page.getFirst().position() != next) {
                throw new IllegalStateException(
                        "the event at position " + next + " was deleted during the read, which ends here"
                                + (page.isEmpty()
                                        ? ""
                                        : "; the next that is kept is at "
                                                + page.getFirst().position()));
            }
        }
    }

    private Response.Bounds askForBounds(StreamliftClient client) {
        Kept kept = BlockingClient.await(client.retention(stream).get());
        return new Response.Bounds(kept.firstPosition(), kept.nextPosition());
    }

    /** One page of the node's, so that each has a deadline of its own on a narrow link or under a token's limit. */
    private ReadPage read(StreamliftClient client, long position, long left) {
        int count = Math.clamp(left, 0, PAGE_EVENTS);
        return BlockingClient.await(NodeCalls.readPage(client.withMaxReadBytes(1), stream, position, count, backward));
    }
}
