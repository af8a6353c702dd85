package io.streamlift.storage;

import io.streamlift.storage.memory.MemoryFolder;
import io.streamlift.storage.table.Entry;
import io.streamlift.storage.table.MergedCursor;
import io.streamlift.storage.table.SortedRun;
import java.util.ArrayList;
import java.util.List;

/** Looks into the store's tables, and harms them. */
public final class Stored {
    private Stored() {}

    public static List<Entry> entries(List<SortedRun> runs) {
        List<Entry> entries = new ArrayList<>();
        MergedCursor cursor = new MergedCursor(runs, new byte[0], false, 0);
        for (Entry entry = cursor.entry(); entry != null; entry = cursor.next()) {
            entries.add(entry);
        }
        return entries;
    }

    public static void damage(MemoryFolder folder, Entry entry) {
        folder.flipBit(entry.table().toString(), Byte.SIZE * (entry.offset() + entry.extentBytes() / 2L));
    }
}
