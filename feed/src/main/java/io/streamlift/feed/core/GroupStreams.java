package io.streamlift.feed.core;

import io.streamlift.client.core.RetentionChange;
import io.streamlift.protocol.client.ErrorCode;
import io.streamlift.protocol.client.Request;
import io.streamlift.protocol.client.Response;
import io.streamlift.protocol.feed.FeedSetting;
import io.streamlift.protocol.stream.Event;
import io.streamlift.protocol.stream.EventBlock;
import io.streamlift.protocol.stream.StreamName;
import io.streamlift.protocol.wire.MalformedException;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Reads and changes the record and the leases of one group, for whoever creates or deletes it. Every change names the position that was
 * read, and fails as "refused" if the stream has moved on.
 */
final class GroupStreams {
    /**
     * How the record's stream stands.
     *
     * @param record null if there is none that can be read
     * @param fault why no worker can go by it
     */
    record Head(long end, @Nullable GroupRecord record, Response.@Nullable Failure fault) {
        boolean isIn(GroupRecord.State state) {
            return record != null && record.state() == state;
        }
    }

    private final Driver driver;
    private final FeedSetting feed;
    private final String group;

    GroupStreams(Driver driver, FeedSetting feed, String group) {
        this.driver = driver;
        this.feed = feed;
        this.group = group;
    }

    Pending<Head> head() {
        return inspect(GroupRecord.streamOf(feed, group), seen -> {
            Event last = seen.last();
            Response.Failure fault = seen.isRecovered() ? Failures.recovered(group) : null;
            try {
                return new Head(seen.position(), last == null ? null : GroupRecord.decode(last), fault);
            } catch (MalformedException e) {
                String problem = "has a record that cannot be read: " + e.getMessage();
                return new Head(seen.position(), null, Failures.invalid(group, problem));
            }
        });
    }

    Pending<LeaseSummary> lease(int partition) {
        return inspect(feed.groupLease(group, partition), seen -> LeaseSummary.of(seen, feed, group))
                .orElse(failure -> failure.code() == ErrorCode.LOST || failure.code() == ErrorCode.DELETED
                        ? Pending.of(LeaseSummary.unusable(failure))
                        : Pending.failed(failure));
    }

    /**
     * Every lease as it stood under that record. The record is read again afterwards, so that one who is slow cannot go on to change the
     * lease of a later incarnation.
     */
    Pending<List<LeaseSummary>> leasesUnder(Head head) {
        return forEachPartition(this::lease)
                .then(leases -> head().then(now -> now.end() == head.end() ? Pending.of(leases) : changed()));
    }

    Pending<Head> change(Head head, GroupRecord next) {
        return append(GroupRecord.streamOf(feed, group), head.end(), GroupRecord.TYPE, next.encode())
                .map(end -> new Head(end, next, null));
    }

    Pending<Long> changeLease(int partition, LeaseSummary seen, LeaseEvent next) {
        return append(feed.groupLease(group, partition), seen.end(), LeaseEvent.TYPE, next.encode());
    }

    /** Clears the leases, which ends workers of every release, and then says so in the record. */
    Pending<Head> finishDeletion(Head head, GroupRecord deleting, List<LeaseSummary> leases) {
        return forEachPartition(partition -> leases.get(partition).needsClearing()
                        ? changeLease(partition, leases.get(partition), LeaseEvent.VACANT)
                        : Pending.of(0L))
                .then(ignored -> change(head, deleting.in(GroupRecord.State.DELETED)));
    }

    /** A token that may not read the note was made for this cluster's own feed. */
    Pending<Optional<Inheritance>> inheritance() {
        return inspect(Inheritance.streamOf(group), seen -> Optional.ofNullable(Inheritance.of(seen)))
                .orElse(failure -> switch (failure.code()) {
                    case DENIED, DELETED -> Pending.of(Optional.empty());
                    case LOST -> Pending.of(Optional.of(new Inheritance(0)));
                    default -> Pending.failed(failure);
                });
    }

    Pending<Long> takeInheritance() {
        return append(Inheritance.streamOf(group), Request.ANY_POSITION, Inheritance.TAKEN_TYPE, new byte[0]);
    }

    Pending<Response.Retained> partition(int index) {
        Pending<Response> answer = new Pending<>();
        driver.client()
                .retain(
                        feed.partition(index),
                        Request.ANY_POSITION,
                        RetentionChange.NONE,
                        StreamEnd.TIMEOUT_MILLIS,
                        driver.guarded(answer::succeed));
        return answer.then(response -> expect(Response.Retained.class, response));
    }

    <T> Pending<List<T>> forEachPartition(IntFunction<Pending<T>> step) {
        return Pending.all(IntStream.range(0, feed.partitions()).mapToObj(step).toList());
    }

    <T> Pending<T> changed() {
        return Pending.failed(Failures.of(ErrorCode.REFUSED, "the group '" + group + "' is being changed"));
    }

    private <T> Pending<T> inspect(StreamName stream, Function<StreamEnd, T> summarize) {
        Pending<T> summary = new Pending<>();
        StreamEnd.inspect(driver, stream, seen -> summary.succeed(summarize.apply(seen)), summary::fail);
        return summary;
    }

    /** Gives the stream's new end. */
    private Pending<Long> append(StreamName stream, long end, String type, byte[] data) {
        Pending<Response> answer = new Pending<>();
        EventBlock events = EventBlock.of(List.of(driver.event(type, data)));
        driver.client().append(stream, end, events, StreamEnd.TIMEOUT_MILLIS, driver.guarded(answer::succeed));
        return answer.then(response -> expect(Response.Appended.class, response))
                .map(Response.Appended::nextPosition);
    }

    private <T extends Response> Pending<T> expect(Class<T> kind, Response response) {
        if (kind.isInstance(response)) {
            return Pending.of(kind.cast(response));
        }
        return response instanceof Response.Failure failure ? Pending.failed(failure) : changed();
    }
}
