package io.streamlift.client;

import io.streamlift.protocol.client.ErrorCode;
import io.streamlift.protocol.stream.StoredEvent;
import java.util.ArrayDeque;
import java.util.List;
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
            CompletableFuture<List<StoredEvent>> read = isFull()
                    ? CompletableFuture.failedFuture(noRoom())
                    : steps.client()
                            .readBackward(wanted.head().stream(), wanted.head().nextPosition() - 1, 1);
            // A read that has failed at once must not recurse.
            boolean wasDone = read.isDone();
            var unused = read.whenComplete((events, failure) -> {
                wanted.result().complete(finish(wanted.head(), events, failure));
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

    private synchronized HeadWithEvent finish(Head.Found head, List<StoredEvent> events, @Nullable Throwable failure) {
        reading--;
        if (failure != null) {
            return new HeadWithEvent(Positions.failed(head.stream(), failure), null);
        }
        if (events.isEmpty()) {
            // All of them have gone since the head was read.
            return new HeadWithEvent(new Head.Found(head.stream(), head.nextPosition(), head.nextPosition()), null);
        }
        StoredEvent last = events.get(0);
        full |= roomBytes <= 0 || !takesRoom.test(last);
        roomBytes -= last.event().heapBytes();
        return full ? new HeadWithEvent(new Head.Failed(head.stream(), noRoom()), null) : new HeadWithEvent(head, last);
    }

    private static StreamliftException noRoom() {
        return new StreamliftException(
                ErrorCode.REFUSED, "the answer has no room for this stream's last event; ask for it again");
    }
}
