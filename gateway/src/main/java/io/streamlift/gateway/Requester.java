package io.streamlift.gateway;

import io.netty.channel.Channel;
import io.streamlift.client.ClientHooks;
import io.streamlift.client.StreamliftClient;
import io.streamlift.client.core.Consent;
import io.streamlift.gateway.access.Auditor;
import io.streamlift.gateway.access.Denial;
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
public record Requester(
        long begunNanos,
        long arrivedNanos,
        BooleanSupplier isAlert,
        BooleanSupplier hasHungUp,
        UnaryOperator<Consent> guard,
        Auditor auditor) {
    /** Its body may be large, and its ids make it harmless for this long. See {@link Limits#ID_MEMORY_MILLIS}. */
    private static final long MAX_APPEND_ARRIVING_MILLIS = 60_000;

    /** One whose changes are not audited. */
    public Requester(
            long begunNanos,
            long arrivedNanos,
            BooleanSupplier isAlert,
            BooleanSupplier hasHungUp,
            UnaryOperator<Consent> guard) {
        this(begunNanos, arrivedNanos, isAlert, hasHungUp, guard, Auditor.NONE);
    }

    /** The sender of a request that came by the connection. */
    public static Requester on(
            Channel connection, InputWatch input, long begunNanos, long arrivedNanos, BooleanSupplier hasHungUp) {
        return new Requester(
                begunNanos,
                arrivedNanos,
                input::isAlert,
                hasHungUp,
                consent -> Standstills.guard(connection, begunNanos, consent),
                Auditor.of(connection));
    }

    /** The same requester, who is also gone once that is true. */
    public Requester until(BooleanSupplier isRevoked) {
        return new Requester(
                begunNanos,
                arrivedNanos,
                isAlert,
                () -> hasHungUp.getAsBoolean() || isRevoked.getAsBoolean(),
                guard,
                auditor);
    }

    /**
     * A client that attempts a change only within the deadline, and while the requester is known to be waiting. The change renews
     * the consent itself, once it has its ticket or knows how its stream stands.
     */
    public StreamliftClient forChange(StreamliftClient client, Duration deadline) {
        return forChange(client, deadline, Limits.MAX_UNREAD_MILLIS);
    }

    /** The same, for an append. */
    public StreamliftClient forAppend(StreamliftClient client, Duration deadline) {
        return forChange(client, deadline, MAX_APPEND_ARRIVING_MILLIS);
    }

    private StreamliftClient forChange(StreamliftClient client, Duration deadline, long maxArrivingMillis) {
        if (arrivedNanos - begunNanos >= TimeUnit.MILLISECONDS.toNanos(maxArrivingMillis)) {
            throw Denial.refused("the request took over " + maxArrivingMillis / 1_000 + " s to arrive");
        }
        long now = System.nanoTime();
        if (now - arrivedNanos >= TimeUnit.MILLISECONDS.toNanos(Limits.MAX_UNREAD_MILLIS)) {
            throw Denial.refused("the request waited too long for this node to read it");
        }
        Duration left = timeLeft(deadline);
        return forChangeUntil(client.withDeadline(left), now + left.toNanos());
    }

    /** A client that attempts a change only until that value of {@link System#nanoTime}, and while the requester is known to be waiting. */
    public StreamliftClient forChangeUntil(StreamliftClient client, long dueNanos) {
        Consent consent = guard.apply(() -> {
            // In this order, since the thread becomes alert only after it has seen what ended the request.
            boolean alert = isAlert.getAsBoolean();
            if (hasHungUp.getAsBoolean() || System.nanoTime() - dueNanos >= 0) {
                return Consent.Answer.WITHDRAWN;
            }
            return alert ? Consent.Answer.GIVEN : Consent.Answer.NOT_KNOWN;
        });
        return ClientHooks.withConsent(client, new WithQuestions(consent, this::consentToQuestions));
    }

    /** A client that gives up its reads once the requester has gone. Each would otherwise take heap until its deadline. */
    public StreamliftClient forQuestions(StreamliftClient client) {
        Consent consent = this::consentToQuestions;
        return ClientHooks.withConsent(client, new WithQuestions(consent, consent));
    }

    private Consent.Answer consentToQuestions() {
        return hasHungUp.getAsBoolean() ? Consent.Answer.WITHDRAWN : Consent.Answer.GIVEN;
    }

    private record WithQuestions(Consent forChanges, Consent forQuestions) implements Consent {
        @Override
        public Answer ask() {
            return forChanges.ask();
        }

        @Override
        public void renew() {
            forChanges.renew();
        }
    }

    /** A deadline runs from the request's arrival, though a node that has just started may read it a second later. */
    public Duration timeLeft(Duration deadline) {
        // One that is late already is still given time for an attempt.
        long leastNanos = deadline.toNanos() / 6;
        long leftNanos = deadline.toNanos() - (System.nanoTime() - arrivedNanos);
        return Duration.ofNanos(Math.clamp(leftNanos, leastNanos, deadline.toNanos()));
    }
}
