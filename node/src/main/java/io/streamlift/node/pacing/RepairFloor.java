package io.streamlift.node.pacing;

/**
 * What one shard may spend on restoring replicas whatever the strain. A large repair also gets the further starts that end it by a
 * deadline. Its bytes get no more for that, or a node with much history would fill its peers' disks and links with it.
 */
public final class RepairFloor {
    /** Bringing a member up to date gets this much, since the next fault would stop its stream. */
    private static final double CATCH_UP_FLOOR = 16 << 20;
    /** Replacing a lost node gets this much: 800 short streams a second, or a busy one of 1.5 GB within a minute. */
    private static final double REPAIR_FLOOR = 40 << 20;

    /** On machines that lose a fifth of their time, senders ended up to 8 s after their deadline. The target is 45 s. */
    private static final long DEADLINE_MILLIS = 34_000;
    /** What is left by then is always given this long, so the pace does not jump at the end. */
    private static final long LEAST_MILLIS = 2_000;
    /** Four times the floor's starts take a loop about a whole core. See journal/completion-windows.md. */
    private static final double MOST_FURTHER_RATE = 3 * REPAIR_FLOOR;

    private final TokenBucket floor = new TokenBucket();
    private final TokenBucket furtherStarts = new TokenBucket();
    private double rate = CATCH_UP_FLOOR;
    private double furtherRate;

    /** Takes how many streams the shard has yet to repair, and for how long the node has been at it. */
    public void expect(double streamsLeft, long ageMillis) {
        double streamsPerSecond = streamsLeft * 1e3 / (double) Math.max(LEAST_MILLIS, DEADLINE_MILLIS - ageMillis);
        rate = REPAIR_FLOOR;
        furtherRate = Math.clamp(streamsPerSecond * Cost.START.repair() - REPAIR_FLOOR / 2, 0, MOST_FURTHER_RATE);
    }

    /** Takes that the node has no lost members to replace. */
    public void expectNone() {
        rate = CATCH_UP_FLOOR;
        furtherRate = 0;
    }

    double rate() {
        return rate;
    }

    void refill(long elapsedNanos) {
        floor.refill(rate, elapsedNanos);
        furtherStarts.refill(furtherRate, elapsedNanos);
    }

    boolean isOpen() {
        return floor.isOpen();
    }

    void spend(Cost cost) {
        (cost.equals(Cost.START) && furtherStarts.isOpen() ? furtherStarts : floor).spend(cost.repair());
    }
}
