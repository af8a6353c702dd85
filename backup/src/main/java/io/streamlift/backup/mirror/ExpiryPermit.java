package io.streamlift.backup.mirror;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.streamlift.protocol.client.Request;
import io.streamlift.protocol.client.Response;
import io.streamlift.protocol.mirror.SourceOutages;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * Readings of the standby's age clocks from before a sweep. If the sweep leaves no stream with a shorter age limit than its source, all
 * that had expired by those readings has expired at the source too, and the nodes are told so. One that misses that waits for the next.
 */
final class ExpiryPermit {
    private final Cluster standby;
    private final Map<Integer, Response.AgeReading> readings = new TreeMap<>();

    /** All up to the readings, since the source's clock is read after them. */
    private SourceOutages outages = SourceOutages.NONE;

    private ExpiryPermit(Cluster standby) {
        this.standby = standby;
    }

    /** It never fails. Below the fifth cluster version it is empty, and the standby goes by its own clocks. */
    static CompletableFuture<ExpiryPermit> prepare(MirrorContext context, SourceClock sourceClock) {
        ExpiryPermit permit = new ExpiryPermit(context.standby());
        if (!context.watch().hasFifthVersion()) {
            return completedFuture(permit);
        }
        long askedMillis = context.nowMillis();
        return context.standby()
                .view()
                .thenCompose(view -> all(view.nodes().stream()
                        .filter(node -> view.isUp(node.id()))
                        .map(node -> permit.askForReading(node.id()))))
                .handle((_, _) -> permit)
                .thenCompose(_ -> sourceClock.read())
                .handle((_, failure) -> {
                    if (failure != null) {
                        permit.readings.clear();
                    }
                    permit.outages = sourceClock.at(askedMillis).outages();
                    return permit;
                });
    }

    CompletableFuture<Void> grant() {
        return all(readings.entrySet().stream()
                .map(each -> standby.askNode(
                        each.getKey(),
                        id -> new Request.AllowExpiry(
                                id, each.getValue().boot(), each.getValue().readingMillis(), outages))));
    }

    private CompletableFuture<?> askForReading(int node) {
        return standby.askNode(node, id -> new Request.AllowExpiry(id, 0, 0, SourceOutages.NONE))
                .thenAccept(answer -> {
                    if (answer instanceof Response.AgeReading reading) {
                        readings.put(node, reading);
                    }
                });
    }

    private static CompletableFuture<Void> all(Stream<? extends CompletableFuture<?>> calls) {
        return CompletableFuture.allOf(calls.toArray(CompletableFuture[]::new));
    }
}
