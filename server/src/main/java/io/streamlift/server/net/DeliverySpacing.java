package io.streamlift.server.net;

import io.streamlift.protocol.client.Response;
import io.streamlift.server.loop.Loop;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * Keeps a connection's packets apart while they carry only events for its tails. Otherwise the leader of a hot stream sends each
 * subscriber a packet in every turn, and its appends wait for that. The first event after a pause goes at once, any other answer
 * takes the held events along, and a node with time to spare holds nothing. See journal/filling-a-batch.md. Any thread may call.
 */
final class DeliverySpacing {
    /** The gap is this many times the one between the loop's turns. */
    private static final int TURNS = 8;

    private static final long LONGEST_GAP_NANOS = 6_000_000;

    private final Loop loop;
    private final Runnable write;
    private final AtomicBoolean holding = new AtomicBoolean();
    private volatile long writtenNanos = System.nanoTime() - LONGEST_GAP_NANOS;

    DeliverySpacing(Loop loop, Runnable write) {
        this.loop = loop;
        this.write = write;
    }

    /** If not, the caller must write them now. */
    boolean mayHold(List<Response> responses, long nowNanos) {
        for (Response response : responses) {
            if (!(response instanceof Response.Delivery)) {
                return false;
            }
        }
        if (nowNanos - writtenNanos < gapNanos()) {
            return true;
        }
        writtenNanos = nowNanos;
        return false;
    }

    /** Has the loop write what is held, when the gap ends. */
    void writeLater() {
        if (holding.compareAndSet(false, true)) {
            long leftNanos = writtenNanos + gapNanos() - System.nanoTime();
            loop.schedule(Math.max(0, leftNanos / 1_000_000), () -> {
                writtenNanos = System.nanoTime();
                holding.set(false);
                write.run();
            });
        }
    }

    private long gapNanos() {
        return Math.min(LONGEST_GAP_NANOS, TURNS * loop.spacingNanos());
    }
}
