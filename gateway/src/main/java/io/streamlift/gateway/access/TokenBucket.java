package io.streamlift.gateway.access;

import io.streamlift.protocol.access.TokenLimits;
import java.util.concurrent.atomic.AtomicLong;

/** A rate with a second's burst. Any amount may be taken while something is left, and the debt is paid off first. Any thread may use it. */
final class TokenBucket {
    private static final long BURST_NANOS = 1_000_000_000;

    final long perSecond;

    /** When it will be full again, if nothing more is taken. */
    private volatile long fullNanos;

    private final AtomicLong timesEmptied = new AtomicLong();

    TokenBucket(long perSecond, long nowNanos) {
        this.perSecond = perSecond;
        fullNanos = nowNanos;
    }

    boolean isLimited() {
        return perSecond != TokenLimits.UNLIMITED;
    }

    /** How long it stays empty, or 0 if something is left. */
    long emptyNanos(long nowNanos) {
        return Math.max(0, fullNanos - nowNanos - BURST_NANOS + 1);
    }

    /** The same, had that amount not been taken. */
    long emptyNanosWithout(long amount, long nowNanos) {
        return isLimited() ? Math.max(0, emptyNanos(nowNanos) - costNanos(amount)) : 0;
    }

    synchronized void take(long amount, long nowNanos) {
        if (isLimited()) {
            boolean hadSome = emptyNanos(nowNanos) == 0;
            fullNanos = nowNanos + Math.max(0, fullNanos - nowNanos) + costNanos(amount);
            if (hadSome && emptyNanos(nowNanos) > 0) {
                timesEmptied.incrementAndGet();
            }
        }
    }

    long timesEmptied() {
        return timesEmptied.get();
    }

    synchronized void fillNoLaterThan(TokenBucket other) {
        long otherFullNanos = other.fullNanos;
        if (fullNanos - otherFullNanos > 0) {
            fullNanos = otherFullNanos;
        }
    }

    private long costNanos(long amount) {
        return (long) Math.ceil((double) amount * BURST_NANOS / perSecond);
    }
}
