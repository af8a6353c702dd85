package io.streamlift.storage.sealed;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.protocol.Limits;
import io.streamlift.protocol.stream.StreamName;
import io.streamlift.storage.Chunk;
import io.streamlift.storage.Samples;
import io.streamlift.storage.Seal;
import io.streamlift.storage.SealedIds;
import io.streamlift.storage.kv.Batch;
import io.streamlift.storage.kv.Family;
import io.streamlift.storage.memory.MemoryStore;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class HistoryTest {
    private static final StreamName STREAM = StreamName.of("a");
    private static final int DATA_BYTES = 500;
    private static final int ALL = Integer.MAX_VALUE;

    private final MemoryStore store = new MemoryStore();
    private final History history = new History(store);

    HistoryTest() {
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
        assertIds(history.readIds(STREAM, 30, 0), 0, 30);
    }

    @Test
    void idsComeFromTheChunksWhenTheyAreSmallOrTheirIdsAreDamaged() {
        sealCutAt(0, 1, 3, 20, 21, 40);
        for (int i = 0; i < 20; i++) {
            assertIds(history.readIds(STREAM, 40, 0), 0, 40);
            assertIds(history.readIds(STREAM, 30, 0), 0, 30);
            store.damage(Families.IDS, new Random(31L * i * i * i));
        }
        damage(1, 3);
        assertThat(history.readIds(STREAM, 40, 0)).isNull();
    }

    @Test
    void oldEventsGetNoIdsAndAreNotReadFarBack() {
        long old = Samples.NOW_MILLIS - Limits.ID_MEMORY_MILLIS - 1;
        seal(Samples.adding(
                STREAM,
                List.of(
                        Samples.chunk(STREAM, 0, 50, DATA_BYTES, old),
                        Samples.chunk(STREAM, 50, 100, DATA_BYTES, old))));
        assertThat(bytesOf(Families.IDS)).isZero();
        sealCutAt(100, 110);
        assertIds(history.readIds(STREAM, 110, old + 1), 50, 110);
    }

    @ParameterizedTest
    @ValueSource(ints = {20, 2000})
    void droppingRemovesOnlyThatStreamWhateverItsLength(int events) {
        sealCutAt(0, events / 2, events);
        seal(Samples.dropping(STREAM));
        assertThat(bytesOf(Families.CHUNKS) + bytesOf(Families.IDS)).isZero();
        assertThat(history.read(StreamName.of("a b"), 0, 50, false, ALL)).hasSize(1);
        assertThat(history.read(StreamName.of("A"), 0, 50, true, ALL)).hasSize(1);
    }

    @Test
    void sealsInOneBatchApplyInOrder() {
        seal(
                Samples.adding(STREAM, List.of(Samples.chunk(STREAM, 0, 9, DATA_BYTES))),
                new Seal(STREAM, new byte[1], true, 0, List.of(Samples.chunk(STREAM, 0, 4, DATA_BYTES)), false, false));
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
        assertIds(history.readIds(STREAM, end, 0), 0, end);
    }

    private static List<Chunk> consecutive(List<Chunk> chunks) {
        assertThat(chunks).isNotEmpty().allSatisfy(chunk -> Samples.assertIntact(STREAM, chunk, DATA_BYTES));
        for (int i = 1; i < chunks.size(); i++) {
            assertThat(chunks.get(i).firstPosition())
                    .isEqualTo(chunks.get(i - 1).endPosition());
        }
        return chunks;
    }

    private static void assertIds(@Nullable SealedIds ids, long from, long to) {
        assertThat(requireNonNull(ids).firstPosition()).isEqualTo(from);
        assertThat(ids.halves())
                .isEqualTo(LongStream.range(from, to)
                        .flatMap(position -> LongStream.of(STREAM.hashCode(), position))
                        .toArray());
    }

    private long bytesOf(Family family) {
        return store.approximateBytes(family, HistoryFormat.endKey(STREAM, 0), HistoryFormat.keyAfter(STREAM));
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
        SealBatch batch = new SealBatch(store, Samples.NOW_MILLIS);
        Arrays.stream(seals).forEach(batch::add);
        batch.write(new Progress(0, 0, 0, 0, 0));
    }

    private void damage(long from, long to) {
        byte[] key = HistoryFormat.chunkKey(STREAM, Samples.chunk(STREAM, from, to, 0));
        byte[] value = requireNonNull(store.get(Families.CHUNKS, key)).clone();
        value[value.length / 2] ^= 1;
        Batch batch = new Batch();
        batch.put(Families.CHUNKS, key, value);
        store.write(batch);
    }
}
