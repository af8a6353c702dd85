package io.streamlift.registry.table;

import io.streamlift.protocol.stream.StreamName;
import io.streamlift.protocol.wire.Bytes;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Building and bounding keys. */
final class Keys {
    static final byte[] LOWEST = new byte[0];

    /** Above every stream name and every encoded shape's first byte, since UTF-8 never holds this one. */
    static final byte[] HIGHEST = {(byte) 0xff};

    private Keys() {}

    static byte[] concat(byte[] first, byte[] second) {
        byte[] key = Arrays.copyOf(first, first.length + second.length);
        System.arraycopy(second, 0, key, first.length, second.length);
        return key;
    }

    /** The lowest key above this name, or the lowest of all for none. */
    static byte[] after(@Nullable StreamName name) {
        return name == null ? LOWEST : Arrays.copyOf(name.utf8(), name.utf8().length + 1);
    }

    static byte[] ofNode(int node, byte[] name) {
        byte[] key = new byte[Integer.BYTES + name.length];
        Bytes.putInt(key, 0, node);
        System.arraycopy(name, 0, key, Integer.BYTES, name.length);
        return key;
    }

    static int compareName(byte[] nodeKey, StreamName stream) {
        byte[] name = stream.utf8();
        return Arrays.compareUnsigned(nodeKey, Integer.BYTES, nodeKey.length, name, 0, name.length);
    }

    static byte[] withoutNode(byte[] key) {
        return Arrays.copyOfRange(key, Integer.BYTES, key.length);
    }
}
