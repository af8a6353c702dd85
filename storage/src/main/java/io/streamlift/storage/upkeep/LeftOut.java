package io.streamlift.storage.upkeep;

import io.streamlift.storage.table.Entry;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * The chunks that one merge could not read, and has left out because others cover them. They stay in the store until it
 * commits, and may read well the next time, but no merge may count on them to cover another.
 */
final class LeftOut {
    private final List<Entry> chunks = new ArrayList<>();
    private final Supplier<Stream<LeftOut>> others;

    /** {@code others} gives those of the other merges under way. */
    LeftOut(Supplier<Stream<LeftOut>> others) {
        this.others = others;
    }

    void add(Entry chunk) {
        chunks.removeIf(earlier -> earlier.table().isRetired());
        chunks.add(chunk);
    }

    List<Entry> ofAllMerges() {
        return Stream.concat(Stream.of(this), others.get())
                .flatMap(each -> each.chunks.stream())
                .toList();
    }
}
