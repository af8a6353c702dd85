package io.streamlift.storage.sealed;

import static io.streamlift.protocol.Invariants.check;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.protocol.stream.StreamName;
import io.streamlift.storage.Chunk;
import io.streamlift.storage.DamagedException;
import io.streamlift.storage.Samples;
import io.streamlift.storage.Seal;
import io.streamlift.storage.Stored;
import io.streamlift.storage.memory.MemoryFolder;
import io.streamlift.storage.table.Entry;
import io.streamlift.storage.table.Kind;
import io.streamlift.storage.table.StoreSizes;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Flips each bit of a small store in turn, and reads everything in every way. */
class EveryBitTest {
    private static final int EVENTS = 6;

    private static final int DATA_BYTES = 120;
    private static final StreamName DROPPED = StreamName.of("dropped");
    private static final List<StreamName> STREAMS =
            Stream.of("a", "b", "e").map(StreamName::of).toList();

    private final MemoryFolder folder = new MemoryFolder();

    private UnaryOperator<Chunk> form = UnaryOperator.identity();

    /** Random data of this size does not compress. */
    @Test
    void aBitCostsOnlyTheValueThatItIsIn() {
        Map<String, List<Entry>> needed = fill();
        assertThat(needed.values().stream().flatMap(List::stream)).noneMatch(Entry::isCompressed);
        flipEachBit(needed);
    }

    @Test
    void orTheCompressedBlock() {
        form = Samples::compressible;
        Map<String, List<Entry>> needed = fill();
        assertThat(needed.values().stream().flatMap(List::stream).filter(entry -> entry.kind() == Kind.CHUNK))
                .allMatch(Entry::isCompressed);
        flipEachBit(needed);
    }

    private void flipEachBit(Map<String, List<Entry>> needed) {
        int losses = 0;
        for (String file : folder.list()) {
            for (int bit = 0; bit < Byte.SIZE * folder.open(file).size(); bit++) {
                int at = bit / Byte.SIZE;
                List<String> expected = needed.getOrDefault(file, List.of()).stream()
                        .filter(entry -> entry.offset() <= at && at < entry.offset() + entry.extentBytes())
                        .map(entry -> entry.stream() + " " + entry.kind() + " " + entry.first())
                        .toList();
                folder.flipBit(file, bit);
                assertThat(unreadable()).as("bit %d of %s", bit, file).isEqualTo(expected);
                folder.flipBit(file, bit);
                losses += expected.size();
            }
        }
        assertThat(losses).isGreaterThan(1000);
    }

    /** Returns the entries that nothing has replaced, by file. */
    private Map<String, List<Entry>> fill() {
        SealedStore.format(folder, 0);
        SealedStore store = new SealedStore(folder, StoreSizes.TINY);
        store.apply(List.of(Samples.adding(DROPPED, List.of(Samples.chunk(DROPPED, 0, 1, DATA_BYTES)))), 0, 0);
        seal(store, 0);
        store.apply(List.of(Samples.dropping(DROPPED)), 0, 0);
        seal(store, EVENTS / 2);
        return Stream.of(store.runs(Tree.STATES).subList(0, 1), store.runs(Tree.HISTORY))
                .flatMap(runs -> Stored.entries(runs).stream())
                .filter(entry -> !entry.stream().equals(DROPPED))
                .collect(Collectors.groupingBy(entry -> entry.table().toString()));
    }

    private void seal(SealedStore store, int from) {
        for (StreamName stream : STREAMS) {
            List<Chunk> chunks = IntStream.range(from, from + EVENTS / 2)
                    .mapToObj(at -> form.apply(Samples.chunk(stream, at, at + 1, DATA_BYTES)))
                    .toList();
            store.apply(List.of(new Seal(stream, new byte[] {(byte) from}, Seal.KEEP_ALL, 0, chunks, true)), 0, 0);
        }
        store.spillNow(Samples.NOW_MILLIS);
    }

    private List<String> unreadable() {
        List<String> lost = new ArrayList<>();
        SealedStore store = new SealedStore(folder, StoreSizes.TINY);
        History history = new History(store);
        check(history.read(DROPPED, 0, 1, false, 1).isEmpty(), "what was dropped stays so");
        for (StreamName stream : STREAMS) {
            try {
                check(requireNonNull(new States(store).load(stream))[0] == EVENTS / 2, "the state is the newest");
            } catch (DamagedException e) {
                lost.add(stream + " STATE 0");
            }
            for (long at = 0; at < EVENTS; at++) {
                List<Chunk> chunks = history.read(stream, at, EVENTS, false, Integer.MAX_VALUE);
                for (Chunk chunk : chunks) {
                    check(chunk.events().idLow(0) == at++, "the events are the right ones");
                }
                if (at < EVENTS) {
                    lost.add(stream + " CHUNK " + at);
                }
            }
        }
        if (lost.isEmpty()) {
            check(new States(store).scanUnsettled(null, 9, _ -> {}).size() == STREAMS.size(), "all are listed");
        }
        return lost;
    }
}
