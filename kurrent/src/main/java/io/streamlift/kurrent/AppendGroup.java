package io.streamlift.kurrent;

import io.streamlift.kurrent.schema.Id;
import io.streamlift.protocol.stream.Event;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;

/**
 * Appends to one stream that have queued up in a BatchAppend, and go to the leader as one. That keeps their order through any retry, and
 * takes one round trip for all. They are joined only if storing the whole is what storing them one after another would do.
 */
final class AppendGroup {
    private static final long MAX_BYTES = 512 << 10;

    /** All end at the earliest of their deadlines, so each is within this fraction of the first one's time from that one's. */
    private static final int DEADLINE_FRACTION = 40;

    /** An append, from its first part on. */
    record Member(Id id, Draft draft, long deadlineNanos) {
        /** 0 until its parts have all arrived. */
        long wholeBytes() {
            return draft.isWhole() ? draft.heldBytes() : 0;
        }
    }

    private final List<Member> members = new ArrayList<>();
    private final List<Event> events = new ArrayList<>();
    private final Set<UUID> ids = new HashSet<>();
    private long bytes;
    private long begunNanos;
    private long deadlineNanos;

    private AppendGroup(Member first) {
        begunNanos = first.draft.begunNanos();
        deadlineNanos = first.deadlineNanos;
        add(first);
    }

    static AppendGroup ofOne(Member only) {
        return new AppendGroup(only);
    }

    /** Takes the first of the queue, and as many behind it as can go with it. */
    static AppendGroup takeFrom(Queue<Member> queue) {
        Member first = queue.remove();
        AppendGroup group = new AppendGroup(first);
        Expectation expected = first.draft.plainExpectation();
        // "No stream" is judged in several steps, by the first event alone.
        if (expected == null || expected.nextPosition() == 0) {
            return group;
        }
        long slackNanos = (first.deadlineNanos - System.nanoTime()) / DEADLINE_FRACTION;
        for (Member last = first, next = queue.peek(); next != null; last = next, next = queue.peek()) {
            last.draft.events().forEach(event -> group.ids.add(event.id()));
            if (Math.abs(next.deadlineNanos - first.deadlineNanos) >= slackNanos
                    || !group.mayEndWith(next.draft, expected)) {
                break;
            }
            group.add(queue.remove());
        }
        return group;
    }

    List<Member> members() {
        return members;
    }

    long begunNanos() {
        return begunNanos;
    }

    long deadlineNanos() {
        return deadlineNanos;
    }

    long bytes() {
        return bytes;
    }

    int eventCount() {
        return events.size();
    }

    CompletableFuture<Streams.Outcome> submit(Streams streams) {
        return members.getFirst().draft.submit(streams, events);
    }

    private boolean mayEndWith(Draft next, Expectation ofFirst) {
        Expectation its = next.plainExpectation();
        if (its == null || !next.isWhole() || bytes + next.heldBytes() > MAX_BYTES) {
            return false;
        }
        boolean isMet = !its.isPosition()
                || (ofFirst.isPosition() && its.nextPosition() == ofFirst.nextPosition() + events.size());
        // A repeat must reach the leader by itself in order to be recognised.
        return isMet && next.events().stream().noneMatch(event -> ids.contains(event.id()));
    }

    private void add(Member member) {
        members.add(member);
        events.addAll(member.draft.events());
        bytes += member.draft.heldBytes();
        begunNanos += Math.min(0, member.draft.begunNanos() - begunNanos);
        if (member.deadlineNanos - deadlineNanos < 0) {
            deadlineNanos = member.deadlineNanos;
        }
    }
}
