package io.streamlift.client.core;

import io.streamlift.protocol.client.ErrorCode;
import io.streamlift.protocol.client.Response;
import java.util.Arrays;

/**
 * How much one node may be asked at a time. It is wide open until the node shows that it is overloaded, and then keeps
 * the queue in the client, where waiting costs the cluster nothing. At the node, a request that waits too long is timed
 * out and tried at the other members, which is how overload used to feed on itself (journal/client-overload.md).
 *
 * <p>Three rules keep stuck streams from holding up the node's others. An attempt takes up room for a second at most.
 * Trouble counts only if it is spread over many streams. And a light load is never held back: it is not what overloads
 * a node, and its trouble is more likely that of streams that wait for the registry.
 */
final class SendWindow {
    static final int MOST = 8_192;

    /** The least size, and what may be sent in each tick whatever is outstanding. */
    static final int LEAST = 32;

    /**
     * An answer that takes this much longer than the quickest is half way to the node's own time limit. Anything less
     * may be only a slow disk, which asking for less would not help.
     */
    private static final long LATE_MILLIS = 750;

    /** One this prompt shows that there is no queue to speak of. */
    private static final long PROMPT_MILLIS = 50;

    private static final int TICKS_OF_ROOM = Dispatcher.ticks(1_000);

    /** One overloaded loop among a node's eight must be enough. */
    private static final int ANSWERS_PER_TROUBLE = 10;

    private static final int MANY_STREAMS = 8;

    private final int[] takenByTick = new int[TICKS_OF_ROOM];
    private int taken;

    /**
     * A refusal keeps its room until the next tick. It is so quick that nothing else would slow the asking. A search has
     * its room for no longer than that either, since it then only waits for the registry.
     */
    private int takenUntilTick;

    private int sentThisTick;
    private int size = MOST;
    private long tick;

    /** What was sent before this tick says nothing about the present size. */
    private long shrunkAtTick;

    private long quickestMillis = Long.MAX_VALUE;

    // The evidence since the last tick.
    private int answers;
    private int troubles;
    private long troubledStreams;
    private int mostTaken;

    boolean hasRoom() {
        return taken + takenUntilTick < size || sentThisTick < LEAST;
    }

    void sent(Call call) {
        call.sentTick = tick;
        sentThisTick += call.weight();
        if (isSearch(call)) {
            takenUntilTick += call.weight();
        } else {
            take(call, call.weight());
        }
        mostTaken = Math.max(mostTaken, taken + takenUntilTick);
    }

    void answered(Call call, Response response, long nowMillis) {
        boolean refused = response instanceof Response.Failure failure && failure.code() == ErrorCode.REFUSED;
        takenUntilTick += refused ? call.weight() : 0;
        if (!isSearch(call) && tick - call.sentTick < TICKS_OF_ROOM) {
            take(call, -call.weight());
        }
        long millis = nowMillis - call.sentMillis;
        quickestMillis = Math.min(quickestMillis, millis);
        boolean waitedForRegistry = response instanceof Response.Redirect redirect
                && (isSearch(call) || !redirect.record().exists());
        if (call.sentTick >= shrunkAtTick && !waitedForRegistry && call instanceof StreamCall about) {
            answers++;
            if (refused || millis - quickestMillis > LATE_MILLIS) {
                troubles++;
                troubledStreams |= 1L << about.stream.hashCode();
            } else if (millis - quickestMillis < PROMPT_MILLIS) {
                // It doubles with each round trip, so a node that only stumbled soon has its full load again.
                size = Math.min(MOST, size + call.weight());
            }
        }
    }

    /** Returns whether the window has shrunk. */
    boolean tick() {
        int oldest = (int) (++tick % TICKS_OF_ROOM);
        taken -= takenByTick[oldest];
        takenByTick[oldest] = 0;
        takenUntilTick = 0;
        sentThisTick = 0;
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
            size = Math.min(MOST, size + 1 + size / 64);
        }
        answers = 0;
        troubles = 0;
        troubledStreams = 0;
        mostTaken = taken;
        return overloaded;
    }

    /** The connection has gone, and its attempts with it. The size stays, since overload may have been the cause. */
    void clear() {
        Arrays.fill(takenByTick, 0);
        taken = 0;
    }

    private static boolean isSearch(Call call) {
        return call instanceof StreamCall about && about.searchingUnder != null;
    }

    private void take(Call call, int room) {
        takenByTick[(int) (call.sentTick % TICKS_OF_ROOM)] += room;
        taken += room;
    }
}
