package io.streamlift.storage.journal;

import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.storage.ShuffledTasks;
import io.streamlift.storage.memory.MemoryFolder;
import io.streamlift.storage.task.WritePacer;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class SegmentsTest {
    private static final Geometry GEOMETRY = new Geometry(128, 1 << 10, 4 << 10, 64, Long.MAX_VALUE);

    private final MemoryFolder folder = new MemoryFolder();
    private final ShuffledTasks tasks = new ShuffledTasks(new Random(1));
    private final Segments segments;

    SegmentsTest() {
        Journal.format(folder, GEOMETRY);
        segments = new Segments(folder, GEOMETRY, Segments.list(folder), 0, tasks, WritePacer.NONE);
    }

    @Test
    void aSlowJournalHasOneSegmentWrittenAhead() {
        for (long position = 0; position < GEOMETRY.startOf(10); position += GEOMETRY.blockBytes()) {
            assertThat(sparesAfterWritingAt(position)).isOne();
        }
    }

    @Test
    void oneThatNearlyRunsOutGetsMoreUntilItIsQuiet() {
        List<Long> spares = new ArrayList<>();
        for (int round = 0; round < 4; round++) {
            spares.add(
                    sparesAfterWritingAt(GEOMETRY.startOf(Segments.list(folder).last() + 1) - GEOMETRY.frameBytes()));
        }
        assertThat(spares).containsExactly(2L, 4L, 8L, 8L);

        long last = Segments.list(folder).last();
        segments.shrink();
        tasks.drain();
        assertThat(Segments.list(folder).last()).isEqualTo(last - 7);
    }

    @Test
    void aPeakFillsOnlyTheSegmentsThatCannotBeAllocated() {
        segments.setPeak(true);

        assertThat(sparesAfterWritingAt(0)).isEqualTo(8);
        assertThat(segments.filledBytes()).isEqualTo(2L * GEOMETRY.segmentBytes());
        assertThat(Segments.list(folder))
                .allMatch(segment -> folder.open(Segments.name(segment)).size() == GEOMETRY.segmentBytes());

        segments.setPeak(false);
        assertThat(sparesAfterWritingAt(GEOMETRY.startOf(3))).isEqualTo(8);
        assertThat(segments.filledBytes()).isEqualTo(5L * GEOMETRY.segmentBytes());
    }

    private long sparesAfterWritingAt(long position) {
        assertThat(segments.room(position, () -> {})).isPositive();
        tasks.drain();
        return Segments.list(folder).last() - GEOMETRY.segmentOf(position);
    }
}
