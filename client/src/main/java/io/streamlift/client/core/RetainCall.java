package io.streamlift.client.core;

import io.streamlift.protocol.client.ErrorCode;
import io.streamlift.protocol.client.Request;
import io.streamlift.protocol.client.Request.Retain.Intent;
import io.streamlift.protocol.client.Response;
import io.streamlift.protocol.cluster.Retention;
import io.streamlift.protocol.cluster.StreamRecord;
import io.streamlift.protocol.stream.StreamName;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A change of retention: it asks how the stream stands, then proposes an outcome for that very epoch, until the stream
 * stands as wanted. A change has no id by which a repeat could be known. This way a repeated "delete everything" takes
 * no later events, and an attempt that lingers cannot undo a later change.
 *
 * <p>It is answered only from a later epoch than it first saw, even if the stream already stood as wanted. An earlier
 * call that ended unknown may still have an attempt on its way, and only a new epoch shuts that out. A stream
 * that has no record is given one for this, since such an attempt would otherwise create it.
 */
final class RetainCall extends StreamCall {
    private static final Response.Retained ABSENT = new Response.Retained(0, StreamRecord.NONE, 0, 0);

    /** No record has this epoch, so a proposal for it changes nothing. But like any proposal it creates the stream. */
    private static final int ONLY_CREATE = Request.Retain.ASK_BEFORE_CHANGING - 1;

    private final long expected;
    private RetentionChange change;

    /** How the stream stood for the current proposal, or null before the first. */
    private Response.@Nullable Retained basis;

    /** Whether the stream was found not to exist, and is being created before anything is proposed. */
    private boolean creating;

    /** What a leader has said that this call made, before it lost the stream. Its successor cannot tell whose change that was. */
    Response.@Nullable Retained made;

    RetainCall(
            StreamName stream, long expected, RetentionChange change, long deadlineMillis, Consumer<Response> caller) {
        super(stream, deadlineMillis, caller);
        this.expected = expected;
        this.change = change;
    }

    @Override
    Request attempt(Link link, long id) {
        int ask = change.onlyAsks()
                ? Request.Retain.ONLY_ASK
                : creating ? ONLY_CREATE : Request.Retain.ASK_BEFORE_CHANGING;
        return basis == null
                ? new Request.Retain(id, stream, latestEpochHeardOf(), insist, ask, expected, Retention.EVERYTHING)
                : new Request.Retain(
                        id,
                        stream,
                        route.epoch(),
                        insist,
                        epochOf(basis),
                        expected,
                        wanted(basis),
                        change.isExclusive(),
                        change.metadata(),
                        change.limits() == null ? Intent.KEEPS_LIMITS : Intent.SETS_LIMITS);
    }

    /** The caller may have had its epoch from the registry, before the leader did. A stream that does not exist has epoch 1 too. */
    private int latestEpochHeardOf() {
        return change.onlyInEpoch() > 1 ? Math.max(route.epoch(), change.onlyInEpoch()) : route.epoch();
    }

    @Override
    boolean hasEffect() {
        return basis != null;
    }

    @Override
    long lastAttemptMillis() {
        return LAST_ATTEMPT_MILLIS;
    }

    @Override
    boolean isRead() {
        return change.onlyAsks();
    }

    @Override
    void answered(Response response, Link link, Dispatcher dispatcher) {
        if (!(response instanceof Response.Retained now)) {
            failOn(response);
        } else if (hasOnlyEndedAMove(made != null ? made : now)) {
            // That epoch is this call's own, so the condition carries over to it.
            change = change.onlyIn(change.onlyInEpoch() + 1);
            made = null;
            inDoubt = false;
            proposeAgain(
                    new Response.Retained(now.id(), now.record(), now.firstPosition(), now.nextPosition()), dispatcher);
        } else if (made != null && epochOf(now) >= epochOf(made)) {
            // The leader that made it had not yet looked at what its age limit hides.
            long first = Math.min(made.nextPosition(), Math.max(made.firstPosition(), now.firstPosition()));
            finish(new Response.Retained(made.id(), made.record(), first, made.nextPosition(), true));
        } else if (basis == null) {
            begin(now, dispatcher);
        } else if (epochOf(now) > epochOf(basis) && isDoneIn(now)) {
            finish(now);
        } else if (isHarmlessToRepeat(basis, now)) {
            proposeAgain(now, dispatcher);
        } else if (inDoubt
                && epochOf(now) > epochOf(basis)
                && change.isMetBy(now.record().retention())) {
            fail(ErrorCode.UNKNOWN, "the change was made, by an earlier attempt or by another caller");
        } else if (inDoubt && change.limits() != null && epochOf(now) > epochOf(basis) + 1) {
            // Limits can be set and set back. Setting ours a second time would undo a later change.
            fail(ErrorCode.UNKNOWN, "an earlier attempt may have set the limits, which have been changed since");
        } else {
            // An attempt can have made only the epoch after its basis, and this is another's.
            inDoubt &= change.limits() == null || epochOf(now) <= epochOf(basis);
            proposeAgain(now, dispatcher);
        }
    }

