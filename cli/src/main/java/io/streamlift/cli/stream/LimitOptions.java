package io.streamlift.cli.stream;

import io.streamlift.cli.session.Durations;
import io.streamlift.cli.session.Output;
import io.streamlift.protocol.cluster.Retention;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that say how much of a stream is kept. */
final class LimitOptions {
    @Option(names = "--max-age", paramLabel = "AGE", description = "Such as 30s, 15m, 12h or 90d.")
    @Nullable
    String maxAge;

    @Option(names = "--max-count", paramLabel = "N", description = "Only the last N events.")
    @Nullable
    Long maxCount;

    // Keeps all events from now on. Off, so that a command that names no limit lifts none by accident. Turn it on
    // to stop a stream's expiry. The gain was not measured. See journal/deleting.md.
    @Option(names = "--everything", description = "Lift both limits.")
    boolean everything;

    /** Throws {@link IllegalArgumentException} if they contradict each other. */
    boolean areGiven() {
        boolean limited = maxAge != null || maxCount != null;
        if (limited && everything) {
            throw new IllegalArgumentException("give limits or --everything, not both");
        }
        if (maxCount != null && maxCount < 1) {
            throw new IllegalArgumentException("--max-count must be 1 or more");
        }
        return limited || everything;
    }

    long maxAgeMillis() {
        return maxAge == null ? Retention.UNLIMITED : Durations.millis("an age", maxAge);
    }

    long maxCount() {
        return Objects.requireNonNullElse(maxCount, Retention.UNLIMITED);
    }

    static @Nullable Long orNull(long limit) {
        return limit == Retention.UNLIMITED ? null : limit;
    }

    /** What is kept, to end a sentence. */
    static String inWords(@Nullable Long maxAgeSeconds, @Nullable Long maxCount) {
        return (maxCount == null ? "all" : "the last " + maxCount)
                + (maxAgeSeconds == null ? " for ever." : " for " + Output.duration(maxAgeSeconds) + ".");
    }
}
