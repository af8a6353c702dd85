package io.streamlift.cli.feed;

import com.fasterxml.jackson.annotation.JsonUnwrapped;
import io.streamlift.cli.session.Output;
import io.streamlift.cli.session.Session;
import io.streamlift.cli.session.Target;
import io.streamlift.cli.session.Usage;
import io.streamlift.cli.stream.EventView;
import io.streamlift.client.BlockingClient;
import io.streamlift.feed.FeedGroup;
import io.streamlift.feed.FeedWorker;
import io.streamlift.feed.core.Driver;
import io.streamlift.feed.item.FeedItem;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "follow",
        header = "Print the events of all streams as they are committed, as a worker of a group.",
        description =
                "Each event comes at least once, and each stream's first deliveries are in order. The command goes on where"
                        + " the group left off, and shares the streams with the group's other workers.")
final class FollowCommand implements Runnable {
    enum From {
        START,
        END
    }

    record EventLine(
            String kind, String stream, @JsonUnwrapped EventView event) {}

    record NewsLine(String kind, @JsonUnwrapped FeedItem item) {}

    @Option(names = "--group", required = true, paramLabel = "NAME", description = "It is made if it does not exist.")
    String group;

    @Option(
            names = "--prefix",
            paramLabel = "PREFIX",
            description = "Only the streams whose names begin so. Default: all.")
    String prefix = "";

    @Option(
            names = "--from",
            paramLabel = "start|end",
            description =
                    "Whether a new group begins with the oldest news that the feed keeps, or with the next. Default: end.")
    From from = From.END;

    @Option(
            names = "--limit",
            paramLabel = "N",
            description = "Stop after the batch that brings the events to this many. Default: never.")
    long limit = Long.MAX_VALUE;

    @Mixin
    Target target;

    @Mixin
    Output output;

    private final CompletableFuture<Boolean> enough = new CompletableFuture<>();
    private final CompletableFuture<Boolean> beyondLimit = new CompletableFuture<>();
    private long printed;

    @Override
    public void run() {
        Usage.require(limit >= 1, "--limit must be at least 1");
        try (Session session = target.connect()) {
            FeedGroup named = FeedGroup.of(session.client(), group).prefix(prefix);
            try (FeedWorker worker = (from == From.START ? named.fromStart() : named).startAsync(this::handle)) {
                output.warn("Following as a worker of '" + group + "'.");
                // Otherwise an interrupted command would keep its partitions for ten seconds more.
                Thread hook = new Thread(worker::close);
                Runtime.getRuntime().addShutdownHook(hook);
                BlockingClient.await(CompletableFuture.anyOf(enough, worker.ended()));
                worker.stop();
                beyondLimit.cancel(false);
            }
        }
    }

    /** What comes after the limit is never handled, and so is left to the group's next worker. */
    private CompletableFuture<?> handle(FeedItem item) {
        if (printed >= limit) {
            return beyondLimit;
        }
        print(item);
        output.requireOpen();
        if (printed >= limit) {
            // A moment later, so that the last item counts as handled first.
            enough.completeOnTimeout(true, Driver.TICK_MILLIS, TimeUnit.MILLISECONDS);
        }
        return CompletableFuture.completedFuture(item);
    }

    private void print(FeedItem item) {
        switch (item) {
            case FeedItem.Events(String stream, var events) -> {
                printed += events.size();
                output.printEach(
                        events,
                        event -> new EventLine("event", stream, EventView.of(event)),
                        event -> stream + "  " + EventView.line(event));
            }
            case FeedItem.Skipped(String stream, long first, long end) ->
                print(
                        "skipped",
                        item,
                        stream + ": events " + first + " to " + (end - 1) + " had gone before they could be read");
            case FeedItem.Truncated(String stream, long firstKept) ->
                print("truncated", item, stream + ": the events before " + firstKept + " have been deleted");
            case FeedItem.Deleted(String stream) -> print("deleted", item, stream + " has been deleted for good");
            case FeedItem.Recovered(String stream, int _, long cut) ->
                print(
                        "recovered",
                        item,
                        stream + " has been recovered or restored, so its events from " + cut + " on come again");
            case FeedItem.FellBehind(int partition) ->
                print(
                        "fell_behind",
                        item,
                        "The group was further behind than the feed keeps, and has missed news in partition "
                                + partition);
            case FeedItem.Vouched _ ->
                print(
                        "vouched",
                        item,
                        "An operator has run `cluster vouch`. If that was false, streams may have gone on without some events");
        }
    }

    private void print(String kind, FeedItem item, String text) {
        output.print(new NewsLine(kind, item), text);
    }
}
