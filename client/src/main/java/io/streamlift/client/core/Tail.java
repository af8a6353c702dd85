package io.streamlift.client.core;

import io.streamlift.protocol.client.ErrorCode;
import io.streamlift.protocol.client.LastEvent;
import io.streamlift.protocol.client.Request;
import io.streamlift.protocol.client.Response;
import io.streamlift.protocol.stream.StreamName;
import java.util.Comparator;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * A subscription. It is a call until a node opens it, and becomes one again, for the next position it lacks, whenever
 * that node lets go of it. Deliveries count only under the current attempt's id, so none is seen twice (P7).
 */
public final class Tail extends StreamCall {
    /** Tails come by the ten thousand. Those that have failed this often ask less often, while they wait for a repair or for room. */
    private static final int SETBACKS_OF_A_LONG_OUTAGE = 16;

    /** Nothing may tell the client that a stream serves again, and its tails must follow within a second. */
    private static final long LONG_OUTAGE_PAUSE_MILLIS = 600;

    /** A tail that is ended sooner than this after opening keeps its setbacks, so that flapping slows down. */
    private static final long STEADY_MILLIS = 1_000;

    /** A node that cannot read what it owes lets go of the tail sooner than this. */
    private static final long KEPT_WAITING_MILLIS = 5_000;

    /** The window starts at this, and doubles while deliveries fill it and the caller keeps up, as TCP's does. */
    private static final int FIRST_WINDOW_BYTES = 128 << 10;

    /** A tail that was given an event within this long before it lost its node is likely to be owed another. */
    private static final long BUSY_MILLIS = 3_000;

    static final Comparator<Tail> BUSIEST_FIRST =
            (one, other) -> Long.compare(other.deliveredMillis, one.deliveredMillis);

    private final boolean create;
    private final int mostWindowBytes;
    private final long timeoutMillis;
    private int windowBytes;
    private long nextPosition;
    private boolean announced;
    private boolean wantsEventBefore;

    /** Whether the stream is known to have reached {@link #nextPosition}. A caller may also start beyond the end. */
    private boolean reached;

    /** The event just before {@link #nextPosition}, if it was delivered or the caller has named it. */
    private @Nullable LastEvent lastEvent;

    /** The epoch of the stream's last recovery when the tail was last opened, or 1 if it had none. Until then, what the caller said. */
    private int seenInEpoch;

    /** The highest truncation in the records that nodes have sent, and the last that the caller was told. */
    private long firstKept;

    private long toldFirstKept;
    private LongConsumer onTruncated = position -> {};

    private @Nullable Link link;
    private long id;
    private boolean open;

    /** Whether the node that has opened it owes it events and has yet to deliver any, while the caller holds none. */
    private boolean starved;

    /** Whether a node has put off opening it since it was last open, and whether that is what it now waits for. */
    private boolean wasDeferred;

    private boolean deferred;

    /** See {@link #isUrgent}. */
    private boolean urgent;

    private long deliveredMillis = Long.MIN_VALUE;

    /** See {@link #sendScout}. A tail has at most one of the two. */
    private @Nullable Tail scout;

    private @Nullable Tail sender;

    /** Delivered to the caller and not yet consumed. */
    private long heldBytes;

    /** Granted under this attempt and not yet delivered; negative after an overdraft. */
    private long creditBytes;

    Tail(
            StreamName stream,
            long from,
            boolean resumes,
            int recoveryEpoch,
            @Nullable LastEvent lastEvent,
            boolean create,
            long user,
            int mostWindowBytes,
            long deadlineMillis,
            long timeoutMillis,
            Consumer<Response> caller) {
        super(stream, deadlineMillis, caller);
        this.nextPosition = from;
        this.reached = resumes;
        this.seenInEpoch = recoveryEpoch;
        this.lastEvent = lastEvent;
        this.create = create;
        this.user = user;
        this.mostWindowBytes = mostWindowBytes;
        this.windowBytes = Math.min(mostWindowBytes, FIRST_WINDOW_BYTES);
        this.timeoutMillis = timeoutMillis;
    }

    /** Says that the caller is done with that many bytes of delivered events, which makes room for more. */
    public void consumed(int bytes) {
        heldBytes -= bytes;
        if (heldBytes == 0 && bytes >= windowBytes / 4) {
            windowBytes = (int) Math.min(mostWindowBytes, 2L * windowBytes);
        }
        grantCredit();
    }

    /** Once the tail has opened, the epoch of the last forced recovery before what it delivers, or 0 if there was none. */
    public int recoveryEpoch() {
        return seenInEpoch > 1 ? seenInEpoch : 0;
    }

