package io.streamlift.feed.core;

import static java.util.Objects.requireNonNull;

import io.streamlift.feed.core.GroupRecord.State;
import io.streamlift.feed.core.GroupStreams.Head;
import io.streamlift.feed.core.LeaseSummary.Kind;
import io.streamlift.protocol.client.Response;
import io.streamlift.protocol.feed.FeedSetting;
import java.util.List;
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
    private final FeedSetting feed;
    private final GroupWorker.Group group;
    private final GroupStreams streams;
    private final int vouchesSoFar;
    private final boolean needsFirstNotice;
    private long partialSinceMillis = NEVER;

    /** With {@code needsFirstNotice}, a group from the start has missed news if any notice has expired. */
    GroupJoin(Driver driver, FeedSetting feed, GroupWorker.Group group, int vouchesSoFar, boolean needsFirstNotice) {
        this.driver = driver;
        this.feed = feed;
        this.group = group;
        this.vouchesSoFar = vouchesSoFar;
        this.needsFirstNotice = needsFirstNotice;
        streams = new GroupStreams(driver, feed, group.name());
    }

    /** Gives the incarnation. If it fails in a way that may pass, the caller makes another attempt. */
    Pending<Long> attempt() {
        return streams.head().then(head -> {
            GroupRecord record = head.record();
            if (head.fault() != null) {
                return Pending.failed(head.fault());
            }
            if (record != null && !group.mayCreate()) {
                return record.isLiveAs(group.incarnation()) ? Pending.of(record.incarnation()) : deleted();
            }
            return head.isIn(State.LIVE) ? joinLive(head) : settle(head);
        });
    }

    /** Any lease may be unavailable, and hold up only its own partition. A deletion by 0.4.0 begins with the first. */
    private Pending<Long> joinLive(Head head) {
        return streams.lease(0)
                .map(first -> first.kind() == Kind.VACANT)
                .orElse(ignored -> Pending.of(false))
                .then(isVacant -> isVacant
                        ? settle(head)
                        : Pending.of(requireNonNull(head.record()).incarnation()));
    }

    private Pending<Long> settle(Head head) {
        return streams.leasesUnder(head).then(leases -> {
            if (head.isIn(State.DELETING)) {
                return streams.finishDeletion(head, requireNonNull(head.record()), leases)
                        .then(this::settle);
            }
            for (LeaseSummary lease : leases) {
                if (lease.fault() != null) {
                    return Pending.failed(lease.fault());
                }
            }
            return head.isIn(State.CREATING) ? finishCreation(head, leases) : goByLeases(head, leases);
        });
    }

    private Pending<Long> goByLeases(Head head, List<LeaseSummary> leases) {
        // A slow creator's append may land after the deletion of its group.
        long deleted = head.isIn(State.DELETED) ? requireNonNull(head.record()).incarnation() : -1;
        List<LeaseSummary> saved = leases.stream()
                .filter(lease -> lease.kind() == Kind.SAVED && lease.incarnation() != deleted)
                .toList();
        for (LeaseSummary lease : saved) {
            if (!lease.prefix().equals(group.prefix())) {
                return Pending.failed(Failures.otherPrefix(group, lease.prefix()));
            }
        }
        if (saved.size() == leases.size()) {
            return adopt(head, saved);
        }
        if (!saved.isEmpty()) {
            partialSinceMillis = Math.min(partialSinceMillis, driver.nowMillis());
            return driver.nowMillis() - partialSinceMillis < PARTIAL_PATIENCE_MILLIS
                    ? streams.changed()
                    : Pending.failed(Failures.progressGone(group.name()));
        }
        if (!group.mayCreate()) {
            return deleted();
        }
        return head.end() > 0
                ? create(head, leases, null)
                : streams.inheritance().then(note -> create(head, leases, note.orElse(null)));
    }

    /**
     * A group that this cluster has inherited is owed what it had yet to handle at the source, so it takes all that the feed has. If the
     * note cannot be marked as taken, a later feed's group of this name is only told once more.
     */
    private Pending<Long> create(Head head, List<LeaseSummary> leases, @Nullable Inheritance inherited) {
        boolean fromStart = group.fromStart() || inherited != null;
        List<Long> owedFrom = inherited == null ? List.of() : inherited.owedFromIn(feed);
        boolean followsGap = inherited != null && owedFrom.isEmpty();
        var creating =
                new GroupRecord(State.CREATING, driver.newOwner(), group.prefix(), fromStart, followsGap, owedFrom);
        return streams.change(head, creating)
                .then(changed -> (inherited == null ? Pending.of(0L) : streams.takeInheritance())
                        .orElse(ignored -> Pending.of(0L))
                        .then(ignored -> finishCreation(changed, leases)));
    }

    /** Gives a record to a group that 0.4.0 has made, or whose record an age limit has taken. */
    private Pending<Long> adopt(Head head, List<LeaseSummary> leases) {
        long incarnation = leases.stream()
                .mapToLong(LeaseSummary::incarnation)
                .filter(marked -> marked != GroupCheckpoint.UNMARKED)
                .findFirst()
                .orElseGet(driver::newOwner);
        if (!group.mayCreate() && incarnation != group.incarnation()) {
            return deleted();
        }
        return streams.change(head, new GroupRecord(State.LIVE, incarnation, group.prefix(), false, false, List.of()))
                .map(ignored -> incarnation);
    }

    private Pending<Long> finishCreation(Head head, List<LeaseSummary> leases) {
        GroupRecord record = requireNonNull(head.record());
        if (!record.prefix().equals(group.prefix())) {
            return Pending.failed(Failures.otherPrefix(group, record.prefix()));
        }
        return streams.forEachPartition(index -> leases.get(index).belongsTo(record.incarnation())
                        ? Pending.of(0L)
                        : streams.partition(index)
                                .then(kept ->
                                        streams.changeLease(index, leases.get(index), firstLease(record, index, kept))))
                .then(ignored -> streams.change(head, record.in(State.LIVE)))
                .map(ignored -> record.incarnation());
    }

    private LeaseEvent firstLease(GroupRecord record, int index, Response.Retained partition) {
        long end = partition.nextPosition();
        long mayBeginBy = index < record.owedFrom().size() ? record.owedFrom().get(index) : end;
        GroupCheckpoint.Cursor cursor = !record.fromStart()
                ? GroupCheckpoint.Cursor.at(end)
                : needsFirstNotice
                        ? GroupCheckpoint.Cursor.at(0)
                        : new GroupCheckpoint.Cursor(
                                Math.min(partition.firstPosition(), mayBeginBy), null, mayBeginBy, record.followsGap());
        int vouches = record.fromStart() ? 0 : vouchesSoFar;
        var first =
                new GroupCheckpoint(record.incarnation(), record.prefix(), cursor, List.of(), Long.MAX_VALUE, vouches);
        return new LeaseEvent(LeaseEvent.NOBODY, first.encode());
    }

    private Pending<Long> deleted() {
        return Pending.failed(Failures.deleted(group.name()));
    }
}
