package io.streamlift.server.http;

import io.streamlift.client.StreamliftClient;
import io.streamlift.client.core.Consent;
import io.streamlift.protocol.Limits;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.UnaryOperator;

/**
 * Whoever waits for the answer to a request. One that has given up may have made its change through another node, and
 * gone on. To make that change again would store it twice, or undo what came after it.
 *
 * @param begunNanos when the first byte of the request reached this machine
 * @param arrivedNanos when its last did
 * @param isAlert whether {@code hasHungUp} is up to date, which it is not just after a pause of this process
 * @param guard makes a consent depend on this machine's not having stood still since the request began
 */
record Requester(
        long begunNanos,
        long arrivedNanos,
        BooleanSupplier isAlert,
        BooleanSupplier hasHungUp,
        UnaryOperator<Consent> guard) {
    /** Its body may be large, and its ids make it harmless for this long. See {@link Limits#ID_MEMORY_MILLIS}. */
    private static final long MAX_APPEND_ARRIVING_MILLIS = 60_000;

    /** The same requester, who is also gone once that is true. */
    Requester until(BooleanSupplier isRevoked) {
        return new Requester(
                begunNanos, arrivedNanos, isAlert, () -> hasHungUp.getAsBoolean() || isRevoked.getAsBoolean(), guard);
    }

    /**
     * A client that attempts a change only within the deadline, and while the requester is known to be waiting. The change renews
     * the consent itself, once it has its ticket or knows how its stream stands.
     */
    StreamliftClient forChange(StreamliftClient client, Duration deadline) {
        return forChange(client, deadline, Limits.MAX_UNREAD_MILLIS);
    }

    /** The same, for an append. */
    StreamliftClient forAppend(StreamliftClient client, Duration deadline) {
        return forChange(client, deadline, MAX_APPEND_ARRIVING_MILLIS);
    }

    private StreamliftClient forChange(StreamliftClient client, Duration deadline, long maxArrivingMillis) {
        if (arrivedNanos - begunNanos >= TimeUnit.MILLISECONDS.toNanos(maxArrivingMillis)) {
            throw ApiException.refused("the request took over " + maxArrivingMillis / 1_000 + " s to arrive");
        }
        long now = System.nanoTime();
        if (now - arrivedNanos >= TimeUnit.MILLISECONDS.toNanos(Limits.MAX_UNREAD_MILLIS)) {
            throw ApiException.refused("the request waited too long for this node to read it");
        }
        Duration left = timeLeft(deadline);
        long dueNanos = now + left.toNanos();
        Consent consent = guard.apply(() -> {
            // In this order, since the thread becomes alert only after it has seen the connection end.
            boolean alert = isAlert.getAsBoolean();
            if (hasHungUp.getAsBoolean() || System.nanoTime() - dueNanos >= 0) {
                return Consent.Answer.WITHDRAWN;
            }
            return alert ? Consent.Answer.GIVEN : Consent.Answer.NOT_KNOWN;
        });
        return client.withDeadline(left).withConsent(consent);
    }

    /** A deadline runs from the request's arrival, though a node that has just started may read it a second later. */
    Duration timeLeft(Duration deadline) {
        // One that is late already is still given time for an attempt.
        long leastNanos = deadline.toNanos() / 6;
        long leftNanos = deadline.toNanos() - (System.nanoTime() - arrivedNanos);
        return Duration.ofNanos(Math.clamp(leftNanos, leastNanos, deadline.toNanos()));
    }
}
