package io.streamlift.server.http;

import io.streamlift.client.StreamliftClient;
import io.streamlift.gateway.access.Caller;
import io.streamlift.protocol.access.Right;
import io.streamlift.protocol.cluster.Retention;
import io.streamlift.protocol.registry.AdminRequest.ListRetentionDefaults;
import io.streamlift.protocol.registry.AdminRequest.SetRetentionDefault;
import io.streamlift.protocol.registry.AdminRequest.SetRetentionDefault.Action;
import io.streamlift.protocol.registry.RegistryReply.RetentionDefaults;
import io.streamlift.protocol.registry.RetentionDefault;
import io.streamlift.protocol.registry.RetentionRollout;
import io.streamlift.protocol.registry.Ticket;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import tools.jackson.core.JsonGenerator;

/** The limits of new streams, by prefix. A change names the version that it replaces, so one that a proxy has held up undoes no later one. */
record RetentionDefaultRoutes(StreamliftClient client, ApiRequest request, Caller caller) {
    static final String PREFIX = "prefix";
    static final String EXPECTED = "expected_version";

    private static final Duration DEADLINE = Duration.ofSeconds(8);

    CompletableFuture<Reply> list() {
        return current(all -> Reply.json(out -> {
            out.writeNumberProperty("version", all.version());
            Json.objects(out, "defaults", caller.narrow(all).defaults(), (each, fields) -> {
                fields.writeStringProperty(PREFIX, each.prefix());
                RetentionRoutes.writeLimits(fields, each.maxAgeMillis(), each.maxCount());
                all.unfinishedRolloutOf(each).ifPresent(rollout -> writeRollout(rollout, fields));
            });
        }));
    }

    CompletableFuture<Reply> set() {
        return change(Json.parse(request.body(), RetentionDefaultRoutes::readChange));
    }

    CompletableFuture<Reply> remove() {
        var wanted = new RetentionDefault(request.parameter(PREFIX), Retention.UNLIMITED, Retention.UNLIMITED, 0);
        return change(new SetRetentionDefault(
                wanted, Action.REMOVE, request.number(EXPECTED, 0, Long.MAX_VALUE, SetRetentionDefault.ANY_VERSION)));
    }

    private CompletableFuture<Reply> change(SetRetentionDefault asked) {
        caller.require(Right.ADMIN, asked.wanted().prefix());
        if (asked.expectedVersion() == SetRetentionDefault.ANY_VERSION) {
            return current(all -> {
                throw ApiException.conditionRequired(
                        "a change of defaults must name " + EXPECTED
                                + ", so that it cannot undo a later one if it is delayed. The version is "
                                + all.version(),
                        out -> out.writeNumberProperty("version", all.version()));
            });
        }
        return request.adminForChange(client, caller, DEADLINE)
                .send(
                        caller.own(
                                Ticket.NONE,
                                new SetRetentionDefault(
                                        caller.own(asked.wanted()), asked.action(), asked.expectedVersion())),
                        RetentionDefaults.class)
                .thenApply(now -> {
                    if (now.conflict()) {
                        throw ApiException.wrongVersion(asked.expectedVersion(), now.version());
                    }
                    return Reply.json(out -> out.writeNumberProperty("version", now.version()));
                });
    }

    private CompletableFuture<Reply> current(Function<RetentionDefaults, Reply> answer) {
        return client.withDeadline(DEADLINE)
                .admin()
                .send(new ListRetentionDefaults(), RetentionDefaults.class)
                .thenApplyAsync(answer, request.thread());
    }

    private static SetRetentionDefault readChange(JsonInput in) {
        String prefix = "";
        long maxAgeMillis = Retention.UNLIMITED;
        long maxCount = Retention.UNLIMITED;
        long expected = SetRetentionDefault.ANY_VERSION;
        Action action = Action.SET;
        in.beginObject("the body");
        for (String field = in.nextField(); field != null; field = in.nextField()) {
            switch (field) {
                case PREFIX -> prefix = in.string();
                case RetentionRoutes.MAX_AGE -> maxAgeMillis = 1_000 * in.number(1, RetentionRoutes.MOST);
                case RetentionRoutes.MAX_COUNT -> maxCount = in.number(1, RetentionRoutes.MOST);
                case EXPECTED -> expected = in.number(0, Long.MAX_VALUE);
                case "existing" -> action = in.bool() ? Action.SET_FOR_ALL : Action.SET;
                default -> throw in.unknownField();
            }
        }
        return new SetRetentionDefault(new RetentionDefault(prefix, maxAgeMillis, maxCount, 0), action, expected);
    }

    private static void writeRollout(RetentionRollout rollout, JsonGenerator out) {
        out.writeObjectPropertyStart("rollout");
        out.writeNumberProperty("checked", rollout.checked());
        if (rollout.next() != null) {
            out.writeStringProperty("next", rollout.next().toString());
        }
        out.writeEndObject();
    }
}
