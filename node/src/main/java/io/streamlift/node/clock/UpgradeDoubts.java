package io.streamlift.node.clock;

import io.streamlift.node.log.Births;
import io.streamlift.protocol.Limits;
import io.streamlift.protocol.cluster.ForcedRecovery;
import io.streamlift.protocol.cluster.Retention;
import io.streamlift.protocol.registry.FirstReleaseEnd;
import io.streamlift.protocol.stream.EventBlock;
import java.util.function.LongSupplier;

/**
 * What a node cannot decide for a while after the upgrade from the first release, and must therefore refuse.
 *
 * <p>That release hid events by their stamps, and stored no expiry position. Its events have no marks of birth, on whichever node
 * they are, and go on expiring by their stamps. But age clocks start from the last time that its registry knew of, so an event
 * that was due before its nodes stopped may have been hidden already. Until it expires, to show it could bring it back, and to
 * hide it would trust a time of day.
 */
public final class UpgradeDoubts {
    /** Two age clocks that have lost no time may differ by this much. */
    private static final long CLOCKS_DIFFER_MILLIS = 1_000;

    /** After a stop in the right order, the last farewell follows the last agreed time by no more. */
    private static final long ORDERLY_STOP_MILLIS = 5_000;

    private final AgeClock clock;
    private final LongSupplier wallMillis;
    private final long storedBoundMillis;
    private final long holdUntilMillis;

    /** This node's time of day when it first started under a later release, if the old nodes may have served until then. */
    private final long firstStartMillis;

    private volatile long registryAheadMillis = Limits.MAX_TIME_MILLIS;
    private volatile long registrySlowMillis = Limits.MAX_TIME_MILLIS;

    public UpgradeDoubts(AgeClock clock, FirstReleaseEnd end, boolean isFirstStart, LongSupplier wallMillis) {
        this.clock = clock;
        this.wallMillis = wallMillis;
        storedBoundMillis = end.servedUntilMillis();
        holdUntilMillis = end.holdMillis() == 0 ? Long.MIN_VALUE : clock.judged() + end.holdMillis();
        long unagreedMillis = storedBoundMillis - clock.history().originMillis();
        boolean wasOrderly = unagreedMillis >= 0 && unagreedMillis <= ORDERLY_STOP_MILLIS;
        firstStartMillis = isFirstStart && !wasOrderly ? wallMillis.getAsLong() : 0;
    }

    /** Takes how far this node's time of day is ahead of the registry's. Until it has, either may be slow by any amount. */
    public void comparedWithRegistry(long skewMillis) {
        registryAheadMillis = Math.max(0, -skewMillis);
        if (registrySlowMillis == Limits.MAX_TIME_MILLIS) {
            registrySlowMillis = Math.max(0, skewMillis);
        }
    }

    /** Whether the first release may have hidden an event of its own with that stamp, which is 0 if it is not known. */
    public boolean mayHaveHidden(Retention retention, long stampMillis) {
        return stampMillis != 0 && retention.hasExpired(stampMillis, mayHaveServedUntilMillis());
    }

    /** Whether the first release took an event of its own for stamped by a fast clock, and so for as old as the next. */
    public boolean isStampedAhead(EventBlock events, int offset) {
        return events.mayBeAhead(offset)
                || events.timeMillis(offset) - Limits.MAX_CLOCK_SKEW_MILLIS > servedUntilMillis();
    }

    /** Whether an event of the first release that is copied here needs no mark. By the age that came with it, it has that birth. */
    public boolean goesByItsStamp(long stampMillis, long birthMillis) {
        long byStamp = clock.history().birthOf(Births.NONE, 0, stampMillis);
        if (byStamp > birthMillis + CLOCKS_DIFFER_MILLIS) {
            // This clock has lost time. The event need not, once all that was in doubt has expired.
            return clock.judged() <= mayHaveServedUntilMillis();
        }
        // An old node that was left running has stored events that are younger than this clock.
        boolean storedSince = stampMillis > servedUntilMillis() && stampMillis <= wallMillis.getAsLong();
        return !storedSince;
    }

    /** Whether the first release made the recovery, and may still have been refusing appends because it lost recent ids. */
    public boolean mayHoldAppends(ForcedRecovery recovery) {
        return recovery.epoch() != 0
                && !recovery.isRestore()
                && recovery.cut() == ForcedRecovery.NO_CUT
                && clock.judged() < holdUntilMillis;
    }

    /** A time of day by which the old nodes had stopped. The registry's clock and this node's each give one, and either may be fast. */
    private long servedUntilMillis() {
        return Math.min(unlessSlow(storedBoundMillis), unlessSlow(ownBoundMillis()));
    }

    /** The same if either may be slow. It goes by the later clock, so a fast one causes refusals until it has been set right. */
    private long mayHaveServedUntilMillis() {
        long atUpgrade =
                Math.max(storedBoundMillis, Math.min(firstStartMillis, storedBoundMillis + registrySlowMillis));
        return Math.min(unlessSlow(atUpgrade), unlessSlow(ownBoundMillis() + registryAheadMillis));
    }

    private long ownBoundMillis() {
        long sinceUpgradeMillis = clock.judged() - clock.history().originMillis();
        return wallMillis.getAsLong() - sinceUpgradeMillis + Limits.MAX_CLOCK_SKEW_MILLIS;
    }

    /** A bound from before the last time that the old nodes agreed on comes from a slow clock, and bounds nothing. */
    private long unlessSlow(long boundMillis) {
        return boundMillis >= clock.history().originMillis() ? boundMillis : Long.MAX_VALUE;
    }
}
