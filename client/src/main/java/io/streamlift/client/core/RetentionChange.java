package io.streamlift.client.core;

import io.streamlift.protocol.client.Request;
import io.streamlift.protocol.cluster.Retention;
import io.streamlift.protocol.stream.StreamMetadata;
import org.jspecify.annotations.Nullable;

/**
 * What to do to a stream's retention, in one step.
 *
 * @param before the events below it go: 0 for none, and {@link Request#END} for all that the stream has now
 * @param limits the new limits, or null to leave them
 * @param onlyAsks true only of {@link #NONE}. Any other takes a new epoch, even if it changes nothing
 * @param onlyInEpoch unless it is {@link #ANY_EPOCH}, the change is made only to the record of this epoch. An answer that is not
 *     {@code made} then shows the record that it met instead
 * @param metadata the stream's new metadata, or null to leave it
 * @param hiddenBelow the events below it go too, but not as truncated ones. This needs the fifth cluster version
 */
public record RetentionChange(
        long before,
        @Nullable Limits limits,
        boolean forGood,
        boolean onlyAsks,
        int onlyInEpoch,
        @Nullable StreamMetadata metadata,
        long hiddenBelow) {
    public static final int ANY_EPOCH = 0;

    /** Changes nothing, and so only asks. */
    public static final RetentionChange NONE = new RetentionChange(0, null, false, true, ANY_EPOCH, null, 0);

    public RetentionChange(long before, @Nullable Limits limits, boolean forGood) {
        this(before, limits, forGood, false, ANY_EPOCH, null, 0);
    }

    public RetentionChange onlyIn(int epoch) {
        return new RetentionChange(before, limits, forGood, onlyAsks, epoch, metadata, hiddenBelow);
    }

    public RetentionChange with(StreamMetadata newMetadata) {
        return new RetentionChange(before, limits, forGood, onlyAsks, onlyInEpoch, newMetadata, hiddenBelow);
    }

    /** For a mirror, which passes on what has expired at its source. */
    public RetentionChange hidingBelow(long position) {
        return new RetentionChange(before, limits, forGood, onlyAsks, onlyInEpoch, metadata, position);
    }

    RetentionChange truncatingBefore(long position) {
        return new RetentionChange(position, limits, forGood, onlyAsks, onlyInEpoch, metadata, hiddenBelow);
    }

    /** Whether it succeeds only if no other change has come between its epoch and it. */
    public boolean isExclusive() {
        return onlyInEpoch != ANY_EPOCH;
    }

    /** Either may be {@link Retention#UNLIMITED}. */
    public record Limits(long maxAgeMillis, long maxCount) {}

    public boolean isMetBy(Retention retention) {
        return applyTo(retention).equals(retention);
    }

    Retention applyTo(Retention old) {
        Retention left = old.from(before).hidingBelow(hiddenBelow);
        return new Retention(
                left.firstPosition(),
                limits == null ? old.maxAgeMillis() : limits.maxAgeMillis,
                limits == null ? old.maxCount() : limits.maxCount,
                old.deleted() || forGood,
                left.truncatedBelow());
    }
}
