package io.streamlift.storage.engine;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.protocol.registry.DiskWatermark;
import io.streamlift.protocol.stream.StreamName;
import io.streamlift.storage.NodeStorage;
import io.streamlift.storage.Samples;
import io.streamlift.storage.ShardStorage;
import io.streamlift.storage.ShuffledTasks;
import io.streamlift.storage.WitnessStatement;
import io.streamlift.storage.disk.SetAsideDirectory;
import io.streamlift.storage.memory.MemoryDisk;
import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Statements that a witness keeps in its own journal. */
class WitnessJournalTest {
    private static final int BLOCK = EngineSettings.TINY.geometry().blockBytes();

    private final Random random = new Random(1);
    private final MemoryDisk disk = new MemoryDisk();
    private final Map<Integer, Long> answered = new HashMap<>();
    private final List<byte[]> replayed = new ArrayList<>();
    private ShuffledTasks tasks;
    private NodeStorage storage;
    private ShardStorage shard;

    @BeforeEach
    void witnessTwoNodesOnce() {
        open();
        storage.save(Samples.identity(1));
        shard = storage.openShard(tasks.newLoop());
        witness(1, 1);
        witness(2, 1);
        tasks.idle();
    }

    @Test
    void theStatementsAndTheBatchOfATurnShareOneFlush() {
        byte[] file = file();
        List<Long> positions = new ArrayList<>();

        witness(1, 2);
        witness(2, 2);
        witness(2, 2);
        shard.journal(new byte[] {42}, positions::add);
        tasks.drain();

        assertThat(answered).isEqualTo(Map.of(1, 2L, 2, 2L));
        assertThat(positions).containsExactly((long) BLOCK);
        assertThat(file()).isEqualTo(file);
    }

    @Test
    void aDiskThatIsBehindWritesOnlyTheLatestStatementOfEachLoop() {
        List<Long> stored = new ArrayList<>();
        for (int serial = 1; serial <= 50; serial++) {
            for (int loop = 0; loop < 2; loop++) {
                var statement = new WitnessStatement(new DiskWatermark(1, 1, 10), loop, serial, new byte[10 * serial]);
                shard.witness(statement, stored::add);
            }
        }
        shard.submitWitnessed();
        tasks.drain();

        assertThat(stored).hasSize(100);
        assertThat(cutThePower()).isLessThan(2L * (500 + BLOCK));
        assertThat(storage.heldEvents()).extracting(WitnessStatement::serial).containsExactly(50L, 50L);
    }

    /** A save that failed in its first flush leaves a half that the next process can read, though the disk may never get it. */
    @Test
    void aHalfWrittenFileIsSavedAgainBeforeTheJournalIsRecycled() {
        byte[] durable = file();
        witnessAndWait(1, 5);
        disk.crash(random);
        MirroredFile saved = new MirroredFile(disk.folder(), "witnessed");
        WitnessTable table = new WitnessTable();
        saved.read(table::merge);
        assertThat(table.raise(WitnessStatement.of(new DiskWatermark(1, 1, 5), 0, 0)))
                .isTrue();
        saved.save(table.encode());
        byte[] cached = file();
        System.arraycopy(durable, 0, cached, cached.length / 2, cached.length / 2);
        disk.folder().replace("witnessed", cached);

        cutThePower();
        shard.journal(new byte[] {42}, _ -> {});
        shard.seal(List.of(Samples.adding(StreamName.of("s"), List.of())), 1, () -> {});
        tasks.idle();
        byte[] onDisk = file();
        System.arraycopy(durable, 0, onDisk, 0, onDisk.length / 2);
        disk.folder().replace("witnessed", onDisk);
        cutThePower();

        assertThat(storage.witnessed()).contains(new DiskWatermark(1, 1, 5));
    }

    @Test
    void aQuestionWithNothingNewCausesNoWrite() {
        witnessAndWait(1, 5);
        answered.clear();

        witnessAndWait(1, 5);
        witnessAndWait(1, 0);

        assertThat(answered).containsEntry(1, 5L);
        assertThat(cutThePower()).isEqualTo(BLOCK);
    }

    @Test
    void whatWasAnsweredOutlastsAPowerCutAtAnyStepOfRecycling() {
        long position = 1;
        for (int life = 0; life < 300; life++) {
            for (int step = random.nextInt(1_500); step > 0; step--) {
                if (random.nextInt(5) == 0) {
                    // The second is so seldom heard that only the file can have it.
                    witness(random.nextInt(200) == 0 ? 2 : 1, ++position);
                    shard.submitWitnessed();
                } else if (tasks.hasReady()) {
                    tasks.step();
                } else if (random.nextInt(20) == 0) {
                    tasks.runFor(700);
                }
            }
            cutThePower();

            Map<Integer, Long> found = new HashMap<>();
            storage.witnessed().forEach(each -> found.put(each.node(), each.position()));
            answered.forEach((node, least) -> assertThat(found.get(node)).isGreaterThanOrEqualTo(least));
        }
        assertThat(disk.folder().list()).as("the journal was recycled").doesNotContain("journal-000000000020");
        assertThat(replayed).isEmpty();
    }

