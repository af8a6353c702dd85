package io.streamlift.node.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.streamlift.protocol.stream.EventBlock;
import io.streamlift.protocol.stream.StreamName;
import io.streamlift.protocol.wire.UnsupportedFormatException;
import io.streamlift.protocol.wire.WireWriter;
import io.streamlift.storage.Identity;
import io.streamlift.storage.NodeStorage;
import io.streamlift.storage.ShardStorage;
import io.streamlift.storage.engine.EngineSettings;
import io.streamlift.storage.engine.Workers;
import io.streamlift.storage.memory.MemoryDisk;
import java.io.UncheckedIOException;
import java.time.InstantSource;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.Random;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class JournalReplayTest {
    private final MemoryDisk disk = new MemoryDisk();
    private final Queue<Runnable> tasks = new ArrayDeque<>();

    @Test
    void aRecordFromALaterVersionIsRefusedButNotCalledDamage() {
        NodeStorage later = open();
        later.save(new Identity(new UUID(1, 1), null, 0, 0, false));
        later.finishReplay();
        WireWriter batch = new WireWriter();
        StreamName.of("chat/1").write(batch);
        batch.varint(1);
        batch.u8(200);
        later.openShard(tasks::add).journal(batch.toByteArray(), _ -> {});
        while (!tasks.isEmpty()) {
            tasks.remove().run();
        }
        disk.crash(new Random(1));

        assertThatThrownBy(() -> JournalReplay.run(open(), 1 << 20))
                .isInstanceOf(UnsupportedFormatException.class)
                .hasMessageContainingAll("kind 200", "Run the version that wrote it");
    }

    /** The first stream is sealed by itself several times, and the others whenever memory runs out. */
    @ParameterizedTest
    @ValueSource(longs = {1, 20_000, 3 << 20, Long.MAX_VALUE})
    void everyEventIsFoundHoweverLittleMemoryThereIsAndWhereverAReplayBreaksOff(long memoryBytes) {
        Random random = new Random(memoryBytes);
        int[] ends = journalEvents(random);
        for (int changes = 1; changes < 2_000; changes *= 3) {
            disk.crash(random);
            disk.folder().failAfter(changes);
            try {
                JournalReplay.run(open(), memoryBytes);
            } catch (UncheckedIOException e) {
                assertThat(disk.folder().isFailing()).isTrue();
            }
        }
        disk.crash(random);
        disk.folder().stopFailing();

        NodeStorage storage = open();
        JournalReplay.run(storage, memoryBytes);

        for (int i = 0; i < ends.length; i++) {
            StreamName stream = StreamName.of("s" + i);
            StreamLog log = ReplicaState.of(stream, storage.loadNow(stream)).log();
            List<EventBlock> found = new ArrayList<>();
            for (long at = 0; at < log.memoryStart(); at += found.getLast().count()) {
                found.add(disk.readHistory(stream, at, log.memoryStart())
                        .getFirst()
                        .events());
            }
            found.add(log.events(log.memoryStart(), log.last().position(), false, Integer.MAX_VALUE));
            assertThat(EventBlock.concat(found).bytes())
                    .isEqualTo(Logs.events(1, 0, ends[i], bytesEachOf(i)).bytes());
        }
    }

    private int[] journalEvents(Random random) {
        NodeStorage storage = open();
        storage.save(new Identity(new UUID(1, 1), null, 0, 0, false));
        storage.finishReplay();
        ShardStorage shard = storage.openShard(tasks::add);
        Ballot ballot = Logs.term(1);
        int[] ends = new int[30];
        for (int round = 0; round < 600; round++) {
            int i = round < ends.length ? round : random.nextBoolean() ? 0 : random.nextInt(ends.length);
            Point after = ends[i] == 0 ? Point.START : new Point(ballot, ends[i]);
            var run = new Run(ballot, ends[i], Logs.events(1, ends[i], 1, bytesEachOf(i)));
            WireWriter batch = new WireWriter();
            new Change.Write(new LogSlice(after, List.of(run), after)).record(StreamName.of("s" + i), ++ends[i], batch);
            shard.journal(batch.toByteArray(), _ -> {});
        }
        while (!tasks.isEmpty()) {
            tasks.remove().run();
        }
        return ends;
    }

    private static int bytesEachOf(int stream) {
        return stream == 0 ? 12_000 : 200;
    }

    private NodeStorage open() {
        Workers workers = Workers.sharing(tasks::add, (_, _) -> {});
        return disk.open(EngineSettings.TINY, workers, InstantSource.system(), new Random(1), _ -> {});
    }
}
