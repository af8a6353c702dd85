package io.streamlift.client.core;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.function.Predicate;

/**
 * Has the tails of a silent node look for another, the busiest first. Each stays open where it is until its {@linkplain Tail#sendScout
 * scout} has been served, so a node that was only paused keeps the rest, and they need no reopening. See journal/reopening-tails.md.
 */
final class Scouting {
    /** More than the other nodes can take. Making tens of thousands at once would keep the first from being sent. */
    private static final int MOST_PER_TICK = 2_048;

    private final Link link;
    private final Dispatcher dispatcher;

    /** The tails that have sent scouts since the node last answered. */
    private final List<Tail> senders = new ArrayList<>(0);

    private List<Tail> candidates = List.of();
    private int next;
    private Predicate<Tail> looks = tail -> false;
    private String reason = "";

    Scouting(Link link, Dispatcher dispatcher) {
        this.link = link;
        this.dispatcher = dispatcher;
    }

    /** From the next {@link #tick} on, the matching tails send scouts too. */
    void widen(Collection<Tail> tails, Predicate<Tail> alsoLooks, String why) {
        looks = next < candidates.size() ? looks.or(alsoLooks) : alsoLooks;
        candidates = tails.stream().sorted(Tail.BUSIEST_FIRST).toList();
        next = 0;
        reason = why;
    }

    void tick(long unservedSinceMillis) {
        for (int left = MOST_PER_TICK; left > 0 && next < candidates.size(); ) {
            Tail tail = candidates.get(next++);
            if (tail.isOpenOn(link) && !tail.hasScout() && looks.test(tail)) {
                left--;
                senders.add(tail);
                dispatcher.retry(tail.sendScout(unservedSinceMillis), reason);
            }
        }
    }

    /** This must come before any of the node's answers is taken, since a scout asks for the position at which its tail stood. */
    void recall() {
        if (candidates.isEmpty() && senders.isEmpty()) {
            return;
        }
        for (Tail tail : senders) {
            if (tail.isOpenOn(link)) {
                tail.recallScout();
            }
        }
        stop();
    }

    /** The scouts that are out go on. */
    void stop() {
        senders.clear();
        candidates = List.of();
        next = 0;
    }
}
