package io.streamlift.feed;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import io.streamlift.client.StreamPage;
import io.streamlift.client.StreamliftClient;
import io.streamlift.client.StreamliftException;
import io.streamlift.feed.core.GroupCheckpoint;
import io.streamlift.feed.core.GroupNames;
import io.streamlift.feed.core.GroupRecord;
import io.streamlift.feed.core.LeaseEvent;
import io.streamlift.protocol.client.ErrorCode;
import io.streamlift.protocol.client.Response;
import io.streamlift.protocol.feed.FeedSetting;
import io.streamlift.protocol.stream.StoredEvent;
import io.streamlift.protocol.stream.StreamName;
import io.streamlift.protocol.wire.MalformedException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * One look at the checkpoints of a feed's groups, from outside their workers. Nothing here blocks. A group's token may write anything to
 * its streams, so it reads a few leases at a time, keeps only their counts, and gives a group up at the first that no worker has written.
 */
final class Checkpoints {
    private static final int PAGE_STREAMS = 1_000;
    private static final int LEASES_AT_ONCE = 8;

    /** A worker saves every two seconds. The lag of one that does is taken at its last save, so that it is 0 for a group that keeps up. */
    private static final long FRESH_MILLIS = 5_000;

    private record Saved(
            long timeMillis,
            boolean held,
            String prefix,
            GroupCheckpoint.Cursor cursor,
            long oldestMillis,
            int streams) {}

    /** How a partition stands, and how far the clock that stamped its last notices is ahead of this machine's. */
    private record Surveyed(long firstPosition, long nextPosition, long keepMillis, long clockAheadMillis) {
        Surveyed(Response.Surveyed answer) {
            this(
                    answer.firstPosition(),
                    answer.nextPosition(),
                    answer.record().retention().maxAgeMillis(),
                    answer.ages().isEmpty()
                            ? 0
                            : answer.ages().get(answer.ages().size() - 1).stampMillis() - System.currentTimeMillis());
        }
    }

    private record Recorded(long timeMillis, GroupRecord record) {}

    private final StreamliftClient client;
    private final FeedSetting feed;
    private final Map<Integer, CompletableFuture<Surveyed>> partitions = new ConcurrentHashMap<>();

    /** Once the caller has completed it, as by a timeout, nothing more is read. */
    private final CompletableFuture<List<GroupStatus>> all = new CompletableFuture<>();

    Checkpoints(StreamliftClient client, FeedSetting feed) {
        this.client = client;
        this.feed = feed;
    }

    CompletableFuture<List<GroupStatus>> statusOfAll(Predicate<String> wanted) {
        List<GroupStatus> found = new ArrayList<>();
        var unused = names(null, new TreeSet<>())
                .thenCompose(names -> {
                    CompletableFuture<?> last = completedFuture(found);
                    for (String name : names.stream().filter(wanted).toList()) {
                        last = last.thenCompose(ignored -> statusOf(name))
                                .thenAccept(status -> status.ifPresent(found::add));
                    }
                    return last;
                })
                .handle((ignored, failure) ->
                        failure == null ? all.complete(found) : all.completeExceptionally(failure));
        return all;
    }

    /** Empty if there is no such group. */
    CompletableFuture<Optional<GroupStatus>> statusOf(String group) {
        return lastOf(GroupRecord.streamOf(feed, group), Checkpoints::decodeRecord)
                .exceptionallyCompose(failure -> causeOf(failure) instanceof MalformedException
                        ? completedFuture(Optional.empty())
                        : failedFuture(failure))
                .thenCompose(recorded -> {
                    GroupRecord.State state =
                            recorded.map(last -> last.record().state()).orElse(null);
                    if (state == GroupRecord.State.DELETING) {
                        return completedFuture(Optional.empty());
                    }
                    return new Sum(group, state == GroupRecord.State.LIVE ? recorded.get() : null).from(0);
                });
    }

    /** It passes over the rest of a group's names, however many its token has made. */
    private CompletableFuture<Set<String>> names(@Nullable String after, Set<String> names) {
        if (all.isDone()) {
            return completedFuture(Set.of());
        }
        return client.list(feed.groupsPrefix(), after, PAGE_STREAMS).thenCompose(page -> {
            page.streams().stream()
                    .map(StreamPage.Entry::name)
                    .forEach(stream -> GroupNames.groupOf(feed, stream).ifPresent(names::add));
            return page.after() == null
                    ? completedFuture(names)
                    : names(GroupNames.endOfGroup(feed, page.after()), names);
        });
    }

    /** Adds up the partitions of one group. */
    private final class Sum {
        private final String group;
        private final @Nullable Recorded live;
        private @Nullable GroupStatus sum;
        private boolean isUnsound;
        private boolean lacksProgress;

        Sum(String group, @Nullable Recorded live) {
            this.group = group;
            this.live = live;
        }

        CompletableFuture<Optional<GroupStatus>> from(int first) {
            if (first >= feed.partitions() || all.isDone() || isUnsound()) {
                return completedFuture(result());
            }
            CompletableFuture<?>[] reads = IntStream.range(first, Math.min(first + LEASES_AT_ONCE, feed.partitions()))
                    .mapToObj(this::addPartition)
                    .toArray(CompletableFuture[]::new);
            return CompletableFuture.allOf(reads).thenCompose(ignored -> from(first + LEASES_AT_ONCE));
        }

