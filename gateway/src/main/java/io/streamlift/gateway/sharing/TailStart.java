package io.streamlift.gateway.sharing;

import io.streamlift.client.Checkpoint;
import io.streamlift.client.StreamliftClient;
import io.streamlift.client.Subscription;
import io.streamlift.client.SubscriptionListener;
import io.streamlift.protocol.client.LastEvent;
import org.jspecify.annotations.Nullable;

/**
 * Where a tail begins.
 *
 * @param from a position, or {@link StreamliftClient#END}
 * @param resumes whether its caller has had the events before that, as for {@link StreamliftClient#resume}
 * @param lastEvent the one before {@code from}, if the caller has named it
 */
public record TailStart(
        long from,
        boolean resumes,
        int recoveryEpoch,
        @Nullable LastEvent lastEvent) {
    public static TailStart at(long from) {
        return new TailStart(from, false, 0, null);
    }

    public static TailStart resuming(long from, int recoveryEpoch) {
        return new TailStart(from, true, recoveryEpoch, null);
    }

    public static TailStart resuming(Checkpoint checkpoint) {
        return checkpoint.isAwaited()
                ? at(checkpoint.nextPosition())
                : new TailStart(checkpoint.nextPosition(), true, checkpoint.recoveryEpoch(), checkpoint.lastEvent());
    }

    /** Of a start that resumes, or lies beyond the stream's end. */
    public Checkpoint checkpoint() {
        return resumes ? new Checkpoint(from, recoveryEpoch, lastEvent) : Checkpoint.awaiting(from);
    }

    Subscription subscribe(StreamliftClient client, String stream, boolean create, SubscriptionListener listener) {
        return resumes
                ? client.resume(stream, checkpoint(), create, listener)
                : client.subscribe(stream, from, create, listener);
    }
}
