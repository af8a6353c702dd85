package io.streamlift.node.batch;

/** An allowance that grows with time, up to a small burst. It may be overdrawn, and is then closed until it recovers. */
final class Budget {
    private final double minBurst;
    private final double burstSeconds;

    private double balance;
    private double spent;

    Budget(double minBurst, double burstSeconds) {
        this.minBurst = minBurst;
        this.burstSeconds = burstSeconds;
    }

    void refill(double perSecond, long elapsedNanos) {
        balance = Math.min(Math.max(minBurst, perSecond * burstSeconds), balance + perSecond * elapsedNanos / 1e9);
    }

    boolean isOpen() {
        return balance > 0;
    }

    double owes() {
        return Math.max(0, -balance);
    }

    void spend(double amount) {
        balance -= amount;
        spent += amount;
    }

    /** What was spent since the last call. */
    double takeSpent() {
        double taken = spent;
        spent = 0;
        return taken;
    }
}
