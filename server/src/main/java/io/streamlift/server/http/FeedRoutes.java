package io.streamlift.server.http;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.streamlift.client.StreamliftClient;
import io.streamlift.client.StreamliftException;
import io.streamlift.feed.FeedGroup;
import io.streamlift.feed.GroupStatus;
import io.streamlift.gateway.access.Caller;
import io.streamlift.protocol.access.Right;
import io.streamlift.protocol.client.ErrorCode;
import io.streamlift.protocol.feed.FeedSetting;
import io.streamlift.protocol.registry.AdminRequest;
import io.streamlift.protocol.registry.RegistryReply;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Predicate;
import tools.jackson.core.JsonGenerator;

/** The feed of all streams, and its consumer groups. */
record FeedRoutes(StreamliftClient client, ApiRequest request, Caller caller) {
    private static final Duration DEADLINE = Duration.ofSeconds(4);

    /** These are headers because nodes of 0.4.0 refuse a field or a parameter that they do not know. */
    private static final String INCARNATION = "streamlift-incarnation";

    private static final String HEARTBEATS = "streamlift-heartbeats";

    private static final int MAX_ALSO = 1_000;

    private record Acknowledged(long through, List<Long> also) {}

    private record Wanted(String prefix, boolean fromStart) {}

    CompletableFuture<Reply> status() {
        StreamliftClient asker = request.requester().forQuestions(client.withDeadline(DEADLINE));
        return feedOf(asker)
                .thenCompose(feed -> groupsKnownTo(caller, asker, feed.setting())
                        .thenApplyAsync(groups -> Reply.json(out -> write(feed, groups, out)), request.thread()));
    }

    /** The caller must be able to read all of the prefix. An item that was kept from it would be lost to its whole group. */
    CompletableFuture<Reply> work(String name) {
        Wanted wanted =
                request.hasEmptyBody() ? new Wanted("", false) : Json.parse(request.body(), FeedRoutes::readWanted);
        caller.require(Right.READ, wanted.prefix());
        FeedGroup group = groupOf(name, wanted);
        request.traffic().refuseIfCutOff();
        return feedOf(client.withDeadline(DEADLINE)).thenApply(feed -> {
            if (!feed.setting().isOn()) {
                throw request.header(INCARNATION).isEmpty()
                        ? ApiException.notFound("the feed is off. Run `streamlift feed enable`")
                        : ApiException.deleted("the feed has been disabled");
            }
            caller.require(Right.APPEND, feed.setting().leasesPrefix(name));
            return new Reply.Worker(
                    client, caller, feed, group, request.header(HEARTBEATS).equals("true"));
        });
    }

    CompletableFuture<Reply> acknowledge(String id) {
        Acknowledged items = Json.parse(request.body(), FeedRoutes::readAcknowledged);
        SseWorker worker = request.traffic().feedWorkers.get(id);
        if (worker == null || !worker.belongsTo(caller)) {
            throw SseWorker.notFound();
        }
        return worker.acknowledge(items.through(), items.also())
                .thenApply(left -> Reply.json(out -> out.writeNumberProperty("unacknowledged", left)));
    }

    /** A cluster that has not been finalized rejects the question, and has no feed. */
    static CompletableFuture<RegistryReply.Feed> feedOf(StreamliftClient client) {
        return client.admin()
                .send(new AdminRequest.GetFeed(), RegistryReply.Feed.class)
                .exceptionallyCompose(failure -> isRejection(failure)
                        ? completedFuture(new RegistryReply.Feed(FeedSetting.NEVER, List.of(), 0))
                        : CompletableFuture.failedFuture(failure));
    }

    private static boolean isRejection(Throwable failure) {
        return (failure instanceof CompletionException ? failure.getCause() : failure)
                        instanceof StreamliftException known
                && known.code() == ErrorCode.INVALID;
    }

    /** The one way in which a node tells of groups. Another tenant's are not even read. */
    static CompletableFuture<List<GroupStatus>> groupsKnownTo(Caller caller, StreamliftClient asker, FeedSetting feed) {
        Predicate<String> mayKnow = group -> caller.isClusterOperator()
                || caller.may(Right.READ, feed.leasesPrefix(group))
                || caller.may(Right.APPEND, feed.leasesPrefix(group));
        return GroupStatus.all(asker, feed, mayKnow);
    }

    private FeedGroup groupOf(String name, Wanted wanted) {
        try {
            FeedGroup group = FeedGroup.of(client, name).prefix(wanted.prefix());
            String incarnation = request.header(INCARNATION);
            if (!incarnation.isEmpty()) {
                return group.incarnation(ApiRequest.number(INCARNATION, incarnation, 1, Long.MAX_VALUE));
            }
            return wanted.fromStart() ? group.fromStart() : group;
        } catch (IllegalArgumentException e) {
            throw ApiException.malformed(String.valueOf(e.getMessage()));
        }
    }

    private static Wanted readWanted(JsonInput in) {
        String prefix = "";
        String from = "end";
        in.beginObject("the body");
        for (String field = in.nextField(); field != null; field = in.nextField()) {
            switch (field) {
                case "prefix" -> prefix = in.string();
                case "from" -> from = in.string();
                default -> throw in.unknownField();
            }
        }
        if (!from.equals("start") && !from.equals("end")) {
            throw ApiException.malformed("from must be start or end");
        }
        return new Wanted(prefix, from.equals("start"));
    }

    private static Acknowledged readAcknowledged(JsonInput in) {
        Long through = null;
        List<Long> also = List.of();
        in.beginObject("the body");
        for (String field = in.nextField(); field != null; field = in.nextField()) {
            switch (field) {
                case "through" -> through = in.number(0, Long.MAX_VALUE);
                case "also" -> also = in.list(MAX_ALSO, item -> item.number("also", 1, Long.MAX_VALUE));
                default -> throw in.unknownField();
            }
        }
        if (through == null) {
            throw ApiException.malformed("the body needs through");
        }
        return new Acknowledged(through, also);
    }

    private static void write(RegistryReply.Feed feed, List<GroupStatus> groups, JsonGenerator out) {
        out.writeBooleanProperty("on", feed.setting().isOn());
        out.writeNumberProperty("id", feed.setting().id());
        out.writeNumberProperty("partitions", feed.setting().partitions());
        Json.strings(out, "awaited", feed.awaited());
        Json.objects(out, "groups", groups, (group, each) -> {
            each.writeStringProperty("name", group.name());
            each.writeStringProperty("prefix", group.prefix());
            each.writeNumberProperty("partitions_held", group.partitionsHeld());
            each.writeNumberProperty("lag_millis", group.lagMillis());
            each.writeNumberProperty("batches_behind", group.batchesBehind());
            each.writeNumberProperty("unfinished_streams", group.unfinishedStreams());
        });
    }
}
