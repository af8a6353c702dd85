package io.streamlift.storage.kv;

/** A separate key space within a store. */
public record Family(String name, Tuning tuning) {
    /** How a family is used. It affects cost, never answers. */
    public enum Tuning {
        /** Small values fetched by key, often for keys that are absent. */
        LOOKUPS,
        /** Small values that are mostly read in ranges. */
        SCANS
    }
}
