package io.streamlift.kurrent;

import io.streamlift.gateway.access.Denial;
import io.streamlift.gateway.access.Quota;
import io.streamlift.kurrent.grpc.Call;
import io.streamlift.kurrent.schema.NewEvent;
import io.streamlift.kurrent.schema.Target;
import io.streamlift.protocol.Limits;
import io.streamlift.protocol.stream.Event;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** An append while its parts arrive. A fault in one is kept for the answer, and what follows it is dropped. */
final class Draft {
    /** Roughly what the heap spends on an append beside its events. */
    private static final int APPEND_OVERHEAD_BYTES = 512;

    private final Call call;
    private final Target target;
    private final long begunNanos;
    private final List<Event> events = new ArrayList<>();
    private long contentBytes;
    private long heldBytes;
    private boolean whole;
    private @Nullable Problem fault;

    Draft(Call call, Target target) {
        this.call = call;
        begunNanos = call.arrivedNanos();
        this.target = Wire.valuesOf(target);
        hold(APPEND_OVERHEAD_BYTES + target.getSerializedSize());
    }

    Target target() {
        return target;
    }

    /** When its first part began to reach this machine. */
    long begunNanos() {
        return begunNanos;
    }

    long heldBytes() {
        return heldBytes;
    }

    boolean isWhole() {
        return whole;
    }

    /** Its last part has come. It is charged to its token now, and spoilt if that is over a limit. */
    void markWhole(Quota quota) {
        whole = true;
        try {
            quota.admit(contentBytes);
        } catch (Denial over) {
            fault = fault == null ? Problem.from(over) : fault;
        }
    }

    boolean takesMore() {
        return fault == null && !call.hasEnded();
    }

    void spoil(Problem problem) {
        fault = problem;
    }

    static Problem tooLarge() {
        return Problem.tooLarge("an append takes " + Limits.MAX_APPEND_BYTES + " bytes at most");
    }

    /** Only while it {@link #takesMore}. */
    void add(NewEvent part) {
        try {
            Event event = Wire.event(part);
            contentBytes += 2 * Long.BYTES + event.type().length() + event.metadata().length + event.data().length;
            if (contentBytes > Limits.MAX_APPEND_BYTES) {
                throw tooLarge();
            }
            events.add(event);
            hold(event.heapBytes());
        } catch (Problem problem) {
            fault = problem;
        }
    }

    List<Event> events() {
        return events;
    }

    /** What it expects, if it is well formed and appends some events to an ordinary stream. */
    @Nullable
    Expectation plainExpectation() {
        try {
            boolean plain = fault == null && !events.isEmpty() && !Metadata.isKeptIn(Wire.stream(target.getStream()));
            return plain ? Expectation.of(target) : null;
        } catch (Problem malformed) {
            return null;
        }
    }

    CompletableFuture<Streams.Outcome> submit(Streams streams) {
        return submit(streams, events);
    }

    /** Submits its own events and any that are to follow them. */
    CompletableFuture<Streams.Outcome> submit(Streams streams, List<Event> all) {
        try {
            if (fault != null) {
                throw fault;
            }
            if (call.hasEnded()) {
                // Events may have been left out.
                throw Problem.refused("the call has ended");
            }
            String stream = Wire.stream(target.getStream());
            return Metadata.isKeptIn(stream)
                    ? Metadata.set(streams, Metadata.ownerOf(stream), Expectation.of(target), all)
                    : streams.append(stream, Expectation.of(target), all);
        } catch (Problem problem) {
            return CompletableFuture.failedFuture(problem);
        }
    }

    private void hold(int bytes) {
        heldBytes += bytes;
        call.hold(bytes);
    }
}
