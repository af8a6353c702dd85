package io.streamlift.storage.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.protocol.stream.StreamName;
import io.streamlift.storage.NodeStorage;
import io.streamlift.storage.Samples;
import io.streamlift.storage.ShardStorage;
import io.streamlift.storage.ShuffledTasks;
import io.streamlift.storage.memory.MemoryDisk;
import io.streamlift.storage.table.StoreSizes;
import io.streamlift.storage.upkeep.UpkeepTimes;
import java.time.Instant;
import java.time.InstantSource;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** How soon a spill comes for those who wait for it. */
class GatheringTest {
    private final Random random = new Random(1);
    private final ShuffledTasks tasks = new ShuffledTasks(random);
    private final ShardStorage shard = open();
    private int streams;
    private int waiting;

    @Test
    void oneWhoIsInNoHurryWaitsForTheUsualSpill() {
        seal();
        shard.afterNextSpill(() -> waiting--);
        tasks.runFor(1_900);
        assertThat(waiting).isOne();

        tasks.runFor(200);
        assertThat(waiting).isZero();
    }

    @Test
    void aLongWaveIsSpilledLessOftenButItsLastCopyWaitsNoLonger() {
        assertThat(mostWaitingDuring(20)).isLessThanOrEqualTo(5);
        mostWaitingDuring(60);
        assertThat(mostWaitingDuring(40)).isBetween(15, 17);

        tasks.runFor(800);
        assertThat(waiting).isZero();
    }

    /** A copy ends every 100 ms. */
    private int mostWaitingDuring(int copies) {
        int most = 0;
        for (int copy = 0; copy < copies; copy++) {
            seal();
            shard.afterSealsDurable(() -> waiting--);
            most = Math.max(most, waiting);
            tasks.runFor(100);
        }
        return most;
    }

    private void seal() {
        StreamName stream = StreamName.of("s" + streams++);
        shard.seal(List.of(Samples.adding(stream, List.of(Samples.chunk(stream, 0, 1, 100)))), 0, () -> {});
        waiting++;
    }

    private ShardStorage open() {
        var settings = new EngineSettings(
                EngineSettings.TINY.geometry(),
                StoreSizes.within(1 << 20),
                UpkeepTimes.STANDARD,
                1 << 20,
                2_000,
                60_000,
                0);
        NodeStorage storage = new MemoryDisk()
                .open(
                        settings,
                        tasks.workers(),
                        InstantSource.fixed(Instant.ofEpochMilli(Samples.NOW_MILLIS)),
                        random,
                        failure -> {
                            throw new AssertionError(failure);
                        });
        storage.save(Samples.identity(1));
        return storage.openShard(tasks.newLoop());
    }
}
