package io.streamlift.gateway.sharing;

import io.streamlift.client.StreamliftClient;
import io.streamlift.client.Subscription;
import io.streamlift.client.SubscriptionListener;

/**
 * Where a tail begins.
 *
 * @param from a position, or {@link StreamliftClient#END}
 * @param resumes whether its caller has had the events before that, as for {@link StreamliftClient#resume}
 */
public record TailStart(long from, boolean resumes, int recoveryEpoch) {
    public static TailStart at(long from) {
        return new TailStart(from, false, 0);
    }

    public static TailStart resuming(long from, int recoveryEpoch) {
        return new TailStart(from, true, recoveryEpoch);
    }

    Subscription subscribe(StreamliftClient client, String stream, boolean create, SubscriptionListener listener) {
        return resumes
                ? client.resume(stream, from, recoveryEpoch, create, listener)
                : client.subscribe(stream, from, create, listener);
    }
}
