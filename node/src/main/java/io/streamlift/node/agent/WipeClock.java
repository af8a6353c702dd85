package io.streamlift.node.agent;

import io.streamlift.node.replica.ShardContext;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Tells how long ago a wipe was. An age that is too small is a false promise, and one that is too large is only cautious. So where the age
 * clock takes the least that any clock has counted, this takes the most: of the node's timer, with the time that other machines have seen it
 * stand still, of its time of day, and of the registry's.
 */
final class WipeClock {
    /** The lead that another clock may have from the delays of messages alone. A wipe covers more than this beyond the moment that it claims. */
    static final long TOLERANCE_MILLIS = 2_000;

    /** One moment, by each of the clocks. */
    record Moment(long timerMillis, long wallMillis, long registryMillis) {
        Moment minus(long millis) {
            return new Moment(timerMillis - millis, wallMillis - millis, registryMillis - millis);
        }

        Moment orEarlier(Moment other) {
            return new Moment(
                    Math.min(timerMillis, other.timerMillis),
                    Math.min(wallMillis, other.wallMillis),
                    Math.min(registryMillis, other.registryMillis));
        }

        /** The time of day to keep for another boot. */
        long toSave() {
            return Math.min(wallMillis, registryMillis);
        }
    }

    private final ShardContext home;
    private final LongSupplier registryMillis;

    WipeClock(ShardContext home, LongSupplier registryMillis) {
        this.home = home;
        this.registryMillis = registryMillis;
    }

    Moment now() {
        return new Moment(
                home.nowMillis() + home.clock.stoodStillMillis(), home.host.wallMillis(), registryMillis.getAsLong());
    }

    long millisSince(Moment then) {
        Moment now = now();
        long byDay = Math.max(now.wallMillis - then.wallMillis, now.registryMillis - then.registryMillis);
        return Math.max(now.timerMillis - then.timerMillis, byDay - TOLERANCE_MILLIS);
    }

    /** The latest time of day from which {@link #restore} would now give that moment, or an earlier one. */
    long latestToSave(Moment then) {
        Moment now = now();
        return Math.max(now.wallMillis, now.registryMillis) - millisSince(then);
    }

    /** The moment that an earlier boot saved, or null if it saved none. A time that is yet to come shows only that a clock was wrong. */
    @Nullable
    Moment restore(long savedMillis) {
        Moment now = now();
        long ageMillis = Math.max(now.wallMillis, now.registryMillis) - savedMillis;
        return savedMillis > 0 && ageMillis >= 0
                ? new Moment(now.timerMillis - ageMillis, savedMillis, savedMillis)
                : null;
    }
}