    /** Has the caller told each time that it is past more events that a truncation or a deletion has taken. */
    public void tellTruncations(LongConsumer firstKeptPosition) {
        onTruncated = firstKeptPosition;
    }

    /** Asks that its first opening name the event before its start. */
    public void askForEventBefore() {
        wantsEventBefore = true;
    }

    /** Ends the tail. The caller hears nothing more of it. */
    public void cancel() {
        finishSilently();
        recallScout();
        detached(true);
    }

    @Override
    Request attempt(Link on, long attemptId) {
        link = on;
        lastAttemptFailed = false;
        id = attemptId;
        Tail holder = sender == null ? this : sender;
        creditBytes = Math.max(0, holder.windowBytes - holder.heldBytes);
        return new Request.Subscribe(
                id,
                stream,
                route.epoch(),
                insist,
                nextPosition,
                (int) creditBytes,
                create,
                isLazy(),
                lastEvent,
                user,
                announced && !reached ? Request.Subscribe.UNCHECKED : seenInEpoch,
                wantsEventBefore && !announced);
    }

    @Override
    void answered(Response response, Link on, Dispatcher dispatcher) {
        if (sender != null && response instanceof Response.Subscribed) {
            sender.replace(this);
            sender.answered(response, on, dispatcher);
        } else if (open && response instanceof Response.Delivery delivery && delivery.firstPosition() == nextPosition) {
            deliveredMillis = dispatcher.polledMillis();
            deliver(delivery);
        } else if (response instanceof Response.Subscribed subscribed && isBeyondAShortenedEnd(subscribed)) {
            detached(true);
            fail(
                    ErrorCode.LOST,
                    "the stream " + stream + " has lost events: it ends at " + subscribed.end()
                            + ", and this tail is at " + nextPosition);
        } else if (response instanceof Response.Subscribed subscribed
                && subscribed.from() >= nextPosition
                && (!open || epochOf(subscribed) == seenInEpoch)) {
            opened(subscribed, on);
        } else {
            dispatcher.counters().count(Counters.Of.MISPLACED_DELIVERIES);
            interrupted(dispatcher.earliestSendMillis());
            detached(true);
            dispatcher.retryAfterPause(this, "a node did not continue the tail at " + nextPosition);
        }
    }

    /** The node will open it when there is something to deliver. That is allowed once in each outage. */
    void deferred() {
        wasDeferred = true;
        deferred = true;
    }

    /**
     * Whether events are likely to be waiting for it, so that it goes ahead of tails that are new or idle. They are if it has just been
     * given some, or if its leader has sent it away, since a stream that nobody uses seldom changes its leader.
     */
    boolean isUrgent() {
        return urgent;
    }

    boolean hasBeenOpen() {
        return announced;
    }

    /** It leaves together with all the others of its connection, which says nothing of its stream. */
    void lostItsNode(long sinceMillis) {
        interrupted(sinceMillis);
        urgent = deliveredMillis >= sinceMillis - BUSY_MILLIS;
    }

    boolean isOpenOn(Link on) {
        return open && on.equals(link);
    }

    /**
     * Makes a copy of this open tail, to look for another node while its own is silent. The tail takes the copy's place once a node opens
     * that, and ends if the copy fails. The copy delivers nothing itself. See journal/reopening-tails.md.
     */
    Tail sendScout(long unservedSinceMillis) {
        Tail copy = new Tail(
                stream,
                nextPosition,
                reached,
                seenInEpoch,
                lastEvent,
                create,
                user,
                mostWindowBytes,
                deadlineMillis,
                timeoutMillis,
                this::scoutFailed);
        copy.sender = this;
        copy.announced = true;
        copy.starved = starved;
        copy.deliveredMillis = deliveredMillis;
        copy.takeProgressOf(this);
        copy.open = true;
        copy.lostItsNode(unservedSinceMillis);
        copy.open = false;
        scout = copy;
        return copy;
    }

    boolean hasScout() {
        return scout != null;
    }

    void recallScout() {
        Tail recalled = scout;
        if (recalled != null) {
            scout = null;
            if (recalled.sentFrom != null) {
                recalled.sentFrom.answered(recalled, false);
            }
            recalled.cancel();
        }
    }

    private void scoutFailed(Response failure) {
        scout = null;
        detached(true);
        finish(failure);
    }

    /** Leaves its node, for the attempt that its scout has made. */
    private void replace(Tail arrived) {
        scout = null;
        arrived.finishSilently();
        detached(true);
        takeProgressOf(arrived);
        link = arrived.link;
        id = arrived.id;
        creditBytes = arrived.creditBytes;
    }

    private void takeProgressOf(Tail other) {
        route = other.route;
        deadlineMillis = other.deadlineMillis;
        sentMillis = other.sentMillis;
        setbacks = other.setbacks;
    }

