package io.streamlift.client;

import io.streamlift.client.core.RetentionChange;
import io.streamlift.protocol.client.ErrorCode;
import io.streamlift.protocol.cluster.Retention;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Deleting from one stream, and limiting what it keeps. What has gone never comes back, and positions never restart.
 * A change needs the registry, and the admin right on the stream.
 *
 * <pre>{@code
 * client.retention("chat/42").truncateBefore(1_000).join();
 * client.retention("chat/42").expecting(1_500).deleteForGood().join();
 * }</pre>
 *
 * <p>The futures fail with a {@link StreamliftException}. After {@link ErrorCode#UNKNOWN} the change may have been made,
 * or may yet be; after any other it was not.
 */
public final class Keeper {
    private final StreamliftClient client;
    private final String stream;
    private final long expected;
    private final OptionalInt expectedEpoch;

    Keeper(StreamliftClient client, String stream) {
        this(client, stream, StreamliftClient.ANY_POSITION, OptionalInt.empty());
    }

    private Keeper(StreamliftClient client, String stream, long expected, OptionalInt expectedEpoch) {
        this.client = client;
        this.stream = stream;
        this.expected = expected;
        this.expectedEpoch = expectedEpoch;
    }

    /**
     * The same operations, failing with {@link StreamliftException.WrongPosition} unless the stream ends there. The two
     * deletions also take {@link StreamliftClient#STREAM_EXISTS}, and then spare no append that races with them.
     */
    public Keeper expecting(long nextPosition) {
        return new Keeper(client, stream, nextPosition, expectedEpoch);
    }

    /**
     * The same changes, failing with {@link StreamliftException.WrongEpoch} unless the stream still has the {@link Kept#epoch}
     * that was read. Of the changes that expect one epoch, at most one succeeds.
     */
    public Keeper expectingEpoch(int epoch) {
        return new Keeper(client, stream, expected, OptionalInt.of(epoch));
    }

    /** Changes nothing, and needs neither the registry nor more than the right to read. */
    public CompletableFuture<Kept> get() {
        return change(RetentionChange.NONE);
    }

    /** Deletes the events below a position, which must not be beyond the stream's end. */
    public CompletableFuture<Kept> truncateBefore(long position) {
        return truncate(position, null);
    }

    /** Deletes every event that the stream has now. Appends go on at the next position. */
    public CompletableFuture<Kept> delete() {
        return change(new RetentionChange(StreamliftClient.END, null, false));
    }

    /** Deletes the stream, and its name with it: from then on every request for it is answered "deleted". */
    public CompletableFuture<Kept> deleteForGood() {
        return client.metadata(stream)
                .deleteOldStreamAfter(change(new RetentionChange(StreamliftClient.END, null, true)));
    }

    /** Replaces both limits, each with {@link Retention#UNLIMITED} for none. Creates the stream if need be. */
    public CompletableFuture<Kept> limit(long maxAgeMillis, long maxCount) {
        return truncateAndLimit(0, maxAgeMillis, maxCount);
    }

    /** {@link #truncateBefore} and {@link #limit} as one change. */
    public CompletableFuture<Kept> truncateAndLimit(long position, long maxAgeMillis, long maxCount) {
        if (maxAgeMillis < 0 || maxCount < 0) {
            return invalid("a limit cannot be negative");
        }
        return truncate(position, new RetentionChange.Limits(maxAgeMillis, maxCount));
    }

    /** {@link StreamliftClient#END} is -1, so "one before position 0" would otherwise delete the whole stream. */
    private CompletableFuture<Kept> truncate(long position, RetentionChange.@Nullable Limits limits) {
        return position < 0 ? invalid("positions count from 0") : change(new RetentionChange(position, limits, false));
    }

    private CompletableFuture<Kept> change(RetentionChange change) {
        if (expected == StreamliftClient.STREAM_EXISTS && change.before() != StreamliftClient.END) {
            return invalid("only a deletion can expect that the stream exists");
        }
        if (expected < StreamliftClient.ANY_POSITION) {
            return invalid("positions count from 0");
        }
        if (expectedEpoch.isEmpty() || change.onlyAsks()) {
            return client.retain(stream, expected, change, Answers::toKept);
        }
        return expectedEpoch.getAsInt() < 1
                ? invalid("epochs count from 1")
                : client.retain(stream, expected, change.onlyIn(expectedEpoch.getAsInt()), Answers::toKeptIfMade);
    }

    private static <T> CompletableFuture<T> invalid(String reason) {
        return CompletableFuture.failedFuture(new StreamliftException(ErrorCode.INVALID, reason));
    }
}
