package io.streamlift.storage.disk;

import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.protocol.stream.StreamName;
import io.streamlift.storage.Chunk;
import io.streamlift.storage.DamagedException;
import io.streamlift.storage.Samples;
import io.streamlift.storage.Seal;
import io.streamlift.storage.kv.KeyValueStore;
import io.streamlift.storage.kv.RocksStore;
import io.streamlift.storage.sealed.Families;
import io.streamlift.storage.sealed.History;
import io.streamlift.storage.sealed.Progress;
import io.streamlift.storage.sealed.SealBatch;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Flips bits in RocksDB's real files. journal/damaged-history.md tells what thousands of flips find. */
class RottenHistoryTest {
    private static final int FLIPS = Integer.getInteger("flips", 25);
    private static final int CHUNK_EVENTS = Integer.getInteger("chunkEvents", 4);
    private static final int CHUNKS = 10;
    private static final int DATA_BYTES = 220;
    private static final long MEMORY_BYTES = 32 << 20;
    private static final List<StreamName> STREAMS =
            IntStream.range(0, 50).mapToObj(i -> StreamName.of("channel/" + i)).toList();

    private enum Outcome {
        UNNOTICED,
        MENDED,
        REPORTED
    }

    @TempDir
    Path directory;

    @Test
    void aFlippedBitNeverGivesAWrongAnswerAndCanNearlyAlwaysBeMended() throws IOException {
        Path original = sealEverything();
        Random random = new Random(1);
        Map<Outcome, Integer> outcomes = new TreeMap<>();
        for (int i = 0; i < FLIPS; i++) {
            Path rotten = directory.resolve("rotten");
            RealFiles.copy(original, rotten);
            Path table = RealFiles.tablesOf(rotten, Families.CHUNKS).getFirst();
            RealFiles.flipBit(table, random.nextLong(8 * Files.size(table)));
            outcomes.merge(mendAndCompact(rotten), 1, Integer::sum);
            RealFiles.delete(rotten);
        }
        System.out.println(outcomes);
        assertThat(outcomes.get(Outcome.MENDED)).isGreaterThan(FLIPS * 8 / 10);
    }

    /** The first two bits used to make a backward read loop, and the third to pass for a failing disk. */
    @ParameterizedTest
    @ValueSource(longs = {125_556, 250_979, 3_689_177})
    @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void aDamagedKeyIsReported(long bit) throws IOException {
        Path store = sealEverything();
        RealFiles.flipBit(RealFiles.tablesOf(store, Families.CHUNKS).getFirst(), bit);
        assertThat(mendAndCompact(store)).isEqualTo(Outcome.REPORTED);
    }

    private Path sealEverything() {
        Path original = directory.resolve("original");
        try (RocksStore store = RocksStore.open(original, Families.ALL, MEMORY_BYTES)) {
            seal(
                    store,
                    STREAMS.stream()
                            .map(stream -> Samples.adding(stream, chunks(stream)))
                            .toList());
            store.flush();
        }
        return original;
    }

    /** Does what a node would: reads, seals again whatever it could not read, and goes on compacting. */
    private static Outcome mendAndCompact(Path rotten) {
        try (RocksStore store = RocksStore.openExisting(rotten, Families.ALL, MEMORY_BYTES)) {
            List<StreamName> broken = unreadable(store);
            // The first and the last always, so that compaction has to rewrite the rotten file.
            seal(
                    store,
                    Stream.concat(broken.stream(), Stream.of(STREAMS.get(0), STREAMS.get(9)))
                            .map(stream -> Samples.adding(stream, chunks(stream)))
                            .toList());
            List<StreamName> unmended = unreadable(store);
            store.compact(Families.CHUNKS);
            store.flush();
            assertThat(unmended)
                    .as("unreadable though compaction found no fault")
                    .isEmpty();
            assertThat(unreadable(store)).isEmpty();
            return broken.isEmpty() ? Outcome.UNNOTICED : Outcome.MENDED;
        } catch (DamagedException e) {
            return Outcome.REPORTED;
        }
    }

    private static List<StreamName> unreadable(KeyValueStore store) {
        List<StreamName> broken = new ArrayList<>();
        for (StreamName stream : STREAMS) {
            for (boolean backward : new boolean[] {false, true}) {
                List<Chunk> read = new History(store).read(stream, 0, (long) CHUNKS * CHUNK_EVENTS, backward, 1 << 20);
                read.forEach(chunk -> Samples.assertIntact(stream, chunk, DATA_BYTES));
                if (read.size() < CHUNKS) {
                    broken.add(stream);
                }
            }
        }
        return broken;
    }

    private static List<Chunk> chunks(StreamName stream) {
        return LongStream.range(0, CHUNKS)
                .mapToObj(i -> Samples.chunk(stream, i * CHUNK_EVENTS, (i + 1) * CHUNK_EVENTS, DATA_BYTES))
                .toList();
    }

    private static void seal(KeyValueStore store, List<Seal> seals) {
        SealBatch batch = new SealBatch(store, Samples.NOW_MILLIS);
        seals.forEach(batch::add);
        batch.write(new Progress(0, 0, 0, 0, 0));
    }
}
