package io.streamlift.protocol.cluster;

import io.streamlift.protocol.wire.WireReader;
import io.streamlift.protocol.wire.WireWriter;
import java.util.Arrays;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Distinct node ids in a meaningful order. Meant for a handful. */
public final class NodeList {
    public static final NodeList EMPTY = new NodeList(new int[0]);

    /** Stands for no node wherever an id is expected. */
    public static final int NOBODY = 0;

    private final int[] ids;

    private NodeList(int[] ids) {
        this.ids = ids;
    }

    public static NodeList of(int... ids) {
        return ids.length == 0 ? EMPTY : new NodeList(ids.clone());
    }

    public static NodeList read(WireReader in) {
        return read(in, in.count());
    }

    static NodeList read(WireReader in, int count) {
        if (count == 0) {
            return EMPTY;
        }
        int[] ids = new int[count];
        for (int i = 0; i < count; i++) {
            ids[i] = in.varint();
        }
        return new NodeList(ids);
    }

    public void write(WireWriter out) {
        out.varint(ids.length);
        writeIds(out);
    }

    void writeIds(WireWriter out) {
        for (int id : ids) {
            out.varint(id);
        }
    }

    public int size() {
        return ids.length;
    }

    public boolean isEmpty() {
        return ids.length == 0;
    }

    public int get(int index) {
        return ids[index];
    }

    public boolean contains(int node) {
        for (int id : ids) {
            if (id == node) {
                return true;
            }
        }
        return false;
    }

    public int count(IntPredicate test) {
        int count = 0;
        for (int id : ids) {
            count += test.test(id) ? 1 : 0;
        }
        return count;
    }

    public boolean all(IntPredicate test) {
        return count(test) == ids.length;
    }

    public boolean majority(IntPredicate test) {
        return 2 * count(test) > ids.length;
    }

    /** The first id that passes the test, or {@link #NOBODY}. */
    public int first(IntPredicate test) {
        for (int id : ids) {
            if (test.test(id)) {
                return id;
            }
        }
        return NOBODY;
    }

    public NodeList filter(IntPredicate test) {
        int[] kept = new int[ids.length];
        int count = 0;
        for (int id : ids) {
            if (test.test(id)) {
                kept[count++] = id;
            }
        }
        return count == ids.length ? this : count == 0 ? EMPTY : new NodeList(Arrays.copyOf(kept, count));
    }

    /** These ids, then those of the other list that are not among them. */
    public NodeList union(NodeList other) {
        NodeList more = other.isEmpty() ? other : other.filter(id -> !contains(id));
        if (more.isEmpty()) {
            return this;
        }
        int[] all = Arrays.copyOf(ids, ids.length + more.ids.length);
        System.arraycopy(more.ids, 0, all, ids.length, more.ids.length);
        return new NodeList(all);
    }

    public IntStream stream() {
        return Arrays.stream(ids);
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof NodeList list && Arrays.equals(ids, list.ids);
    }

    @Override
    public int hashCode() {
        return Arrays.hashCode(ids);
    }

    @Override
    public String toString() {
        return Arrays.toString(ids);
    }
}
