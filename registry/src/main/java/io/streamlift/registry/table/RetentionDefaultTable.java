package io.streamlift.registry.table;

import io.streamlift.protocol.cluster.Retention;
import io.streamlift.protocol.registry.RetentionDefault;
import io.streamlift.protocol.stream.StreamName;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** The limits of new streams, by prefix. They change seldom, so all are one row. */
public final class RetentionDefaultTable {
    private final Meta meta;
    private final NavigableMap<String, RetentionDefault> byPrefix = new TreeMap<>();
    private long version;

    RetentionDefaultTable(Meta meta) {
        this.meta = meta;
        meta.load(Meta.Kind.RETENTION_DEFAULTS, in -> {
            version = in.varlong();
            in.list(RetentionDefault::read).forEach(each -> byPrefix.put(each.prefix(), each));
        });
    }

    /** Rises with every change. */
    public long version() {
        return version;
    }

    public List<RetentionDefault> all() {
        return List.copyOf(byPrefix.values());
    }

    /** That of the longest prefix which the name has. */
    public Retention ofNew(StreamName stream) {
        if (byPrefix.isEmpty()) {
            return Retention.EVERYTHING;
        }
        String name = stream.toString();
        Map.Entry<String, RetentionDefault> below = byPrefix.floorEntry(name);
        while (below != null && !name.startsWith(below.getKey())) {
            // Any prefix of the name that sorts lower is also one of this key.
            below = byPrefix.floorEntry(name.substring(0, sharedLength(name, below.getKey())));
        }
        return below == null
                ? Retention.EVERYTHING
                : new Retention(
                        0, below.getValue().maxAgeMillis(), below.getValue().maxCount(), false);
    }

    public void put(RetentionDefault wanted) {
        byPrefix.put(wanted.prefix(), wanted);
        save();
    }

    public void remove(String prefix) {
        byPrefix.remove(prefix);
        save();
    }

    private void save() {
        version++;
        meta.put(Meta.key(Meta.Kind.RETENTION_DEFAULTS, 0), out -> {
            out.varint(version);
            out.list(all(), RetentionDefault::write);
        });
    }

    /** The key sorts below the name, and is no prefix of it, so they differ before either ends. */
    private static int sharedLength(String name, String key) {
        int length = 0;
        while (name.charAt(length) == key.charAt(length)) {
            length++;
        }
        return length;
    }
}
