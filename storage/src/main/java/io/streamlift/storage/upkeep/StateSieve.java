package io.streamlift.storage.upkeep;

import io.streamlift.storage.table.Entry;
import io.streamlift.storage.table.MergedCursor;
import io.streamlift.storage.table.RunWriter;

/** Keeps each stream's newest state. If that is damaged it stays so: an older one must never stand in for it. */
final class StateSieve implements Sieve {
    private boolean kept;

    @Override
    public void beginStream(byte[] name) {
        kept = false;
    }

    @Override
    public void sift(byte[] name, Entry entry, MergedCursor cursor, RunWriter out) {
        if (!kept) {
            int at = cursor.fetch();
            out.copy(name, entry, cursor.buffer(), at);
            kept = true;
        }
        cursor.next();
    }
}
