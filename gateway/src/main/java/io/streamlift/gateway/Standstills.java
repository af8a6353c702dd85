package io.streamlift.gateway;

import io.netty.channel.Channel;
import io.netty.util.AttributeKey;
import io.streamlift.client.core.Consent;
import java.util.concurrent.CompletableFuture;

/**
 * Finds out from other machines whether this one has stood still, as a suspended one does. Its monotonic clock shows nothing
 * of that, and a caller that gave up meanwhile may still seem to be connected.
 */
public interface Standstills {
    /** On a connection. One that lacks it is taken to be on a machine that never stands still. */
    AttributeKey<Standstills> KEY = AttributeKey.valueOf("standstills");

    /** Whether there has been one between that value of {@link System#nanoTime} and now. */
    CompletableFuture<Boolean> since(long nanos);

    /** Whether this machine's own clocks suggest a long one since then. It asks nobody, so every append can afford it. */
    default boolean isSuspectedSince(long nanos) {
        return false;
    }

    /**
     * The same consent, but each renewal suspends it until the request, which began then, is known not to be from before a standstill.
     * So does the first suspicion of one.
     */
    static Consent guard(Channel connection, long begunNanos, Consent given) {
        Standstills standstills = connection.attr(KEY).get();
        return standstills == null ? given : standstills.guard(begunNanos, given);
    }

    default Consent guard(long begunNanos, Consent given) {
        return new Consent() {
            private volatile CompletableFuture<Boolean> stoodStill = CompletableFuture.completedFuture(false);
            private volatile boolean wasSuspected;

            @Override
            public void renew() {
                stoodStill = since(begunNanos);
            }

            @Override
            public Answer ask() {
                if (!wasSuspected && isSuspectedSince(begunNanos)) {
                    renew();
                    wasSuspected = true;
                }
                Answer answer = given.ask();
                CompletableFuture<Boolean> latest = stoodStill;
                if (!latest.isDone()) {
                    return answer == Answer.GIVEN ? Answer.NOT_KNOWN : answer;
                }
                return latest.join() ? Answer.WITHDRAWN : answer;
            }
        };
    }
}
