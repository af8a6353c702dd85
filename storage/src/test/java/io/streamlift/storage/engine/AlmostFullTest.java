package io.streamlift.storage.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.protocol.stream.StreamName;
import io.streamlift.storage.NodeStorage;
import io.streamlift.storage.Samples;
import io.streamlift.storage.Seal;
import io.streamlift.storage.ShardStorage;
import io.streamlift.storage.ShuffledTasks;
import io.streamlift.storage.journal.Geometry;
import io.streamlift.storage.memory.MemoryDisk;
import io.streamlift.storage.table.StoreSizes;
import io.streamlift.storage.upkeep.UpkeepTimes;
import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A disk that only storage itself writes to. It takes writes beyond its capacity, so these watch that none is made. */
class AlmostFullTest {
    private static final int TABLE_BYTES = 128 << 10;
    private static final int SEGMENT_BYTES = TABLE_BYTES / 4;

    /** In the proportions of a real disk. */
    private static final EngineSettings SETTINGS = new EngineSettings(
            new Geometry(128, 8 << 10, SEGMENT_BYTES, 3, 32 << 10),
            new StoreSizes(
                    2 * TABLE_BYTES,
                    4 * TABLE_BYTES,
                    1 << 20,
                    TABLE_BYTES,
                    1 << 10,
                    2 << 10,
                    3,
                    TABLE_BYTES / 8,
                    4 << 10),
            UpkeepTimes.BRIEF,
            3 * TABLE_BYTES,
            2_000,
            5_000,
            0);

    private static final int STATE_BYTES = 900;
    private static final int EVENT_BYTES = 4_000;
    private static final int MAX_STEPS = 100_000;

    private final Random random = new Random(1);
    private final ShuffledTasks tasks = new ShuffledTasks(random);
    private final MemoryDisk disk = new MemoryDisk();
    private NodeStorage storage = open();
    private ShardStorage shard = begin();
    private int longStreams;

    @ParameterizedTest
    @ValueSource(ints = {100, 300, 600, 2_000, 10_000})
    void statesCanBeWrittenAgainAndAgain(int streams) {
        fill(streams);

        for (int version = 1; version <= 4; version++) {
            writeStates(streams, version);
        }

        assertStates(streams, 4);
        assertThatDeletionsMakeRoom();
    }

    @Test
    void powerCutsInTheMergeOfStatesLoseNeitherStatesNorRoom() {
        int streams = 1_000;
        fill(streams);

        for (int version = 1; version <= 30; version++) {
            writeStates(streams, version);
            awaitDurable();
            for (int steps = random.nextInt(600); steps > 0; steps--) {
                step();
            }
            disk.crash(random);
            storage = open();
            storage.replay(_ -> {});
            storage.finishReplay();
            assertStates(streams, version);
            shard = storage.openShard(tasks.newLoop());
        }

        assertThatDeletionsMakeRoom();
    }

    /** Each spill takes the little room that there is, so none is ever left for a merge. */
    @Test
    void deletionsAreSpilledEvenIfThereIsNoRoomToMergeTooManyRuns() {
        disk.setCapacity(disk.usedBytes() + 4 * TABLE_BYTES);
        for (int round = 0; round < 100; round++) {
            addLongStreamsWhileThereIsRoom();
            disk.setCapacity(disk.usedBytes() + 4 * TABLE_BYTES);
            awaitDurable();
        }
        assertThat(shard.hasRoomForAppends(0)).isFalse();
        assertThat(shard.hasRoomForReplication(0)).isFalse();

        assertThatDeletionsMakeRoom();
    }

    @Test
    void aRewriteThatRanOutOfRoomIsTriedAgain() {
        fill(0);
        long before = disk.usedBytes();
        disk.setCapacity(before + 2 * SEGMENT_BYTES);
        seal(IntStream.range(0, longStreams / 2)
                .mapToObj(i -> Samples.dropping(longStream(2 * i)))
                .toList());
        tasks.runFor(60_000);

        disk.setCapacity(before + 3 * TABLE_BYTES);
        await(() -> disk.usedBytes() < before * 3 / 4);
    }

    @Test
    void aMergeOfStatesIsTriedAgainWhenAnotherProgramGivesRoomBack() {
        writeStates(2_000, 0);
        awaitDurable();
        tasks.idle();
        for (int i = 0; i < 2_000; i++) {
            seal(List.of(new Seal(smallStream(i), new byte[1], Seal.KEEP_ALL, 0, List.of(), false)));
        }
        disk.setCapacity(disk.usedBytes() + 3 * SEGMENT_BYTES + 2 * TABLE_BYTES);
        awaitDurable();
        disk.setCapacity(disk.usedBytes() + 2 * SEGMENT_BYTES);
        tasks.idle();
        assertThat(shard.hasRoomForAppends(0)).isFalse();

        disk.setCapacity(disk.usedBytes() + 3 * SEGMENT_BYTES + 4 * TABLE_BYTES);
        assertThat(shard.hasRoomForAppends(0))
                .as("room for appends before the merge")
                .isFalse();
        tasks.runFor(5_000);

        assertThat(shard.hasRoomForAppends(0)).isTrue();
    }

