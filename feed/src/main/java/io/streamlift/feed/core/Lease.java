package io.streamlift.feed.core;

import io.streamlift.protocol.client.ErrorCode;
import io.streamlift.protocol.client.Request;
import io.streamlift.protocol.client.Response;
import io.streamlift.protocol.stream.EventBlock;
import io.streamlift.protocol.stream.StoredEvent;
import io.streamlift.protocol.stream.StreamName;
import io.streamlift.protocol.wire.MalformedException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The right to one job, kept as the last event of a stream together with the job's checkpoint. The holder appends it anew every two
 * seconds, at an expected position, so P3 shuts out the checkpoints of a holder that has been replaced. Others take it once the stream has
 * stood still by their own timers. No promise rests on time: two holders at once only repeat work.
 */
final class Lease {
    private static final long RENEW_MILLIS = 2_000;
    private static final long TIMEOUT_MILLIS = 3_000;
    private static final long UNKNOWN = -1;

    /** Does the job. */
    interface Holder {
        void acquired(byte[] checkpoint);

        byte[] checkpoint();

        void lost();

        /** The lease's stream will never be of use. */
        void failed(Response.Failure failure);
    }

    private final Driver driver;
    private final StreamName stream;
    private final long self;
    private final Holder holder;

    /** The stream as it was last seen. */
    private long end = UNKNOWN;

    private long owner = LeaseEvent.NOBODY;
    private byte[] checkpoint = new byte[0];
    private long changedMillis;
    private long seenMillis;

    private long dueMillis = Long.MIN_VALUE;
    private boolean held;
    private boolean busy;
    private boolean mustRead = true;
    private boolean wanted;
    private boolean closed;
    private @Nullable Runnable afterRelease;

    Lease(Driver driver, StreamName stream, long self, Holder holder) {
        this.driver = driver;
        this.stream = stream;
        this.self = self;
        this.holder = holder;
    }

    /** Whether it has been seen to have no checkpoint. */
    boolean isNew() {
        return end != UNKNOWN && checkpoint.length == 0;
    }

    boolean exists() {
        return checkpoint.length > 0;
    }

    boolean isFree() {
        return end != UNKNOWN
                && !held
                && (owner == LeaseEvent.NOBODY || seenMillis - changedMillis >= LeaseEvent.EXPIRY_MILLIS);
    }

    long owner() {
        return owner;
    }

    byte[] lastCheckpoint() {
        return checkpoint;
    }

    /** Makes one attempt to take it, whether or not it is free, right after the next look at its stream. */
    void steal() {
        wanted = true;
    }

    /** Makes one attempt to take it with that checkpoint. It fails if the stream has changed since it was last seen. */
    void take(byte[] from) {
        if (!busy && !mustRead && !held && !closed) {
            write(self, from);
        }
    }

    void tick() {
        if (busy || closed || driver.nowMillis() < dueMillis) {
            return;
        }
        dueMillis = driver.nowMillis() + RENEW_MILLIS;
        if (held && !mustRead) {
            write(self, holder.checkpoint());
        } else {
            read();
        }
    }

    /** Makes one attempt to save the checkpoint and free the lease, if it is held. Nothing happens afterwards. */
    void release(Runnable done) {
        closed = true;
        afterRelease = done;
        if (!busy) {
            finishRelease();
        }
    }

    private void finishRelease() {
        Runnable done = afterRelease;
        if (done != null && held) {
            held = false;
            write(LeaseEvent.NOBODY, holder.checkpoint());
        } else if (done != null) {
            afterRelease = null;
            done.run();
        }
    }

    private void read() {
        busy = true;
        long askedMillis = driver.nowMillis();
        driver.client().read(stream, Request.END, 1, true, Integer.MAX_VALUE, TIMEOUT_MILLIS, response -> {
            busy = false;
            boolean answered = take(response);
            if (answered) {
                mustRead = false;
                seenMillis = askedMillis;
            }
            finishRelease();
            if (answered && wanted && exists()) {
                wanted = false;
                take(checkpoint);
            }
        });
    }

    /** Says whether the answer shows how the stream stands. */
    private boolean take(Response response) {
        if (response instanceof Response.Page page && page.events().count() > 0) {
            return take(page.events()
                    .toEvents(page.firstPosition())
                    .get(page.events().count() - 1));
        }
        if (response instanceof Response.Page
                || (response instanceof Response.Failure failure && failure.code() == ErrorCode.NO_SUCH_STREAM)) {
            if (end > 0) {
                holder.failed(new Response.Failure(0, ErrorCode.DELETED, stream + " has been deleted"));
                return false;
            }
            saw(0, LeaseEvent.NOBODY, new byte[0]);
            return true;
        }
        failIfHopeless(response);
        return false;
    }

    private boolean take(StoredEvent last) {
        LeaseEvent lease;
        try {
            lease = LeaseEvent.decode(last.event());
        } catch (MalformedException e) {
            holder.failed(new Response.Failure(0, ErrorCode.INVALID, stream + " holds no lease: " + e.getMessage()));
            return false;
        }
        saw(last.position() + 1, lease.owner(), lease.checkpoint());
        return true;
    }

    private void write(long newOwner, byte[] newCheckpoint) {
        busy = true;
        EventBlock events =
                EventBlock.of(List.of(driver.event(LeaseEvent.TYPE, new LeaseEvent(newOwner, newCheckpoint).encode())));
        driver.client().append(stream, end, events, TIMEOUT_MILLIS, response -> {
            busy = false;
            if (response instanceof Response.Appended appended) {
                saw(appended.nextPosition(), newOwner, newCheckpoint);
            } else {
                // Only the stream can say whether it was stored, or who came first.
                mustRead = true;
                dueMillis = response instanceof Response.WrongPosition ? Long.MIN_VALUE : dueMillis;
                failIfHopeless(response);
            }
            finishRelease();
        });
    }

    private void saw(long newEnd, long newOwner, byte[] newCheckpoint) {
        changedMillis = newEnd == end ? changedMillis : driver.nowMillis();
        end = newEnd;
        owner = newOwner;
        checkpoint = newCheckpoint;
        if (held && owner != self) {
            held = false;
            holder.lost();
        } else if (!held && owner == self && !closed) {
            held = true;
            holder.acquired(checkpoint);
        }
    }

    private void failIfHopeless(Response response) {
        if (response instanceof Response.Failure failure && !Failures.mayPass(failure)) {
            holder.failed(failure);
        }
    }
}
