package io.streamlift.client.core;

import io.streamlift.protocol.client.ErrorCode;
import io.streamlift.protocol.client.Response;
import java.util.Arrays;

/**
 * How much one node may be asked at a time. It is wide open until the node shows that it is overloaded, and then keeps
 * the queue in the client, where waiting costs the cluster nothing. At the node, a request that waits too long is timed
 * out and tried at the other members, which is how overload used to feed on itself (journal/client-overload.md).
 *
 * <p>Two rules keep a few stuck streams from holding up the node's others. An attempt takes up room for half a second
 * at most, and trouble counts only if it is spread over many streams.
 */
final class SendWindow {
    static final int MOST = 8_192;

    /** Small, because a node of one core may have a hundred clients. */
    static final int LEAST = 32;

    /** An answer that takes this much longer than the quickest has stood in a queue. Nodes give up after 1.5 s. */
    private static final long LATE_MILLIS = 200;

    private static final int TICKS_OF_ROOM = Dispatcher.ticks(500);

    /** One overloaded loop among a node's eight must be enough. */
    private static final int ANSWERS_PER_TROUBLE = 10;

    private static final int MANY_STREAMS = 8;

    private final int[] takenByTick = new int[TICKS_OF_ROOM];
    private int taken;
    private int size = MOST;
    private long tick;

    /** What was sent before this tick says nothing about the present size. */
    private long shrunkAtTick;

    private long quickestMillis = Long.MAX_VALUE;

    // The evidence since the size last changed.
    private int answers;
    private int troubles;
    private long troubledStreams;
    private long longestQueueMillis;
    private int mostTaken;

    boolean hasRoom() {
        return taken < size;
    }

    void sent(Call call) {
        call.sentTick = tick;
        take(call, call.weight());
        mostTaken = Math.max(mostTaken, taken);
    }

    void answered(Call call, Response response, long nowMillis) {
        boolean refused = response instanceof Response.Failure failure && failure.code() == ErrorCode.REFUSED;
        // A refusal is quick, so if it gave its room back, nothing would slow the asking.
        if (!refused && tick - call.sentTick < TICKS_OF_ROOM) {
            take(call, -call.weight());
        }
        long millis = nowMillis - call.sentMillis;
        quickestMillis = Math.min(quickestMillis, millis);
        boolean waitedForRegistry = response instanceof Response.Redirect redirect
                && !redirect.record().exists();
        if (call.sentTick >= shrunkAtTick && !waitedForRegistry && call instanceof StreamCall about) {
            answers++;
            longestQueueMillis = Math.max(longestQueueMillis, millis - quickestMillis);
            if (refused || millis - quickestMillis > LATE_MILLIS) {
                troubles++;
                troubledStreams |= 1L << about.stream.hashCode();
            }
        }
    }

    /** Returns whether the window has shrunk. */
    boolean tick() {
        int oldest = (int) (++tick % TICKS_OF_ROOM);
        taken -= takenByTick[oldest];
        takenByTick[oldest] = 0;
        if (answers == 0) {
            return false;
        }
        boolean overloaded =
                troubles * ANSWERS_PER_TROUBLE >= answers && Long.bitCount(troubledStreams) >= MANY_STREAMS;
        if (overloaded) {
            size = Math.max(LEAST, Math.min(size, mostTaken) / 2);
            shrunkAtTick = tick;
        } else {
            // Lateness shows only ticks after its cause, so the last of the way is taken slowly.
            size = Math.min(MOST, size + size / (longestQueueMillis < LATE_MILLIS / 4 ? 2 : 16));
        }
        answers = 0;
        troubles = 0;
        troubledStreams = 0;
        longestQueueMillis = 0;
        mostTaken = taken;
        return overloaded;
    }

    /** The connection has gone, and its attempts with it. The size stays, since overload may have been the cause. */
    void clear() {
        Arrays.fill(takenByTick, 0);
        taken = 0;
    }

    private void take(Call call, int room) {
        takenByTick[(int) (call.sentTick % TICKS_OF_ROOM)] += room;
        taken += room;
    }
}
