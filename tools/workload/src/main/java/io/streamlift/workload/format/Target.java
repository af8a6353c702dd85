package io.streamlift.workload.format;

import java.util.Locale;

/** A role, which is resolved to a process when its fault or action starts. */
public enum Target {
    RANDOM,
    ADDED,
    HOTTEST_OWNER,
    HOTTEST_REPLICA,
    REGISTRY_LEADER,
    /** The node that the hottest stream was preloaded on. The demo needs it; a file cannot ask for it. */
    ORIGINAL_OWNER;

    public String label() {
        return name().toLowerCase(Locale.ROOT);
    }
}
