package io.streamlift.node.replica;

import io.streamlift.node.log.Births;
import io.streamlift.node.log.LogSlice;
import io.streamlift.node.log.Run;
import io.streamlift.node.peer.Sender;
import io.streamlift.protocol.cluster.Retention;
import io.streamlift.protocol.cluster.StreamRecord;
import io.streamlift.protocol.stream.EventBlock;
import io.streamlift.protocol.stream.StreamName;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The events that were held up on their way to one shard, until it is known for how long. A replica dates an event by its arrival, so
 * these would expire late.
 *
 * <p>Every frame carries its sender's timer. Its <em>lag</em> is this node's age clock on arrival, less that timer. A frame with far more
 * than the usual lag was held up, or else the sender's timer has stood still. Only a later frame tells these apart: the events are as
 * old as the sender's timer has counted between the two. They gain the lesser of both measures, so no single wrong timer makes one older
 * than it is.
 */
public final class LateArrivals {
    /** With the slack of a mark, a shorter holdup leaves an event less than a second late. */
    private static final long LATE_MILLIS = 300;

    /** Lags and offsets that differ by less count as the same. */
    private static final long JITTER_MILLIS = 100;

    /** A link that lags for this long has become longer, or its peer has gone. */
    private static final long LONGEST_HOLDUP_MILLIS = 30_000;

    /** More than a congested link holds. Any beyond these expire late. */
    private static final int MAX_SPANS = 40_000;

    /** A stream with no age limit may be given one later. It has only part of the room, and waits its turn. */
    private static final int MAX_SPANS_WITHOUT_LIMIT = 10_000;

    private static final int DUE_PER_TICK = 500;
    private static final int DUE_PER_TICK_WITHOUT_LIMIT = 25;

    /** Consecutive events of one stream, each of which existed by its stamp plus the offset. */
    static final class Span {
        final StreamName stream;
        final int recoveryEpoch;
        final long from;
        long toExclusive;

        /** It gives a reading of the sender's timer until the holdup has ended, and then one of the age clock. */
        long offsetMillis;

        /** The reading at which the holdup ended. */
        long knownAtMillis;

        private @Nullable Link awaited;

        private Span(StreamName stream, int recoveryEpoch, long from, long offsetMillis, Link awaited) {
            this.stream = stream;
            this.recoveryEpoch = recoveryEpoch;
            this.from = from;
            this.offsetMillis = offsetMillis;
            this.awaited = awaited;
        }
    }

    /** The frames of one boot of one peer. */
    private static final class Link {
        final int boot;
        long usualLagMillis = Long.MAX_VALUE;
        long latestTimerMillis = Long.MIN_VALUE;
        long latestLagMillis;

        // These describe the holdup that is under way, if there are spans.
        final List<Span> limited = new ArrayList<>(0);
        final List<Span> unlimited = new ArrayList<>(0);
        long lagBeforeMillis;
        long beganMillis;

        Link(int boot) {
            this.boot = boot;
        }

        boolean isHeldUp() {
            return !limited.isEmpty() || !unlimited.isEmpty();
        }
    }

    private final LongSupplier ageClock;
    private final Map<Integer, Link> links = new HashMap<>();
    private final Map<Integer, Link> heldUp = new LinkedHashMap<>();
    private final Map<StreamName, List<Span>> byStream = new HashMap<>();
    private final ArrayDeque<Span> dueLimited = new ArrayDeque<>();
    private final ArrayDeque<Span> dueUnlimited = new ArrayDeque<>();
    private int spans;

    /** The last frame, if it came in time. This spares its entries a look at the clock. */
    private @Nullable Sender prompt;

    LateArrivals(LongSupplier ageClock) {
        this.ageClock = ageClock;
    }

    /** Takes each frame of a peer's latest boot, before its messages. */
    public void heard(Sender sender) {
        Link link = links.get(sender.node());
        if (link == null || link.boot != sender.boot()) {
            Link former = heldUp.remove(sender.node());
            if (former != null) {
                endHoldup(former);
            }
            link = new Link(sender.boot());
            links.put(sender.node(), link);
        }
        long lag = lagOf(sender);
        link.usualLagMillis = Math.min(link.usualLagMillis, lag);
        if (sender.timerMillis() > link.latestTimerMillis) {
            link.latestTimerMillis = sender.timerMillis();
            link.latestLagMillis = lag;
        }
        prompt = lag - link.usualLagMillis < LATE_MILLIS ? sender : null;
    }

    /** A pong was on its way for no longer than its round trip, so the rest of its lag comes from the timers. That exposes one which stands still and then catches up. */
    public void ponged(Sender sender, long roundTripMillis) {
        Link link = linkOf(sender);
        if (link != null) {
            long ofTimersMillis = lagOf(sender) - Math.max(0, roundTripMillis);
            link.usualLagMillis = Math.max(link.usualLagMillis, ofTimersMillis);
            link.lagBeforeMillis = Math.max(link.lagBeforeMillis, ofTimersMillis);
        }
    }

