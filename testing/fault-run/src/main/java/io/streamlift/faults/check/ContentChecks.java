package io.streamlift.faults.check;

import io.streamlift.faults.history.Entry;
import io.streamlift.faults.history.Entry.Append;
import io.streamlift.faults.history.Entry.Erase;
import io.streamlift.faults.history.Entry.Read;
import io.streamlift.faults.history.Entry.Seen;
import io.streamlift.faults.history.Outcome;
import io.streamlift.faults.history.Promise;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Holds the events that the feed delivers, and those read from a stream with erasures (P11), against what was acknowledged or read at
 * their positions.
 */
final class ContentChecks {
    private final History history;
    private final Findings findings;
    private final Map<Long, Long> eventAt = new HashMap<>();

    /** For each position, when the first erasure began that may have been stored, and when the first was acknowledged. */
    private final Map<Long, Long> mayBeErasedFrom = new HashMap<>();

    private final Map<Long, Long> erasedBy = new HashMap<>();

    ContentChecks(History history, Findings findings) {
        this.history = history;
        this.findings = findings;
        for (Append call : history.all(Append.class)) {
            for (int index = 0; call.outcome() == Outcome.OK && index < call.count(); index++) {
                eventAt.put(call.position() + index, call.event() + index);
            }
        }
        for (Erase call : history.all(Erase.class)) {
            if (call.outcome() == Outcome.OK || call.outcome() == Outcome.UNKNOWN) {
                mayBeErasedFrom.merge(call.target(), call.start(), Math::min);
            }
            if (call.outcome() == Outcome.OK) {
                erasedBy.merge(call.target(), call.end(), Math::min);
                eventAt.put(call.position(), Entry.ERASURE);
            }
        }
        for (Read read : history.all(Read.class)) {
            read.seen().stream()
                    .filter(seen -> seen.event() != Entry.ERASED)
                    .forEach(seen -> eventAt.putIfAbsent(seen.at(), seen.event()));
        }
    }

    /** An item may have been read long before it is handled, so it may show an event that has been erased since. */
    void checkItems() {
        history.all(Entry.Fed.class).forEach(item -> check(item.seen(), Long.MIN_VALUE, item, Promise.P10));
    }

    void checkReads() {
        history.all(Read.class).forEach(read -> check(read.seen(), read.start(), read, Promise.P11));
    }

    private void check(List<Seen> shown, long start, Entry answer, Promise promise) {
        for (Seen seen : shown) {
            if (seen.event() == Entry.ERASED) {
                if (mayBeErasedFrom.getOrDefault(seen.at(), Long.MAX_VALUE) > answer.end()) {
                    findings.add(Promise.P11, "an event was shown as erased, though nobody had erased it", answer);
                }
            } else if (seen.event() == Entry.GARBLED || eventAt.getOrDefault(seen.at(), seen.event()) != seen.event()) {
                findings.add(promise, "a position was shown with another event than was stored there", answer);
            } else if (seen.event() != Entry.ERASURE && erasedBy.getOrDefault(seen.at(), Long.MAX_VALUE) < start) {
                findings.add(Promise.P11, "an event was shown after it had been erased", answer);
            }
        }
    }
}
