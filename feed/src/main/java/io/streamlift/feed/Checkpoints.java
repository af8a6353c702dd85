package io.streamlift.feed;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import io.streamlift.client.StreamPage;
import io.streamlift.client.StreamliftClient;
import io.streamlift.client.StreamliftException;
import io.streamlift.feed.core.GroupCheckpoint;
import io.streamlift.feed.core.LeaseEvent;
import io.streamlift.protocol.client.ErrorCode;
import io.streamlift.protocol.feed.FeedSetting;
import io.streamlift.protocol.stream.StoredEvent;
import io.streamlift.protocol.stream.StreamName;
import io.streamlift.protocol.wire.MalformedException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** One look at the checkpoints of a feed's groups, from outside their workers. Nothing here blocks. */
final class Checkpoints {
    private static final int PAGE_STREAMS = 1_000;

    /** A worker saves every two seconds. The lag of one that does is taken at its last save, so that it is 0 for a group that keeps up. */
    private static final long FRESH_MILLIS = 5_000;

    private record Saved(long timeMillis, boolean held, GroupCheckpoint checkpoint) {}

    private final StreamliftClient client;
    private final FeedSetting feed;
    private final Map<Integer, CompletableFuture<Long>> ends = new ConcurrentHashMap<>();

    Checkpoints(StreamliftClient client, FeedSetting feed) {
        this.client = client;
        this.feed = feed;
    }

    /** It reads one group at a time, since a checkpoint may take half a megabyte. */
    CompletableFuture<List<GroupStatus>> statusOfAll(Predicate<String> wanted) {
        return names(null, new ArrayList<>()).thenCompose(names -> {
            List<GroupStatus> all = new ArrayList<>();
            CompletableFuture<?> last = completedFuture(all);
            for (String name : names.stream().filter(wanted).toList()) {
                last = last.thenCompose(ignored -> statusOf(name)).thenAccept(status -> status.ifPresent(all::add));
            }
            return last.thenApply(ignored -> all);
        });
    }

    /** Empty if there is no such group. */
    CompletableFuture<Optional<GroupStatus>> statusOf(String group) {
        CompletableFuture<Optional<GroupStatus>> sum = completedFuture(Optional.empty());
        for (int partition = 0; partition < feed.partitions(); partition++) {
            sum = sum.thenCombine(
                    statusOf(group, partition),
                    (some, more) ->
                            some.isEmpty() ? more : more.map(some.get()::plus).or(() -> some));
        }
        return sum;
    }

    /** Whether the lease's stream has anything but a vacant lease, be that readable or not. */
    CompletableFuture<Boolean> exists(String group, int partition) {
        return lastOf(feed.groupLease(group, partition))
                .thenApply(last -> last.filter(event -> !LeaseEvent.isVacant(event.event()))
                        .isPresent());
    }

    private CompletableFuture<List<String>> names(@Nullable String after, List<String> names) {
        return client.list(feed.groupsPrefix(), after, PAGE_STREAMS).thenCompose(page -> {
            for (StreamPage.Entry lease : page.streams()) {
                String name =
                        lease.name().substring(feed.groupsPrefix().length()).split("/", -1)[0];
                if (FeedGroup.NAME.matcher(name).matches()
                        && lease.name().equals(feed.groupLease(name, 0).toString())) {
                    names.add(name);
                }
            }
            return page.after() == null ? completedFuture(names) : names(page.after(), names);
        });
    }

    private CompletableFuture<Optional<GroupStatus>> statusOf(String group, int partition) {
        return lastOf(feed.groupLease(group, partition))
                .thenCompose(last -> last.flatMap(Checkpoints::decode)
                        .map(saved -> statusOf(group, partition, saved).thenApply(Optional::of))
                        .orElse(completedFuture(Optional.empty())));
    }

    private CompletableFuture<GroupStatus> statusOf(String group, int partition, Saved saved) {
        GroupCheckpoint checkpoint = saved.checkpoint();
        return firstOf(client.read(feed.partition(partition).toString(), checkpoint.cursor(), 1))
                .thenCombine(endOf(partition), (next, end) -> {
                    long nowMillis = System.currentTimeMillis();
                    long sinceSaved = nowMillis - saved.timeMillis();
                    long asOfMillis = saved.held() && sinceSaved < FRESH_MILLIS ? saved.timeMillis() : nowMillis;
                    long oldestMillis = Math.min(
                            checkpoint.oldestMillis(),
                            next.isEmpty() ? asOfMillis : next.get().timeMillis());
                    return new GroupStatus(
                            group,
                            checkpoint.prefix(),
                            saved.held() && sinceSaved < LeaseEvent.EXPIRY_MILLIS ? 1 : 0,
                            Math.max(0, asOfMillis - oldestMillis),
                            Math.max(0, end - checkpoint.cursor()),
                            checkpoint.unfinished().size());
                });
    }

    /** A group's token may write anything to its streams, which must not hide the other groups. */
    private static Optional<Saved> decode(StoredEvent last) {
        try {
            LeaseEvent lease = LeaseEvent.decode(last.event());
            return lease.checkpoint().length == 0
                    ? Optional.empty()
                    : Optional.of(new Saved(
                            last.timeMillis(),
                            lease.owner() != LeaseEvent.NOBODY,
                            GroupCheckpoint.decode(lease.checkpoint())));
        } catch (MalformedException e) {
            return Optional.empty();
        }
    }

    private CompletableFuture<Long> endOf(int partition) {
        return ends.computeIfAbsent(
                partition,
                index -> client.retention(feed.partition(index).toString())
                        .get()
                        .thenApply(kept -> kept.nextPosition()));
    }

    private CompletableFuture<Optional<StoredEvent>> lastOf(StreamName stream) {
        return firstOf(client.readBackward(stream.toString(), StreamliftClient.END, 1));
    }

    private static CompletableFuture<Optional<StoredEvent>> firstOf(CompletableFuture<List<StoredEvent>> page) {
        return page.thenApply(events -> events.stream().findFirst())
                .exceptionallyCompose(
                        failure -> isAbsence(failure) ? completedFuture(Optional.empty()) : failedFuture(failure));
    }

    private static boolean isAbsence(Throwable failure) {
        return (failure instanceof CompletionException ? failure.getCause() : failure)
                        instanceof StreamliftException known
                && (known.code() == ErrorCode.NO_SUCH_STREAM || known.code() == ErrorCode.DELETED);
    }
}
