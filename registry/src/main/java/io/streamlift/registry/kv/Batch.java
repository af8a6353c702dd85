package io.streamlift.registry.kv;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;

/** Changes to be written together. It keeps the arrays it is given. */
public final class Batch {
    /** One change. */
    public sealed interface Change {}

    public record Put(Family family, byte[] key, byte[] value) implements Change {}

    public record Delete(Family family, byte[] key) implements Change {}

    public record DeleteRange(Family family, byte[] from, byte[] toExclusive) implements Change {}

    /** {@code position} is how many other changes come before its own. */
    private record Deferred(int position, Consumer<Batch> source) {}

    private List<Change> changes = new ArrayList<>();
    private final List<Deferred> deferred = new ArrayList<>();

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

    /** Leaves it to the thread that writes the batch to make the changes that go here. What they are made from must not change any more. */
    public void defer(Consumer<Batch> source) {
        deferred.add(new Deferred(changes.size(), source));
    }

    public List<Change> changes() {
        complete();
        return Collections.unmodifiableList(changes);
    }

    /** Makes the deferred changes now. */
    void complete() {
        if (deferred.isEmpty()) {
            return;
        }
        Batch whole = new Batch();
        int done = 0;
        for (Deferred each : deferred) {
            whole.changes.addAll(changes.subList(done, each.position()));
            done = each.position();
            each.source().accept(whole);
        }
        whole.changes.addAll(changes.subList(done, changes.size()));
        changes = whole.changes;
        deferred.clear();
    }
}