    @Override
    long patienceMillis() {
        return super.patienceMillis() + (deferred ? Response.Deferred.MOST_MILLIS : 0);
    }

    private boolean isLazy() {
        return announced
                && !wasDeferred
                && deadlineMillis - sentMillis > Response.Deferred.MOST_MILLIS + super.patienceMillis();
    }

    /** Whether it may be without a node for that long. */
    boolean canWait(long millis) {
        return timeoutMillis >= millis;
    }

    /**
     * If the tail was being served, the time to find it another node starts now. An opening alone is no service, but that time stands
     * still while a node keeps the tail waiting for its turn, as under a token's limit.
     */
    void interrupted(long nowMillis) {
        lastAttemptFailed |= open;
        if (open && !starved) {
            deadlineMillis = nowMillis + timeoutMillis;
            setbacks = nowMillis - sentMillis >= STEADY_MILLIS ? 0 : setbacks;
        } else if (open && nowMillis - sentMillis >= Math.min(KEPT_WAITING_MILLIS, timeoutMillis / 2)) {
            deadlineMillis = Math.min(nowMillis + timeoutMillis, deadlineMillis + nowMillis - sentMillis);
        }
    }

    @Override
    void detached(boolean nodeStillHasIt) {
        if (link != null) {
            link.forget(id);
            if (nodeStillHasIt) {
                link.tell(new Request.Unsubscribe(id, stream));
            }
        }
        link = null;
        open = false;
        deferred = false;
    }

    /** The node that serves a tail tells it of every change to the record. */
    @Override
    boolean hasRecentRoute() {
        return announced || super.hasRecentRoute();
    }

    /** A node's return ends a long pause. Nothing would if a majority is up already, and the tail has only to find its leader. */
    @Override
    long maxPauseMillis() {
        return setbacks >= SETBACKS_OF_A_LONG_OUTAGE && (foundUnavailable || lastAttemptFailed)
                ? LONG_OUTAGE_PAUSE_MILLIS
                : super.maxPauseMillis();
    }

    /**
     * Only a recovery or a restore shortens a stream. After one, a position beyond the end may well be a stored one. A tail may already
     * be waiting there when a restore reaches its stream.
     */
    private boolean isBeyondAShortenedEnd(Response.Subscribed subscribed) {
        if (subscribed.end() >= nextPosition) {
            return false;
        }
        return reached
                ? !open
                : epochOf(subscribed) > 1
                        || nextPosition > subscribed.record().recovery().unconfirmedCut();
    }

    private static int epochOf(Response.Subscribed subscribed) {
        return Math.max(1, subscribed.record().recovery().epoch());
    }

    private void opened(Response.Subscribed subscribed, Link on) {
        boolean skips = subscribed.from() > nextPosition;
        reached |= skips || subscribed.from() <= subscribed.end();
        // That an event was deleted holds only in its epoch: a recovery or a restore may have brought it back.
        lastEvent = skips || LastEvent.DELETED.equals(lastEvent) ? null : lastEvent;
        seenInEpoch = epochOf(subscribed);
        nextPosition = subscribed.from();
        if (!open) {
            open = true;
            urgent = true;
            starved = nextPosition < subscribed.end() && heldBytes == 0;
            wasDeferred = false;
            on.keep(id, this);
            grantCredit();
        } else if (skips) {
            starved = false;
        }
        if (!announced || skips) {
            announced = true;
            report(subscribed);
        }
        firstKept = Math.max(firstKept, subscribed.record().retention().truncatedBelow());
        tellTruncation();
    }

    /** Not before the tail is past the deleted events, since some that were read before the change may still come. */
    private void tellTruncation() {
        if (firstKept > toldFirstKept && nextPosition >= firstKept && !isDone()) {
            toldFirstKept = firstKept;
            onTruncated.accept(firstKept);
        }
    }

    private void deliver(Response.Delivery delivery) {
        setbacks = 0;
        starved = false;
        nextPosition += delivery.events().count();
        heldBytes += delivery.events().sizeBytes();
        creditBytes -= delivery.events().sizeBytes();
        if (delivery.events().count() > 0) {
            reached = true;
            lastEvent = LastEvent.of(delivery.events());
            report(delivery);
            tellTruncation();
        }
    }

    /** Grants half a window or more at a time, so that most deliveries cause no message. */
    private void grantCredit() {
        long room = windowBytes - heldBytes - creditBytes;
        if (open && link != null && 2 * room >= windowBytes) {
            int bytes = (int) Math.min(room, Integer.MAX_VALUE);
            creditBytes += bytes;
            link.tell(new Request.Credit(id, stream, bytes));
        }
    }
}
