package io.streamlift.storage.kv;

/** A separate key space within a store. */
public record Family(String name, Tuning tuning) {
    /** How a family is used. */
    public enum Tuning {
        /** Small values fetched by key, often for keys that are absent. */
        LOOKUPS,
        /** Small values that are mostly read in ranges. */
        SCANS,
        /**
         * Large values that carry their own checksum. The store checks none, so a flipped bit is handed to the reader
         * instead of stopping every compaction that meets it. Never walk such a family backward: with a damaged key,
         * RocksDB may not return.
         */
        UNCHECKED_BULK,
        /** Values fetched by key, which the store may forget: as a rule after five minutes, sooner if they are many. */
        SHORT_LIVED
    }
}
