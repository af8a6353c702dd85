package io.streamlift.node.call;

import io.streamlift.node.log.Lineage;
import io.streamlift.node.stats.Stat;
import io.streamlift.protocol.client.LastEvent;
import io.streamlift.protocol.client.Request;
import io.streamlift.protocol.client.Response;
import io.streamlift.protocol.cluster.ForcedRecovery;
import io.streamlift.protocol.cluster.StreamRecord;
import io.streamlift.protocol.stream.EventBlock;
import org.jspecify.annotations.Nullable;

/** A live tail: a call whose final answer is whatever ends it. */
public final class Subscription extends Call {
    /** The stream's side of a subscription that has been opened. */
    public interface Source {
        void credited(Subscription subscription);

        void ended(Subscription subscription);
    }

    private static final int GUESSED_EVENT_BYTES = 2 << 10;
    private static final long NOT_WAITING = -1;

    private final long from;
    private @Nullable Source source;
    private long next;
    private long openedAtEnd;
    private boolean opened;
    private long creditBytes;
    private boolean ended;
    private boolean reading;
    private boolean queued = true;
    private boolean counted = true;
    private int eventBytes = GUESSED_EVENT_BYTES;

    /** How often its connection had been filled when it began to wait for room there. */
    private long waitingSinceFilling = NOT_WAITING;

    Subscription(Caller caller, Request.Subscribe request, long arrivedNanos, int heldBytes) {
        super(caller, request, arrivedNanos, heldBytes);
        this.from = request.from();
        this.creditBytes = request.creditBytes();
        caller.unsubscribe(request.id());
        caller.add(this);
        caller.intake.countSubscriptions(1);
    }

    public void open(Source by, long firstKept, long committedEnd, StreamRecord record) {
        open(by, firstKept, committedEnd, record, null);
    }

    /** {@code before} is the event just before its {@linkplain #start start}, if that is to be named. */
    public void open(Source by, long firstKept, long committedEnd, StreamRecord record, @Nullable LastEvent before) {
        leaveQueue();
        source = by;
        opened = true;
        openedAtEnd = committedEnd;
        next = start(firstKept, committedEnd);
        if (!ended) {
            caller.send(new Response.Subscribed(id(), next, record, openedAtEnd, before));
        }
    }

    /** The position at which it would open now. */
    public long start(long firstKept, long committedEnd) {
        return from == Request.END ? committedEnd : Math.max(from, firstKept);
    }

    public boolean wantsEventBefore() {
        return ((Request.Subscribe) request()).wantsEventBefore();
    }

    /** Tells the client where the tail goes on, and which nodes hold the stream. */
    public void announce(StreamRecord record) {
        if (opened && !ended) {
            caller.send(new Response.Subscribed(id(), next, record, openedAtEnd));
        }
    }

    /** Gives it to a source, which is told when it ends. If it is open, that goes on where the last one was. */
    public void moveTo(Source by) {
        source = by;
    }

    /** Whether it is open, and has been given all before that position. */
    public boolean isCaughtUpWith(long end) {
        return opened && !reading && next >= end;
    }

    /** Holds it unopened. It counts as a subscription, and no longer as an open call. */
    public void hold(Source by) {
        leaveQueue();
        source = by;
        defer(true);
    }

    /** Holds it unopened while the event before its start is read. */
    public void awaitLastEvent() {
        leaveQueue();
    }

    /**
     * The position of the event that must be the one which its client has named, or -1. A deleted event never comes back in one history,
     * so a stream that keeps one in its place has another. But a later recovery or restore may bring it back, and their cuts then decide.
     */
    public long lastEventPosition(ForcedRecovery recovery) {
        LastEvent named = ((Request.Subscribe) request()).after();
        boolean mayBeBack = LastEvent.DELETED.equals(named) && recovery.epoch() > seenInEpoch();
        return named == null || mayBeBack || from <= 0 ? -1 : from - 1;
    }

    /** Whether it asks for a position beyond that end. */
    public boolean beginsBeyond(long end) {
        return from > end;
    }

    /** Whether that is the last of these events. */
    public boolean follows(EventBlock events) {
        return LastEvent.of(events).equals(((Request.Subscribe) request()).after());
    }

    /** Whether it names only a position, which a subscriber may have stored before a recovery that cut the stream below it. */
    public boolean needsReset(ForcedRecovery recovery) {
        return seenInEpoch() == Request.Subscribe.BARE_POSITION && from > recovery.unconfirmedCut();
    }

