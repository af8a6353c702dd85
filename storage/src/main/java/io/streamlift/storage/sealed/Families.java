package io.streamlift.storage.sealed;

import io.streamlift.storage.kv.Family;
import java.util.List;

/** The key spaces of a node's store. docs/storage.md gives their formats. */
public final class Families {
    public static final Family STATES = new Family("states", Family.Tuning.LOOKUPS);
    public static final Family UNSETTLED = new Family("unsettled", Family.Tuning.SCANS);
    public static final Family CHUNKS = new Family("chunks", Family.Tuning.UNCHECKED_BULK);
    public static final Family IDS = new Family("ids", Family.Tuning.SHORT_LIVED);
    public static final Family PROGRESS = new Family("progress", Family.Tuning.SCANS);

    public static final List<Family> ALL = List.of(STATES, UNSETTLED, CHUNKS, IDS, PROGRESS);

    private Families() {}
}
