package io.streamlift.registry.table;

import static io.streamlift.protocol.Invariants.check;

import io.streamlift.protocol.cluster.NodeList;
import io.streamlift.protocol.registry.LastExclusion;
import io.streamlift.protocol.wire.WireReader;
import io.streamlift.protocol.wire.WireWriter;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ObjLongConsumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Stored counts of records by shape. Its order differs between members, so no state may depend on it. */
public final class RecordCounts {
    private static final class Count {
        final Shape shape;
        long value;
        boolean dirty;

        /** Made when it is first stored. */
        byte @Nullable [] key;

        Count(Shape shape) {
            this.shape = shape;
        }
    }

    private record Known(Row row, Count count) {}

    private final Meta meta;
    private final byte[] prefix;
    private final Map<Shape, Count> counts = new HashMap<>();
    private final List<Count> dirty = new ArrayList<>();
    private long total;
    private @Nullable Known latest;
    private @Nullable Known previous;

    public RecordCounts(Meta meta, byte[] prefix) {
        this.meta = meta;
        this.prefix = prefix;
        meta.load(prefix, (key, value) -> {
            Count count = new Count(shapeIn(key));
            count.value = value.varlong();
            total += count.value;
            counts.put(count.shape, count);
        });
    }

    public void add(Shape shape, long delta) {
        add(counts.computeIfAbsent(shape, Count::new), delta);
    }

    /** Counts the row's shape. That is not even worked out if the very same row was among the last two, as {@link SharedRows} makes usual. */
    @SuppressWarnings("ReferenceEquality") // An equal row only takes the longer way.
    public void add(Row row, long delta) {
        if (latest == null || latest.row() != row) {
            Known other = previous;
            previous = latest;
            latest = other != null && other.row() == row
                    ? other
                    : new Known(row, counts.computeIfAbsent(Shape.of(row), Count::new));
        }
        add(latest.count(), delta);
    }

    private void add(Count count, long delta) {
        count.value += delta;
        total += delta;
        check(count.value >= 0, "only what was counted is taken away", count.shape, delta);
        if (!count.dirty) {
            count.dirty = true;
            dirty.add(count);
        }
    }

    public long total() {
        return total;
    }

    public int shapes() {
        return counts.size();
    }

    public long of(Shape shape) {
        Count count = counts.get(shape);
        return count == null ? 0 : count.value;
    }

    public long sum(Predicate<Shape> test) {
        long sum = 0;
        for (Map.Entry<Shape, Count> entry : counts.entrySet()) {
            sum += test.test(entry.getKey()) ? entry.getValue().value : 0;
        }
        return sum;
    }

    /** Stops at the first shape that has records and passes the test. */
    public boolean any(Predicate<Shape> test) {
        for (Map.Entry<Shape, Count> entry : counts.entrySet()) {
            if (entry.getValue().value > 0 && test.test(entry.getKey())) {
                return true;
            }
        }
        return false;
    }

    public void forEach(ObjLongConsumer<Shape> action) {
        counts.forEach((shape, count) -> {
            if (count.value > 0) {
                action.accept(shape, count.value);
            }
        });
    }

    public void clear() {
        if (!counts.isEmpty()) {
            meta.deleteUnder(prefix);
        }
        counts.clear();
        dirty.clear();
        total = 0;
        forgetRows();
    }

    public void save() {
        for (Count count : dirty) {
            count.dirty = false;
            if (count.key == null) {
                count.key = key(count.shape);
            }
            if (count.value == 0) {
                counts.remove(count.shape);
                meta.delete(count.key);
            } else {
                meta.putNumber(count.key, count.value);
            }
        }
        dirty.clear();
        forgetRows();
    }

    /** Their counts may have been removed. */
    private void forgetRows() {
        latest = null;
        previous = null;
    }

    private byte[] key(Shape shape) {
        WireWriter key = new WireWriter(32);
        key.raw(prefix, 0, prefix.length);
        shape.quorum().write(key);
        shape.next().write(key);
        key.varint(shape.chosen());
        key.varint(shape.mover());
        // Earlier versions stored no former factor, so the one that is assumed of their rows is left out.
        boolean hasFormerFactor = shape.isHalfRestored()
                || shape.formerFactor()
                        != LastExclusion.assumedFormerFactor(shape.quorum().size(), shape.owedFactor());
        if (shape.owedFactor() != 0 || hasFormerFactor) {
            key.u8(shape.owedFactor());
        }
        if (hasFormerFactor) {
            key.u8(shape.formerFactor());
        }
        if (shape.isHalfRestored()) {
            key.bool(true);
        }
        return key.toByteArray();
    }

    private static Shape shapeIn(WireReader key) {
        NodeList quorum = NodeList.read(key);
        NodeList next = NodeList.read(key);
        long chosen = key.varlong();
        long mover = key.varlong();
        int owedFactor = key.hasMore() ? key.u8() : 0;
        int formerFactor = key.hasMore() ? key.u8() : LastExclusion.assumedFormerFactor(quorum.size(), owedFactor);
        return new Shape(quorum, next, chosen, mover, owedFactor, formerFactor, key.hasMore() && key.bool());
    }
}
