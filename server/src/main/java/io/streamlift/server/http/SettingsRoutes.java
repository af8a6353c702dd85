package io.streamlift.server.http;

import io.streamlift.client.StreamliftClient;
import io.streamlift.gateway.access.Caller;
import io.streamlift.protocol.registry.AdminRequest;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/** The default factors, and the audit trail. */
record SettingsRoutes(StreamliftClient client, ApiRequest request, Caller caller) {
    private static final Duration DEADLINE = Duration.ofSeconds(8);
    private static final int DEFAULT_LIMIT = 100;

    CompletableFuture<Reply> factorDefaults() {
        return client.withDeadline(DEADLINE)
                .admin()
                .factorDefaults()
                .thenApplyAsync(
                        all -> Reply.json(out -> Json.objects(out, "defaults", caller.narrow(all), (each, fields) -> {
                            fields.writeStringProperty("prefix", each.prefix());
                            fields.writeNumberProperty("factor", each.factor());
                        })),
                        request.thread());
    }

    CompletableFuture<Reply> audit() {
        caller.requireClusterOperator();
        long after = request.number("after", 0, Long.MAX_VALUE, AdminRequest.ListAudit.LATEST);
        int limit = (int) request.number("limit", 1, AdminRequest.ListAudit.MAX_LIMIT, DEFAULT_LIMIT);
        return client.withDeadline(DEADLINE)
                .admin()
                .audit(after, limit)
                .thenApplyAsync(
                        page -> Reply.json(out -> {
                            Json.objects(out, "entries", page.entries(), (entry, fields) -> {
                                fields.writeNumberProperty("number", entry.number());
                                Json.time(fields, "time", entry.timeMillis());
                                fields.writeStringProperty(
                                        "caller", entry.actor().name());
                                fields.writeStringProperty(
                                        "address", entry.actor().address());
                                fields.writeStringProperty("action", entry.action());
                                fields.writeStringProperty("detail", entry.detail());
                            });
                            out.writeNumberProperty("last_number", page.lastNumber());
                        }),
                        request.thread());
    }
}
