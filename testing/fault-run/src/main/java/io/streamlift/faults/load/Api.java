package io.streamlift.faults.load;

import io.streamlift.faults.history.Change;
import io.streamlift.faults.history.Entry;
import io.streamlift.faults.history.Entry.Seen;
import io.streamlift.faults.history.Outcome;
import io.streamlift.protocol.stream.Event;
import java.util.List;

/** One way into the cluster. Requests block until they are answered. */
interface Api {
    record AppendAnswer(Outcome outcome, long position, long next, String detail) {
        static AppendAnswer failed(Outcome outcome, String detail) {
            return new AppendAnswer(outcome, Entry.NOWHERE, Entry.NOWHERE, detail);
        }
    }

    record ReadAnswer(Outcome outcome, List<Seen> seen, String detail) {}

    record ChangeAnswer(Outcome outcome, long first, long next, String detail) {
        static ChangeAnswer bare(Outcome outcome, String detail) {
            return new ChangeAnswer(outcome, Entry.NOWHERE, Entry.NOWHERE, detail);
        }
    }

    String name();

    AppendAnswer append(String stream, long expected, List<Event> events);

    ReadAnswer read(String stream, long from, int limit, boolean backward);

    default boolean offers(Change.Kind kind) {
        return true;
    }

    ChangeAnswer change(String stream, Change change);

    /** Tells the tail all that happens, until the returned action is run. */
    Runnable subscribe(String stream, long from, Tail tail);
}
