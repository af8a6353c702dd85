package io.streamlift.storage.engine;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.protocol.cluster.ClusterVersion;
import io.streamlift.storage.Samples;
import io.streamlift.storage.ShardStorage;
import io.streamlift.storage.ShuffledTasks;
import io.streamlift.storage.disk.SetAsideDirectory;
import io.streamlift.storage.file.Folder;
import io.streamlift.storage.file.OpenFile;
import io.streamlift.storage.journal.Geometry;
import io.streamlift.storage.memory.MemoryDisk;
import io.streamlift.storage.memory.MemoryFolder;
import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** What it costs to show where the journal ends, and whether a salvage can rely on it. */
class JournalEndTest {
    private static final Geometry GEOMETRY = EngineSettings.TINY.geometry();
    private static final int BLOCK = GEOMETRY.blockBytes();

    private final Random random = new Random(1);
    private final MemoryDisk disk = new MemoryDisk();
    private EngineSettings settings = EngineSettings.TINY;
    private ShuffledTasks tasks = new ShuffledTasks(random);
    private StorageEngine storage = open();
    private ShardStorage shard;
    private long batches;
    private long end;

    JournalEndTest() {
        storage.save(Samples.identity(1, ClusterVersion.FOURTH - 1));
        shard = storage.openShard(tasks.newLoop());
    }

    @Test
    void aSmallFrameWritesOneBlockAsSoonAsTheDirectoryHasTheFourthVersion() {
        var _ = blocksWrittenPerFrame();
        assertThat(blocksWrittenPerFrame()).isBetween(2.0, 2.1);

        storage.save(Samples.identity(1, ClusterVersion.FOURTH));
        assertThat(blocksWrittenPerFrame()).isBetween(1.0, 1.1);

        cutThePower();
        var _ = blocksWrittenPerFrame();
        assertThat(blocksWrittenPerFrame()).isBetween(1.0, 1.1);
    }

    @Test
    void aSalvageTellsAJournalThatIsWholeFromOneWhoseLastFrameIsErased() {
        eraseEachLastFrame();
    }

    /** Their blocks are zeros, as erased ones are. */
    @Test
    void soItDoesInTheUnfilledSegmentsOfAPeak() {
        settings = settings.with(GEOMETRY.withPeakFrom(BLOCK));
        cutThePower();

        eraseEachLastFrame();

        assertThat(storage.metrics()).containsEntry("store_peak", 1L);
    }

    /** The segments are new, recycled or left by an earlier process, and some batches look like erased blocks themselves. */
    private void eraseEachLastFrame() {
        storage.save(Samples.identity(1, ClusterVersion.FOURTH));
        for (int round = 0; round < 3_000; round++) {
            if (random.nextInt(500) == 0) {
                cutThePower();
            }
            if (random.nextInt(20) == 0) {
                sealAll();
            }
            assertThat(damageIn(disk.folder())).as("round %d", round).isEmpty();

            byte[] batch = new byte[1 + random.nextInt(random.nextBoolean() ? BLOCK : 6 * BLOCK)];
            random.nextBytes(batch);
            if (random.nextInt(3) == 0) {
                Arrays.fill(batch, erasedByte());
            }
            long start = end;
            append(batch);

            MemoryFolder erased = disk.folder().copy();
            for (long position = start; position < end; position += BLOCK) {
                erase(erased, position);
            }
            assertThat(damageIn(erased)).as("round %d", round).isNotEmpty();
        }
        assertThat(end).isGreaterThan(40L * GEOMETRY.segmentBytes());
    }

    private double blocksWrittenPerFrame() {
        long before = writtenBytes();
        int frames = 2_000;
        for (int frame = 0; frame < frames; frame++) {
            append(new byte[] {(byte) frame});
            if (frame % 20 == 0) {
                sealAll();
            }
        }
        return (writtenBytes() - before) / (double) (frames * BLOCK);
    }

    private long writtenBytes() {
        return requireNonNull(storage.metrics().get("journal_written_bytes_total"));
    }

    private void append(byte[] batch) {
        batches++;
        shard.journal(batch, position -> end = position);
        tasks.drain();
    }

    private void sealAll() {
        shard.seal(List.of(), batches, () -> {});
        tasks.runFor(EngineSettings.TINY.flushMillis() / 2);
    }

    private void erase(Folder folder, long position) {
        byte[] block = new byte[BLOCK];
        Arrays.fill(block, erasedByte());
        try (OpenFile file =
                folder.open(String.format(Locale.ROOT, "journal-%012d", position / GEOMETRY.segmentBytes()))) {
            file.write(position % GEOMETRY.segmentBytes(), block, BLOCK);
        }
    }

    private byte erasedByte() {
        return (byte) -random.nextInt(2);
    }

    private static List<String> damageIn(Folder folder) {
        List<String> damage = new ArrayList<>();
        try (var directory = SetAsideDirectory.open(folder, GEOMETRY)) {
            var _ = directory.replay(_ -> {}, damage::add);
        }
        return damage;
    }

    private void cutThePower() {
        disk.crash(random);
        tasks = new ShuffledTasks(random);
        storage = open();
        assertThat(storage.replay(_ -> {})).isEqualTo(end);
        storage.finishReplay();
        shard = storage.openShard(tasks.newLoop());
        batches = 0;
    }

    private StorageEngine open() {
        return (StorageEngine)
                disk.open(settings, tasks.workers(), InstantSource.fixed(Instant.EPOCH), random, failure -> {
                    throw new AssertionError(failure);
                });
    }
}
