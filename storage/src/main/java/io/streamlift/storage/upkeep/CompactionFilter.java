package io.streamlift.storage.upkeep;

import io.streamlift.storage.table.Entry;
import io.streamlift.storage.table.MergedCursor;
import io.streamlift.storage.table.RunWriter;

/** Decides which entries a merge keeps. It is shown them in order. */
interface CompactionFilter {
    void beginStream(byte[] name);

    /** Whether every entry of a table would be kept, if it holds nothing but the present stream's chunks and begins with this one. */
    default boolean keepsAll(Entry first, int run) {
        return false;
    }

    /**
     * Writes the cursor's entry if it is still needed, and moves the cursor past it.
     *
     * @return false if it has done neither, because the entry is needed and cannot be read. The merge must then be abandoned
     */
    boolean sift(byte[] name, Entry entry, MergedCursor cursor, RunWriter out);
}
