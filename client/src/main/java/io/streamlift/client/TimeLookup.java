package io.streamlift.client;

import io.streamlift.protocol.Limits;
import io.streamlift.protocol.client.ErrorCode;
import io.streamlift.protocol.client.Response;
import io.streamlift.protocol.stream.EventBlock;
import io.streamlift.protocol.stream.StoredEvent;
import io.streamlift.protocol.stream.StreamName;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Finds the event at which a read from a time begins. It is a binary search where times rise. Where events are flagged as
 * {@linkplain EventBlock#isOutOfOrder out of order}, they are read one by one.
 */
final class TimeLookup {
    /** So many events are read whole instead of being halved. */
    private static final int FEW = 256;

    private final Steps steps;
    private final StreamName stream;
    private final long timeMillis;
    private final CompletableFuture<Optional<StoredEvent>> found = new CompletableFuture<>();

    /** The events that have yet to be ruled out lie between these two. */
    private long low;

    private long highExclusive;

    /** Going forward, no leap may reach this position. */
    private long leapLimit;

    /** Going backward, the last event below {@link #low} that is not too late. */
    private @Nullable StoredEvent best;

    private boolean timesFall;

    /** {@link #FEW}, or as many as fill a page if that is fewer. */
    private int few = FEW;

    TimeLookup(Steps steps, StreamName stream, long timeMillis) {
        this.steps = steps;
        this.stream = stream;
        this.timeMillis = timeMillis;
    }

    /** The first of those events that has the time or a later one. */
    CompletableFuture<Optional<StoredEvent>> first(Kept kept) {
        low = kept.firstPosition();
        highExclusive = kept.nextPosition();
        leapLimit = highExclusive;
        forward();
        return found;
    }

    /** The last event that has the time or an earlier one. */
    CompletableFuture<Optional<StoredEvent>> last() {
        read(StreamliftClient.END, FEW, true, page -> {
            highExclusive = endOf(page);
            narrowBackward(page, highExclusive);
        });
        return found;
    }

    private void forward() {
        if (low >= highExclusive) {
            found.complete(Optional.empty());
        } else if (leapLimit - low > few) {
            long middle = (low + leapLimit) >>> 1;
            read(middle, 1, false, page -> leap(middle, page));
        } else {
            read(low, timesFall ? Limits.MAX_READ_EVENTS : few + 1, false, this::scanForward);
        }
    }

    /** An early event rules out all before it, unless it is out of order. So does one that has gone. */
    private void leap(long middle, Response.Page page) {
        EventBlock events = page.events();
        boolean gone = events.count() == 0 || page.firstPosition() > middle;
        if (gone || (events.timeMillis(0) < timeMillis && !events.isOutOfOrder(0))) {
            low = middle + 1;
        } else {
            leapLimit = middle;
        }
        forward();
    }

    private void scanForward(Response.Page page) {
        EventBlock events = page.events();
        for (int index = 0, offset = 0; index < events.count(); index++, offset = events.after(offset)) {
            if (events.timeMillis(offset) >= timeMillis) {
                found.complete(Optional.of(eventOf(page, index)));
                return;
            }
            timesFall = events.isOutOfOrder(offset);
        }
        low = events.count() == 0 ? highExclusive : endOf(page);
        leapLimit = timesFall ? low : highExclusive;
        forward();
    }

    /** Takes the events that lie just below that position. */
    private void narrowBackward(Response.Page page, long belowPosition) {
        EventBlock events = page.events();
        int last = -1;
        for (int index = 0, offset = 0; index < events.count(); index++, offset = events.after(offset)) {
            last = events.timeMillis(offset) <= timeMillis ? index : last;
            timesFall |= events.isOutOfOrder(offset);
        }
        if (last >= 0 || events.count() == 0) {
            best = last >= 0 ? eventOf(page, last) : best;
            low = belowPosition;
        } else if (!timesFall || belowPosition == highExclusive) {
            highExclusive = page.firstPosition();
        }
        if (low >= highExclusive) {
            found.complete(Optional.ofNullable(best));
            return;
        }
        boolean scans = timesFall || highExclusive - low <= few;
        long next = scans ? highExclusive : (low + highExclusive) >>> 1;
        int count = scans ? (int) Math.min(highExclusive - low, Limits.MAX_READ_EVENTS) : 1;
        read(next - 1, count, true, below -> narrowBackward(below, next));
    }

    /** Reads one page. A long scan ends when the deadline has passed, since a guess could leave events out. */
    private void read(long from, int limit, boolean backward, Consumer<Response.Page> then) {
        if (steps.isOverdue()) {
            found.completeExceptionally(
                    new StreamliftException(ErrorCode.REFUSED, "the search for the time took too long"));
            return;
        }
        CompletableFuture<?> unused = steps.client()
                .transfer(stream)
                .page(from, limit, backward)
                .thenAccept(page -> {
                    if (limit > 1 && page.events().sizeBytes() > Limits.PAGE_BYTES / 2) {
                        few = Math.min(few, page.events().count());
                    }
                    then.accept(page);
                })
                .exceptionally(failure -> {
                    found.completeExceptionally(Steps.causeOf(failure));
                    return null;
                });
    }

    private static long endOf(Response.Page page) {
        return page.firstPosition() + page.events().count();
    }

    private static StoredEvent eventOf(Response.Page page, int index) {
        return page.events()
                .slice(index, index + 1)
                .toEvents(page.firstPosition() + index)
                .get(0);
    }
}
