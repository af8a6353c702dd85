package io.streamlift.node.pacing;

/**
 * Says whether a shard's long waits come whatever the pace of its background work, as they do on a host that takes its processors
 * away. Such waits swing by far more than any margin, and feedback that heeded them would hold every wave at its floor for nothing.
 *
 * <p>It compares the share of long waits at rest or under the least work with the share under more. See journal/noisy-hosts.md.
 */
final class HostNoise {
    /** With its way to the client and back, a wait this long is past what any append's 99th percentile should be. */
    static final long LONG_NANOS = 15_000_000;

    private static final double NOISY_SHARE = 0.01;

    /** One stall counts for no more than this share of a step's waits, so a few do not make a machine noisy. */
    private static final double MOST_SHARE = 0.1;

    /** Work that makes long waits this many times as frequent is their cause. */
    private static final double BLAMED_RATIO = 3;

    private static final double ACQUITTED_RATIO = 1.5;

    /** A share is of about the last eight seconds in which it could be seen. */
    private static final double SMOOTHING = 0.03;

    /** The least work seldom lasts that long. */
    private static final double BRIEF_SMOOTHING = 0.15;

    /** The work is tried again after about half a minute, since a host may have had a bad spell just then. */
    private static final double FORGETTING = 0.008;

    /** A disk that struggles for two steps in a row is no noise, and is given a second or so to catch up. */
    private static final double DISK_SMOOTHING = 0.25;

    private static final double STRUGGLING = 0.3;

    private double withoutWork;
    private double withWork;
    private double diskTrouble;
    private boolean workIsBlamed;

    void step(DelaySignal.Cause cause, double longShare, boolean diskStruggled) {
        double share = Math.min(MOST_SHARE, longShare);
        diskTrouble += DISK_SMOOTHING * ((diskStruggled ? 1 : 0) - diskTrouble);
        switch (cause) {
            case NO_WORK -> {
                withoutWork += SMOOTHING * (share - withoutWork);
                withWork = withoutWork;
            }
            case LEAST_WORK -> {
                withoutWork += BRIEF_SMOOTHING * (share - withoutWork);
                withWork += FORGETTING * (withoutWork - withWork);
            }
            case UNKNOWN -> {
                withWork += SMOOTHING * (share - withWork);
                withoutWork += FORGETTING * Math.min(0, withWork - withoutWork);
            }
        }
        workIsBlamed = withWork > (workIsBlamed ? ACQUITTED_RATIO : BLAMED_RATIO) * withoutWork;
    }

    /** Whether slowing down has been seen not to help. */
    boolean drownsFeedback() {
        return withoutWork > NOISY_SHARE && !workIsBlamed && diskTrouble < STRUGGLING;
    }
}
