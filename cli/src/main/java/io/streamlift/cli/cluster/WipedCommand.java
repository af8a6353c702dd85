package io.streamlift.cli.cluster;

import io.streamlift.cli.session.Durations;
import io.streamlift.cli.session.Output;
import io.streamlift.cli.session.Session;
import io.streamlift.cli.session.Target;
import io.streamlift.client.BlockingClient;
import io.streamlift.client.StreamliftClient;
import io.streamlift.client.StreamliftException;
import io.streamlift.protocol.client.ErrorCode;
import io.streamlift.protocol.client.Response;
import io.streamlift.protocol.cluster.NodeInfo;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "wiped",
        header = "Show up to when erased, truncated and deleted events have left the nodes' files.",
        description = "Each node wipes its files by itself, within its --wipe-within. Retired nodes are left out.",
        exitCodeListHeading = "%nExit codes:%n",
        exitCodeList = {
            "0:every node is on time or, with --now, has finished",
            "1:some node is late, does not answer, or keeps files that only you may delete"
        },
        footer = {"%nExample:", "  streamlift cluster wiped --now --dir /tmp/c"})
final class WipedCommand implements Callable<Integer> {
    private static final Duration PATIENCE = Duration.ofSeconds(3);
    private static final Duration PAUSE = Duration.ofSeconds(1);

    /** {@code wipedBefore} is null unless it holds for every file of every node. */
    record Report(@Nullable String wipedBefore, List<NodeReport> nodes) {}

    record NodeReport(
            String name,
            @Nullable String wipedBefore,
            @Nullable Long withinSeconds,
            boolean late,
            String note,
            List<String> unwiped) {}

    /** {@code wipedBefore} goes by this machine's clock, so the nodes' clocks need not agree with it. */
    private record Answer(
            NodeInfo node,
            @Nullable Instant wipedBefore,
            @Nullable Long withinMillis,
            boolean late,
            String note,
            List<String> unwiped) {}

    // Ends in minutes what would take up to --wipe-within. Off, because a wipe reads every index and rewrites files.
    // Turn it on when an erasure is urgent. See journal/erasing.md for what a wipe takes.
    @Option(names = "--now", description = "Have every node wipe its files now, and wait until all have.")
    boolean now;

    @Option(names = "--wait", paramLabel = "TIME", description = "How long --now waits. Default: ${DEFAULT-VALUE}.")
    String wait = "1h";

    @Mixin
    Target target;

    @Mixin
    Output output;

    @Override
    public Integer call() throws InterruptedException {
        long waitMillis = Durations.millis("--wait", wait);
        try (Session session = target.connect()) {
            StreamliftClient client = session.client().withDeadline(PATIENCE);
            long begunNanos = System.nanoTime();
            // So that a wipe which the first question begins is younger than this command, though later questions take
            // longer to arrive.
            Thread.sleep(now ? PAUSE : Duration.ZERO);
            List<Answer> answers = askAll(client, begunNanos);
            for (String told = ""; now && isAnyLate(answers) && millisSince(begunNanos) < waitMillis; ) {
                String waiting = answers.stream()
                        .filter(Answer::late)
                        .map(answer -> answer.node().name() + ": "
                                + (answer.note().isEmpty() ? "about to begin" : answer.note()))
                        .collect(Collectors.joining("; "));
                if (!waiting.equals(told)) {
                    output.warn("Waiting for " + waiting);
                    told = waiting;
                }
                Thread.sleep(PAUSE);
                answers = askAll(client, begunNanos);
            }
            print(answers);
            return (isAnyLate(answers) || !unwipedIn(answers).isEmpty()) ? 1 : 0;
        }
    }

    private List<Answer> askAll(StreamliftClient client, long begunNanos) {
        Instant asked = Instant.now();
        long maxAgeMillis = now ? millisSince(begunNanos) : Response.Wiped.NEVER;
        List<CompletableFuture<Answer>> answers = BlockingClient.await(client.view()).nodes().stream()
                .filter(node -> node.state() != NodeInfo.State.RETIRED)
                .map(node -> client.askWiped(node.id(), maxAgeMillis)
                        .handle((wiped, failure) -> failure == null
                                ? answerOf(node, wiped, asked, maxAgeMillis)
                                : new Answer(node, null, null, true, problemOf(failure), List.of())))
                .toList();
        return answers.stream().map(BlockingClient::await).toList();
    }

    private static Answer answerOf(NodeInfo node, Response.Wiped wiped, Instant asked, long maxAgeMillis) {
        boolean never = wiped.ageMillis() == Response.Wiped.NEVER;
        return new Answer(
                node,
                never ? null : asked.minusMillis(wiped.ageMillis()),
                wiped.withinMillis(),
                wiped.ageMillis() > Math.min(maxAgeMillis, wiped.withinMillis()),
                never && wiped.progress().isEmpty() ? "it has yet to make its first wipe" : wiped.progress(),
                unwipedOf(wiped));
    }

    private static List<String> unwipedOf(Response.Wiped wiped) {
        List<String> places = new ArrayList<>();
        if (wiped.savedCopies() > 0) {
            places.add("saved-copies/");
        }
        if (wiped.setAside() > 0) {
            places.add("set-aside-*/");
        }
        return places;
    }

    private static String problemOf(Throwable failure) {
        if (failure.getCause() instanceof StreamliftException refusal && refusal.code() == ErrorCode.DENIED) {
            throw refusal;
        }
        return "it does not answer, or runs an earlier release";
    }

    private void print(List<Answer> answers) {
        Instant earliest = answers.stream().anyMatch(answer -> answer.wipedBefore() == null)
                ? null
                : answers.stream()
                        .map(Answer::wipedBefore)
                        .min(Comparator.naturalOrder())
                        .orElse(null);
        String unwiped = unwipedIn(answers);
        List<NodeReport> nodes = answers.stream()
                .map(answer -> new NodeReport(
                        answer.node().name(),
                        textOf(answer.wipedBefore()),
                        answer.withinMillis() == null ? null : answer.withinMillis() / 1000,
                        answer.late(),
                        answer.note(),
                        answer.unwiped()))
                .toList();
        output.print(
                new Report(unwiped.isEmpty() ? textOf(earliest) : null, nodes),
                Output.table(
                                "NAME,WIPED BEFORE,WITHIN,STATE,NOTE",
                                nodes,
                                node -> List.of(
                                        node.name(),
                                        Objects.toString(node.wipedBefore(), "-"),
                                        node.withinSeconds() == null ? "-" : Output.duration(node.withinSeconds()),
                                        node.late() ? "late" : "on time",
                                        node.note()))
                        + (earliest == null
                                ? "\n\nNo time holds for the whole cluster until every node has one."
                                : "\n\nAll that was erased, truncated or deleted before " + textOf(earliest)
                                        + " has left every node's own files.")
                        + (unwiped.isEmpty()
                                ? ""
                                : "\nIt may still be in " + unwiped
                                        + ". No wipe touches those, so delete them once you have no use for them."));
    }

    private static String unwipedIn(List<Answer> answers) {
        return answers.stream()
                .flatMap(answer -> answer.unwiped().stream()
                        .map(place -> place + " of " + answer.node().name()))
                .collect(Collectors.joining(", "));
    }

    private static @Nullable String textOf(@Nullable Instant time) {
        return time == null ? null : time.truncatedTo(ChronoUnit.MILLIS).toString();
    }

    private static boolean isAnyLate(List<Answer> answers) {
        return answers.stream().anyMatch(Answer::late);
    }

    private static long millisSince(long nanos) {
        return (System.nanoTime() - nanos) / 1_000_000;
    }
}
