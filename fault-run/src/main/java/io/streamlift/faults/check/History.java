package io.streamlift.faults.check;

import io.streamlift.faults.history.Entry;
import io.streamlift.faults.history.Entry.Append;
import io.streamlift.faults.history.Entry.Delivery;
import io.streamlift.faults.history.Entry.Read;
import io.streamlift.faults.history.Entry.Rollback;
import io.streamlift.faults.history.Entry.TailOpened;
import io.streamlift.faults.history.Outcome;
import java.util.ArrayList;
import java.util.List;

/**
 * The entries of one stream, in the order they were recorded.
 *
 * <p>A rollback at factor 1 may fork a history. Neither branch is excused from making sense: {@link #until} gives the
 * one that was cut off, and {@link #without} the one that went on.
 */
record History(List<Entry> entries) {
    <T extends Entry> List<T> all(Class<T> kind) {
        return entries.stream().filter(kind::isInstance).map(kind::cast).toList();
    }

    /** What had been answered when the node came back. Appends and changes that were answered later were then in doubt. */
    History until(Rollback rollback) {
        List<Entry> kept = new ArrayList<>();
        for (Entry entry : entries) {
            if (entry.end() <= rollback.end()) {
                kept.add(entry);
            } else if (entry instanceof Append call) {
                kept.add(call.inDoubt());
            } else if (entry instanceof Entry.Trim trim) {
                kept.add(trim.inDoubt());
            }
        }
        return new History(kept);
    }

    /** Takes back what the owner answered between the copy of its disk and its death, and nothing else. */
    History without(Rollback rollback) {
        List<Entry> kept = new ArrayList<>();
        for (Entry entry : entries) {
            if (entry.end() < rollback.start() || entry.end() > rollback.end()) {
                kept.add(entry);
            } else if (entry instanceof Append call) {
                kept.add(call.outcome() == Outcome.OK || call.outcome() == Outcome.CONFLICT ? call.inDoubt() : call);
            } else if (!(entry instanceof Read || entry instanceof Delivery || entry instanceof TailOpened)) {
                kept.add(entry);
            }
        }
        return new History(kept);
    }
}
