package io.streamlift.server.http;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.streamlift.client.ReadPage;
import io.streamlift.protocol.budget.Budget;
import io.streamlift.protocol.stream.StoredEvent;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Gathers the events of one read. A busy node does so in smaller steps, or refuses, but never answers with less: a reader
 * would take that for the end of the stream.
 */
final class Gathering {
    static final int MAX_BYTES = 4 << 20;

    /** A step gathers its pages inside the client, uncounted. So the n-th at a time may gather only an n-th of this. */
    private static final int UNCOUNTED_BYTES = 16 << 20;

    /** Reads as the Java client does. */
    interface Source {
        CompletableFuture<ReadPage> read(long from, int limit, int maxBytes);
    }

    /** It is cut short if it has fewer events than the limit, though more may follow. */
    record Page(List<StoredEvent> events, boolean cutShort) {}

    private final Traffic traffic;
    private final Budget.Share memory;
    private final Source source;
    private final int limit;
    private final boolean backward;
    private final List<StoredEvent> events = new ArrayList<>();
    private long gatheredBytes;

    Gathering(Traffic traffic, Budget.Share connection, Source source, int limit, boolean backward) {
        this.traffic = traffic;
        // It is only ever pinned, so it is never evicted.
        this.memory = traffic.memory.open(() -> {}).identifyAs(connection);
        this.source = source;
        this.limit = limit;
        this.backward = backward;
    }

    CompletableFuture<Page> from(long position) {
        int share = Math.ceilDiv(UNCOUNTED_BYTES, traffic.reads.incrementAndGet());
        int stepBytes = (int) Math.min(share, MAX_BYTES - gatheredBytes);
        return source.read(position, limit - events.size(), stepBytes)
                .whenComplete((_, _) -> traffic.reads.decrementAndGet())
                .thenCompose(step -> take(position, step));
    }

    /** Follows the making of the answer, or its failure. */
    void release() {
        memory.close();
    }

    private CompletableFuture<Page> take(long position, ReadPage page) {
        List<StoredEvent> step = page.events();
        if (!events.isEmpty() && (step.isEmpty() || step.getFirst().position() != position)) {
            return finish(true); // The events between have just been deleted, and an answer must show no gap.
        }
        long bytes = step.stream().mapToLong(Gathering::mostBytes).sum();
        // The events count from the moment they arrive, since they come faster than they can be made into JSON.
        if (!memory.pin(bytes)) {
            throw ApiException.overloaded();
        }
        // Erased events take little memory, but as long to fetch as they did before.
        gatheredBytes += Math.max(bytes, page.sizeBytes());
        events.addAll(step);
        if (!page.cutShort()) {
            return finish(false);
        }
        long next = step.getLast().position() + (backward ? -1 : 1);
        return next < 0 || gatheredBytes >= MAX_BYTES ? finish(next >= 0) : from(next);
    }

    private CompletableFuture<Page> finish(boolean cutShort) {
        return completedFuture(new Page(events, cutShort));
    }

    /** No less than the client counted for it, although a character of its type may take three bytes there. */
    private static long mostBytes(StoredEvent stored) {
        return stored.event().heapBytes() + 2L * stored.event().type().length();
    }
}
