package io.streamlift.server.http;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.streamlift.client.Admin;
import io.streamlift.client.StreamliftClient;
import io.streamlift.gateway.access.Caller;
import io.streamlift.protocol.access.Right;
import io.streamlift.protocol.registry.AdminRequest;
import io.streamlift.protocol.registry.ClusterStatus;
import io.streamlift.protocol.registry.RegistryReply.Explanations;
import io.streamlift.protocol.registry.RegistryReply.Streams;
import io.streamlift.protocol.registry.StreamCondition;
import io.streamlift.protocol.registry.StreamEntry;
import io.streamlift.protocol.stream.StreamName;
import io.streamlift.server.inspect.ReplicaReport;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;

/** Which streams need attention, and why. */
record DiagnosisRoutes(StreamliftClient client, ApiRequest request, Caller caller) {
    private static final Duration DEADLINE = Duration.ofSeconds(8);

    /** A request about one stream is answered within 2 s. The registry may take this much of that, and the nodes the rest. */
    private static final Duration ONE_STREAM_REGISTRY_DEADLINE = Duration.ofMillis(1_200);

    private static final Duration ONE_STREAM_DEADLINE = Duration.ofMillis(1_700);
    private static final int DEFAULT_LIMIT = 20;
    private static final int MAX_LIMIT = 200;

    /** The registry reads some 8,000 records for a page. So one request costs it half a million, at most. */
    private static final int MAX_PAGES = 64;

    /** {@code outage} is "waiting", "unreachable", or empty if the stream serves. */
    private record Finding(StreamEntry stream, String why, List<ReplicaReport> replicas, String outage) {
        boolean isIn(String condition) {
            return switch (condition) {
                case "waiting" -> !outage.isEmpty();
                case "unreachable" -> outage.equals(condition);
                default -> true;
            };
        }
    }

    CompletableFuture<Reply> replicas(String stream) {
        caller.require(Right.OPERATE, stream);
        long begunNanos = System.nanoTime();
        return client.withDeadline(ONE_STREAM_REGISTRY_DEADLINE)
                .describe(stream)
                .thenCompose(info -> examine(
                        List.of(new StreamEntry(StreamName.of(stream), info.record())),
                        client.withDeadline(leftOf(ONE_STREAM_REGISTRY_DEADLINE, begunNanos))
                                .admin(),
                        () -> leftOf(ONE_STREAM_DEADLINE, begunNanos),
                        (findings, out) -> write(findings.getFirst(), out)));
    }

    CompletableFuture<Reply> list(@Nullable StreamName after) {
        caller.requireClusterOperator();
        String condition = request.parameter("condition");
        return search(pager(), after, MAX_PAGES)
                .thenCompose(page -> examine(page.streams(), admin(), () -> DEADLINE, (findings, out) -> {
                    Json.objects(
                            out,
                            "streams",
                            findings.stream()
                                    .filter(found -> found.isIn(condition))
                                    .toList(),
                            DiagnosisRoutes::write);
                    if (page.resumeAfter() != null) {
                        out.writeStringProperty("after", page.resumeAfter().toString());
                    }
                }));
    }

    private Function<@Nullable StreamName, AdminRequest> pager() {
        int limit = (int) request.number("limit", 1, MAX_LIMIT, DEFAULT_LIMIT);
        long wave = request.number("wave", 0, Long.MAX_VALUE, -1);
        String name = request.parameter("condition");
        if (name.isEmpty() == (wave < 0)) {
            throw ApiException.malformed("give either condition or wave");
        }
        if (wave >= 0) {
            return after -> new AdminRequest.ListPending(wave, after, limit);
        }
        StreamCondition condition = switch (name) {
            case "syncing" -> StreamCondition.MOVING;
            case "degraded" -> StreamCondition.DEGRADED;
            case "waiting", "unreachable" -> StreamCondition.WAITING;
            case "lost" -> StreamCondition.LOST;
            default ->
                throw ApiException.malformed("condition must be syncing, degraded, waiting, unreachable or lost");
        };
        return after -> new AdminRequest.ListStreams(condition, after, limit);
    }

    private CompletableFuture<Streams> search(
            Function<@Nullable StreamName, AdminRequest> pager, @Nullable StreamName after, int pages) {
        return admin().send(pager.apply(after), Streams.class)
                .thenCompose(page -> page.streams().isEmpty() && page.resumeAfter() != null && pages > 1
                        ? search(pager, page.resumeAfter(), pages - 1)
                        : completedFuture(page));
    }

    private static Duration leftOf(Duration deadline, long begunNanos) {
        return Duration.ofMillis(
                Math.max(1, deadline.minusNanos(System.nanoTime() - begunNanos).toMillis()));
    }

    private CompletableFuture<Reply> examine(
            List<StreamEntry> streams,
            Admin registry,
            Supplier<Duration> timeForNodes,
            BiConsumer<List<Finding>, JsonGenerator> writer) {
        AdminRequest explain = new AdminRequest.Explain(
                streams.stream().map(StreamEntry::stream).toList());
        CompletableFuture<Explanations> explained = registry.send(explain, Explanations.class);
        return registry.status()
                .thenCompose(status -> inspect(status, streams, timeForNodes.get())
                        .thenCombineAsync(
                                explained,
                                (replicas, reasons) -> {
                                    List<Finding> findings = IntStream.range(0, streams.size())
                                            .mapToObj(i -> finding(
                                                    status,
                                                    streams.get(i),
                                                    reasons.sentences().get(i),
                                                    replicas.get(i)))
                                            .toList();
                                    return Reply.json(out -> writer.accept(findings, out));
                                },
                                request.thread()));
    }

    private static Finding finding(
            ClusterStatus status, StreamEntry stream, String reason, List<ReplicaReport> replicas) {
        boolean waits = ReplicaReport.waits(status, stream.record(), replicas);
        return new Finding(
                stream,
                ReplicaReport.explain(reason, stream.record(), replicas),
                replicas,
                waits ? ReplicaReport.waitingOrUnreachable(status, stream.record(), replicas) : "");
    }

    private CompletableFuture<List<List<ReplicaReport>>> inspect(
            ClusterStatus status, List<StreamEntry> streams, Duration most) {
        List<CompletableFuture<List<ReplicaReport>>> each = streams.stream()
                .map(stream -> ReplicaReport.inspectAll(client, status, stream, most))
                .toList();
        return CompletableFuture.allOf(each.toArray(new CompletableFuture<?>[0]))
                .thenApply(_ -> each.stream().map(CompletableFuture::join).toList());
    }

    private Admin admin() {
        return client.withDeadline(DEADLINE).admin();
    }

    private static void write(Finding finding, JsonGenerator out) {
        out.writeStringProperty("stream", finding.stream.stream().toString());
        out.writeNumberProperty("epoch", finding.stream.record().epoch());
        out.writeNumberProperty("factor", finding.stream.record().factor());
        out.writeBooleanProperty("unreachable", finding.isIn("unreachable"));
        out.writeStringProperty("why", finding.why);
        Json.objects(out, "replicas", finding.replicas, DiagnosisRoutes::write);
    }

    private static void write(ReplicaReport replica, JsonGenerator out) {
        out.writeStringProperty("node", replica.node());
        out.writeStringProperty("role", replica.role());
        out.writeStringProperty("state", replica.state());
        if (replica.waitsFor() != null) {
            Json.numberOrNull(out, "epoch", replica.epoch());
            Json.numberOrNull(out, "committed_end", replica.committedEnd());
            Json.numberOrNull(out, "end", replica.end());
            Json.strings(out, "waits_for", replica.waitsFor());
        }
    }
}