    @Test
    void answeredEventsOutlastAPowerCutWhileLaterStatementsReplaceQueuedOnes() {
        for (int boot = 2; boot < 300; boot++) {
            long[] stated = new long[3];
            long[] stored = new long[3];
            for (int step = random.nextInt(300); step > 0; step--) {
                int loop = random.nextInt(stated.length);
                if (random.nextInt(3) == 0) {
                    // Some arrive late or twice, and some fill more than a frame.
                    long serial = Math.max(1, ++stated[loop] - random.nextInt(3));
                    var statement =
                            new WitnessStatement(new DiskWatermark(1, boot, serial), loop, serial, eventsOf(serial));
                    shard.witness(statement, _ -> stored[loop] = Math.max(stored[loop], serial));
                    shard.submitWitnessed();
                } else {
                    tasks.step();
                }
            }
            cutThePower();

            long[] found = new long[3];
            for (WitnessStatement held : storage.heldEvents()) {
                assertThat(held.events()).isEqualTo(eventsOf(held.serial()));
                found[held.shard()] = held.disk().boot() == boot ? held.serial() : 0;
            }
            for (int loop = 0; loop < found.length; loop++) {
                assertThat(found[loop]).as("boot %d", boot).isGreaterThanOrEqualTo(stored[loop]);
            }
        }
    }

    private static byte[] eventsOf(long serial) {
        byte[] events = new byte[serial % 7 == 0 ? 10_000 : 100];
        new Random(serial).nextBytes(events);
        return events;
    }

    @Test
    void theLatestEventsAndTheHighestPositionAreKeptInAnyOrderOfArrival() {
        List<WitnessStatement> statements = new ArrayList<>();
        for (int boot = 2; boot < 40; boot++) {
            statements.clear();
            statements.add(new WitnessStatement(new DiskWatermark(1, boot, 10), 0, 1, new byte[] {1}));
            statements.add(new WitnessStatement(new DiskWatermark(1, boot, 10), 0, 3, new byte[] {1, 2, 3}));
            statements.add(new WitnessStatement(new DiskWatermark(1, boot, 20), 0, 3, new byte[] {2, 3}));
            statements.add(WitnessStatement.of(new DiskWatermark(1, boot, 30), 0, 1));
            statements.add(WitnessStatement.of(new DiskWatermark(1, boot, 5), 1, 9));
            statements.add(new WitnessStatement(new DiskWatermark(1, boot - 1, 99), 2, 99, new byte[] {4}));
            Collections.shuffle(statements, random);

            statements.forEach(statement -> shard.witness(statement, _ -> {}));
            shard.submitWitnessed();
            tasks.runFor(random.nextInt(5_000));
            cutThePower();

            assertThat(storage.witnessed()).contains(new DiskWatermark(1, boot, 30));
            assertThat(storage.heldEvents())
                    .extracting(WitnessStatement::events)
                    .containsExactly(new byte[] {2, 3});
        }
    }

    @Test
    void eventsThatWereTakenBackLeaveTheFile() {
        var statement = new WitnessStatement(new DiskWatermark(1, 1, 10), 0, 1, "a secret".getBytes(US_ASCII));
        for (WitnessStatement each : List.of(statement, statement.withoutEvents())) {
            shard.witness(each, _ -> {});
            shard.submitWitnessed();
            tasks.idle();

            assertThat(new String(file(), US_ASCII).contains("a secret")).isEqualTo(each.hasEvents());
        }
    }

    @Test
    void theJournalOfANodeThatOnlyWitnessesIsRecycled() {
        for (int position = 2; position < 3_000; position++) {
            witnessAndWait(1, position);
            tasks.runFor(10);
        }
        tasks.idle();

        assertThat(disk.folder().list())
                .filteredOn(name -> name.startsWith("journal"))
                .hasSize(2);
    }

    @Test
    void aFullDiskWitnessesWithoutGrowing() {
        disk.setCapacity(disk.usedBytes());

        witnessAndWait(1, 7);

        assertThat(answered).containsEntry(1, 7L);
        assertThat(cutThePower()).isZero();
        assertThat(storage.witnessed()).contains(new DiskWatermark(1, 1, 7));
    }

    @Test
    void statementsInTheJournalDoNotHideTheLossOfTheFile() {
        witnessAndWait(1, 5);
        disk.folder().delete("witnessed");

        cutThePower();

        assertThat(storage.witnessed()).isEmpty();
    }

    @Test
    void aSalvageTakesNoStatementForABatch() {
        witnessAndWait(1, 5);
        disk.crash(random);

        try (var directory = SetAsideDirectory.open(disk.folder(), EngineSettings.TINY.geometry())) {
            assertThat(directory.replay(replayed::add, _ -> {})).isEqualTo(BLOCK);
            assertThat(replayed).isEmpty();
            assertThat(directory.witnessed())
                    .extracting(statement -> statement.disk().node())
                    .contains(1, 2);
        }
    }

    private void witness(int node, long position) {
        shard.witness(
                WitnessStatement.of(new DiskWatermark(node, 1, position), 0, 0),
                _ -> answered.merge(node, position, Math::max));
    }

    private void witnessAndWait(int node, long position) {
        witness(node, position);
        shard.submitWitnessed();
        tasks.drain();
    }

    private byte[] file() {
        return disk.folder().read("witnessed", Integer.MAX_VALUE);
    }

    /** Starts again, and returns where the journal ended. */
    private long cutThePower() {
        disk.crash(random);
        open();
        long end = storage.replay(replayed::add);
        storage.finishReplay();
        shard = storage.openShard(tasks.newLoop());
        return end;
    }

    private void open() {
        tasks = new ShuffledTasks(random);
        storage = disk.open(tasks.workers(), InstantSource.fixed(Instant.EPOCH), random, failure -> {
            throw new AssertionError(failure);
        });
    }
}
