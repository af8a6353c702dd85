package io.streamlift.cli.stream;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.streamlift.cli.session.Output;
import io.streamlift.cli.session.Session;
import io.streamlift.cli.session.Target;
import io.streamlift.protocol.cluster.StreamRecord;
import io.streamlift.protocol.registry.AdminRequest;
import io.streamlift.protocol.registry.ClusterStatus;
import io.streamlift.protocol.registry.RegistryReply;
import io.streamlift.protocol.registry.StreamCondition;
import io.streamlift.protocol.registry.StreamEntry;
import io.streamlift.protocol.stream.StreamName;
import io.streamlift.server.inspect.ReplicaReport;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "list",
        header = "List streams by prefix, or those that need attention, one a line.",
        description =
                "With no condition it lists every stream that you may read, except those that are deleted for good.")
final class ListStreamsCommand implements Runnable {
    private static final int PAGE_STREAMS = 1000;

    @Option(
            names = "--prefix",
            paramLabel = "TEXT",
            description = "Their names begin with this. Goes with no condition.")
    String prefix = "";

    // A filter, off so that the list is whole. Turn it on to find the streams that need a repair. The gain was not
    // measured. See journal/statuses.md.
    @Option(
            names = "--degraded",
            description = "A majority is up, but a member is down or retired, or they span too few zones.")
    boolean degraded;

    // A filter, off so that the list is whole. Turn it on to find the streams that an outage has stopped. The gain was
    // not measured. See journal/statuses.md.
    @Option(
            names = "--waiting",
            description = "They cannot serve until some node returns or is retired, or are unreachable; says which.")
    boolean waiting;

    // A filter, off so that the list is whole. Turn it on to find the streams behind a partition. The gain was not
    // measured. See journal/statuses.md.
    @Option(names = "--unreachable", description = "Their nodes are silent: dead, or on the far side of a partition.")
    boolean unreachable;

    // A filter, off so that the list is whole. Turn it on to find the streams that need a recovery. The gain was not
    // measured. See journal/statuses.md.
    @Option(names = "--lost", description = "No majority can form again. See 'stream recover'.")
    boolean lost;

    // A filter, off so that the list is whole. Turn it on to find the streams that a wave is copying. The gain was not
    // measured. It has no journal entry.
    @Option(names = "--moving", description = "They are being copied to sync nodes.")
    boolean moving;

    @Option(names = "--wave", paramLabel = "ID", description = "That wave has yet to move them; says why, for each.")
    @Nullable
    Long wave;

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
            List<String> waitsFor,
            String why) {}

    /** A stream, with what the registry and its nodes say of it. */
    private record Finding(StreamEntry stream, String why, List<ReplicaReport> replicas) {}

    @Override
    public void run() {
        if (!(degraded || waiting || unreachable || lost || moving || wave != null)) {
            listByPrefix();
            return;
        }
        if (!prefix.isEmpty()) {
            throw new IllegalArgumentException(
                    "--prefix cannot go with --degraded, --waiting, --unreachable, --lost, --moving or --wave");
        }
        try (Session session = target.connect()) {
            ClusterStatus status = session.status();
            if (lost) {
                each(session, status, in(StreamCondition.LOST), found -> print(status, found, "lost", List.of()));
            }
            if (waiting || unreachable) {
                each(session, status, in(StreamCondition.WAITING), found -> {
                    List<String> awaited =
                            ReplicaReport.awaited(status, found.stream().record(), found.replicas());
                    if (ReplicaReport.waits(status, found.stream().record(), found.replicas())) {
                        String condition = ReplicaReport.waitingOrUnreachable(
                                status, found.stream().record(), found.replicas());
                        if (waiting || condition.equals("unreachable")) {
                            print(status, found, condition, awaited);
                        }
                    }
                });
            }
            if (degraded) {
                each(
                        session,
                        status,
                        in(StreamCondition.DEGRADED),
                        found -> print(status, found, "degraded", List.of()));
            }
            if (moving) {
                each(session, status, in(StreamCondition.MOVING), found -> print(status, found, "moving", List.of()));
            }
            if (wave != null) {
                long id = wave;
                each(
                        session,
                        status,
                        after -> new AdminRequest.ListPending(id, after, PAGE_STREAMS),
                        found -> print(status, found, "pending", List.of()));
            }
        }
    }

    private void listByPrefix() {
        record Listed(String stream, int factor) {}

        try (Session session = target.connect()) {
            session.client().blocking().list(prefix).limit(Math.max(0, limit)).forEach(entry -> {
                output.print(new Listed(entry.name(), entry.factor()), entry.name());
                output.requireOpen();
            });
        }
    }

    private static Function<@Nullable StreamName, AdminRequest> in(StreamCondition condition) {
        return after -> new AdminRequest.ListStreams(condition, after, PAGE_STREAMS);
    }

    private void each(
            Session session,
            ClusterStatus status,
            Function<@Nullable StreamName, AdminRequest> pageAfter,
            Consumer<Finding> action) {
        StreamName after = null;
        do {
            var page = session.ask(pageAfter.apply(after), RegistryReply.Streams.class);
            List<StreamEntry> streams = page.streams();
            List<CompletableFuture<List<ReplicaReport>>> inspections = streams.stream()
                    .map(stream -> ReplicaReport.inspectAll(session.client(), status, stream))
                    .toList();
            List<String> reasons = streams.isEmpty() ? List.of() : session.explain(streams);
            for (int i = 0; i < streams.size(); i++) {
                List<ReplicaReport> replicas = inspections.get(i).join();
                action.accept(new Finding(
                        streams.get(i),
                        ReplicaReport.explain(reasons.get(i), streams.get(i).record(), replicas),
                        replicas));
            }
            after = page.resumeAfter();
            output.requireOpen();
        } while (after != null && limit > 0);
    }

    private void print(ClusterStatus status, Finding found, String condition, List<String> waitsFor) {
        if (limit-- <= 0) {
            return;
        }
        StreamName stream = found.stream().stream();
        StreamRecord record = found.stream().record();
        List<String> quorum = ReplicaReport.names(status, record.quorum());
        output.print(
                new Line(
                        stream.toString(),
                        condition,
                        record.epoch(),
                        quorum,
                        ReplicaReport.names(status, record.next()),
                        waitsFor,
                        found.why()),
                stream + "  " + condition + "  on " + String.join(",", quorum)
                        + (waitsFor.isEmpty() ? "" : "  waits for " + String.join(",", waitsFor))
                        + "  (" + found.why() + ")");
    }
}
