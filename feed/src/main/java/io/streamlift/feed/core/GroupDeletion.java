package io.streamlift.feed.core;

import static java.util.Objects.requireNonNull;

import io.streamlift.feed.core.GroupRecord.State;
import io.streamlift.feed.core.GroupStreams.Head;
import io.streamlift.protocol.client.ErrorCode;
import io.streamlift.protocol.client.Response;
import io.streamlift.protocol.feed.FeedSetting;
import java.util.List;
import java.util.function.Consumer;

/** Deletes a group. It changes the group's record before any lease, so a deletion that fails leaves the group either whole or gone. */
public final class GroupDeletion {
    private static final long RETRY_MILLIS = 200;

    private final Driver driver;
    private final String group;
    private final GroupStreams streams;
    private final long deadlineMillis;
    private final Pending<Boolean> outcome = new Pending<>();
    private boolean mayHaveBegun;
    private boolean hasBegun;

    /** The incarnation that it has last tried to end, or 0 if the group had no record. */
    private long tried;

    public GroupDeletion(Driver driver, FeedSetting feed, String group, long timeoutMillis) {
        this.driver = driver;
        this.group = group;
        streams = new GroupStreams(driver, feed, group);
        deadlineMillis = driver.nowMillis() + timeoutMillis;
    }

    /** Says whether the group existed. Any failure but "unknown" means that the group is as it was. */
    public void run(Consumer<Boolean> done, Consumer<Response.Failure> failed) {
        outcome.whenDone(done, failed);
        attempt();
    }

    private void attempt() {
        streams.head()
                .then(head -> (hasBegun && !head.isIn(State.DELETING)) || isOfLaterGroup(head)
                        ? Pending.of(true)
                        : streams.leasesUnder(head).then(leases -> delete(head, leases)))
                .whenDone(outcome::succeed, this::retryAfter);
    }

    /** An attempt with no answer may have ended the group, and a worker may since have made the next. One deletion must not end both. */
    private boolean isOfLaterGroup(Head head) {
        GroupRecord record = head.record();
        return mayHaveBegun && tried != 0 && record != null && record.incarnation() != tried;
    }

    private Pending<Boolean> delete(Head head, List<LeaseSummary> leases) {
        if (head.isIn(State.DELETING)) {
            hasBegun = mayHaveBegun = true;
            return streams.finishDeletion(head, requireNonNull(head.record()), leases)
                    .map(ignored -> true);
        }
        GroupRecord record = head.record();
        boolean hasNoRecord = head.isIn(State.DELETED) || (record == null && head.fault() == null);
        if (hasNoRecord && leases.stream().noneMatch(LeaseSummary::needsClearing)) {
            return head.end() > 0 ? Pending.of(mayHaveBegun) : disinherit();
        }
        GroupRecord deleting = record == null
                ? new GroupRecord(State.DELETING, driver.newOwner(), "", false, false, List.of())
                : record.in(State.DELETING);
        tried = record == null ? 0 : record.incarnation();
        return streams.change(head, deleting).orElse(this::noteDoubt).then(changed -> delete(changed, leases));
    }

    private Pending<Boolean> disinherit() {
        return streams.inheritance()
                .then(note -> note.isEmpty()
                        ? Pending.of(mayHaveBegun)
                        : streams.takeInheritance().orElse(this::noteDoubt).map(ignored -> true));
    }

    private <T> Pending<T> noteDoubt(Response.Failure failure) {
        mayHaveBegun |= failure.code() == ErrorCode.UNKNOWN;
        return Pending.failed(failure);
    }

    private void retryAfter(Response.Failure failure) {
        if (Failures.mayPass(failure) && driver.nowMillis() < deadlineMillis) {
            driver.timer().after(RETRY_MILLIS, this::attempt);
            return;
        }
        String doubt = "the group '" + group + "' may have been deleted, so try again: " + failure.message();
        outcome.fail(mayHaveBegun ? Failures.of(ErrorCode.UNKNOWN, doubt) : failure);
    }
}