    private void proposeAgain(Response.Retained now, Dispatcher dispatcher) {
        if (holds(now)) {
            basis = now;
            if (!isSafeHoweverLate()) {
                consent.renew();
            }
            dispatcher.retry(this, "the stream's record kept changing");
        }
    }

    /** Whether its condition keeps it from taking events, or undoing changes, that come after its caller has given up. */
    private boolean isSafeHoweverLate() {
        boolean namesTheEnd = expected != Request.ANY_POSITION && expected != Request.STREAM_EXISTS;
        return change.isExclusive() || (namesTheEnd && change.limits() == null);
    }

    private boolean hasOnlyEndedAMove(Response.Retained answer) {
        return change.isExclusive()
                && answer.made()
                && !change.isMetBy(answer.record().retention());
    }

    @Override
    void rejected(Response.Failure failure, Dispatcher dispatcher) {
        if (failure.code() == ErrorCode.NO_SUCH_STREAM && basis == null && mustSeeItCreated()) {
            creating = true;
            dispatcher.dispatch(this);
        } else if (failure.code() == ErrorCode.NO_SUCH_STREAM && basis == null) {
            begin(ABSENT, dispatcher);
        } else if (failure.code() == ErrorCode.DELETED && made != null && !hasOnlyEndedAMove(made)) {
            finish(made);
        } else {
            super.rejected(failure, dispatcher);
        }
    }

    /**
     * A stream is created with the default limits of its prefix. A change that is to leave its limits alone must know them.
     */
    private boolean mustSeeItCreated() {
        boolean goesAhead = change.before() <= 0
                && Request.isAsExpected(expected, Retention.EVERYTHING, 0)
                && (!change.isExclusive() || change.onlyInEpoch() == 1);
        return goesAhead && !creating && !change.onlyAsks() && !change.forGood() && change.limits() == null;
    }

    /**
     * It is not enough that the stream stands as wanted, since another caller may have seen to that after this one's condition
     * had ceased to hold. And of deletions that end the stream, only one may succeed. Only the leader that made a change can say whose it was.
     */
    private boolean isDoneIn(Response.Retained now) {
        return now.made()
                || (!change.forGood()
                        && !restatesLimits()
                        && !change.isExclusive()
                        && change.isMetBy(now.record().retention())
                        && (expected == Request.ANY_POSITION || expected == now.nextPosition()));
    }

    private boolean isHarmlessToRepeat(Response.Retained before, Response.Retained now) {
        return restatesLimits()
                && !change.isExclusive()
                && change.metadata() == null
                && expected == Request.ANY_POSITION
                && change.isMetBy(before.record().retention())
                && change.isMetBy(now.record().retention());
    }

    /** The registry must hear of such a change, or a rollout of the prefix's limits would undo it. */
    private boolean restatesLimits() {
        return change.limits() != null
                && basis != null
                && wanted(basis).hasLimitsOf(basis.record().retention());
    }

    private void begin(Response.Retained now, Dispatcher dispatcher) {
        inDoubt = false; // So far it has only asked.
        if (!holds(now)) {
            return;
        }
        if (change.before() == Request.END) {
            change = change.truncatingBefore(now.nextPosition());
        }
        if (change.before() > now.nextPosition()) {
            fail(
                    ErrorCode.INVALID,
                    "cannot truncate before " + change.before() + ", since the stream ends at " + now.nextPosition());
        } else if (change.onlyAsks()) {
            finish(now);
        } else {
            basis = now;
            consent.renew();
            setbacks = 0;
            dispatcher.dispatch(this);
        }
    }

    /**
     * Ends the call if the stream does not end where the caller expects, or has left the epoch. A stream that has grown past that position
     * shuts out every attempt: a conditional change is proposed only while the stream is closed to appends, and only a
     * new epoch opens it again. So an attempt that the record does not show by now has failed.
     */
    private boolean holds(Response.Retained now) {
        if (change.isExclusive() && epochOf(now) != change.onlyInEpoch()) {
            if (inDoubt) {
                fail(ErrorCode.UNKNOWN, "the stream's record has changed, perhaps by an earlier attempt");
            } else {
                finish(now);
            }
            return false;
        }
        if (Request.isAsExpected(expected, now.record().retention(), now.nextPosition())) {
            return true;
        }
        if (inDoubt && now.nextPosition() < expected) {
            fail(
                    ErrorCode.UNKNOWN,
                    "the stream ends at " + now.nextPosition() + ", but an earlier attempt may have taken effect");
        } else {
            finish(new Response.WrongPosition(0, now.nextPosition()));
        }
        return false;
    }

    /** The leader adds what the old limits have taken. */
    private Retention wanted(Response.Retained standing) {
        return change.applyTo(standing.record().retention());
    }

    /** A proposal creates a stream that does not exist, at epoch 1. */
    private static int epochOf(Response.Retained standing) {
        return Math.max(1, standing.record().epoch());
    }
}
