package io.streamlift.feed.core;

import static io.streamlift.feed.core.LeaseEvent.NOBODY;

import io.streamlift.protocol.client.ErrorCode;
import io.streamlift.protocol.client.Response;
import io.streamlift.protocol.stream.Event;
import io.streamlift.protocol.stream.EventBlock;
import io.streamlift.protocol.stream.StreamName;
import io.streamlift.protocol.wire.MalformedException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The right to one job, kept as the last event of a stream together with the job's checkpoint. The holder appends it anew every two
 * seconds, at an expected position, so P3 shuts out the checkpoints of a holder that has been replaced. Others take it once the holder has
 * been silent by their own timers, or else they ask for it, and the holder hands it over when it has stopped. No event is missed over
 * time: two holders at once only repeat work.
 */
final class Lease {
    static final long RENEW_MILLIS = 2_000;

    /** How often a worker that has asked for the lease looks whether it has been handed over. */
    private static final long HEIR_POLL_MILLIS = 200;

    private static final long UNKNOWN = -1;

    /** Does the job. */
    interface Holder {
        /** Is shown the stream each time that it is read. If it refuses, the lease keeps nothing of what it saw. */
        default boolean accepts(StreamEnd seen) {
            return true;
        }

        void acquired(byte[] checkpoint);

        byte[] checkpoint();

        void lost();

        /** The lease's stream will never be of use. */
        void failed(Response.Failure failure);
    }

    private enum Wish {
        NONE,
        ASK,
        STEAL
    }

    private final Driver driver;
    private final StreamName stream;
    private final long self;
    private final Holder holder;

    /** The stream as it was last seen. */
    private long end = UNKNOWN;

    private LeaseEvent last = LeaseEvent.VACANT;
    private long changedMillis;
    private long seenMillis;

    /** When the last renewal that is known to be stored was sent. */
    private long renewedMillis = Long.MIN_VALUE;

    private long dueMillis = Long.MIN_VALUE;
    private Wish wish = Wish.NONE;
    private boolean held;
    private boolean busy;
    private boolean mustRead = true;
    private boolean hasLooked;
    private boolean closed;
    private boolean hasReadForRelease;
    private @Nullable Runnable afterRelease;

    Lease(Driver driver, StreamName stream, long self, Holder holder) {
        this.driver = driver;
        this.stream = stream;
        this.self = self;
        this.holder = holder;
    }

    /** Whether the first read has ended, with an answer or without. */
    boolean hasLooked() {
        return hasLooked;
    }

    boolean isHeld() {
        return held;
    }

    /** One that has been handed over is kept for its heir a moment. */
    boolean isFree() {
        long unchangedMillis = seenMillis - changedMillis;
        boolean isForAnother = last.heir() != NOBODY && last.heir() != self && unchangedMillis < RENEW_MILLIS;
        return end != UNKNOWN
                && !held
                && (last.owner() == NOBODY ? !isForAnother : unchangedMillis >= LeaseEvent.EXPIRY_MILLIS);
    }

    /** Whether this holder is to {@link #handOver}. */
    boolean isAskedFor() {
        return held && last.heir() != NOBODY;
    }

    /** Who has it, or is about to. */
    long nextOwner() {
        return last.heir() == NOBODY ? last.owner() : last.heir();
    }

    /** Work that its holder begins before this time has two seconds to end before another may take the lease unasked. */
    long safeUntilMillis() {
        return renewedMillis + LeaseEvent.EXPIRY_MILLIS - RENEW_MILLIS;
    }

    byte[] lastCheckpoint() {
        return last.checkpoint();
    }

    /** Makes one attempt to ask the holder for it. */
    void ask() {
        wish = Wish.ASK;
        dueMillis = Long.MIN_VALUE;
    }

    /** Makes one attempt to take it, whether or not it is free, right after the next look at its stream. */
    void steal() {
        wish = Wish.STEAL;
    }

    /** Makes one attempt to take it with that checkpoint. It fails if the stream has changed since it was last seen. */
    void take(byte[] from) {
        if (mayWrite() && !held) {
            write(new LeaseEvent(self, from));
        }
    }

    /** Makes one attempt to save the checkpoint and leave the lease to the worker that has asked for it. */
    void handOver() {
        if (mayWrite() && held) {
            write(new LeaseEvent(NOBODY, holder.checkpoint(), last.heir(), false));
        }
    }

