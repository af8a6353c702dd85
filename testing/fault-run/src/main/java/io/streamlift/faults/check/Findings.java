package io.streamlift.faults.check;

import io.streamlift.faults.history.Entry;
import io.streamlift.faults.history.Promise;
import java.util.List;
import java.util.Set;

/** Where the checks of one stream put what they find. */
record Findings(String stream, Set<Violation> violations) {
    /** The first entry is the one that gives the violation its time. */
    void add(Promise promise, String what, Entry... evidence) {
        violations.add(new Violation(promise, stream, evidence[0].end(), what, List.of(evidence)));
    }
}
