package io.streamlift.storage.journal;

import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.protocol.wire.ByteView;
import io.streamlift.storage.ShuffledTasks;
import io.streamlift.storage.file.Folder;
import io.streamlift.storage.file.OpenFile;
import io.streamlift.storage.memory.MemoryFolder;
import io.streamlift.storage.task.WritePacer;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class JournalTest {
    private static final Geometry GEOMETRY = new Geometry(64, 256, 512, 2, Long.MAX_VALUE);
    private static final long SALT = 0x5a17;

    private final Random random = new Random(1);
    private final ShuffledTasks tasks = new ShuffledTasks(random);
    private final MemoryFolder folder = new MemoryFolder();

    JournalTest() {
        Journal.format(folder, GEOMETRY);
    }

    @Test
    void batchesThatWaitTogetherShareOneFlush() {
        Journal journal = resume();
        List<Long> positions = new ArrayList<>();
        for (int i = 0; i < 10; i++) {
            journal.append(new byte[i], positions::add);
        }
        tasks.drain();
        assertThat(positions).hasSize(10).containsOnly(128L);
        assertThat(replay(folder, 0)).extracting(batch -> batch.length).containsExactly(0, 1, 2, 3, 4, 5, 6, 7, 8, 9);
    }

    @Test
    void everyFlippedBitIsHarmlessOrReportedOrCostsOnlyTheLastFrame() {
        Journal journal = resume();
        List<byte[]> written = new ArrayList<>();
        for (int size : new int[] {10, 700, 32, 100, 300, 5}) {
            written.add(append(journal, size));
        }
        long lastFrame = journal.durablePosition() - GEOMETRY.blockBytes();
        int reported = 0;
        for (long bit = 0; bit < 8 * folder.sizeBytes(); bit++) {
            MemoryFolder rotten = folder.copy();
            rotten.flipBit(Segments.name(GEOMETRY.segmentOf(bit / 8)), bit % (8L * GEOMETRY.segmentBytes()));
            Recovery recovery = Recovery.scan(rotten, GEOMETRY, SALT, 0);
            if (recovery.damage() != null) {
                assertThat(bit / 8).isLessThan(lastFrame);
                reported++;
            } else {
                List<byte[]> found = replay(rotten, 0);
                assertThat(found).hasSizeGreaterThanOrEqualTo(bit / 8 < lastFrame ? 6 : 5);
                assertThat(found).containsExactlyElementsOf(written.subList(0, found.size()));
            }
        }
        assertThat(reported).isGreaterThan(8 * (10 + 700 + 32 + 100 + 300));
    }

    @Test
    void aSalvageReadsPastAnyFlippedBitAndSaysWhereItLostSomething() {
        Journal journal = resume();
        List<Integer> sizes = List.of(10, 700, 32, 100, 300, 5);
        sizes.forEach(size -> append(journal, size));
        for (long bit = 0; bit < 8 * folder.sizeBytes(); bit++) {
            MemoryFolder rotten = folder.copy();
            rotten.flipBit(Segments.name(GEOMETRY.segmentOf(bit / 8)), bit % (8L * GEOMETRY.segmentBytes()));
            List<Integer> found = new ArrayList<>();

            new JournalSalvage(rotten, GEOMETRY, SALT, batch -> found.add(batch.length), _ -> found.add(-1))
                    .replay(0, 0);

            List<Integer> expected = new ArrayList<>(sizes);
            if (found.contains(-1)) {
                expected.set(found.indexOf(-1), -1);
            }
            assertThat(found).as("bit %d", bit).isEqualTo(expected);
        }
    }

    /** The journal passes the ends of segments, and comes to use recycled ones. */
    @Test
    void aSalvageReportsALastFrameThatIsErasedInPartOrAltogether() {
        Journal journal = resume();
        for (int i = 0; i < 40; i++) {
            long last = journal.durablePosition();
            journal.release(last);
            append(journal, 10);
            assertThat(salvage(folder, last)).containsExactly(10);

            int offset = GEOMETRY.offsetOf(last);
            for (int bytes : List.of(Frames.HEADER_BYTES, GEOMETRY.blockBytes(), GEOMETRY.segmentBytes() - offset)) {
                MemoryFolder erased = folder.copy();
                try (OpenFile segment = erased.open(Segments.name(GEOMETRY.segmentOf(last)))) {
                    segment.write(offset, new byte[bytes], bytes);
                }
                assertThat(salvage(erased, last))
                        .as("%d bytes at %d", bytes, last)
                        .containsExactly(-1);
            }
        }
    }

    @Test
    void aSalvageLosesOnlyTheFrameWithAnUnreadableSector() {
        Journal journal = resume();
        List.of(10, 11, 12).forEach(size -> append(journal, size));
        folder.refuseReads(Segments.name(0), GEOMETRY.blockBytes());
        List<Integer> found = new ArrayList<>();

        new JournalSalvage(folder, GEOMETRY, SALT, batch -> found.add(batch.length), _ -> found.add(-1)).replay(0, 0);

        assertThat(found).containsExactly(10, -1, 12);
    }

    @Test
    void anyMissingOrShortenedSegmentInUseIsDamage() {
        Journal journal = resume();
        append(journal, 1200);
        for (long segment = 0; segment <= GEOMETRY.segmentOf(journal.durablePosition()); segment++) {
            MemoryFolder shortened = folder.copy();
            shortened.replace(Segments.name(segment), folder.read(Segments.name(segment), 448));
            assertThat(Recovery.scan(shortened, GEOMETRY, SALT, 0).damage()).contains("448 bytes");

            MemoryFolder cut = folder.copy();
            Segments.list(cut).tailSet(segment).forEach(later -> cut.delete(Segments.name(later)));
            assertThat(Recovery.scan(cut, GEOMETRY, SALT, 0).damage()).contains("is missing");
        }
    }

    @Test
    void aZeroedSegmentIsNotMistakenForTheEnd() {
        append(resume(), 2000);
        folder.replace(Segments.name(1), new byte[GEOMETRY.segmentBytes()]);
        folder.replace(Segments.name(2), new byte[GEOMETRY.segmentBytes()]);
        assertThat(Recovery.scan(folder, GEOMETRY, SALT, 0).damage()).contains("goes on at 1536");
    }

    @Test
    void framesLeftInARecycledSegmentAreNotReplayed() {
        Journal journal = resume();
        for (int i = 0; i < 43; i++) {
            journal.release(journal.durablePosition());
            append(journal, 10);
        }
        assertThat(Segments.list(folder)).hasSizeLessThanOrEqualTo(3).doesNotContain(0L);
        assertThat(replay(folder, 40 * 64)).hasSize(3);
    }

    @Test
    void anEventThatImitatesAFrameIsNotReplayedFromATornTail() {
        byte[] forged = new byte[64];
        Frames.putHeader(
                forged, Frames.putPiece(forged, Frames.HEADER_BYTES, ByteView.of(new byte[] {66}), 0, 1), SALT + 1, 64);
        byte[] batch = new byte[96];
        System.arraycopy(forged, 0, batch, 32, 64);
        resume().append(batch, _ -> {});
        tasks.drain();
        folder.flipBit(Segments.name(0), 0);

        byte[] honest = append(resume(), 10);

        assertThat(replay(folder, 0)).containsExactly(honest);
    }

    @Test
    void aTornFrameCannotBeCompletedByALaterTornWrite() {
        append(resume(), 90);
        folder.flipBit(Segments.name(0), 8 * 100);
        assertThat(replay(folder, 0)).isEmpty();

        resume();
        folder.flipBit(Segments.name(0), 8 * 100);

        assertThat(replay(folder, 0)).isEmpty();
    }

    @Test
    void theEndOfABatchThatBeganBeforeTheStartIsSkipped() {
        Journal journal = resume();
        append(journal, 300);
        byte[] next = append(journal, 10);
        assertThat(replay(folder, GEOMETRY.frameBytes())).containsExactly(next);
    }

    Journal resume() {
        return new Journal(folder, Recovery.scan(folder, GEOMETRY, SALT, 0), tasks, tasks, tasks, WritePacer.NONE);
    }

    private byte[] append(Journal journal, int size) {
        byte[] batch = new byte[size];
        random.nextBytes(batch);
        journal.append(batch, _ -> {});
        tasks.drain();
        return batch;
    }

    /** The sizes of the batches, and -1 for each word of damage. */
    private static List<Integer> salvage(Folder folder, long start) {
        List<Integer> found = new ArrayList<>();
        new JournalSalvage(folder, GEOMETRY, SALT, batch -> found.add(batch.length), _ -> found.add(-1))
                .replay(start, 0);
        return found;
    }

    private static List<byte[]> replay(Folder folder, long start) {
        Recovery recovery = Recovery.scan(folder, GEOMETRY, SALT, start);
        recovery.requireIntact();
        List<byte[]> batches = new ArrayList<>();
        recovery.replay(batches::add);
        return batches;
    }
}
