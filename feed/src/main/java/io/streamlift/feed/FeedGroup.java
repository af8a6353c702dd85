package io.streamlift.feed;

import io.streamlift.client.BlockingClient;
import io.streamlift.client.ClientHooks;
import io.streamlift.client.StreamliftClient;
import io.streamlift.client.StreamliftException;
import io.streamlift.feed.core.GroupDeletion;
import io.streamlift.feed.core.GroupNames;
import io.streamlift.feed.core.GroupWorker;
import io.streamlift.feed.core.Room;
import io.streamlift.feed.item.FeedItem;
import io.streamlift.protocol.Limits;
import io.streamlift.protocol.client.ErrorCode;
import io.streamlift.protocol.client.Response;
import io.streamlift.protocol.feed.FeedSetting;
import io.streamlift.protocol.registry.AdminRequest;
import io.streamlift.protocol.registry.RegistryReply;
import java.nio.charset.StandardCharsets;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * A consumer group of the feed of all streams. It is given every committed event of the streams under its prefix, at least once, and each
 * stream's first deliveries come in order with no gap (P10). Its workers, in any number of processes, share the work.
 *
 * <pre>{@code
 * try (FeedWorker worker = FeedGroup.of(client, "indexer").prefix("chat/").start(item -> index(item))) {
 *     worker.ended().join();
 * }
 * }</pre>
 */
public final class FeedGroup {
    private static final int DEFAULT_WINDOW = 1_024;
    private static final long DELETE_MILLIS = 20_000;

    private final StreamliftClient client;
    private final GroupWorker.Group group;

    private FeedGroup(StreamliftClient client, GroupWorker.Group group) {
        this.client = client;
        this.group = group;
    }

    /** Throws {@link IllegalArgumentException} unless the name has 1 to 100 ASCII letters, digits, dots, dashes and underscores. */
    public static FeedGroup of(StreamliftClient client, String name) {
        if (!GroupNames.isValid(name)) {
            throw new IllegalArgumentException(
                    "a group's name has 1 to 100 letters, digits, dots, dashes and underscores");
        }
        return new FeedGroup(client, new GroupWorker.Group(name, "", false, DEFAULT_WINDOW));
    }

    /** The group follows only the streams whose names begin so. All its workers must name the same prefix. */
    public FeedGroup prefix(String prefix) {
        if (prefix.getBytes(StandardCharsets.UTF_8).length > Limits.MAX_NAME_BYTES) {
            throw new IllegalArgumentException("a prefix has at most " + Limits.MAX_NAME_BYTES + " bytes");
        }
        return new FeedGroup(
                client,
                new GroupWorker.Group(group.name(), prefix, group.fromStart(), group.window(), group.incarnation()));
    }

    /** If the group is new, it begins with the oldest news that the feed keeps, and not with the next. */
    public FeedGroup fromStart() {
        return new FeedGroup(
                client, new GroupWorker.Group(group.name(), group.prefix(), true, group.window(), group.incarnation()));
    }

    /**
     * A worker reads or handles about so many streams at once, and at least one for each partition. The default is 1,024. Each may take 64
     * KiB of memory. While events are larger than that, it reads fewer, and the partitions may have to take turns.
     */
    public FeedGroup window(int streams) {
        if (streams < 1) {
            throw new IllegalArgumentException("a window has at least one stream");
        }
        return new FeedGroup(
                client,
                new GroupWorker.Group(group.name(), group.prefix(), group.fromStart(), streams, group.incarnation()));
    }

    /**
     * The worker continues the group that gave this {@link FeedWorker#incarnation}, and never creates one. It fails with {@code DELETED} if
     * that group or its feed is gone. Use it whenever you replace a worker that has ended.
     */
    public FeedGroup incarnation(long incarnation) {
        if (incarnation <= 0) {
            throw new IllegalArgumentException("an incarnation is a positive number");
        }
        return new FeedGroup(
                client,
                new GroupWorker.Group(group.name(), group.prefix(), group.fromStart(), group.window(), incarnation));
    }

    /**
     * Starts a worker, and returns once the group exists. The handler is called on a thread of the worker's own, for one item at a time. An
     * item is handled when it returns. If it throws, the worker ends, and the item comes again to the next.
     *
     * @throws StreamliftException if the feed is off, the group has another prefix, or the cluster does not answer
     */
    public FeedWorker start(Consumer<FeedItem> handler) {
        return startAsync(item -> {
            handler.accept(item);
            return CompletableFuture.completedFuture(item);
        });
    }

    /** The same, but an item is handled when its stage completes. Meanwhile the handler is given items of other streams. */
    public FeedWorker startAsync(Function<FeedItem, ? extends CompletionStage<?>> handler) {
        return BlockingClient.await(feedOf(client).thenCompose(feed -> join(feed, Room.AMPLE, handler)));
    }

    /** As {@link #startAsync}, but it does not block. It is for a caller that has just asked the registry for the feed. */
    public CompletableFuture<FeedWorker> join(
            RegistryReply.Feed feed, Room room, Function<FeedItem, ? extends CompletionStage<?>> handler) {
        if (!feed.setting().isOn() && group.incarnation() != GroupWorker.Group.ANY) {
            throw ClientHooks.exception(ErrorCode.DELETED, "the feed has been disabled");
        }
        return FeedWorker.start(client, requireActive(feed), group, room, handler);
    }

    /** Empty if there is no such group. */
    public Optional<GroupStatus> status() {
        return BlockingClient.await(
                activeFeed(client).thenCompose(feed -> new Checkpoints(client, feed.setting()).statusOf(group.name())));
    }

    /**
     * Forgets how far the group has got, and says whether it existed. Its workers end. The next to start makes it anew.
     *
     * @throws StreamliftException with {@code UNKNOWN} if the group may be gone. After any other failure it is as it was
     */
    public boolean delete() {
        FeedSetting feed = BlockingClient.await(activeFeed(client)).setting();
        Ticker timer = new Ticker(client);
        CompletableFuture<Boolean> existed = new CompletableFuture<>();
        Consumer<Response.Failure> failed =
                failure -> existed.completeExceptionally(ClientHooks.exception(failure.code(), failure.message()));
        ClientHooks.onCore(
                client,
                core -> new GroupDeletion(timer.driverOf(core), feed, group.name(), DELETE_MILLIS)
                        .run(existed::complete, failed));
        // A client that has been closed runs nothing more.
        CompletableFuture.delayedExecutor(3 * DELETE_MILLIS, TimeUnit.MILLISECONDS)
                .execute(() -> failed.accept(new Response.Failure(0, ErrorCode.UNKNOWN, "the client has been closed")));
        try {
            return BlockingClient.await(existed);
        } finally {
            timer.stop();
        }
    }

    private static CompletableFuture<RegistryReply.Feed> activeFeed(StreamliftClient client) {
        return feedOf(client).thenApply(FeedGroup::requireActive);
    }

    private static CompletableFuture<RegistryReply.Feed> feedOf(StreamliftClient client) {
        return client.admin().send(new AdminRequest.GetFeed(), RegistryReply.Feed.class);
    }

    private static RegistryReply.Feed requireActive(RegistryReply.Feed feed) {
        if (!feed.setting().isOn()) {
            throw ClientHooks.exception(ErrorCode.INVALID, "the feed is off. Run `streamlift feed enable`");
        }
        if (!feed.awaited().isEmpty()) {
            throw ClientHooks.exception(
                    ErrorCode.REFUSED, "the feed has yet to reach " + String.join(", ", feed.awaited()));
        }
        return feed;
    }
}