    /** Why the events before its start may not be those that its subscriber was given, or null if they are. */
    public @Nullable String doubtAfter(ForcedRecovery recovery) {
        int epoch = seenInEpoch();
        if (needsReset(recovery)) {
            return changedFrom(recovery.unconfirmedCut())
                    + ". A later position is taken once the operator has run `streamlift stream confirm-reset`";
        }
        if (epoch == Request.Subscribe.BARE_POSITION && ((Request.Subscribe) request()).after() != null) {
            // No reset speaks for a checkpoint, so one that was made from a read may be from before any recovery.
            epoch = 1;
        }
        if (epoch == Request.Subscribe.BARE_POSITION || epoch == Request.Subscribe.UNCHECKED) {
            return null;
        }
        if (epoch > Math.max(1, recovery.epoch())) {
            return "the stream " + request().stream() + " has had no recovery in epoch " + epoch
                    + ", so this tail's position is from another history";
        }
        long cut = Lineage.unchangedSince(recovery, epoch);
        return from > cut ? changedFrom(cut) : null;
    }

    private String changedFrom(long cut) {
        return "the stream " + request().stream() + " was restored or recovered by force, and its events from position "
                + cut + " on may not be those that this tail was given; subscribe again from there";
    }

    private int seenInEpoch() {
        return ((Request.Subscribe) request()).seenInEpoch();
    }

    long user() {
        return ((Request.Subscribe) request()).user();
    }

    /** Whether it has never been open, as far as its request shows. */
    public boolean isNew() {
        return !isLazy() && seenInEpoch() == Request.Subscribe.BARE_POSITION;
    }

    public boolean isLazy() {
        return ((Request.Subscribe) request()).lazy();
    }

    public boolean startsAt(long position) {
        return from == position;
    }

    /** The request that opens a held subscription, under the same id. It no longer insists, since the stream may have a leader by now. */
    public Request.Subscribe resumption() {
        Request.Subscribe asked = (Request.Subscribe) request();
        return new Request.Subscribe(
                id(),
                asked.stream(),
                asked.epoch(),
                false,
                from,
                asked.creditBytes(),
                asked.create(),
                false,
                asked.after(),
                user(),
                asked.seenInEpoch());
    }

    /** The request that would continue this open subscription, under the same id and with the credit that it has. */
    public Request.Subscribe continuation() {
        int credit = Math.clamp(creditBytes, 0, Integer.MAX_VALUE);
        return new Request.Subscribe(id(), request().stream(), 0, false, next, credit, false, false, null, user());
    }

    /** Passes over events that are gone, and tells the client. */
    public void skipTo(long firstKept, StreamRecord record) {
        if (firstKept > next) {
            next = firstKept;
            announce(record);
        }
    }

    /** Lets go of one that was cancelled while it waited to be opened. */
    public void discard() {
        leaveQueue();
    }

    /** A high estimate of the size of its next events. */
    public int eventBytes() {
        return eventBytes;
    }

    /** The position of the next event to deliver. */
    public long next() {
        return next;
    }

    public boolean isOpened() {
        return opened;
    }

    public boolean isEnded() {
        return ended;
    }

    /** How much may be delivered now: nothing while it is unopened, ended, out of credit, or waiting for a read. */
    public long roomBytes() {
        return !opened || ended || reading ? 0 : Math.max(0, creditBytes);
    }

    public void setReading(boolean reading) {
        this.reading = reading && !ended;
        uncountIfGone();
    }

    /**
     * Whether its connection has room for it. A busy tail asks far more often than a quiet one, and takes the room as it appears. So one
     * that has been passed over may overfill the connection. See journal/bugs/busy-tails-starve-quiet-ones.md.
     */
    public boolean claimRoom() {
        if (isWritable()) {
            return true;
        }
        long timesFilled = caller.client.timesFilled();
        if (waitingSinceFilling == NOT_WAITING) {
            waitingSinceFilling = timesFilled;
        }
        return timesFilled != waitingSinceFilling && caller.client.isNearlyWritable();
    }

    public void deliver(EventBlock events) {
        waitingSinceFilling = NOT_WAITING;
        caller.intake.stats.add(Stat.DELIVERIES, events.count());
        caller.send(new Response.Delivery(id(), next, events));
        next += events.count();
        eventBytes = Math.max(GUESSED_EVENT_BYTES, events.sizeBytes() / events.count());
        creditBytes -= events.sizeBytes();
    }

    @Override
    public void answer(Response response) {
        if (!ended) {
            cancel();
            super.answer(response);
        }
        leaveQueue();
    }

    void credit(int bytes) {
        creditBytes += bytes;
        if (source != null) {
            source.credited(this);
        }
    }

    void cancel() {
        ended = true;
        caller.remove(this);
        uncountIfGone();
        if (source != null) {
            source.ended(this);
        }
    }

    private void leaveQueue() {
        release();
        queued = false;
        uncountIfGone();
    }

    /** One that has ended still counts against the node's bounds for as long as it waits to be opened, or for a read. */
    private void uncountIfGone() {
        if (counted && ended && !queued && !reading) {
            counted = false;
            caller.intake.countSubscriptions(-1);
        }
    }
}
