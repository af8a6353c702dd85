package io.streamlift.faults;

import io.streamlift.faults.nemesis.Episode;
import java.time.Duration;
import java.util.List;

/**
 * What a fault run does.
 *
 * @param episodes each is played at least once, however short the duration; ignored when driving another's cluster
 * @param timed whether to check the promises about time, which only a machine with cores to spare can keep
 * @param extended whether to add gRPC, the feed, erasures, deleting and retention, episodes aimed at them and, if the cluster is secured,
 *     intruders
 */
public record RunOptions(
        long seed,
        Duration duration,
        int streams,
        int requestsPerSecond,
        List<Episode> episodes,
        boolean timed,
        boolean extended) {
    public RunOptions {
        if (streams < 1 || requestsPerSecond < 1 || episodes.isEmpty()) {
            throw new IllegalArgumentException("a run needs some streams, some requests and some episodes");
        }
        episodes = List.copyOf(episodes);
    }

    /** The parts share the episodes and the duration. */
    RunOptions of(Part part) {
        return new RunOptions(
                part.seedFrom(seed),
                duration.dividedBy(part.of()),
                streams,
                requestsPerSecond,
                part.shareOf(episodes, seed),
                timed,
                extended);
    }

    /** A run that is not extended. */
    public RunOptions(
            long seed, Duration duration, int streams, int requestsPerSecond, List<Episode> episodes, boolean timed) {
        this(seed, duration, streams, requestsPerSecond, episodes, timed, false);
    }
}
