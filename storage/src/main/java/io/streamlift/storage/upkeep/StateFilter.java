package io.streamlift.storage.upkeep;

import static io.streamlift.protocol.Invariants.check;

import io.streamlift.storage.DamagedException;
import io.streamlift.storage.sealed.SealedStore;
import io.streamlift.storage.sealed.States;
import io.streamlift.storage.table.Entry;
import io.streamlift.storage.table.MergedCursor;
import io.streamlift.storage.table.RunWriter;

/**
 * Keeps each stream's newest state. An older one must never stand in for it, so if it is damaged the merge stops with a
 * {@link DamagedException}, and its inputs stay as they are. One that has since been replaced is carried along.
 */
final class StateFilter implements CompactionFilter {
    private final States states;
    private boolean kept;

    StateFilter(SealedStore store) {
        states = new States(store);
    }

    @Override
    public void beginStream(byte[] name) {
        kept = false;
    }

    @Override
    public boolean sift(byte[] name, Entry entry, MergedCursor cursor, RunWriter out) {
        if (!kept) {
            int at = cursor.fetch();
            if (!cursor.isIntact()) {
                states.requireReplaced(cursor);
            }
            kept = cursor.copyTo(out, name, at);
            check(kept, "a state is not compressed");
        }
        cursor.next();
        return true;
    }
}
