package io.streamlift.registry.table;

import io.streamlift.protocol.stream.StreamName;
import io.streamlift.protocol.wire.WireReader;
import java.util.List;
import java.util.TreeSet;

/** Prefixes under which a new stream may have had events in another cluster. None begins with another. */
public final class RestoredPrefixes {
    private static final int MAX_PREFIXES = 1_000;

    private final Meta meta;
    private final byte[] key;
    private final TreeSet<String> prefixes = new TreeSet<>();

    RestoredPrefixes(Meta meta, Meta.Kind kind) {
        this.meta = meta;
        key = Meta.key(kind, 0);
        meta.load(kind, in -> prefixes.addAll(in.list(WireReader::string)));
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
        save();
        return true;
    }

    /** Removes it and all that begin with it. */
    public void remove(String prefix) {
        if (prefixes.removeIf(longer -> longer.startsWith(prefix))) {
            save();
        }
    }

    private void save() {
        meta.put(key, out -> out.list(List.copyOf(prefixes), (each, to) -> to.string(each)));
    }

    public void clear() {
        prefixes.clear();
        meta.delete(key);
    }

    private boolean covers(String name) {
        String below = prefixes.floor(name);
        return below != null && name.startsWith(below);
    }
}
