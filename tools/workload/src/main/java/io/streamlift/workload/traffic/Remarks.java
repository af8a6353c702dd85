package io.streamlift.workload.traffic;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;

/** What went wrong in a run without breaking a check. Any thread may add to it. */
public final class Remarks {
    private static final int KEPT = 20;

    private final Set<String> omissions = new LinkedHashSet<>();
    private final List<String> failures = new ArrayList<>();

    /** The runner could not do something, so the run is incomplete. */
    public synchronized void omit(String what) {
        if (omissions.size() < KEPT) {
            omissions.add(what);
        }
    }

    public synchronized List<String> omissions() {
        return List.copyOf(omissions);
    }

    public synchronized List<String> failures() {
        return List.copyOf(failures);
    }

    synchronized void failure(Supplier<String> why) {
        if (failures.size() < KEPT) {
            failures.add(why.get());
        }
    }
}
