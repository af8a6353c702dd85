package io.streamlift.client.core;

import io.streamlift.protocol.client.ErrorCode;
import io.streamlift.protocol.client.Request;
import io.streamlift.protocol.client.Response;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One operation, over all its attempts. Until it is done it is in exactly one place: on a {@link Link}, pausing
 * before a retry, waiting for its {@link RetryBudgets ration} or its turn to {@linkplain Searches search}, or parked
 * for want of any node to ask.
 */
abstract class Call {
    /** Nodes answer within 2 s, so an attempt this old has been forgotten. */
    private static final long PATIENCE_MILLIS = 3_000;

    /** A node that is out of touch with the registry takes up to 150 ms to turn an attempt down. */
    static final long LAST_ATTEMPT_MILLIS = 300;

    private static final long MAX_PAUSE_MILLIS = 250;

    static final long NO_USER = 0;

    long deadlineMillis;
    long queuedMillis;

    /** How many calls were in its {@link SendQueue} when it joined. */
    int queuedBehind;

    long sentMillis;
    long sentTick;

    /** The queue in whose part of a window its attempt takes room, if it does. */
    @Nullable
    SendQueue sentFrom;

    /** Whether it has waited out an outage or a refusal, and so draws on the retry budget. */
    boolean hasWaited;

    /** Whether it has been taken from a slow node's queue. Elsewhere it is a new call, and at a slow node a retry. */
    boolean wasDiverted;

    /** When its latest wait began. That is its place in a {@link Backlog}. */
    long waitingSinceMillis;

    /** When it last began to wait in a {@link RetryBudget}. */
    long rationedMillis;

    /** Whether its caller would rather wait than be told of overload. */
    boolean patient = true;

    Consent consent = Consent.ALWAYS;

    /** For whom a node's gateway makes it. */
    long user = NO_USER;

    /** Attempts in a row that came to nothing. */
    int setbacks;

    /** Whether some attempt may have taken effect, or may yet. */
    boolean inDoubt;

    /** Whether a node has refused some attempt. */
    boolean wasRefused;

    /** Whether the last attempt was answered with a failure, or was opened and then ended. Only a tail goes by it, and clears it. */
    boolean lastAttemptFailed;

    /** When the first was refused. */
    long refusedMillis;

    String lastProblem = "no node was reached";

    /** The last reason that a node gave for putting it off, or empty. The redirects of the nodes asked next do not replace it. */
    String nodesReason = "";

    private final Consumer<Response> caller;
    private boolean done;

    Call(long deadlineMillis, Consumer<Response> caller) {
        this.deadlineMillis = deadlineMillis;
        this.caller = caller;
    }

    /** The next attempt, which is about to be sent on this link. */
    abstract Request attempt(Link link, long id);

    /** Takes the answer to the current attempt, which is neither a redirect nor a failure. */
    abstract void answered(Response response, Link link, Dispatcher dispatcher);

    /** Takes a failure that no retry would mend. */
    void rejected(Response.Failure failure, Dispatcher dispatcher) {
        fail(failure.code(), failure.message());
    }

    /** The current attempt has left its link, unanswered or turned down. */
    void detached(boolean nodeStillHasIt) {}

    /** Whether an attempt changes anything, so that not knowing its fate matters. */
    boolean hasEffect() {
        return false;
    }

    /** Whether it only asks about a stream, and so queues apart from appends and yields to them. */
    boolean isRead() {
        return false;
    }

    /** Whether it may be refused, unsent, to keep a queue short. One that is in doubt could only be called "unknown". */
    final boolean isSheddable() {
        return !patient && !(inDoubt && hasEffect());
    }

    /** The room that an attempt takes in a node's window. */
    int weight() {
        return 1;
    }

    /** The bytes of events that an attempt carries. */
    int payloadBytes() {
        return 0;
    }

    long patienceMillis() {
        return PATIENCE_MILLIS;
    }

    long maxPauseMillis() {
        return MAX_PAUSE_MILLIS;
    }

    /** Whether it had better make no more attempts. An attempt that the deadline caught on its way would turn a plain refusal into "unknown". */
    final boolean isTooLateToTry(long nowMillis) {
        return wasRefused && !inDoubt && deadlineMillis - nowMillis < lastAttemptMillis();
    }

    /** How long before its deadline a call that was refused makes its last attempt. */
    long lastAttemptMillis() {
        return 0;
    }

    /** Whether its time has run out, or whoever it was made for has gone. */
    final boolean isOverdue(long nowMillis) {
        if (nowMillis < deadlineMillis && consent.ask() == Consent.Answer.WITHDRAWN) {
            deadlineMillis = nowMillis;
        }
        return nowMillis >= deadlineMillis;
    }

    final boolean isDone() {
        return done;
    }

    final void report(Response response) {
        caller.accept(response);
    }

    final void finishSilently() {
        done = true;
    }

    final void finish(Response response) {
        if (!done) {
            done = true;
            caller.accept(response);
        }
    }

    /** Ends the call. Every error but "unknown" tells the caller that it had no effect, so doubt overrides them all. */
    final void fail(ErrorCode code, String message) {
        finish(new Response.Failure(0, inDoubt && hasEffect() ? ErrorCode.UNKNOWN : code, message));
    }

    /** Ends the call on an answer that makes no sense for it. */
    final void failOn(Response unexpected) {
        fail(
                ErrorCode.UNKNOWN,
                "a node answered with an unexpected " + unexpected.getClass().getSimpleName());
    }
}
