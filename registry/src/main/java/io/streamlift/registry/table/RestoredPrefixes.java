package io.streamlift.registry.table;

import io.streamlift.protocol.stream.StreamName;
import io.streamlift.protocol.wire.WireReader;
import java.util.List;
import java.util.TreeSet;

/** The prefixes that have been restored from another cluster's backup since the last reset of subscribers. None begins with another. */
public final class RestoredPrefixes {
    private static final int MAX_PREFIXES = 1_000;

    private final Meta meta;
    private final TreeSet<String> prefixes = new TreeSet<>();

    RestoredPrefixes(Meta meta) {
        this.meta = meta;
        meta.load(Meta.Kind.RESTORED_PREFIXES, in -> prefixes.addAll(in.list(WireReader::string)));
    }

    public List<String> all() {
        return List.copyOf(prefixes);
    }

    public boolean covers(StreamName stream) {
        return !prefixes.isEmpty() && covers(stream.toString());
    }

    /** Returns false if there is no room for it. */
    public boolean add(String prefix) {
        if (covers(prefix)) {
            return true;
        }
        prefixes.removeIf(longer -> longer.startsWith(prefix));
        if (prefixes.size() >= MAX_PREFIXES) {
            return false;
        }
        prefixes.add(prefix);
        meta.put(key(), out -> out.list(List.copyOf(prefixes), (each, to) -> to.string(each)));
        return true;
    }

    public void clear() {
        prefixes.clear();
        meta.delete(key());
    }

    private boolean covers(String name) {
        String below = prefixes.floor(name);
        return below != null && name.startsWith(below);
    }

    private static byte[] key() {
        return Meta.key(Meta.Kind.RESTORED_PREFIXES, 0);
    }
}
