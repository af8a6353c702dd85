package io.streamlift.backup;

import io.streamlift.backup.format.BackupException;
import io.streamlift.protocol.Limits;
import io.streamlift.protocol.client.Response;
import io.streamlift.protocol.cluster.Retention;
import io.streamlift.protocol.stream.EventBlock;
import java.util.Optional;

/**
 * Reads a stream page by page, up to where a survey found it to end. If events go before they are read, the stream has moved on, and
 * the cursor stops at the end of a later append instead. Under a count it goes on until it has that many.
 * An empty page shows nothing, so the cursor then stops short.
 */
public final class PageCursor {
    private static final int MAX_TIMES_OVERTAKEN = 100;

    private final StreamSource stream;
    private final Response.Surveyed state;
    private long next;
    private long end;
    private int timesOvertaken;
    private long eventBytes;
    private int pages;
    private boolean skipped;
    private boolean insideAppend;

    PageCursor(StreamSource stream, Response.Surveyed state, long from) {
        this.stream = stream;
        this.state = state;
        next = from;
        end = state.nextPosition();
        eventBytes = eventBytesOf(state);
    }

    /** An estimate of the size of the stream's events, on the high side. */
    public static int eventBytesOf(Response.Surveyed state) {
        return (int) Math.min(
                Limits.PAGE_BYTES,
                Math.ceilDiv(state.bytes(), Math.max(1, state.nextPosition() - state.firstPosition())));
    }

    /** The next events, which may begin beyond the last. Empty once it {@link #isAtEnd}, or if the stream gives no more. */
    Optional<Response.Page> next() {
        if (isAtEnd()) {
            return Optional.empty();
        }
        long owed = Math.clamp(end - next, 1, Limits.MAX_READ_EVENTS);
        Response.Page page =
                stream.read(next, Limits.MAX_READ_EVENTS, (int) Math.min(Limits.PAGE_BYTES, owed * eventBytes));
        EventBlock events = page.events();
        if (events.count() == 0) {
            return Optional.empty();
        }
        pages++;
        eventBytes = Math.ceilDiv(events.sizeBytes(), events.count());
        if (page.firstPosition() > next) {
            skipTo(page.firstPosition());
        }
        long toEnd = end - page.firstPosition();
        if (!skipped) {
            events = events.slice(0, (int) Math.min(events.count(), toEnd));
        } else if (AppendEnds.last(events) >= Math.max(1, toEnd)) {
            events = events.slice(0, AppendEnds.last(events));
        }
        insideAppend = AppendEnds.last(events) < events.count();
        next = page.firstPosition() + events.count();
        return Optional.of(new Response.Page(0, page.firstPosition(), events));
    }

    private void skipTo(long first) {
        skipped = true;
        long count = state.record().retention().maxCount();
        if (count == Retention.UNLIMITED) {
            return;
        }
        if (++timesOvertaken > MAX_TIMES_OVERTAKEN) {
            throw new BackupException(
                    "its count takes events faster than they are read; raise --cap, or give --unpaced");
        }
        end = Math.max(end, first + Math.min(count, stream.survey().nextPosition() - first));
    }

    boolean isAtEnd() {
        return next >= end && !(skipped && insideAppend);
    }

    long position() {
        return next;
    }

    boolean hasSkipped() {
        return skipped;
    }

    /** Whether all came in one answer, as surveyed. Otherwise a forced recovery meanwhile would have joined two histories. */
    boolean wasAtomic() {
        return pages <= 1 && !skipped && !insideAppend;
    }
}
