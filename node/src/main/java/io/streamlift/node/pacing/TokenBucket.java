package io.streamlift.node.pacing;

/** A token bucket with a small burst. It may be overdrawn, and is then closed until it recovers. */
final class TokenBucket {
    private static final double BURST_SECONDS = 0.010;

    // At a low rate, a lone copy must not lose what falls due while it waits for the disk.
    private static final double SMALL_BURST = 256 << 10;
    private static final double SMALL_BURST_SECONDS = 0.1;

    /** Work that another budget admitted is charged here too, and must not close this one for ever. */
    private static final double MOST_DEBT = 8 << 20;

    private double balance;

    void refill(double perSecond, long elapsedNanos) {
        double burst = Math.max(Math.min(SMALL_BURST, perSecond * SMALL_BURST_SECONDS), perSecond * BURST_SECONDS);
        balance = Math.min(burst, balance + perSecond * elapsedNanos / 1e9);
    }

    boolean isOpen() {
        return balance > 0;
    }

    void spend(double amount) {
        balance = Math.max(-MOST_DEBT, balance - amount);
    }
}
