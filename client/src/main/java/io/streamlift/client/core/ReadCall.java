package io.streamlift.client.core;

import io.streamlift.protocol.Limits;
import io.streamlift.protocol.client.Request;
import io.streamlift.protocol.client.Response;
import io.streamlift.protocol.stream.EventBlock;
import io.streamlift.protocol.stream.StreamName;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A read, which asks for page after page until it has enough, or has reached an end that the first page named. */
final class ReadCall extends StreamCall {
    /**
     * Where a page names no end, only an empty one shows it. A stream that gains an event in every round trip never gives one. So after
     * this many a forward read asks where the stream ends, and stops there.
     */
    private static final int PAGES_BEFORE_ASKING_THE_END = 3;

    private final boolean backward;
    private final List<EventBlock> pages = new ArrayList<>(1);
    private long from;
    private int eventsWanted;
    private long bytesWanted;
    private long lowestPosition;
    private boolean askingTheEnd;
    private Response.@Nullable Bounds bounds;

    ReadCall(
            StreamName stream,
            long from,
            int limit,
            boolean backward,
            int maxBytes,
            long deadlineMillis,
            Consumer<Response> caller) {
        super(stream, deadlineMillis, caller);
        this.from = from;
        this.eventsWanted = limit;
        this.backward = backward;
        this.bytesWanted = maxBytes;
        this.lowestPosition = Math.max(0, from);
    }

    @Override
    Request attempt(Link link, long id) {
        if (askingTheEnd) {
            return new Request.Read(id, stream, route.epoch(), insist, Request.END, 1, true);
        }
        int limit = Math.min(eventsWanted, Limits.MAX_READ_EVENTS);
        return new Request.Read(id, stream, route.epoch(), insist, from, limit, backward, pages.isEmpty());
    }

    @Override
    boolean isRead() {
        return true;
    }

    @Override
    void answered(Response response, Link link, Dispatcher dispatcher) {
        if (pages.isEmpty() && response instanceof Response.Page first) {
            bounds = first.bounds();
        }
        if (!(response instanceof Response.Page page) || !(askingTheEnd || adjoins(page) || skips(page))) {
            failOn(response);
        } else if (askingTheEnd ? takeEnd(page) : (page.events().count() > 0 && adjoins(page) && take(page))) {
            setbacks = 0;
            dispatcher.dispatch(this);
        } else {
            if (backward) {
                Collections.reverse(pages);
            }
            finish(new Response.Page(0, lowestPosition, EventBlock.concat(pages), bounds));
        }
    }

    private boolean adjoins(Response.Page page) {
        int count = page.events().count();
        return pages.isEmpty() || count == 0 || from == page.firstPosition() + (backward ? count - 1 : 0);
    }

    /** The events after those read so far have gone meanwhile. The read ends there, since it must show no gap. */
    private boolean skips(Response.Page page) {
        return !backward && page.firstPosition() > from;
    }

    /** Returns whether to ask for more. */
    private boolean take(Response.Page page) {
        if (backward || pages.isEmpty()) {
            lowestPosition = page.firstPosition();
        }
        pages.add(page.events());
        eventsWanted -= page.events().count();
        bytesWanted -= page.events().sizeBytes();
        from = page.firstPosition() + (backward ? -1 : page.events().count());
        if (bounds != null) {
            eventsWanted = (int) Math.min(eventsWanted, bounds.countBeyond(page, backward));
        }
        askingTheEnd = bounds == null && !backward && pages.size() == PAGES_BEFORE_ASKING_THE_END;
        return eventsWanted > 0 && bytesWanted > 0 && from >= 0;
    }

    /** Returns whether anything lies before the end that this page of the last event shows. */
    private boolean takeEnd(Response.Page last) {
        askingTheEnd = false;
        eventsWanted = (int)
                Math.min(eventsWanted, last.firstPosition() + last.events().count() - from);
        return eventsWanted > 0;
    }
}
