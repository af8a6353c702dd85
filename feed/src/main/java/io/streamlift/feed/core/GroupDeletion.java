package io.streamlift.feed.core;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.streamlift.feed.core.GroupRecord.State;
import io.streamlift.feed.core.GroupStreams.Head;
import io.streamlift.protocol.client.ErrorCode;
import io.streamlift.protocol.client.Response;
import io.streamlift.protocol.feed.FeedSetting;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Deletes a group. It changes the group's record before any lease, so a deletion that fails leaves the group either whole or gone. */
public final class GroupDeletion {
    private static final long RETRY_MILLIS = 200;

    private final Driver driver;
    private final String group;
    private final GroupStreams streams;
    private final long deadlineMillis;
    private final CompletableFuture<Boolean> outcome = new CompletableFuture<>();
    private boolean mayHaveBegun;
    private boolean hasBegun;

    private GroupDeletion(Driver driver, FeedSetting feed, String group, long timeoutMillis) {
        this.driver = driver;
        this.group = group;
        streams = new GroupStreams(driver, feed, group);
        deadlineMillis = driver.nowMillis() + timeoutMillis;
    }

    /** Says whether the group existed. Any failure but "unknown" means that the group is as it was. */
    public static CompletableFuture<Boolean> run(Driver driver, FeedSetting feed, String group, long timeoutMillis) {
        GroupDeletion deletion = new GroupDeletion(driver, feed, group, timeoutMillis);
        deletion.attempt();
        return deletion.outcome;
    }

    private void attempt() {
        var unused = streams.head()
                .thenCompose(head -> hasBegun && !head.isIn(State.DELETING)
                        ? completedFuture(true)
                        : streams.leasesUnder(head).thenCompose(leases -> delete(head, leases)))
                .whenComplete((existed, thrown) -> {
                    if (thrown == null) {
                        outcome.complete(existed);
                    } else {
                        retryAfter(GroupStreams.failureOf(thrown));
                    }
                });
    }

    private CompletableFuture<Boolean> delete(Head head, List<LeaseSummary> leases) {
        if (head.isIn(State.DELETING)) {
            hasBegun = mayHaveBegun = true;
            return streams.finishDeletion(head, requireNonNull(head.record()), leases)
                    .thenApply(ignored -> true);
        }
        GroupRecord record = head.record();
        boolean hasNoRecord = head.isIn(State.DELETED) || (record == null && head.fault() == null);
        if (hasNoRecord && leases.stream().allMatch(GroupDeletion::isClear)) {
            return head.end() > 0 ? completedFuture(mayHaveBegun) : disinherit();
        }
        GroupRecord deleting = record == null
                ? new GroupRecord(State.DELETING, driver.newOwner(), "", false, false)
                : record.in(State.DELETING);
        return streams.change(head, deleting)
                .whenComplete((changed, thrown) -> mayHaveBegun |=
                        thrown != null && GroupStreams.failureOf(thrown).code() == ErrorCode.UNKNOWN)
                .thenCompose(changed -> delete(changed, leases));
    }

    private CompletableFuture<Boolean> disinherit() {
        return streams.inheritance()
                .thenCompose(note -> note.isEmpty()
                        ? completedFuture(mayHaveBegun)
                        : streams.takeInheritance().thenApply(isTaken -> {
                            mayHaveBegun = true;
                            if (!isTaken) {
                                throw streams.changed();
                            }
                            return true;
                        }));
    }

    private static boolean isClear(LeaseSummary lease) {
        return lease.kind() != LeaseSummary.Kind.SAVED && lease.kind() != LeaseSummary.Kind.DAMAGED;
    }

    private void retryAfter(Response.Failure failure) {
        if (Failures.mayPass(failure) && driver.nowMillis() < deadlineMillis) {
            driver.timer().after(RETRY_MILLIS, this::attempt);
            return;
        }
        String doubt = "the group '" + group + "' may have been deleted, so try again: " + failure.message();
        outcome.completeExceptionally(
                GroupStreams.exceptionOf(mayHaveBegun ? Failures.of(ErrorCode.UNKNOWN, doubt) : failure));
    }
}
