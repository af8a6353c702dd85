package io.streamlift.sim.check;

import io.streamlift.feed.item.FeedItem;
import io.streamlift.protocol.cluster.StreamRecord;
import io.streamlift.protocol.feed.Notice;
import io.streamlift.protocol.stream.StoredEvent;
import io.streamlift.sim.world.Violation;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.function.LongSupplier;

/**
 * P10 for one stream and one group. The promise begins with the first event whose append began after the group was made. It ends if the
 * stream loses events with no recovery in its record, as after a false vouch, of which the group is told.
 */
public final class FeedHistory {
    private final StreamHistory history;
    private final LongSupplier promisedSinceNanos;

    /** The positions that have been handled, or said to be gone, and not voided since. */
    private final BitSet told = new BitSet();

    private final Map<Integer, UUID> handled = new HashMap<>();
    private long toldFirstKept;
    private int toldRecoveryEpoch;
    private long storedEnd;
    private boolean excused;

    /** The record is the one that the stream had when the group was made, whose news the group is not owed. */
    private StreamRecord before = StreamRecord.NONE;

    public FeedHistory(StreamHistory history, LongSupplier promisedSinceNanos) {
        this.history = history;
        this.promisedSinceNanos = promisedSinceNanos;
    }

    public void groupWasMadeAt(StreamRecord record) {
        before = record;
    }

    /** The partition has acknowledged the notice. */
    public void stored(Notice notice) {
        storedEnd = Math.max(storedEnd, notice.toExclusive());
    }

    /** A node shows that it takes the stream for announced up to there, or is told to. */
    public void announced(long position, String where) {
        if (!isExcused()) {
            long lacking = firstPromised(storedEnd, position);
            require(
                    lacking < 0,
                    "%s has it announced up to %d, but the partition lacks %d".formatted(where, position, lacking));
        }
    }

    /** A worker hands the item over. The record is the registry's. */
    public void handing(FeedItem item, StreamRecord record) {
        boolean forked = isExcused() || record.recovery().epoch() != 0;
        switch (item) {
            case FeedItem.Events(var _, var events) -> {
                int first = (int) events.getFirst().position();
                history.delivered(first, events);
                int gap = told.previousClearBit(first - 1);
                require(forked || firstPromised(0, gap + 1) < 0, "event " + first + " was delivered before " + gap);
            }
            case FeedItem.Skipped(var _, long from, long to) ->
                require(
                        forked || history.keeping().mayBeGoneBelow(to, 0),
                        "events %d up to %d were said to be gone".formatted(from, to));
            case FeedItem.Truncated(var _, long firstKept) ->
                require(firstKept <= record.retention().truncatedBelow(), "it was said to begin at " + firstKept);
            case FeedItem.Deleted _ -> history.keeping().saidDeleted();
            case FeedItem.Recovered(var _, int epoch, long _) ->
                require(epoch <= record.recovery().epoch(), "it was said to be recovered in epoch " + epoch);
            case FeedItem.FellBehind _, FeedItem.Vouched _ -> {}
        }
    }

    /** The application has dealt with the item. Returns how many of its events were repeats. */
    public int handled(FeedItem item) {
        int repeats = 0;
        switch (item) {
            case FeedItem.Events(var _, var events) -> {
                for (StoredEvent event : events) {
                    told.set((int) event.position());
                    repeats += handled.put((int) event.position(), event.event().id()) == null ? 0 : 1;
                }
            }
            case FeedItem.Skipped(var _, long from, long to) -> told.set((int) from, (int) to);
            case FeedItem.Truncated(var _, long firstKept) -> {
                told.set(0, (int) firstKept);
                toldFirstKept = Math.max(toldFirstKept, firstKept);
            }
            case FeedItem.Deleted _ -> toldFirstKept = Notice.DELETED;
            case FeedItem.Recovered(var _, int epoch, long cut) -> {
                if (epoch > toldRecoveryEpoch) {
                    toldRecoveryEpoch = epoch;
                    long from = Math.min(Math.max(cut, toldFirstKept), told.length());
                    told.clear((int) from, told.length());
                    handled.keySet().removeIf(position -> position >= cut);
                }
            }
            case FeedItem.FellBehind _, FeedItem.Vouched _ -> {}
        }
        return repeats;
    }

    /** Names something that the group has yet to be told of a stream with that record. */
    public Optional<String> missing(StreamRecord record) {
        long firstKept = Notice.firstKeptOf(record);
        if (firstKept > Math.max(toldFirstKept, Notice.firstKeptOf(before))) {
            return Optional.of(history.name() + ": the group has not been told of " + record.retention());
        }
        if (record.retention().deleted() || isExcused()) {
            return Optional.empty();
        }
        if (record.recovery().epoch()
                > Math.max(toldRecoveryEpoch, before.recovery().epoch())) {
            return Optional.of(history.name() + ": the group has not been told of its recovery");
        }
        long first = firstPromised(0, history.knownEnd());
        for (long position = first; first >= 0 && position < history.knownEnd(); position++) {
            UUID id = history.idAt(position);
            UUID delivered = handled.get((int) position);
            boolean mayBeGone = history.keeping().mayBeGoneBelow(position + 1, 0);
            boolean given =
                    delivered == null ? told.get((int) position) && mayBeGone : id == null || id.equals(delivered);
            if (!given) {
                return Optional.of(history.name() + ": the group has not been given event " + position);
            }
        }
        return Optional.empty();
    }

    /** A history forgets that it was forgiven once the cluster is at rest, so this must be asked before. */
    public boolean isExcused() {
        excused |= history.isForgiven();
        return excused;
    }

    /** The first position in the range whose append is known to have begun under the promise, or -1. */
    private long firstPromised(long from, long toExclusive) {
        for (long position = from; position < toExclusive; position++) {
            Append append = history.appendAt(position);
            if (append != null && append.begunNanos > promisedSinceNanos.getAsLong()) {
                return position;
            }
        }
        return -1;
    }

    private void require(boolean holds, String evidence) {
        if (!holds) {
            throw new Violation("P10", history.name() + ": " + evidence);
        }
    }
}
