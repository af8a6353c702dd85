package io.streamlift.node.leader;

import org.jspecify.annotations.Nullable;

/**
 * The leaders that have something open, in the order in which they are due a tick. Most are done within milliseconds and
 * leave before their first, so joining and leaving must cost next to nothing: the links are in the entries themselves.
 */
final class TickQueue {
    /** Every limit that a tick enforces is much longer. Under overload, more frequent ticks would add to the load. */
    private static final long PERIOD_MILLIS = 150;

    /** One leader's place. */
    static final class Entry {
        private final @Nullable Leader leader;
        private Entry previous = this;
        private Entry next = this;
        private long dueMillis;

        Entry(@Nullable Leader leader) {
            this.leader = leader;
        }

        boolean isListed() {
            return !next.equals(this);
        }

        void unlist() {
            previous.next = next;
            next.previous = previous;
            previous = this;
            next = this;
        }
    }

    private final Entry ends = new Entry(null);

    /** Lists the entry last, taking it from where it was. */
    void add(Entry entry, long nowMillis) {
        entry.unlist();
        entry.dueMillis = nowMillis + PERIOD_MILLIS;
        entry.previous = ends.previous;
        entry.next = ends;
        ends.previous.next = entry;
        ends.previous = entry;
    }

    void makeAllDue(long nowMillis) {
        for (Entry entry = ends.next; !entry.equals(ends); entry = entry.next) {
            entry.dueMillis = nowMillis;
        }
    }

    /** The first leader if it is due, listed again for its next tick. */
    @Nullable
    Leader nextDue(long nowMillis) {
        Entry first = ends.next;
        if (!ends.isListed() || first.dueMillis > nowMillis) {
            return null;
        }
        add(first, nowMillis);
        return first.leader;
    }
}
