package io.streamlift.feed.core;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.streamlift.client.ClientHooks;
import io.streamlift.client.StreamliftException;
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
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Reads and changes the record and the leases of one group, for whoever creates or deletes it. Every change names the position that was
 * read, and fails as "refused" if the stream has moved on. The futures complete on the core's thread.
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

    static RuntimeException exceptionOf(Response.Failure failure) {
        return ClientHooks.exception(failure.code(), failure.message());
    }

    static Response.Failure failureOf(Throwable thrown) {
        Throwable cause = thrown instanceof CompletionException ? thrown.getCause() : thrown;
        return cause instanceof StreamliftException known
                ? Failures.of(known.code(), String.valueOf(known.getMessage()))
                : Failures.of(ErrorCode.INVALID, String.valueOf(cause));
    }

    CompletableFuture<Head> head() {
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

    CompletableFuture<LeaseSummary> lease(int partition) {
        return inspect(feed.groupLease(group, partition), seen -> LeaseSummary.of(seen, feed, group))
                .exceptionally(thrown -> {
                    Response.Failure failure = failureOf(thrown);
                    if (failure.code() != ErrorCode.LOST && failure.code() != ErrorCode.DELETED) {
                        throw exceptionOf(failure);
                    }
                    return LeaseSummary.unusable(failure);
                });
    }

    /**
     * Every lease as it stood under that record. The record is read again afterwards, so that one who is slow cannot go on to change the
     * lease of a later incarnation.
     */
    CompletableFuture<List<LeaseSummary>> leasesUnder(Head head) {
        return forEachPartition(this::lease)
                .thenCompose(leases -> head().thenApply(now -> {
                    if (now.end() != head.end()) {
                        throw changed();
                    }
                    return leases;
                }));
    }

    CompletableFuture<Head> change(Head head, GroupRecord next) {
        return append(GroupRecord.streamOf(feed, group), head.end(), GroupRecord.TYPE, next.encode())
                .thenApply(end -> new Head(end, next, null));
    }

    CompletableFuture<Long> changeLease(int partition, LeaseSummary seen, LeaseEvent next) {
        return append(feed.groupLease(group, partition), seen.end(), LeaseEvent.TYPE, next.encode());
    }

    /** Clears the leases, which ends workers of every release, and then says so in the record. */
    CompletableFuture<Head> finishDeletion(Head head, GroupRecord deleting, List<LeaseSummary> leases) {
        return forEachPartition(partition -> switch (leases.get(partition).kind()) {
                    case SAVED, DAMAGED -> changeLease(partition, leases.get(partition), LeaseEvent.VACANT);
                    case ABSENT, VACANT, UNUSABLE -> completedFuture(0L);
                })
                .thenCompose(ignored -> change(head, deleting.in(GroupRecord.State.DELETED)));
    }

    /** A token that may not read the note was made for this cluster's own feed. */
    CompletableFuture<Optional<Inheritance>> inheritance() {
        return inspect(Inheritance.streamOf(group), seen -> Optional.ofNullable(Inheritance.of(seen)))
                .exceptionally(thrown -> switch (failureOf(thrown).code()) {
                    case DENIED, DELETED -> Optional.empty();
                    case LOST -> Optional.of(new Inheritance(0));
                    default -> throw exceptionOf(failureOf(thrown));
                });
    }

    /** If this fails, a later feed's group of this name is told once more that it has missed news. */
    CompletableFuture<Boolean> takeInheritance() {
        return append(Inheritance.streamOf(group), Request.ANY_POSITION, Inheritance.TAKEN_TYPE, new byte[0])
                .handle((end, thrown) -> thrown == null);
    }

    CompletableFuture<Response.Retained> partition(int index) {
        CompletableFuture<Response> answer = new CompletableFuture<>();
        driver.client()
                .retain(
                        feed.partition(index),
                        Request.ANY_POSITION,
                        RetentionChange.NONE,
                        StreamEnd.TIMEOUT_MILLIS,
                        answer::complete);
        return answer.thenApply(response -> require(response, Response.Retained.class));
    }

    <T> CompletableFuture<List<T>> forEachPartition(IntFunction<CompletableFuture<T>> step) {
        List<CompletableFuture<T>> steps =
                IntStream.range(0, feed.partitions()).mapToObj(step).toList();
        return CompletableFuture.allOf(steps.toArray(CompletableFuture[]::new))
                .thenApply(
                        ignored -> steps.stream().map(CompletableFuture::join).toList());
    }

    private <T> CompletableFuture<T> inspect(StreamName stream, Function<StreamEnd, T> summarize) {
        CompletableFuture<T> summary = new CompletableFuture<>();
        StreamEnd.inspect(
                driver,
                stream,
                seen -> summary.complete(summarize.apply(seen)),
                failure -> summary.completeExceptionally(exceptionOf(failure)));
        return summary;
    }

    /** Gives the stream's new end. */
    private CompletableFuture<Long> append(StreamName stream, long end, String type, byte[] data) {
        CompletableFuture<Response> answer = new CompletableFuture<>();
        EventBlock events = EventBlock.of(List.of(driver.event(type, data)));
        driver.client().append(stream, end, events, StreamEnd.TIMEOUT_MILLIS, answer::complete);
        return answer.thenApply(
                response -> require(response, Response.Appended.class).nextPosition());
    }

    private <T extends Response> T require(Response response, Class<T> kind) {
        if (kind.isInstance(response)) {
            return kind.cast(response);
        }
        throw response instanceof Response.Failure failure ? exceptionOf(failure) : changed();
    }

    RuntimeException changed() {
        return ClientHooks.exception(ErrorCode.REFUSED, "the group '" + group + "' is being changed");
    }
}
