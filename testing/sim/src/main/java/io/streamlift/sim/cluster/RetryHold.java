package io.streamlift.sim.cluster;

import io.streamlift.protocol.Limits;
import io.streamlift.sim.world.Violation;
import java.time.Duration;
import java.util.List;

/**
 * Checks the hold on retries that follows a recovery which has lost the ids of deleted events. It must end within the
 * memory of ids. Until then a stream must refuse an append with no condition, and must serve reads and, unless it has a
 * limit that could hide a retry, appends that expect its end.
 */
final class RetryHold {
    /** A client retries a refused append for up to this long, so a hold that ends sooner is not tested for refusing. */
    private static final long CALL_MILLIS = 60_000;

    /** Nodes ask the registry for its time every second. */
    private static final Duration HEARD = Duration.ofSeconds(2);

    private final SimulatedCluster cluster;

    RetryHold(SimulatedCluster cluster) {
        this.cluster = cluster;
    }

    void verify(List<SimStream> held) {
        long recoveredMillis = cluster.world().nowNanos() / 1_000_000;
        for (SimStream stream : held) {
            require(leftMillis(stream) <= Limits.ID_MEMORY_MILLIS, stream, "the hold is too long");
        }
        List<SimStream> serving = held.stream().filter(this::mustServe).toList();
        serving.forEach(this::requireServes);
        var refusals = serving.stream()
                .filter(stream -> leftMillis(stream) > CALL_MILLIS)
                .map(stream -> stream.append("held").thenAccept(outcome -> {
                    cluster.count("appends_held");
                    require(outcome != SimClient.Outcome.STORED, stream, "an append with no condition was stored");
                }))
                .toList();
        refusals.forEach(refusal -> cluster.await(refusal.thenApply(_ -> true)));
        // A node that has not timed the whole hold, such as one that the next storm restarts, counts from the recovery.
        long leftMillis =
                recoveredMillis + Limits.ID_MEMORY_MILLIS - cluster.world().nowNanos() / 1_000_000;
        cluster.runFor(HEARD.plusMillis(Math.max(0, leftMillis)));
    }

    private boolean mustServe(SimStream stream) {
        return !stream.needsRecovery()
                && !stream.isDeleted()
                && !cluster.excuses().mayBeUnreadable(stream);
    }

    private void requireServes(SimStream stream) {
        require(stream.tryReadAll().isPresent(), stream, "a read failed");
        if (!stream.record().retention().hidesWithinRetries()) {
            var outcome =
                    cluster.await(stream.send(stream.prepare(stream.history().knownEnd(), "expected")));
            cluster.count("conditional_appends_in_a_hold");
            require(outcome == SimClient.Outcome.STORED, stream, "an append at the end ended " + outcome);
        }
    }

    private long leftMillis(SimStream stream) {
        return stream.record().recovery().blindUntilMillis()
                - cluster.registry().workedMillis();
    }

    private static void require(boolean holds, SimStream stream, String evidence) {
        if (!holds) {
            throw new Violation("progress", stream + ": in the hold on retries after a recovery, " + evidence);
        }
    }
}
