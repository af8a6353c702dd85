package io.streamlift.feed.core;

import static io.streamlift.feed.core.GroupStreams.exceptionOf;
import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.streamlift.feed.core.GroupRecord.State;
import io.streamlift.feed.core.GroupStreams.Head;
import io.streamlift.feed.core.LeaseSummary.Kind;
import io.streamlift.protocol.client.Response;
import io.streamlift.protocol.feed.FeedSetting;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Finds the incarnation that a starting worker is to work for, and creates the group if there is none and the caller allows it. Each
 * attempt starts from what the streams say, so one that has failed halfway can be repeated by anyone.
 *
 * <p>Release 0.4.0 knows only the leases. So unless the record has a creation or a deletion under way, the leases say whether the group
 * exists: it does if all have a checkpoint, and does not if none has. Anything between is an error, and never a reason to begin anew.
 */
final class GroupJoin {
    /** A worker of 0.4.0 may be in the midst of creating the group, or a command of that release in the midst of deleting it. */
    private static final long PARTIAL_PATIENCE_MILLIS = 5_000;

    private static final long NEVER = Long.MAX_VALUE;

    private final Driver driver;
    private final long feedId;
    private final GroupWorker.Group group;
    private final GroupStreams streams;
    private final int vouchesSoFar;
    private final boolean needsFirstNotice;
    private long partialSinceMillis = NEVER;

    /** With {@code needsFirstNotice}, a group from the start has missed news if any notice has expired. */
    GroupJoin(Driver driver, FeedSetting feed, GroupWorker.Group group, int vouchesSoFar, boolean needsFirstNotice) {
        this.driver = driver;
        feedId = feed.id();
        this.group = group;
        this.vouchesSoFar = vouchesSoFar;
        this.needsFirstNotice = needsFirstNotice;
        streams = new GroupStreams(driver, feed, group.name());
    }

    /** Gives the incarnation. If it fails in a way that may pass, the caller makes another attempt. */
    CompletableFuture<Long> attempt() {
        return streams.head().thenCompose(head -> {
            requireNo(head.fault());
            GroupRecord record = head.record();
            if (record != null && !group.mayCreate()) {
                requireNo(record.isLiveAs(group.incarnation()) ? null : Failures.deleted(group.name()));
                return completedFuture(record.incarnation());
            }
            return head.isIn(State.LIVE) ? joinLive(head) : settle(head);
        });
    }

    /** Any lease may be unavailable, and hold up only its own partition. A deletion by 0.4.0 begins with the first. */
    private CompletableFuture<Long> joinLive(Head head) {
        return streams.lease(0)
                .handle((first, failure) -> failure == null && first.kind() == Kind.VACANT)
                .thenCompose(isVacant -> isVacant
                        ? settle(head)
                        : completedFuture(requireNonNull(head.record()).incarnation()));
    }

    private CompletableFuture<Long> settle(Head head) {
        return streams.leasesUnder(head).thenCompose(leases -> {
            if (head.isIn(State.DELETING)) {
                return streams.finishDeletion(head, requireNonNull(head.record()), leases)
                        .thenCompose(this::settle);
            }
            leases.forEach(lease -> requireNo(lease.fault()));
            return head.isIn(State.CREATING) ? finishCreation(head, leases) : goByLeases(head, leases);
        });
    }

    private CompletableFuture<Long> goByLeases(Head head, List<LeaseSummary> leases) {
        // A slow creator's append may land after the deletion of its group.
        long deleted = head.isIn(State.DELETED) ? requireNonNull(head.record()).incarnation() : -1;
        Predicate<LeaseSummary> isSaved = lease -> lease.kind() == Kind.SAVED && lease.incarnation() != deleted;
        List<LeaseSummary> saved = leases.stream().filter(isSaved).toList();
        saved.forEach(lease -> requirePrefix(lease.prefix()));
        if (saved.size() == leases.size()) {
            return adopt(head, saved);
        }
        if (!saved.isEmpty()) {
            partialSinceMillis = Math.min(partialSinceMillis, driver.nowMillis());
            throw driver.nowMillis() - partialSinceMillis < PARTIAL_PATIENCE_MILLIS
                    ? streams.changed()
                    : exceptionOf(Failures.progressGone(group.name()));
        }
        requireNo(group.mayCreate() ? null : Failures.deleted(group.name()));
        CompletableFuture<Optional<Inheritance>> inherited =
                head.end() == 0 ? streams.inheritance() : completedFuture(Optional.empty());
        return inherited.thenCompose(note -> create(head, leases, note.orElse(null)));
    }

    /** A group that this cluster has inherited is owed what it had yet to handle at the source, so it takes all that the feed has. */
    private CompletableFuture<Long> create(Head head, List<LeaseSummary> leases, @Nullable Inheritance inherited) {
        boolean fromStart = group.fromStart() || inherited != null;
        boolean followsGap = inherited != null && inherited.feed() != feedId;
        return streams.change(
                        head, new GroupRecord(State.CREATING, driver.newOwner(), group.prefix(), fromStart, followsGap))
                .thenCompose(changed -> inherited == null
                        ? completedFuture(changed)
                        : streams.takeInheritance().thenApply(ignored -> changed))
                .thenCompose(changed -> finishCreation(changed, leases));
    }

    /** Gives a record to a group that 0.4.0 has made, or whose record an age limit has taken. */
    private CompletableFuture<Long> adopt(Head head, List<LeaseSummary> leases) {
        long incarnation = leases.stream()
                .mapToLong(LeaseSummary::incarnation)
                .filter(marked -> marked != GroupCheckpoint.UNMARKED)
                .findFirst()
                .orElseGet(driver::newOwner);
        requireNo(group.mayCreate() || incarnation == group.incarnation() ? null : Failures.deleted(group.name()));
        return streams.change(head, new GroupRecord(State.LIVE, incarnation, group.prefix(), false, false))
                .thenApply(ignored -> incarnation);
    }

    private CompletableFuture<Long> finishCreation(Head head, List<LeaseSummary> leases) {
        GroupRecord record = requireNonNull(head.record());
        requirePrefix(record.prefix());
        return streams.forEachPartition(index -> leases.get(index).belongsTo(record.incarnation())
                        ? completedFuture(0L)
                        : streams.partition(index)
                                .thenCompose(kept ->
                                        streams.changeLease(index, leases.get(index), firstLease(record, kept))))
                .thenCompose(ignored -> streams.change(head, record.in(State.LIVE)))
                .thenApply(ignored -> record.incarnation());
    }

    private LeaseEvent firstLease(GroupRecord record, Response.Retained partition) {
        long end = partition.nextPosition();
        GroupCheckpoint.Cursor cursor = !record.fromStart()
                ? GroupCheckpoint.Cursor.at(end)
                : needsFirstNotice
                        ? GroupCheckpoint.Cursor.at(0)
                        : new GroupCheckpoint.Cursor(partition.firstPosition(), null, end, record.followsGap());
        int vouches = record.fromStart() ? 0 : vouchesSoFar;
        var first =
                new GroupCheckpoint(record.incarnation(), record.prefix(), cursor, List.of(), Long.MAX_VALUE, vouches);
        return new LeaseEvent(LeaseEvent.NOBODY, first.encode());
    }

    private void requirePrefix(String found) {
        requireNo(found.equals(group.prefix()) ? null : Failures.otherPrefix(group, found));
    }

    private static void requireNo(Response.@Nullable Failure failure) {
        if (failure != null) {
            throw exceptionOf(failure);
        }
    }
}
