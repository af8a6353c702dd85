package io.streamlift.client;

import io.streamlift.protocol.client.ErrorCode;
import io.streamlift.protocol.client.Response;
import io.streamlift.protocol.stream.StoredEvent;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Reads the last events for one call's heads. Once an event does not fit in the answer, no more are read. Any thread may use this. */
final class LastEvents {
    /** Each read may bring a megabyte for which there is no room. */
    private static final int MAX_READING = 64;

    private record Wanted(Head.Found head, CompletableFuture<HeadWithEvent> result) {}

    private final Steps steps;
    private final Predicate<StoredEvent> takesRoom;
    private final Queue<Wanted> waiting = new ArrayDeque<>();
    private long roomBytes;
    private int reading;
    private boolean full;

    /** {@code takesRoom} may refuse an event that is within {@code maxBytes}. The first is within it whatever its size. */
    LastEvents(Steps steps, int maxBytes, Predicate<StoredEvent> takesRoom) {
        this.steps = steps;
        this.roomBytes = maxBytes;
        this.takesRoom = takesRoom;
    }

    CompletableFuture<HeadWithEvent> of(Head head) {
        if (!(head instanceof Head.Found found) || found.firstPosition() == found.nextPosition()) {
            return CompletableFuture.completedFuture(new HeadWithEvent(head, null));
        }
        Wanted wanted = new Wanted(found, new CompletableFuture<>());
        synchronized (this) {
            waiting.add(wanted);
        }
        readMore();
        return wanted.result();
    }

    private void readMore() {
        for (Wanted next = nextToRead(); next != null; next = nextToRead()) {
            Wanted wanted = next;
            CompletableFuture<ReadPage> read = isFull()
                    ? CompletableFuture.failedFuture(noRoom())
                    : steps.client().readPage(wanted.head().stream(), StreamliftClient.END, 1, true);
            // A read that has failed at once must not recurse.
            boolean wasDone = read.isDone();
            var unused = read.whenComplete((page, failure) -> {
                wanted.result().complete(finish(wanted.head(), page, failure));
                if (!wasDone) {
                    readMore();
                }
            });
        }
    }

    private synchronized @Nullable Wanted nextToRead() {
        Wanted next = reading < MAX_READING ? waiting.poll() : null;
        reading += next == null ? 0 : 1;
        return next;
    }

    private synchronized boolean isFull() {
        return full;
    }

    private synchronized HeadWithEvent finish(Head.Found earlier, ReadPage page, @Nullable Throwable failure) {
        reading--;
        if (failure != null) {
            return new HeadWithEvent(Positions.failed(earlier.stream(), failure), null);
        }
        Head.Found head = headOf(page, earlier);
        if (page.events().isEmpty()) {
            return new HeadWithEvent(head, null);
        }
        StoredEvent last = page.events().get(0);
        full |= roomBytes <= 0 || !takesRoom.test(last);
        roomBytes -= last.event().heapBytes();
        return full ? new HeadWithEvent(new Head.Failed(head.stream(), noRoom()), null) : new HeadWithEvent(head, last);
    }

    /** The stream may have changed since the earlier head was read, so the head is that of the page. */
    private static Head.Found headOf(ReadPage page, Head.Found earlier) {
        Response.Bounds bounds = page.bounds();
        if (bounds != null) {
            return new Head.Found(earlier.stream(), bounds.firstKept(), bounds.end());
        }
        return page.events().isEmpty()
                ? new Head.Found(earlier.stream(), earlier.nextPosition(), earlier.nextPosition())
                : new Head.Found(
                        earlier.stream(),
                        earlier.firstPosition(),
                        page.events().get(0).position() + 1);
    }

    private static StreamliftException noRoom() {
        return new StreamliftException(
                ErrorCode.REFUSED, "the answer has no room for this stream's last event; ask for it again");
    }
}
