package io.streamlift.storage.sealed;

import io.streamlift.protocol.stream.StreamName;
import io.streamlift.storage.table.Entry;
import io.streamlift.storage.table.Kind;
import io.streamlift.storage.table.NameFilter;
import io.streamlift.storage.table.NotCachedException;
import io.streamlift.storage.table.RangeTombstone;
import io.streamlift.storage.table.SortedRun;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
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

    /** A position below which none of the stream's events is kept. One from before its history was written anew does not count. */
    long truncatedBelow(StreamName stream) {
        long hash = NameFilter.hash(stream.utf8());
        return Stream.concat(
                        buffers.stream()
                                .map(buffer -> buffer.added(stream))
                                .filter(Objects::nonNull)
                                .map(Memtable.Added::cut),
                        history.stream()
                                .filter(run -> run.mayHold(stream.utf8(), hash))
                                .map(run -> run.cutOf(stream.utf8())))
                .takeWhile(cut -> cut.above() == RangeTombstone.NONE.above())
                .mapToLong(RangeTombstone::upTo)
                .max()
                .orElse(0);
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
