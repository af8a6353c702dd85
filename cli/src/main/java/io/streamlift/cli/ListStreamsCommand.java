package io.streamlift.cli;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.streamlift.protocol.cluster.NodeInfo;
import io.streamlift.protocol.cluster.StreamRecord;
import io.streamlift.protocol.registry.AdminRequest;
import io.streamlift.protocol.registry.ClusterStatus;
import io.streamlift.protocol.registry.RegistryReply;
import io.streamlift.protocol.registry.StreamCondition;
import io.streamlift.protocol.registry.StreamEntry;
import io.streamlift.protocol.stream.StreamName;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "list", header = "List the streams that need attention, one a line.")
final class ListStreamsCommand implements Runnable {
    private static final int PAGE_STREAMS = 1000;

    @Option(names = "--degraded", description = "A member is down or retired, but a majority is up.")
    boolean degraded;

    @Option(names = "--waiting", description = "They cannot serve until some node returns or is retired; says which.")
    boolean waiting;

    @Option(names = "--lost", description = "No majority can form again. See 'stream recover'.")
    boolean lost;

    @Option(names = "--moving", description = "They are being copied to sync nodes.")
    boolean moving;

    @Option(names = "--limit", paramLabel = "N", description = "Stop after this many. Default: all of them.")
    long limit = Long.MAX_VALUE;

    @Mixin
    Target target;

    @Mixin
    Output output;

    @JsonInclude(JsonInclude.Include.NON_EMPTY)
    record Line(
            String stream,
            String condition,
            int epoch,
            List<String> quorum,
            List<String> next,
            List<String> waitsFor) {}

    @Override
    public void run() {
        if (!(degraded || waiting || lost || moving)) {
            throw new IllegalArgumentException("choose at least one of --degraded, --waiting, --lost and --moving");
        }
        try (Session session = target.connect()) {
            ClusterStatus status = session.status();
            if (lost) {
                pages(session, StreamCondition.LOST, page -> page.forEach(s -> print(status, s, "lost", List.of())));
            }
            if (waiting) {
                pages(session, StreamCondition.WAITING, page -> printWaiting(session, status, page));
                // The registry sees only who is up. A majority that is up but unproven waits as well.
                if (status.nodes().stream()
                        .anyMatch(node -> node.info().state() == NodeInfo.State.UP && !node.proven())) {
                    pages(session, StreamCondition.DEGRADED, page -> printWaiting(session, status, page));
                }
            }
            if (degraded) {
                pages(
                        session,
                        StreamCondition.DEGRADED,
                        page -> page.forEach(s -> print(status, s, "degraded", List.of())));
            }
            if (moving) {
                pages(
                        session,
                        StreamCondition.MOVING,
                        page -> page.forEach(s -> print(status, s, "moving", List.of())));
            }
        }
    }

    private void pages(Session session, StreamCondition condition, Consumer<List<StreamEntry>> action) {
        StreamName after = null;
        do {
            var page = session.ask(
                    new AdminRequest.ListStreams(condition, after, PAGE_STREAMS), RegistryReply.Streams.class);
            action.accept(page.streams());
            after = page.resumeAfter();
        } while (after != null && limit > 0 && !output.isClosed());
    }

    private void printWaiting(Session session, ClusterStatus status, List<StreamEntry> page) {
        List<CompletableFuture<List<Replica>>> inspections = page.stream()
                .map(stream -> Replica.inspectAll(session, status, stream))
                .toList();
        for (int i = 0; i < page.size(); i++) {
            List<Replica> replicas = inspections.get(i).join();
            if (replicas.stream().filter(Replica::votes).count()
                    > page.get(i).record().factor() / 2) {
                continue;
            }
            Set<String> awaited = new TreeSet<>();
            for (Replica replica : replicas) {
                if (replica.waitsFor() != null) {
                    awaited.addAll(replica.waitsFor());
                } else if (!replica.state().equals("retired") && !replica.role().equals("sync")) {
                    awaited.add(replica.node());
                }
            }
            print(status, page.get(i), "waiting", List.copyOf(awaited));
        }
    }

    private void print(ClusterStatus status, StreamEntry stream, String condition, List<String> waitsFor) {
        if (limit-- <= 0) {
            return;
        }
        StreamRecord record = stream.record();
        List<String> quorum = Replica.names(status, record.quorum());
        List<String> next = Replica.names(status, record.next());
        output.print(
                new Line(stream.stream().toString(), condition, record.epoch(), quorum, next, waitsFor),
                stream.stream() + "  " + condition + "  on " + String.join(",", quorum)
                        + (next.isEmpty() ? "" : "  moving to " + String.join(",", next))
                        + (waitsFor.isEmpty() ? "" : "  waits for " + String.join(",", waitsFor)));
    }
}
