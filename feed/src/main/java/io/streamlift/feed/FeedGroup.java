package io.streamlift.feed;

import io.streamlift.client.AppendResult;
import io.streamlift.client.BlockingClient;
import io.streamlift.client.ClientHooks;
import io.streamlift.client.StreamliftClient;
import io.streamlift.client.StreamliftException;
import io.streamlift.feed.core.GroupCheckpoint;
import io.streamlift.feed.core.GroupWorker;
import io.streamlift.feed.core.LeaseEvent;
import io.streamlift.feed.item.FeedItem;
import io.streamlift.protocol.Limits;
import io.streamlift.protocol.client.ErrorCode;
import io.streamlift.protocol.feed.FeedSetting;
import io.streamlift.protocol.registry.AdminRequest;
import io.streamlift.protocol.registry.RegistryReply;
import io.streamlift.protocol.stream.Event;
import io.streamlift.protocol.stream.StoredEvent;
import io.streamlift.protocol.stream.StreamName;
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
    private static final Pattern NAME = Pattern.compile("[A-Za-z0-9._-]{1,100}");

    /**
     * How far the group has got, by its last checkpoints.
     *
     * @param partitionsHeld how many partitions a worker has taken and not given back. A worker that has died still counts
     * @param batchesBehind how many batches of notices the group has yet to take in. A busy partition gains about four a second
     * @param unfinishedStreams how many streams have news that it has taken in and not yet handled
     */
    public record Status(String name, String prefix, int partitionsHeld, long batchesBehind, long unfinishedStreams) {}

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
        return new FeedGroup(client, new GroupWorker.Group(name, "", false));
    }

    /** Every group of the present feed, by name. */
    public static List<Status> all(StreamliftClient client) {
        FeedSetting feed = activeFeed(client);
        return client.blocking()
                .list(feed.groupsPrefix())
                .map(lease ->
                        lease.name().substring(feed.groupsPrefix().length()).split("/", -1)[0])
                .distinct()
                .filter(name -> NAME.matcher(name).matches())
                .flatMap(name -> of(client, name).status(feed).stream())
                .toList();
    }

    /** The group follows only the streams whose names begin so. All its workers must name the same prefix. */
    public FeedGroup prefix(String prefix) {
        if (prefix.getBytes(StandardCharsets.UTF_8).length > Limits.MAX_NAME_BYTES) {
            throw new IllegalArgumentException("a prefix has at most " + Limits.MAX_NAME_BYTES + " bytes");
        }
        return new FeedGroup(client, new GroupWorker.Group(group.name(), prefix, group.fromStart()));
    }

    /** If the group is new, it begins with the oldest news that the feed keeps, and not with the next. */
    public FeedGroup fromStart() {
        return new FeedGroup(client, new GroupWorker.Group(group.name(), group.prefix(), true));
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
        return FeedWorker.start(client, activeFeed(client), group, handler);
    }

    /** Empty if there is no such group. */
    public Optional<Status> status() {
        return status(activeFeed(client));
    }

    /** Forgets how far the group has got, and says whether it existed. Its workers end. The next to start makes it anew. */
    public boolean delete() {
        FeedSetting feed = activeFeed(client);
        boolean existed = false;
        for (int partition = 0; partition < feed.partitions(); partition++) {
            if (leaseOf(feed, partition).checkpoint().length > 0) {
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

    private Optional<Status> status(FeedSetting feed) {
        String prefix = null;
        int held = 0;
        long behind = 0;
        long unfinished = 0;
        for (int partition = 0; partition < feed.partitions(); partition++) {
            LeaseEvent lease = leaseOf(feed, partition);
            if (lease.checkpoint().length > 0) {
                GroupCheckpoint checkpoint = GroupCheckpoint.decode(lease.checkpoint());
                long end = lastOf(feed.partition(partition))
                        .map(last -> last.position() + 1)
                        .orElse(0L);
                prefix = checkpoint.prefix();
                held += lease.owner() == LeaseEvent.NOBODY ? 0 : 1;
                behind += Math.max(0, end - checkpoint.cursor());
                unfinished += checkpoint.unfinished().size();
            }
        }
        return prefix == null
                ? Optional.empty()
                : Optional.of(new Status(group.name(), prefix, held, behind, unfinished));
    }

    private LeaseEvent leaseOf(FeedSetting feed, int partition) {
        return lastOf(feed.groupLease(group.name(), partition))
                .map(last -> LeaseEvent.decode(last.event()))
                .orElse(LeaseEvent.VACANT);
    }

    private Optional<StoredEvent> lastOf(StreamName stream) {
        try {
            return BlockingClient.await(client.readBackward(stream.toString(), StreamliftClient.END, 1)).stream()
                    .findFirst();
        } catch (StreamliftException e) {
            if (e.code() == ErrorCode.NO_SUCH_STREAM) {
                return Optional.empty();
            }
            throw e;
        }
    }

    private static FeedSetting activeFeed(StreamliftClient client) {
        RegistryReply.Feed feed =
                BlockingClient.await(client.admin().send(new AdminRequest.GetFeed(), RegistryReply.Feed.class));
        if (!feed.setting().isOn()) {
            throw ClientHooks.exception(ErrorCode.INVALID, "the feed is off. Run `streamlift feed enable`");
        }
        if (!feed.awaited().isEmpty()) {
            throw ClientHooks.exception(
                    ErrorCode.REFUSED, "the feed has yet to reach " + String.join(", ", feed.awaited()));
        }
        return feed.setting();
    }
}
