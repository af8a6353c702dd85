package io.streamlift.feed;

import io.streamlift.client.StreamliftClient;
import io.streamlift.protocol.feed.FeedSetting;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;

/**
 * How far a group has got, by its last checkpoints.
 *
 * @param partitionsHeld how many partitions have a worker that has saved its progress in the last ten seconds
 * @param lagMillis the age of the oldest news that the group has yet to handle, or 0 if there is none
 * @param batchesBehind how many batches of notices the group has yet to take in. A busy partition gains about four a second
 * @param unfinishedStreams how many streams have news that it has taken in and not yet handled
 */
public record GroupStatus(
        String name, String prefix, int partitionsHeld, long lagMillis, long batchesBehind, long unfinishedStreams) {
    /** Every group of the feed, by name. A feed that is off has none. */
    public static CompletableFuture<List<GroupStatus>> all(StreamliftClient client, FeedSetting feed) {
        return all(client, feed, name -> true);
    }

    /** The same, of those whose names pass the test. */
    public static CompletableFuture<List<GroupStatus>> all(
            StreamliftClient client, FeedSetting feed, Predicate<String> wanted) {
        return feed.isOn()
                ? new Checkpoints(client, feed).statusOfAll(wanted)
                : CompletableFuture.completedFuture(List.of());
    }

    /** That of two sets of partitions together. */
    GroupStatus plus(GroupStatus other) {
        return new GroupStatus(
                name,
                prefix,
                partitionsHeld + other.partitionsHeld,
                Math.max(lagMillis, other.lagMillis),
                batchesBehind + other.batchesBehind,
                unfinishedStreams + other.unfinishedStreams);
    }
}
