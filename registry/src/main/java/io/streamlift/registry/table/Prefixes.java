package io.streamlift.registry.table;

import io.streamlift.protocol.stream.StreamName;
import java.util.Map;
import java.util.NavigableMap;
import org.jspecify.annotations.Nullable;

/** Looks names up in a map whose keys are prefixes. */
final class Prefixes {
    private Prefixes() {}

    /** The value of the longest key that the name begins with, or null. */
    static <V> @Nullable V longestOf(StreamName stream, NavigableMap<String, V> byPrefix) {
        if (byPrefix.isEmpty()) {
            return null;
        }
        String name = stream.toString();
        Map.Entry<String, V> below = byPrefix.floorEntry(name);
        while (below != null && !name.startsWith(below.getKey())) {
            // Any prefix of the name that sorts lower is also one of this key.
            below = byPrefix.floorEntry(name.substring(0, sharedLength(name, below.getKey())));
        }
        return below == null ? null : below.getValue();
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
