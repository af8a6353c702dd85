package io.streamlift.node.log;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.streamlift.protocol.stream.StreamName;
import io.streamlift.protocol.wire.UnsupportedFormatException;
import io.streamlift.protocol.wire.WireWriter;
import io.streamlift.storage.Identity;
import io.streamlift.storage.NodeStorage;
import io.streamlift.storage.engine.EngineSettings;
import io.streamlift.storage.engine.Workers;
import io.streamlift.storage.memory.MemoryDisk;
import java.time.InstantSource;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.Random;
import java.util.UUID;
import org.junit.jupiter.api.Test;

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

    private NodeStorage open() {
        Workers workers = Workers.sharing(tasks::add, (_, _) -> {});
        return disk.open(EngineSettings.TINY, workers, InstantSource.system(), new Random(1), _ -> {});
    }
}