    /** Whether what came with that frame would be held up, if it were stored now. */
    public boolean isLate(Sender sender) {
        if (prompt != null && prompt.node() == sender.node() && prompt.timerMillis() == sender.timerMillis()) {
            return false;
        }
        Link link = linkOf(sender);
        return link != null && lagOf(sender) - link.usualLagMillis >= LATE_MILLIS;
    }

    /** Takes the events of a frame that {@link #isLate}. They must be the ones that the replica has at their positions. */
    public void note(Sender sender, StreamName stream, StreamRecord record, LogSlice slice, Births ages) {
        Link link = linkOf(sender);
        if (link == null) {
            return;
        }
        for (Run run : slice.runs()) {
            EventBlock events = run.events();
            long position = run.firstPosition();
            for (int offset = 0; offset < events.sizeBytes(); offset = events.after(offset), position++) {
                if (!events.isUndated(offset)) {
                    long stamp = events.timeMillis(offset);
                    long birth = sender.timerMillis() + Math.min(0, ages.of(position, stamp));
                    add(sender.node(), link, stream, record, position, birth - stamp);
                }
            }
        }
    }

    private void add(int node, Link link, StreamName stream, StreamRecord record, long position, long offsetMillis) {
        List<Span> known = byStream.get(stream);
        Span span = known == null ? null : known.getLast();
        if (span == null
                || !link.equals(span.awaited)
                || span.toExclusive != position
                || offsetMillis > span.offsetMillis
                || offsetMillis < span.offsetMillis - 3 * JITTER_MILLIS) {
            boolean limited = record.retention().maxAgeMillis() != Retention.UNLIMITED;
            if (spans >= (limited ? MAX_SPANS : MAX_SPANS_WITHOUT_LIMIT)) {
                return;
            }
            if (!link.isHeldUp()) {
                link.lagBeforeMillis = link.usualLagMillis;
                link.beganMillis = ageClock.getAsLong();
                heldUp.put(node, link);
            }
            // The slack lets later events share the span, and then the mark.
            span = new Span(stream, record.recovery().epoch(), position, offsetMillis + JITTER_MILLIS, link);
            (limited ? link.limited : link.unlimited).add(span);
            byStream.computeIfAbsent(stream, _ -> new ArrayList<>(1)).add(span);
            spans++;
        }
        span.toExclusive = position + 1;
    }

    /** Other events may take the stream's positions from that one on. */
    void forgetFrom(StreamName stream, long position) {
        for (Span span : byStream.getOrDefault(stream, List.of())) {
            span.toExclusive = Math.min(span.toExclusive, position);
        }
    }

    /** The spans whose turn it is to be dated again. Each must be given back to {@link #done}. */
    List<Span> takeDue() {
        if (spans == 0) {
            return List.of();
        }
        heldUp.values().removeIf(this::endHoldupIfOver);
        List<Span> due = new ArrayList<>();
        take(dueLimited, DUE_PER_TICK, due);
        take(dueUnlimited, DUE_PER_TICK_WITHOUT_LIMIT, due);
        return due;
    }

    void done(Span span) {
        spans--;
        byStream.computeIfPresent(span.stream, (_, known) -> known.remove(span) && known.isEmpty() ? null : known);
    }

    private boolean endHoldupIfOver(Link link) {
        if (ageClock.getAsLong() - link.beganMillis >= LONGEST_HOLDUP_MILLIS) {
            link.usualLagMillis = link.latestLagMillis;
        }
        boolean over = link.latestLagMillis - link.usualLagMillis <= JITTER_MILLIS;
        if (over) {
            endHoldup(link);
        }
        return over;
    }

    private void endHoldup(Link link) {
        long lagMillis = Math.max(link.lagBeforeMillis, link.latestLagMillis);
        makeDue(link.limited, lagMillis, dueLimited);
        makeDue(link.unlimited, lagMillis, dueUnlimited);
    }

    private void makeDue(List<Span> waiting, long lagMillis, ArrayDeque<Span> due) {
        long now = ageClock.getAsLong();
        for (Span span : waiting) {
            span.awaited = null;
            span.offsetMillis += lagMillis;
            span.knownAtMillis = now;
            due.add(span);
        }
        waiting.clear();
    }

    private static void take(ArrayDeque<Span> queue, int most, List<Span> into) {
        for (int i = 0; i < most && !queue.isEmpty(); i++) {
            into.add(queue.remove());
        }
    }

    private long lagOf(Sender sender) {
        return ageClock.getAsLong() - sender.timerMillis();
    }

    private @Nullable Link linkOf(Sender sender) {
        Link link = links.get(sender.node());
        return link != null && link.boot == sender.boot() ? link : null;
    }
}
