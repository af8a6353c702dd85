package io.streamlift.sim.check;

import io.streamlift.protocol.Limits;
import io.streamlift.sim.world.World;
import java.util.ArrayList;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.function.ToLongFunction;
import java.util.stream.LongStream;

/**
 * When the clocks of the nodes that hold one stream were wrong, and by how much. It answers what the limits in
 * docs/guarantees.md allow because of that, for P6 and for a maximum age. Other nodes' clocks excuse nothing.
 */
public final class WrongClocks {
    /** Clocks that are within this of the truth agree as well as they must. */
    public static final long TOLERANCE_MILLIS = Limits.MAX_CLOCK_SKEW_MILLIS / 2;

    /** A time during which one fast clock, if any, and the slowest and the least slow of the slow ones were that far off. */
    private record Period(
            long fromMillis, long untilMillis, long aheadMillis, long behindMillis, long leastBehindMillis) {
        Period endedAt(long millis) {
            return new Period(fromMillis, millis, aheadMillis, behindMillis, leastBehindMillis);
        }
    }

    /** A node's process can follow this many steps of its clock within the time that an id is kept. */
    private static final int STEPS_FOLLOWED = 3;

    private static final long OPEN = Long.MAX_VALUE;

    private final World world;
    private final List<Period> periods = new ArrayList<>();
    private final List<Long> stepsMillis = new ArrayList<>();
    private long oneProcessSinceMillis = OPEN;

    WrongClocks(World world) {
        this.world = world;
    }

    /** From now on the clocks are ahead by these amounts, or behind if they are negative. */
    public void are(long... skewsMillis) {
        periods.replaceAll(period -> period.untilMillis == OPEN ? period.endedAt(nowMillis()) : period);
        LongSummaryStatistics behind = LongStream.of(skewsMillis)
                .map(skew -> -skew)
                .filter(lag -> lag > TOLERANCE_MILLIS)
                .summaryStatistics();
        long[] fast = LongStream.of(skewsMillis)
                .filter(skew -> skew > TOLERANCE_MILLIS)
                .toArray();
        for (long ahead : fast.length == 0 && behind.getCount() > 0 ? new long[] {0} : fast) {
            periods.add(new Period(nowMillis(), OPEN, ahead, Math.max(0, behind.getMax()), behind.getMin()));
        }
    }

    public void steppedForward() {
        stepsMillis.add(nowMillis());
    }

    /** The stream's nodes have changed, or one of them has started. It is {@code alone} if there is only one. */
    public void processesChanged(boolean alone) {
        oneProcessSinceMillis = alone ? nowMillis() : OPEN;
    }

    /** Whether an append that was first sent then may have had its ids forgotten early. */
    boolean excuseForgetting(long begunNanos) {
        long begun = begunNanos / 1_000_000;
        boolean followed = oneProcessSinceMillis < begun
                && stepsMillis.stream().filter(step -> step >= begun).count() <= STEPS_FOLLOWED;
        return !followed && periods.stream().anyMatch(period -> period.untilMillis >= begun);
    }

    boolean wereAlwaysRight() {
        return periods.isEmpty();
    }

    /**
     * How much older than it is an event with a right stamp may have looked. A fast clock adds its error. A slow one adds
     * nothing alone, but if another wrong clock puts the event in the future, it takes the age of the one after it.
     */
    long earlyByMillis(long begunNanos) {
        long behind = most(begunNanos, Period::behindMillis);
        long leastBehind = periods.stream()
                .filter(period -> period.untilMillis >= begunNanos / 1_000_000)
                .mapToLong(Period::leastBehindMillis)
                .reduce(behind, Math::min);
        return most(begunNanos, Period::aheadMillis)
                + (most(0, Period::aheadMillis) > 0 ? behind : behind - leastBehind);
    }

    /** How far in the past the stamp may be of an event that was stored between two times. */
    long stampedBehindMillis(long begunNanos, long placedNanos) {
        return most(begunNanos, period -> period.fromMillis <= placedNanos / 1_000_000 ? period.behindMillis : 0);
    }

    /** How much younger than it is an event that was stored between two times may look, to a call that began at the third. */
    long lateByMillis(long begunNanos, long placedNanos, long askedNanos) {
        long stampedAhead = periods.stream()
                .filter(period -> period.fromMillis <= placedNanos / 1_000_000)
                .filter(period -> period.untilMillis >= begunNanos / 1_000_000 || mayLookRight(period))
                .mapToLong(Period::aheadMillis)
                .max()
                .orElse(0);
        return stampedAhead + most(askedNanos, Period::behindMillis);
    }

    /** Whether a stamp from a fast clock may now pass for that of an event that could still be retried. */
    boolean mayHoldBackSpace() {
        long recentMillis = nowMillis() - Limits.ID_MEMORY_MILLIS - Limits.MAX_CLOCK_SKEW_MILLIS;
        return periods.stream()
                .anyMatch(period -> mayLookRight(period) && period.untilMillis > recentMillis - period.aheadMillis);
    }

    /** A stamp holds back the events after it only once it is no longer plainly in the future. */
    private boolean mayLookRight(Period period) {
        return period.aheadMillis > 0
                && period.fromMillis + period.aheadMillis
                        <= nowMillis() + TOLERANCE_MILLIS + Limits.MAX_CLOCK_SKEW_MILLIS;
    }

    private long most(long sinceNanos, ToLongFunction<Period> error) {
        return periods.stream()
                .filter(period -> period.untilMillis >= sinceNanos / 1_000_000)
                .mapToLong(error)
                .max()
                .orElse(0);
    }

    private long nowMillis() {
        return world.nowNanos() / 1_000_000;
    }
}