    void tick() {
        if (busy || closed || driver.nowMillis() < dueMillis) {
            return;
        }
        dueMillis = driver.nowMillis() + (!held && last.heir() == self ? HEIR_POLL_MILLIS : RENEW_MILLIS);
        if (held && !mustRead) {
            write(new LeaseEvent(self, holder.checkpoint(), last.heir(), false));
        } else {
            read();
        }
    }

    /** Tries briefly to save the checkpoint and free the lease, if it is held. Nothing happens afterwards. */
    void release(Runnable done) {
        closed = true;
        afterRelease = done;
        if (!busy) {
            finishRelease();
        }
    }

    /** Writes nothing more. */
    void abandon() {
        closed = true;
        afterRelease = null;
    }

    boolean mayWrite() {
        return !busy && !mustRead && !closed;
    }

    private void finishRelease() {
        Runnable done = afterRelease;
        if (done == null || busy) {
            return;
        }
        if (held && mustRead && !hasReadForRelease) {
            // A worker that asks for the lease may have come between.
            hasReadForRelease = true;
            read();
        } else if (held && !mustRead) {
            write(new LeaseEvent(NOBODY, holder.checkpoint()));
        } else {
            afterRelease = null;
            done.run();
        }
    }

    /** A stream that was out of reach may have been recovered meanwhile. */
    private void read() {
        busy = true;
        long askedMillis = driver.nowMillis();
        if (mustRead) {
            StreamEnd.inspect(driver, stream, seen -> wasRead(seen, askedMillis), this::readFailed);
        } else {
            StreamEnd.read(driver, stream, seen -> wasRead(seen, askedMillis), this::readFailed);
        }
    }

    private void wasRead(StreamEnd seen, long askedMillis) {
        hasLooked = true;
        mustRead = !takeIn(seen);
        busy = false;
        seenMillis = mustRead ? seenMillis : askedMillis;
        dueMillis = held && !mustRead ? Long.MIN_VALUE : dueMillis;
        finishRelease();
        if (mayWrite()) {
            grantWish();
        }
    }

    private void readFailed(Response.Failure failure) {
        hasLooked = true;
        mustRead = true;
        failIfHopeless(failure);
        busy = false;
        finishRelease();
    }

    private void grantWish() {
        if (wish == Wish.STEAL) {
            take(last.checkpoint());
        } else if (wish == Wish.ASK && !held && last.owner() != NOBODY && last.heir() == NOBODY) {
            dueMillis = Long.MIN_VALUE;
            write(new LeaseEvent(last.owner(), last.checkpoint(), self, true));
        }
        wish = Wish.NONE;
    }

    /** Says whether the lease may go by it. */
    private boolean takeIn(StreamEnd seen) {
        Event event = seen.last();
        if (!holder.accepts(seen)) {
            return false;
        }
        try {
            saw(seen.position(), event == null ? LeaseEvent.VACANT : LeaseEvent.decode(event));
            return true;
        } catch (MalformedException e) {
            holder.failed(Failures.of(ErrorCode.INVALID, stream + " holds no lease: " + e.getMessage()));
            return false;
        }
    }

    private void write(LeaseEvent next) {
        busy = true;
        long sentMillis = driver.nowMillis();
        EventBlock events = EventBlock.of(List.of(driver.event(LeaseEvent.TYPE, next.encode())));
        driver.client().append(stream, end, events, StreamEnd.TIMEOUT_MILLIS, driver.guarded(response -> {
            if (response instanceof Response.Appended appended) {
                renewedMillis = next.owner() == self ? sentMillis : Long.MIN_VALUE;
                saw(appended.nextPosition(), next);
            } else {
                // Only the stream can say whether it was stored, or who came first.
                mustRead = true;
                dueMillis = response instanceof Response.WrongPosition ? Long.MIN_VALUE : dueMillis;
                failIfHopeless(response);
            }
            busy = false;
            finishRelease();
        }));
    }

    private void saw(long newEnd, LeaseEvent newLast) {
        boolean ownerWasSilent = newEnd == end || (newEnd == end + 1 && newLast.isRequest());
        changedMillis = ownerWasSilent ? changedMillis : driver.nowMillis();
        end = newEnd;
        last = newLast;
        if (held && last.owner() != self) {
            held = false;
            renewedMillis = Long.MIN_VALUE;
            holder.lost();
        } else if (!held && last.owner() == self) {
            held = true;
            holder.acquired(last.checkpoint());
        }
    }

    private void failIfHopeless(Response response) {
        if (response instanceof Response.Failure failure && !Failures.mayPass(failure)) {
            holder.failed(failure);
        }
    }
}
