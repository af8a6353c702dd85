package io.streamlift.registry.kv;

/** A separate key space within a store. */
public record Family(String name, Tuning tuning) {
    /** How a family is used. */
    public enum Tuning {
        /** Small values fetched by key, often for keys that are absent. */
        LOOKUPS,
        /** Small values that are mostly read in ranges. */
        SCANS
    }
}
