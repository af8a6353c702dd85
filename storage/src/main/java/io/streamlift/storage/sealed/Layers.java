package io.streamlift.storage.sealed;

import io.streamlift.protocol.stream.StreamName;
import io.streamlift.storage.table.Entry;
import io.streamlift.storage.table.Kind;
import io.streamlift.storage.table.NameFilter;
import io.streamlift.storage.table.NotCachedException;
import io.streamlift.storage.table.SortedRun;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The store at one moment. Each list has the newest first, and buffers are newer than any run. */
record Layers(List<Memtable> buffers, List<SortedRun> states, List<SortedRun> history) {
    Layers(List<Memtable> buffers, Manifest manifest) {
        this(buffers, manifest.states().newestFirst(), manifest.history().newestFirst());
    }

    /** What would survive a crash. */
    Layers durable() {
        return new Layers(List.of(), states, history);
    }

    Memtable.@Nullable Latest bufferedState(StreamName stream) {
        for (Memtable buffer : buffers) {
            Memtable.Latest latest = buffer.latest(stream);
            if (latest != null) {
                return latest;
            }
        }
        return null;
    }

    /** As {@link #storedState}, but it throws {@link NotCachedException} instead of reading. */
    @Nullable
    Entry cachedState(byte[] name) {
        long hash = NameFilter.hash(name);
        for (SortedRun run : states) {
            Entry entry = run.cachedState(name, hash);
            if (entry != null) {
                return entry;
            }
        }
        return null;
    }

    /** The newest state in any run. */
    @Nullable
    Entry storedState(byte[] name) {
        long hash = NameFilter.hash(name);
        for (SortedRun run : states) {
            Entry entry = run.mayHold(name, hash) ? run.find(name, Kind.STATE, 0) : null;
            if (entry != null) {
                return entry;
            }
        }
        return null;
    }
}
