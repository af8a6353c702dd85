package io.streamlift.node.clock;

import io.streamlift.protocol.Limits;
import io.streamlift.protocol.cluster.ForcedRecovery;
import io.streamlift.protocol.cluster.Retention;
import io.streamlift.protocol.registry.FirstReleaseEnd;

/**
 * What a node cannot decide for a while after the upgrade from the first release, and must therefore refuse.
 *
 * <p>That release hid events by the time of day, and stored no expiry position. Age clocks start from the last time that its
 * registry knew of, so an event that was due to expire after that, and before its nodes stopped, may have been hidden already.
 * To show it could bring it back, and to hide it would trust a time of day.
 */
public final class UpgradeDoubts {
    private final AgeClock clock;
    private final long servedUntilMillis;
    private final long holdUntilMillis;

    public UpgradeDoubts(AgeClock clock, FirstReleaseEnd end, long wallMillis) {
        this.clock = clock;
        // A registry whose time of day was far ahead must not have reads refused until that time comes.
        servedUntilMillis = Math.min(end.servedUntilMillis(), wallMillis + Limits.MAX_CLOCK_SKEW_MILLIS);
        holdUntilMillis = end.holdMillis() == 0 ? Long.MIN_VALUE : clock.judged() + end.holdMillis();
    }

    /** Whether the first release may have hidden an event with that stamp, which is 0 if it is not known. */
    public boolean mayHaveHidden(Retention retention, long stampMillis) {
        return stampMillis != 0
                && retention.hasExpired(stampMillis, servedUntilMillis)
                && clock.judged() <= servedUntilMillis;
    }

    /** Whether the first release made the recovery, and may still have been refusing appends because it lost recent ids. */
    public boolean mayHoldAppends(ForcedRecovery recovery) {
        return recovery.epoch() != 0 && recovery.cut() == ForcedRecovery.NO_CUT && clock.judged() < holdUntilMillis;
    }
}
