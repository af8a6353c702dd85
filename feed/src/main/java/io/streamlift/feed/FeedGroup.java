package io.streamlift.feed;

import io.streamlift.client.AppendResult;
import io.streamlift.client.BlockingClient;
import io.streamlift.client.ClientHooks;
import io.streamlift.client.StreamliftClient;
import io.streamlift.client.StreamliftException;
import io.streamlift.feed.core.GroupWorker;
import io.streamlift.feed.core.LeaseEvent;
import io.streamlift.feed.core.Room;
import io.streamlift.feed.item.FeedItem;
import io.streamlift.protocol.Limits;
import io.streamlift.protocol.client.ErrorCode;
import io.streamlift.protocol.feed.FeedSetting;
import io.streamlift.protocol.registry.AdminRequest;
import io.streamlift.protocol.registry.RegistryReply;
import io.streamlift.protocol.stream.Event;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.regex.Pattern;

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
    static final Pattern NAME = Pattern.compile("[A-Za-z0-9._-]{1,100}");

    private static final int DEFAULT_WINDOW = 1_024;

    private final StreamliftClient client;
    private final GroupWorker.Group group;

    private FeedGroup(StreamliftClient client, GroupWorker.Group group) {
        this.client = client;
        this.group = group;
    }

    /** Throws {@link IllegalArgumentException} unless the name has 1 to 100 ASCII letters, digits, dots, dashes and underscores. */
    public static FeedGroup of(StreamliftClient client, String name) {
        if (!NAME.matcher(name).matches()) {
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
        return new FeedGroup(client, new GroupWorker.Group(group.name(), prefix, group.fromStart(), group.window()));
    }

    /** If the group is new, it begins with the oldest news that the feed keeps, and not with the next. */
    public FeedGroup fromStart() {
        return new FeedGroup(client, new GroupWorker.Group(group.name(), group.prefix(), true, group.window()));
    }

    /**
     * A worker reads or handles about so many streams at once, and at least one for each partition. The default is 1,024. Each may take 64
     * KiB of memory. While events are larger than that, it reads fewer, and the partitions may have to take turns.
     */
    public FeedGroup window(int streams) {
        if (streams < 1) {
            throw new IllegalArgumentException("a window has at least one stream");
        }
        return new FeedGroup(client, new GroupWorker.Group(group.name(), group.prefix(), group.fromStart(), streams));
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
        return BlockingClient.await(activeFeed(client).thenCompose(feed -> join(feed, Room.AMPLE, handler)));
    }

    /** As {@link #startAsync}, but it does not block. It is for a caller that has just asked the registry for the feed. */
    public CompletableFuture<FeedWorker> join(
            RegistryReply.Feed feed, Room room, Function<FeedItem, ? extends CompletionStage<?>> handler) {
        return FeedWorker.start(client, requireActive(feed), group, room, handler);
    }

    /** Empty if there is no such group. */
    public Optional<GroupStatus> status() {
        return BlockingClient.await(
                activeFeed(client).thenCompose(feed -> new Checkpoints(client, feed.setting()).statusOf(group.name())));
    }

    /** Forgets how far the group has got, and says whether it existed. Its workers end. The next to start makes it anew. */
    public boolean delete() {
        FeedSetting feed = BlockingClient.await(activeFeed(client)).setting();
        Checkpoints checkpoints = new Checkpoints(client, feed);
        boolean existed = false;
        for (int partition = 0; partition < feed.partitions(); partition++) {
            if (BlockingClient.await(checkpoints.exists(group.name(), partition))) {
                existed = true;
                Event vacant =
                        new Event(UUID.randomUUID(), LeaseEvent.TYPE, new byte[0], LeaseEvent.VACANT.encode(), false);
                AppendResult result = client.blocking()
                        .append(feed.groupLease(group.name(), partition).toString(), List.of(vacant));
                if (!(result instanceof AppendResult.Appended)) {
                    throw ClientHooks.exception(
                            ErrorCode.UNKNOWN, "the group may be partly deleted, so try again: " + result);
                }
            }
        }
        return existed;
    }

    private static CompletableFuture<RegistryReply.Feed> activeFeed(StreamliftClient client) {
        return client.admin()
                .send(new AdminRequest.GetFeed(), RegistryReply.Feed.class)
                .thenApply(FeedGroup::requireActive);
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
