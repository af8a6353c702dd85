package io.streamlift.storage.sealed;

import io.streamlift.storage.file.Folder;
import io.streamlift.storage.table.Entry;
import io.streamlift.storage.table.RunCursor;
import io.streamlift.storage.table.SortedRun;
import io.streamlift.storage.table.StoreSizes;
import io.streamlift.storage.table.Table;
import java.util.List;
import java.util.function.BiConsumer;

/** Gives all that a directory's files hold, for a check that something has left them. No process may be changing the files. */
public final class StoredBytes {
    private StoredBytes() {}

    /** Hands over each file as it is, under its name, and then each compressed block of the history as it was before compression. */
    public static void forEach(Folder folder, BiConsumer<String, byte[]> visitor) {
        folder.list().forEach(name -> visitor.accept(name, folder.read(name, Integer.MAX_VALUE)));
        try (SealedStore store = new SealedStore(folder, StoreSizes.TINY)) {
            // As runs of their own, since a run passes over the streams that it has given to a merge.
            for (Table table : store.runs(Tree.HISTORY).stream()
                    .flatMap(run -> run.tables().stream())
                    .toList()) {
                RunCursor cursor = RunCursor.scanning(new SortedRun(List.of(table)), new byte[0], false);
                for (Entry entry = cursor.entry(); entry != null; entry = cursor.next()) {
                    byte[] value = entry.isCompressed() ? entry.value() : null;
                    if (value != null) {
                        visitor.accept(table + ", decompressed", value);
                    }
                }
            }
        }
    }
}