        private CompletableFuture<?> addPartition(int partition) {
            return lastOf(feed.groupLease(group, partition), Checkpoints.this::decodeLease)
                    .thenCompose(last -> {
                        if (last.isEmpty()) {
                            noteMissing(false);
                        }
                        return last.flatMap(Function.identity())
                                .map(saved -> statusOf(group, partition, saved).thenAccept(this::add))
                                .orElse(CompletableFuture.allOf());
                    })
                    .exceptionallyCompose(failure -> {
                        if (!(causeOf(failure) instanceof MalformedException)) {
                            return failedFuture(failure);
                        }
                        noteMissing(true);
                        return CompletableFuture.allOf();
                    });
        }

        private synchronized void add(GroupStatus more) {
            sum = sum == null ? more : sum.plus(more);
        }

        private synchronized void noteMissing(boolean isMalformed) {
            lacksProgress = true;
            isUnsound |= isMalformed;
        }

        private synchronized boolean isUnsound() {
            return isUnsound;
        }

        /** Of a group that has lost progress, all that is known is when it began. */
        private synchronized Optional<GroupStatus> result() {
            if (lacksProgress && live != null) {
                long ageMillis = Math.max(0, System.currentTimeMillis() - live.timeMillis());
                add(new GroupStatus(group, live.record().prefix(), 0, ageMillis, 0, 0));
            }
            return Optional.ofNullable(sum);
        }
    }

    private CompletableFuture<GroupStatus> statusOf(String group, int partition, Saved saved) {
        long cursor = saved.cursor().position();
        return firstOf(client.read(feed.partition(partition).toString(), cursor, 1))
                .thenCompose(next -> keptOf(partition, cursor, next.isPresent()).thenApply(kept -> {
                    long nowMillis = System.currentTimeMillis() + kept.clockAheadMillis();
                    // A save that seems to lie far ahead was stamped by a wrong clock, and is no sign of life.
                    long sinceSaved = Math.abs(nowMillis - saved.timeMillis());
                    long asOfMillis = saved.held() && sinceSaved < FRESH_MILLIS ? saved.timeMillis() : nowMillis;
                    long nextMillis = next.map(StoredEvent::timeMillis).orElse(asOfMillis);
                    if (saved.cursor()
                            .hasMissedNews(next.map(StoredEvent::position).orElse(kept.firstPosition()))) {
                        // The oldest news has expired with its time, which was at least as long ago as the feed keeps.
                        nextMillis = Math.min(saved.timeMillis(), asOfMillis - kept.keepMillis());
                    }
                    long oldestMillis = Math.max(0, Math.min(saved.oldestMillis(), nextMillis));
                    return new GroupStatus(
                            group,
                            saved.prefix(),
                            saved.held() && sinceSaved < LeaseEvent.EXPIRY_MILLIS ? 1 : 0,
                            Math.max(0, asOfMillis - oldestMillis),
                            Math.max(0, kept.nextPosition() - cursor),
                            saved.streams());
                }));
    }

    private static Recorded decodeRecord(StoredEvent last) {
        return new Recorded(last.timeMillis(), GroupRecord.decode(last.event()));
    }

    /** Empty if a deletion has cleared it. */
    private Optional<Saved> decodeLease(StoredEvent last) {
        LeaseEvent lease = LeaseEvent.decode(last.event());
        if (lease.checkpoint().length == 0) {
            return Optional.empty();
        }
        GroupCheckpoint checkpoint = GroupCheckpoint.decode(lease.checkpoint(), feed);
        return Optional.of(new Saved(
                last.timeMillis(),
                lease.owner() != LeaseEvent.NOBODY,
                checkpoint.prefix(),
                checkpoint.cursor(),
                checkpoint.oldestMillis(),
                checkpoint.unfinished().size()));
    }

    /** An earlier answer will do, unless it still has a notice at the cursor that the read no longer found. */
    private CompletableFuture<Surveyed> keptOf(int partition, long cursor, boolean hasNext) {
        Function<Integer, CompletableFuture<Surveyed>> ask =
                index -> client.transfer(feed.partition(index)).survey().thenApply(Surveyed::new);
        return partitions
                .computeIfAbsent(partition, ask)
                .thenCompose(kept ->
                        hasNext || kept.nextPosition() <= cursor ? completedFuture(kept) : ask.apply(partition));
    }

    private <T> CompletableFuture<Optional<T>> lastOf(StreamName stream, Function<StoredEvent, T> decode) {
        return firstOf(client.readBackward(stream.toString(), StreamliftClient.END, 1))
                .thenApply(last -> last.map(decode));
    }

    private static CompletableFuture<Optional<StoredEvent>> firstOf(CompletableFuture<List<StoredEvent>> page) {
        return page.thenApply(events -> events.stream().findFirst())
                .exceptionallyCompose(
                        failure -> isAbsence(failure) ? completedFuture(Optional.empty()) : failedFuture(failure));
    }

    private static boolean isAbsence(Throwable failure) {
        return causeOf(failure) instanceof StreamliftException known
                && (known.code() == ErrorCode.NO_SUCH_STREAM || known.code() == ErrorCode.DELETED);
    }

    private static @Nullable Throwable causeOf(Throwable failure) {
        return failure instanceof CompletionException ? failure.getCause() : failure;
    }
}
