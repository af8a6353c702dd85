package io.streamlift.gateway.access;

/**
 * One answer's use of its token's limit of bytes. Native tails take each byte as soon as the limit allows it, so an answer that they have
 * passed over goes on a little before the debt is paid. See journal/bugs/busy-tails-starve-quiet-ones.md. For one thread at a time.
 */
public final class QuotaUser {
    /** Long enough to ask again and to reopen a subscription. */
    private static final long HEAD_START_NANOS = 1_000_000_000;

    /** Once it has been sent so much, it must be passed over again. */
    private static final long TURN_BYTES = 64 << 10;

    private static final long NOT_WAITING = -1;

    private final Quota quota;
    private long waitingSincePause = NOT_WAITING;
    private long turnBytes;

    public QuotaUser(Quota quota) {
        this.quota = quota;
    }

    /** For how long it must send nothing, or 0. */
    public long pauseNanos() {
        long pauseNanos = quota.pauseNanos();
        if (pauseNanos == 0) {
            return 0;
        }
        if (waitingSincePause == NOT_WAITING) {
            waitingSincePause = quota.timesPaused();
            turnBytes = 0;
        }
        return waitingSincePause == quota.timesPaused() ? pauseNanos : Math.max(0, pauseNanos - HEAD_START_NANOS);
    }

    public void sent(long bytes) {
        turnBytes += bytes;
        if (turnBytes >= TURN_BYTES || quota.pauseNanos() == 0) {
            waitingSincePause = NOT_WAITING;
        }
        quota.sent(bytes);
    }
}
