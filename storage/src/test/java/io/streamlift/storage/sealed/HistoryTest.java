package io.streamlift.storage.sealed;

import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.protocol.Limits;
import io.streamlift.protocol.stream.Erasure;
import io.streamlift.protocol.stream.EventBlock;
import io.streamlift.protocol.stream.StreamName;
import io.streamlift.storage.Chunk;
import io.streamlift.storage.Samples;
import io.streamlift.storage.Seal;
import io.streamlift.storage.SealedIds;
import io.streamlift.storage.Stored;
import io.streamlift.storage.memory.MemoryFolder;
import io.streamlift.storage.table.Entry;
import io.streamlift.storage.table.Kind;
import io.streamlift.storage.table.StoreSizes;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/** Each test runs with every seal in a run of its own, and with all that are not to be damaged left in the buffer. */
@ParameterizedClass
@ValueSource(booleans = {true, false})
class HistoryTest {
    private static final StreamName STREAM = StreamName.of("a");
    private static final int DATA_BYTES = 500;
    private static final int ALL = Integer.MAX_VALUE;

    private final MemoryFolder folder = new MemoryFolder();
    private final boolean spillsEach;
    private final SealedStore store;
    private final History history;

    HistoryTest(boolean spillsEach) {
        this.spillsEach = spillsEach;
        SealedStore.format(folder, 0);
        store = new SealedStore(folder, StoreSizes.TINY);
        history = new History(store);
        // Neighbours on both sides, one of them with a longer name, which no read or drop may touch.
        for (String name : List.of("A", "a b")) {
            StreamName other = StreamName.of(name);
            seal(Samples.adding(other, List.of(Samples.chunk(other, 0, 50, DATA_BYTES))));
        }
    }

    @Test
    void readsWholeChunksFromEitherEndUpToTheLimit() {
        sealCutAt(0, 10, 20, 30, 40);
        assertThat(read(5, 25, false, ALL)).isEqualTo("0-10 10-20 20-30");
        assertThat(read(5, 25, true, ALL)).isEqualTo("0-10 10-20 20-30");
        assertThat(read(10, 20, true, ALL)).isEqualTo("10-20");
        assertThat(read(0, 40, false, 6000)).isEqualTo("0-10 10-20");
        assertThat(read(0, 40, true, 6000)).isEqualTo("20-30 30-40");
        assertThat(read(0, 40, true, 0)).isEqualTo("30-40");
    }

    @Test
    void stopsShortOfDamage() {
        sealCutAt(0, 10, 20, 30);
        damage(10, 20);
        assertThat(read(0, 30, false, ALL)).isEqualTo("0-10");
        assertThat(read(0, 30, true, ALL)).isEqualTo("20-30");
        assertThat(read(15, 30, false, ALL)).isEmpty();
        assertThat(read(0, 15, true, ALL)).isEmpty();
    }

    @Test
    void aRangeMendedOnAnyBoundariesReadsWholeAgain() {
        for (int seed = 0; seed < 300; seed++) {
            Random random = new Random(seed);
            seal(Samples.dropping(STREAM));
            for (int copy = 0; copy < 3; copy++) {
                int[] cuts = IntStream.rangeClosed(0, 40)
                        .filter(at -> at % 40 == 0 || random.nextInt(6) == 0)
                        .toArray();
                sealCutAt(cuts);
                int broken = random.nextInt(cuts.length - 1);
                damage(cuts[broken], cuts[broken + 1]);
                int from = Math.max(0, cuts[broken] - random.nextInt(9));
                int to = Math.min(40, cuts[broken + 1] + random.nextInt(9));
                sealCutAt(IntStream.rangeClosed(from, to)
                        .filter(at -> at == from || at == to || random.nextInt(9) == 0)
                        .toArray());
                assertReadsWhole(40);
            }
        }
    }

    @Test
    void idsOfLargeChunksNeedNoPayloads() {
        sealCutAt(0, 10, 20, 30);
        damage(0, 10);
        damage(20, 30);
        assertIds(history.readIds(STREAM, 0, 30, 0, ALL), 0, 30);
    }

