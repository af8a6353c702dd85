package io.streamlift.gateway.sharing;

import static java.util.Objects.requireNonNull;

import io.streamlift.client.Checkpoint;
import io.streamlift.client.EventBatch;
import io.streamlift.client.StreamliftException;
import io.streamlift.client.Subscription;
import io.streamlift.client.SubscriptionListener;
import io.streamlift.protocol.client.LastEvent;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One subscription, and the tails that it serves, which are all at the same position. It goes at the pace of its fastest reader.
 * A tail whose reader has no room for a batch leaves, and later subscribes again from where it was.
 */
final class SharedSubscription implements SubscriptionListener {
    /** As the epoch of a resumed subscription: the stream had not been recovered when it was last open. */
    private static final int BEFORE_ANY_RECOVERY = 1;

    /** What tails must have in common to be served by one subscription. */
    record Terms(Duration deadline, Object caller) {}

    /** It has an order because a caller can choose names with one hash code, and a hash table then falls back on that. */
    record Place(String stream, long position, int recoveryEpoch, boolean create, Terms terms)
            implements Comparable<Place> {
        @Override
        public int compareTo(Place other) {
            int byName = stream.compareTo(other.stream);
            return byName != 0 ? byName : Long.compare(position, other.position);
        }
    }

    /** Keeps a batch counted against the subscription's window. It does not keep the batch in memory. */
    static final class Hold {
        private final Runnable action;
        private volatile boolean released;

        Hold(Runnable action) {
            this.action = action;
        }

        void release() {
            if (!released) {
                released = true;
                action.run();
            }
        }
    }

    private final SharedTails all;
    private final List<SharedTail> tails = new ArrayList<>(1);
    private @Nullable ArrayDeque<Hold> holds;
    private @Nullable Subscription subscription;
    private @Nullable Place place;

    /** After the last batch, for a tail that leaves at the next one. */
    private @Nullable Checkpoint reached;

    private int recoveryEpoch;
    private long endAtOpening;
    private long firstKept;

    private SharedSubscription(SharedTails all) {
        this.all = all;
    }

    /** Gives the tail a subscription of its own. */
    static void open(SharedTails all, SharedTail tail) {
        SharedSubscription opened = new SharedSubscription(all);
        opened.add(tail);
        try {
            opened.subscription = tail.start.subscribe(tail.reader.client, tail.stream, tail.create, opened);
        } catch (StreamliftException invalid) {
            opened.onError(invalid);
        }
    }

    @Override
    public void onRecoveryEpoch(int epoch) {
        synchronized (all) {
            recoveryEpoch = epoch;
        }
    }

    @Override
    public boolean wantsStart() {
        synchronized (all) {
            return !tails.isEmpty()
                    && !tails.get(0).opened
                    && tails.get(0).listener.wantsCheckedStart();
        }
    }

    @Override
    public void onStart(Checkpoint start) {
        synchronized (all) {
            tails.forEach(tail -> tail.start = TailStart.resuming(start));
        }
    }

    @Override
    public void onOpen(long from, long end) {
        synchronized (all) {
            if (tails.isEmpty()) {
                return;
            }
            endAtOpening = end;
            SharedTail tail = tails.get(0);
            if (!tail.opened) {
                tail.opened = true;
                tail.listener.onOpen(from > end ? TailStart.at(from) : resumingAt(from, tail.start));
                tail.reader.arrived(tail);
            } else if (from > tail.start.from()) {
                tail.listener.onSkip(from);
            }
            moveTo(from);
        }
    }

    @Override
    public void onSkip(long to) {
        synchronized (all) {
            tails.forEach(tail -> tail.listener.onSkip(to));
            moveTo(to);
        }
    }

    @Override
    public void onTruncated(long position) {
        synchronized (all) {
            if (position > firstKept) {
                firstKept = position;
                tails.forEach(tail -> tail.truncated(position));
            }
        }
    }