    @Test
    void aMergeOfStatesThatCannotEndDoesNotTakeTheLastRoom() {
        writeStates(2_000, 0);
        awaitDurable();
        long before = disk.usedBytes();
        disk.setCapacity(before + 3 * SEGMENT_BYTES + 5 * TABLE_BYTES / 2);
        disk.crash(random);

        storage = open();
        storage.replay(_ -> {});
        storage.finishReplay();
        shard = storage.openShard(tasks.newLoop());
        tasks.runFor(60_000);

        assertThat(disk.freeBytes())
                .as("room to rewrite a table")
                .isGreaterThanOrEqualTo(3 * SEGMENT_BYTES + TABLE_BYTES);
    }

    @Test
    void aMergeOfHistoryThatIsUnderWayLeavesTheRoomThatIsKeptForStates() {
        writeStates(2_000, 0);
        awaitDurable();
        tasks.idle();
        for (int round = 0; round < 40; round++) {
            disk.setCapacity(Long.MAX_VALUE / 2);
            for (int i = 0; i < 30; i++) {
                StreamName stream = longStream(random.nextInt(Integer.MAX_VALUE));
                seal(List.of(Samples.adding(stream, List.of(Samples.chunk(stream, 0, 1, EVENT_BYTES)))));
            }
            awaitDurable();
            disk.setCapacity(disk.usedBytes() + SEGMENT_BYTES);
            while (!shard.hasRoomForReplication(0)) {
                disk.setCapacity(disk.usedBytes() + disk.freeBytes() + SEGMENT_BYTES / 4);
            }
            long kept = disk.freeBytes() - TABLE_BYTES;

            for (int steps = 0; steps < 2_000; steps++) {
                step();
                // Other upkeep may use some of it. The merge took five tables.
                assertThat(disk.freeBytes()).isGreaterThan(kept - 2 * TABLE_BYTES);
            }
        }
    }

    private void fill(int streams) {
        writeStates(streams, 0);
        awaitDurable();
        tasks.idle();
        disk.setCapacity(disk.usedBytes() * 3 / 2 + 30 * TABLE_BYTES);
        do {
            addLongStreamsWhileThereIsRoom();
            tasks.idle();
        } while (shard.hasRoomForAppends(0));
    }

    private void addLongStreamsWhileThereIsRoom() {
        while (shard.hasRoomForAppends(0)) {
            StreamName stream = longStream(longStreams++);
            seal(List.of(Samples.adding(stream, List.of(Samples.chunk(stream, 0, 1, EVENT_BYTES)))));
        }
    }

    /** As fast as storage takes them, and in any order. */
    private void writeStates(int streams, int version) {
        List<Seal> seals = new ArrayList<>();
        for (int i = 0; i < streams; i++) {
            seals.add(new Seal(smallStream(i), state(version), Seal.KEEP_ALL, 0, List.of(), false));
        }
        Collections.shuffle(seals, random);
        for (int first = 0; first < streams; first += 10) {
            seal(seals.subList(first, first + 10));
        }
    }

    private void assertStates(int streams, int version) {
        for (int i = 0; i < streams; i++) {
            assertThat(storage.loadNow(smallStream(i))).isEqualTo(state(version));
        }
    }

    private void assertThatDeletionsMakeRoom() {
        long before = disk.usedBytes();
        for (int i = 0; i < longStreams; i++) {
            seal(List.of(Samples.dropping(longStream(i))));
        }
        await(() -> shard.hasRoomForAppends(0) && disk.usedBytes() < before - (long) longStreams * EVENT_BYTES / 2);
    }

    private void seal(List<Seal> seals) {
        var applied = new AtomicBoolean();
        shard.seal(seals, 0, () -> applied.set(true));
        await(applied::get);
    }

    private void awaitDurable() {
        var durable = new AtomicBoolean();
        shard.afterSealsDurable(() -> durable.set(true));
        await(durable::get);
    }

    private void await(BooleanSupplier condition) {
        for (int steps = 0; !condition.getAsBoolean(); steps++) {
            assertThat(steps).as("steps without an end to the wait").isLessThan(MAX_STEPS);
            step();
        }
    }

    private void step() {
        if (tasks.hasReady()) {
            tasks.step();
        } else {
            tasks.fireNextTimer();
        }
        assertThat(disk.freeBytes()).as("room for a restart").isGreaterThanOrEqualTo(SEGMENT_BYTES);
    }

    private NodeStorage open() {
        var clock = InstantSource.fixed(Instant.ofEpochMilli(Samples.NOW_MILLIS));
        return disk.open(SETTINGS, tasks.workers(), clock, random, failure -> {
            throw new AssertionError(failure);
        });
    }

    private ShardStorage begin() {
        storage.save(Samples.identity(1));
        return storage.openShard(tasks.newLoop());
    }

    private static byte[] state(int version) {
        byte[] state = new byte[STATE_BYTES];
        Arrays.fill(state, (byte) version);
        return state;
    }

    private static StreamName smallStream(int number) {
        return StreamName.of("small/" + number);
    }

    private static StreamName longStream(int number) {
        return StreamName.of("long/" + number);
    }
}
