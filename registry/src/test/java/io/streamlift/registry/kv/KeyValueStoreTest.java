package io.streamlift.registry.kv;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.streamlift.storage.DamagedException;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class KeyValueStoreTest {
    private static final List<Family> FAMILIES = Arrays.stream(Family.Tuning.values())
            .map(tuning -> new Family(tuning.name(), tuning))
            .toList();
    private static final long MEMORY_BYTES = 16 << 20;

    private final Random random = new Random(1);

    @TempDir
    Path directory;

    /** What lets the simulator's results speak for the server. */
    @Test
    void theStoreInMemoryAnswersAsRocksDbDoes() {
        MemoryStore memory = new MemoryStore();
        try (RocksStore rocks = RocksStore.open(directory, FAMILIES, MEMORY_BYTES)) {
            for (int i = 1; i <= 1000; i++) {
                Batch batch = randomBatch();
                memory.write(batch);
                rocks.write(batch);
                if (i % 100 == 0) {
                    rocks.flush();
                }
                Family family = FAMILIES.get(random.nextInt(FAMILIES.size()));
                byte[] from = key();
                byte[] to = random.nextInt(5) == 0 ? null : key();
                assertThat(rocks.get(family, from)).isEqualTo(memory.get(family, from));
                assertThat(list(rocks.forward(family, from, to))).isEqualTo(list(memory.forward(family, from, to)));
            }
        }
    }

    @Test
    void reopeningKeepsWhatWasFlushedAndACheckpointWhatWasWritten() {
        String expected;
        try (RocksStore store = RocksStore.open(directory.resolve("live"), FAMILIES, MEMORY_BYTES)) {
            store.write(randomBatch());
            expected = contents(store);
            store.checkpoint(directory.resolve("copy"));
            store.write(randomBatch());
        }
        for (String name : List.of("live", "copy")) {
            try (RocksStore store = RocksStore.open(directory.resolve(name), FAMILIES, MEMORY_BYTES)) {
                assertThat(contents(store)).isEqualTo(expected);
            }
        }
    }

    @Test
    void aKeyInADamagedBlockIsNeverReportedAbsent() throws IOException {
        Family family = FAMILIES.getFirst();
        List<byte[]> keys = IntStream.range(0, 2_000)
                .mapToObj(i -> ("stream-" + i).getBytes(StandardCharsets.UTF_8))
                .toList();
        try (RocksStore store = RocksStore.open(directory, FAMILIES, MEMORY_BYTES)) {
            Batch batch = new Batch();
            keys.forEach(key -> batch.put(family, key, key));
            store.write(batch);
            store.flush();
        }
        try (Stream<Path> files = Files.list(directory)) {
            Path table = files.filter(file -> file.toString().endsWith(".sst"))
                    .findFirst()
                    .orElseThrow();
            byte[] bytes = Files.readAllBytes(table);
            bytes[20] ^= 1;
            Files.write(table, bytes);
        }

        try (RocksStore store = RocksStore.open(directory, FAMILIES, MEMORY_BYTES)) {
            assertThatThrownBy(() -> store.get(family, keys.getFirst())).isInstanceOf(DamagedException.class);
            assertThatThrownBy(() -> contents(store)).isInstanceOf(DamagedException.class);
        }
    }

    private Batch randomBatch() {
        Batch batch = new Batch();
        for (int i = 0; i < 8; i++) {
            Family family = FAMILIES.get(random.nextInt(FAMILIES.size()));
            switch (random.nextInt(20)) {
                case 0 -> batch.deleteRange(family, key(), key());
                case 1, 2, 3 -> batch.delete(family, key());
                default -> batch.put(family, key(), key());
            }
        }
        return batch;
    }

    private byte[] key() {
        byte[] key = new byte[random.nextInt(4)];
        for (int i = 0; i < key.length; i++) {
            key[i] = (byte) (85 * random.nextInt(4));
        }
        return key;
    }

    private static String contents(KeyValueStore store) {
        return FAMILIES.stream()
                .map(family -> list(store.forward(family, new byte[0], null)))
                .toList()
                .toString();
    }

    private static List<String> list(Cursor cursor) {
        try (cursor) {
            List<String> entries = new ArrayList<>();
            while (cursor.next()) {
                entries.add(HexFormat.of().formatHex(cursor.key()) + "="
                        + HexFormat.of().formatHex(cursor.value()));
            }
            return entries;
        }
    }
}