    @Test
    void idsComeFromTheChunksWhenTheyAreSmallOrTheirIdsAreDamaged() {
        sealCutAt(0, 1, 3, 20, 21, 40);
        assertIds(history.readIds(STREAM, 0, 40, 0, ALL), 0, 40);
        damage(Kind.IDS, 3, 20);
        assertIds(history.readIds(STREAM, 0, 40, 0, ALL), 0, 40);
        assertIds(history.readIds(STREAM, 0, 30, 0, ALL), 0, 30);

        damage(1, 3);
        assertIds(history.readIds(STREAM, 0, 40, 0, ALL), 3, 40);
        assertThat(history.readIds(STREAM, 0, 3, 0, ALL)).isEmpty();
    }

    @Test
    void idsComeAPageAtATimeAndShowWhereAppendsEnd() {
        sealCutAt(0, 10, 20, 30);
        List<SealedIds> page = history.readIds(STREAM, 0, 30, 0, 15);

        assertIds(page, 10, 30);
        assertThat(page.getFirst().continued()).startsWith(true).endsWith(true, false);
    }

    @Test
    void oldEventsGetNoIdsAndAreNotReadFarBack() {
        long old = Samples.NOW_MILLIS - Limits.ID_MEMORY_MILLIS - 1;
        seal(Samples.adding(
                STREAM,
                List.of(
                        Samples.chunk(STREAM, 0, 50, DATA_BYTES, old),
                        Samples.chunk(STREAM, 50, 100, DATA_BYTES, old))));
        assertThat(stored(Kind.IDS)).isEmpty();
        sealCutAt(100, 110);
        assertIds(history.readIds(STREAM, 0, 110, old + 1, ALL), 50, 110);
    }

    @Test
    void truncatingKeepsTheRestOfAChunkThatStraddlesThePosition() {
        sealCutAt(0, 10, 20, 30);
        seal(Samples.truncating(STREAM, 15));
        sealCutAt(30, 40);

        assertThat(read(0, 40, false, ALL)).isEmpty();
        // A chunk that is on the disk already loses its start only when it is rewritten.
        int first = spillsEach ? 10 : 15;
        assertThat(read(0, 40, true, ALL)).isEqualTo(first + "-20 20-30 30-40");

        assertIds(history.readIds(STREAM, 15, 40, 0, ALL), first, 40);

        seal(new Seal(
                STREAM, new byte[1], Seal.KEEP_ALL, 45, List.of(Samples.chunk(STREAM, 40, 45, DATA_BYTES)), false));
        assertThat(read(0, 45, true, ALL)).isEmpty();
    }

    @Test
    void aChunkThatComesAgainIsWrittenWithoutWhatWasErased() {
        Chunk whole = Samples.chunk(STREAM, 0, 3, DATA_BYTES);
        Chunk erasure = new Chunk(3, whole.label(), EventBlock.erasing(Erasure.of(new UUID(1, 1), 1)));
        seal(Samples.adding(STREAM, List.of(erasure)));

        seal(Samples.adding(STREAM, List.of(whole)));
        store.spillNow(Samples.NOW_MILLIS);

        assertThat(stored(Kind.CHUNK))
                .filteredOn(entry -> entry.first() == 0)
                .singleElement()
                .extracting(Entry::value)
                .isEqualTo(valueOf(whole.erase(position -> position == 1)));
    }

    private static byte[] valueOf(Chunk chunk) {
        ByteBuffer value = ByteBuffer.allocate(ChunkFormat.length(chunk));
        ChunkFormat.put(chunk, value);
        return value.array();
    }

    @Test
    void droppingRemovesOnlyThatStream() {
        sealCutAt(0, 10, 20);
        seal(Samples.dropping(STREAM));

        assertThat(read(0, 20, true, ALL)).isEmpty();
        assertThat(history.readIds(STREAM, 0, 20, 0, ALL)).isEmpty();
        assertThat(history.read(StreamName.of("a b"), 0, 50, false, ALL)).hasSize(1);
        assertThat(history.read(StreamName.of("A"), 0, 50, true, ALL)).hasSize(1);
    }

