package io.streamlift.storage.sealed;

import java.util.Locale;

/** States are kept apart from history, so that looking them up and listing them never wades through events. */
public enum Tree {
    STATES,
    HISTORY;

    /** What the names of its files begin with. */
    public String family() {
        return name().toLowerCase(Locale.ROOT);
    }
}
