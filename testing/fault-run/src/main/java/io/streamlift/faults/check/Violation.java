package io.streamlift.faults.check;

import io.streamlift.faults.history.Entry;
import io.streamlift.faults.history.Promise;
import java.util.List;

/** A broken promise, with the entries that show it. {@code where} is a stream, or "the cluster". */
public record Violation(Promise promise, String where, long time, String what, List<Entry> evidence) {}