    @Override
    public void onEvents(EventBatch events) {
        synchronized (all) {
            if (tails.isEmpty()) {
                return;
            }
            SharedBatch batch = new SharedBatch(tails.get(0).stream, events, recoveryEpoch, hold(events), all.memory);
            batch.charge.isHistory = events.nextPosition() < endAtOpening;
            // From the last, since a tail that leaves gives its place to the last.
            for (int i = tails.size() - 1; i >= 0; i--) {
                SharedTail tail = tails.get(i);
                if (!tail.reader.offer(tail, batch)) {
                    remove(tail);
                    long from = events.firstPosition();
                    tail.start = new TailStart(
                            from,
                            true,
                            Math.max(BEFORE_ANY_RECOVERY, recoveryEpoch),
                            lastEventBefore(from, tail.start));
                    tail.reader.pause(tail, batch.backlogBytes());
                }
            }
            reached = events.checkpoint();
            moveTo(events.nextPosition());
        }
    }

    @Override
    public void onError(StreamliftException error) {
        synchronized (all) {
            for (SharedTail tail : List.copyOf(tails)) {
                tail.reader.end(tail);
                tail.listener.onError(error);
            }
        }
    }

    /** A caller stores this in place of the start that it gave, so it must name the same event. */
    private TailStart resumingAt(long from, TailStart asked) {
        LastEvent last = lastEventBefore(from, asked);
        return last == null
                ? TailStart.resuming(from, recoveryEpoch)
                : new TailStart(from, true, Math.max(BEFORE_ANY_RECOVERY, recoveryEpoch), last);
    }

    private @Nullable LastEvent lastEventBefore(long position, TailStart asked) {
        if (reached != null && reached.nextPosition() == position) {
            return reached.lastEvent();
        }
        // A later recovery or restore may have brought a deleted event back.
        boolean mayBeBack = LastEvent.DELETED.equals(asked.lastEvent()) && recoveryEpoch > asked.recoveryEpoch();
        return asked.from() == position && !mayBeBack ? asked.lastEvent() : null;
    }

    void remove(SharedTail tail) {
        SharedTail last = tails.remove(tails.size() - 1);
        if (last.index != tail.index) {
            last.index = tail.index;
            tails.set(last.index, last);
        }
        tail.shared = null;
        if (tails.isEmpty()) {
            close();
        }
    }

    private void add(SharedTail tail) {
        tail.shared = this;
        tail.index = tails.size();
        tails.add(tail);
    }

    private Hold hold(EventBatch events) {
        if (holds == null) {
            holds = new ArrayDeque<>(1);
        }
        while (!holds.isEmpty() && holds.element().released) {
            holds.remove();
        }
        holds.add(new Hold(events.hold()));
        return holds.getLast();
    }

    /** Two subscriptions that meet become one. */
    private void moveTo(long position) {
        if (tails.isEmpty()) {
            return;
        }
        leavePlace();
        SharedTail any = tails.get(0);
        Place next = new Place(any.stream, position, recoveryEpoch, any.create, any.reader.terms);
        SharedSubscription other = all.subscriptions.get(next);
        if (other != null && other.outlasts(this, position)) {
            other.absorb(this);
            return;
        }
        if (other != null) {
            absorb(other);
        }
        place = next;
        all.subscriptions.put(next, this);
    }

    /**
     * Whether this one goes on, and not the other. P11: the one that opened first may have events on their way that were erased before the
     * other opened. It knew of an earlier end then, since an erasure is an event.
     */
    private boolean outlasts(SharedSubscription other, long position) {
        return (endAtOpening != other.endAtOpening && position < Math.max(endAtOpening, other.endAtOpening))
                ? endAtOpening > other.endAtOpening
                : tails.size() >= other.tails.size();
    }

    private void absorb(SharedSubscription other) {
        // The other is closed before it can hear of a truncation that this one has had.
        other.onTruncated(firstKept);
        other.tails.forEach(this::add);
        other.tails.clear();
        other.close();
        // The newcomers were not given these batches, and must not wait for a slow reader that was.
        while (holds != null && !holds.isEmpty()) {
            holds.remove().release();
        }
    }

    private void close() {
        leavePlace();
        if (subscription != null) {
            subscription.close();
        }
    }

    private void leavePlace() {
        if (place != null) {
            requireNonNull(all.subscriptions.remove(place));
            place = null;
        }
    }
}
