package io.streamlift.feed.core;

import io.streamlift.client.core.RetentionChange;
import io.streamlift.protocol.client.ErrorCode;
import io.streamlift.protocol.client.Request;
import io.streamlift.protocol.client.Response;
import io.streamlift.protocol.stream.Event;
import io.streamlift.protocol.stream.StreamName;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * How a stream stands of which only the last event matters, such as a lease. A token may have written that event, so whoever is given it
 * keeps it only if it is small enough.
 *
 * @param position the one that the next event takes
 * @param last null if the stream has never had an event, or has lost them all
 * @param isRecovered whether it is known to have been recovered by force
 * @param isRestored whether it is known to have been marked as restored
 */
record StreamEnd(long position, @Nullable Event last, boolean isRecovered, boolean isRestored) {
    static final long TIMEOUT_MILLIS = 3_000;

    /** Looks at the stream's record, and then at its last event. */
    static void inspect(Driver driver, StreamName stream, Consumer<StreamEnd> done, Consumer<Response.Failure> failed) {
        driver.client()
                .retain(stream, Request.ANY_POSITION, RetentionChange.NONE, TIMEOUT_MILLIS, driver.guarded(answer -> {
                    if (answer instanceof Response.Retained kept) {
                        boolean isRecovered = kept.record().recovery().epoch() > PartitionReader.FIRST_EPOCH;
                        boolean isRestored = kept.record().recovery().isRestore();
                        if (kept.firstPosition() == kept.nextPosition()) {
                            done.accept(new StreamEnd(kept.nextPosition(), null, isRecovered, isRestored));
                        } else {
                            Runnable expired =
                                    () -> failed.accept(Failures.of(ErrorCode.REFUSED, stream + " is changing"));
                            readLast(driver, stream, isRecovered, isRestored, done, expired, failed);
                        }
                    } else {
                        failed.accept((Response.Failure) answer);
                    }
                }));
    }

    /** Takes one request if the stream has an event, and then does not notice a recovery. */
    static void read(Driver driver, StreamName stream, Consumer<StreamEnd> done, Consumer<Response.Failure> failed) {
        readLast(driver, stream, false, false, done, () -> inspect(driver, stream, done, failed), failed);
    }

    private static void readLast(
            Driver driver,
            StreamName stream,
            boolean isRecovered,
            boolean isRestored,
            Consumer<StreamEnd> done,
            Runnable ifEmpty,
            Consumer<Response.Failure> failed) {
        driver.client().read(stream, Request.END, 1, true, Integer.MAX_VALUE, TIMEOUT_MILLIS, driver.guarded(answer -> {
            if (answer instanceof Response.Page page && page.events().count() > 0) {
                Event last = page.events().toEvents(page.firstPosition()).get(0).event();
                done.accept(new StreamEnd(page.firstPosition() + 1, last, isRecovered, isRestored));
            } else if (answer instanceof Response.Failure failure && failure.code() != ErrorCode.NO_SUCH_STREAM) {
                failed.accept(failure);
            } else {
                ifEmpty.run();
            }
        }));
    }
}
