package io.streamlift.registry.kv;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;

/** Changes to be written together. It keeps the arrays it is given. */
public final class Batch {
    /** One change. */
    public sealed interface Change {}

    public record Put(Family family, byte[] key, byte[] value) implements Change {}

    public record Delete(Family family, byte[] key) implements Change {}

    public record DeleteRange(Family family, byte[] from, byte[] toExclusive) implements Change {}

    private final List<Change> changes = new ArrayList<>();

    public void put(Family family, byte[] key, byte[] value) {
        changes.add(new Put(family, key, value));
    }

    public void delete(Family family, byte[] key) {
        changes.add(new Delete(family, key));
    }

    /** Cheap to write, but reads pay for every range until it is compacted away: use it for few, large ranges. */
    public void deleteRange(Family family, byte[] from, byte[] toExclusive) {
        if (Arrays.compareUnsigned(from, toExclusive) < 0) {
            changes.add(new DeleteRange(family, from, toExclusive));
        }
    }

    public List<Change> changes() {
        return Collections.unmodifiableList(changes);
    }
}
