package io.streamlift.server.net;

import io.streamlift.server.loop.Loop;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.LongSupplier;

/**
 * The connections of one loop that have only events for their tails to send. Each of those packets takes as long as several appends, and
 * together they would be a quarter of a busy loop. So they are written in the loop's spare time, where no request waits for them.
 *
 * <p>They go in rounds. A packet in a round is cheaper than one alone, and a hot stream's events share it. The gap after a round grows
 * with its connections, so a loop with few deliveries holds none back. See journal/deliveries-in-rounds.md. Only the loop may call.
 */
final class DeliveryQueue implements Loop.SpareWork {
    /** For each connection of a round but the first. The gaps thus grow while there are over 2,000 packets a second. */
    static final long GAP_NANOS_PER_CONNECTION = 500_000;

    static final long LONGEST_OWN_GAP_NANOS = 4_000_000;

    /** On a busy machine the gap is at least this many times the one between the loop's turns, up to the next limit. */
    private static final int TURNS = 12;

    static final long LONGEST_GAP_NANOS = 8_000_000;

    /** While a wave takes its time, a busy loop wins some back by gaps this many times as long as its own, which need fewer packets. */
    static final int SHORT_OF_TIME_MULTIPLE = 5;

    private final Loop loop;
    private final LongSupplier clock;

    /** A connection is here at most once. */
    private final Queue<Runnable> waiting = new ArrayDeque<>();

    private int leftInRound;
    private long nextRoundNanos;
    private boolean timerIsSet;

    DeliveryQueue(Loop loop, LongSupplier clock) {
        this.loop = loop;
        this.clock = clock;
        nextRoundNanos = clock.getAsLong();
    }

    void add(Runnable write) {
        waiting.add(write);
    }

    @Override
    public boolean runUntil(long endNanos) {
        if (leftInRound == 0 && !beginRound()) {
            return false;
        }
        do {
            leftInRound--;
            waiting.remove().run();
        } while (leftInRound > 0 && clock.getAsLong() - endNanos < 0);
        return leftInRound > 0 || beginRound();
    }

    private boolean beginRound() {
        if (waiting.isEmpty()) {
            return false;
        }
        long nowNanos = clock.getAsLong();
        if (nowNanos - nextRoundNanos < 0) {
            wakeAfter(nextRoundNanos - nowNanos);
            return false;
        }
        leftInRound = waiting.size();
        long ownGapNanos = Math.min(LONGEST_OWN_GAP_NANOS, (leftInRound - 1) * GAP_NANOS_PER_CONNECTION);
        long gapNanos = Math.clamp(TURNS * loop.spacingNanos(), ownGapNanos, LONGEST_GAP_NANOS);
        nextRoundNanos = nowNanos + Math.max(gapNanos, loop.isShortOfTime() ? SHORT_OF_TIME_MULTIPLE * ownGapNanos : 0);
        return true;
    }

    /** Any turn will do, and a busy loop has one before the timer's. */
    private void wakeAfter(long nanos) {
        if (!timerIsSet) {
            timerIsSet = true;
            loop.schedule(Math.ceilDiv(nanos, 1_000_000), () -> timerIsSet = false);
        }
    }
}