    @Test
    void sealsInOneBatchApplyInOrder() {
        seal(
                Samples.adding(STREAM, List.of(Samples.chunk(STREAM, 0, 9, DATA_BYTES))),
                new Seal(
                        STREAM,
                        new byte[1],
                        Seal.DROP_ALL,
                        0,
                        List.of(Samples.chunk(STREAM, 0, 4, DATA_BYTES)),
                        false));
        assertThat(read(0, 9, false, ALL)).isEqualTo("0-4");
        assertThat(read(4, 9, false, ALL)).isEmpty();
    }

    private void assertReadsWhole(long end) {
        for (long at = 0; at < end; ) {
            List<Chunk> chunks = consecutive(history.read(STREAM, at, end, false, ALL));
            assertThat(at)
                    .isBetween(
                            chunks.getFirst().firstPosition(), chunks.getFirst().endPosition() - 1);
            at = chunks.getLast().endPosition();
        }
        for (long at = end; at > 0; ) {
            List<Chunk> chunks = consecutive(history.read(STREAM, 0, at, true, ALL));
            assertThat(at)
                    .isBetween(
                            chunks.getLast().firstPosition() + 1,
                            chunks.getLast().endPosition());
            at = chunks.getFirst().firstPosition();
        }
        assertIds(history.readIds(STREAM, 0, end, 0, ALL), 0, end);
    }

    private static List<Chunk> consecutive(List<Chunk> chunks) {
        assertThat(chunks).isNotEmpty().allSatisfy(chunk -> Samples.assertIntact(STREAM, chunk, DATA_BYTES));
        for (int i = 1; i < chunks.size(); i++) {
            assertThat(chunks.get(i).firstPosition())
                    .isEqualTo(chunks.get(i - 1).endPosition());
        }
        return chunks;
    }

    private static void assertIds(List<SealedIds> newestFirst, long from, long to) {
        long reached = to;
        for (SealedIds ids : newestFirst) {
            long end = ids.firstPosition() + ids.count();
            assertThat(reached).isBetween(ids.firstPosition() + 1, end);
            assertThat(ids.halves())
                    .isEqualTo(LongStream.range(ids.firstPosition(), end)
                            .flatMap(position -> LongStream.of(STREAM.hashCode(), position))
                            .toArray());
            reached = ids.firstPosition();
        }
        assertThat(reached).isEqualTo(from);
    }

    /** The stream's entries, with the newest first among equals. */
    private List<Entry> stored(Kind kind) {
        store.spillNow(Samples.NOW_MILLIS);
        return Stored.entries(store.runs(Tree.HISTORY)).stream()
                .filter(entry -> entry.is(STREAM.utf8(), kind))
                .toList();
    }

    private String read(long from, long to, boolean backward, int maxBytes) {
        return history.read(STREAM, from, to, backward, maxBytes).stream()
                .map(chunk -> chunk.firstPosition() + "-" + chunk.endPosition())
                .collect(Collectors.joining(" "));
    }

    private void sealCutAt(int... cuts) {
        seal(Samples.adding(
                STREAM,
                IntStream.range(1, cuts.length)
                        .mapToObj(i -> Samples.chunk(STREAM, cuts[i - 1], cuts[i], DATA_BYTES))
                        .toList()));
    }

    private void seal(Seal... seals) {
        store.apply(List.of(seals), 0, 0);
        if (spillsEach) {
            store.spillNow(Samples.NOW_MILLIS);
        }
    }

    private void damage(long from, long to) {
        damage(Kind.CHUNK, from, to);
    }

    private void damage(Kind kind, long from, long to) {
        Stored.damage(
                folder,
                stored(kind).stream()
                        .filter(entry -> entry.first() == from && entry.end() == to)
                        .findFirst()
                        .orElseThrow());
    }
}
