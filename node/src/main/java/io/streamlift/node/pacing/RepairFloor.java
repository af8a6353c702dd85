package io.streamlift.node.pacing;

import io.streamlift.protocol.registry.Fitness;

/**
 * What one shard may spend on restoring replicas whatever the strain. A large repair also gets the further starts that end it by a
 * deadline. Its bytes get no more for that, or a node with much history would fill its peers' disks and links with it.
 *
 * <p>The size of a repair sets its pace. One that falls behind is not hurried, since its nodes are then at their weakest.
 */
public final class RepairFloor {
    /** Bringing a member up to date gets this much, since the next fault would stop its stream. */
    private static final double CATCH_UP_FLOOR = 16 << 20;
    /** Replacing a lost node gets this much: 800 short streams a second, or a busy one of 1.5 GB within a minute. */
    private static final double REPAIR_FLOOR = 40 << 20;

    /** On machines that lose a fifth of their time, senders ended up to 8 s after their deadline. The target is 45 s. */
    private static final long DEADLINE_MILLIS = 34_000;
    /** The pace never exceeds that which would have taken this long. The difference lets a repair make up for a slow start. */
    private static final long SHORTEST_MILLIS = 30_000;
    /** Four times the floor's starts take a loop about a whole core. See journal/completion-windows.md. */
    private static final double MOST_FURTHER_RATE = 3 * REPAIR_FLOOR;

    private final TokenBucket floor = new TokenBucket();
    private final TokenBucket furtherStarts = new TokenBucket();
    private double rate = CATCH_UP_FLOOR;
    private double furtherRate;
    private double mostStreamsLeft;
    private double share = 1;
    private double furtherShare = 1;

    /** Takes how many streams the shard has yet to repair, and for how long the node has been at it. */
    public void expect(double streamsLeft, long ageMillis) {
        mostStreamsLeft = Math.max(mostStreamsLeft, streamsLeft);
        double streamsPerSecond = 1e3
                * Math.min(
                        mostStreamsLeft / SHORTEST_MILLIS,
                        streamsLeft / (double) Math.max(1, DEADLINE_MILLIS - ageMillis));
        rate = REPAIR_FLOOR;
        furtherRate = Math.clamp(streamsPerSecond * Cost.START.repair() - REPAIR_FLOOR / 2, 0, MOST_FURTHER_RATE);
    }

    /** Takes that the node has no lost members to replace. */
    public void expectNone() {
        rate = CATCH_UP_FLOOR;
        furtherRate = 0;
        mostStreamsLeft = 0;
    }

    /** Takes the node's fitness, and the factor by which its peers have been answering late. A fit node is not why they are. */
    public void easeFor(Fitness fitness, double slowness) {
        share = fitness == Fitness.FIT ? 1 : 1 / slowness;
        furtherShare = fitness == Fitness.SLOW ? 0 : share;
    }

    double rate() {
        return rate * share;
    }

    void refill(long elapsedNanos) {
        floor.refill(rate(), elapsedNanos);
        furtherStarts.refill(furtherRate * furtherShare, elapsedNanos);
    }

    boolean isOpen() {
        return floor.isOpen();
    }

    void spend(Cost cost) {
        (cost.equals(Cost.START) && furtherStarts.isOpen() ? furtherStarts : floor).spend(cost.repair());
    }
}
