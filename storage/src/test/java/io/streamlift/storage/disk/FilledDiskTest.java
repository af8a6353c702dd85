package io.streamlift.storage.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.streamlift.protocol.stream.StreamName;
import io.streamlift.storage.Chunk;
import io.streamlift.storage.NoRoomException;
import io.streamlift.storage.NodeStorage;
import io.streamlift.storage.Samples;
import io.streamlift.storage.ShardStorage;
import io.streamlift.storage.engine.EngineSettings;
import io.streamlift.storage.engine.Volume;
import io.streamlift.storage.file.Folder;
import io.streamlift.storage.file.OpenFile;
import java.io.IOException;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Something else takes all the room. Files that exist can still be overwritten, and new ones cannot be written. */
class FilledDiskTest {
    private static final StreamName ORDERS = StreamName.of("orders");

    private final ExecutorService loop = Executors.newSingleThreadExecutor();
    private final CompletableFuture<Throwable> failure = new CompletableFuture<>();
    private final List<byte[]> replayed = new ArrayList<>();
    private volatile boolean full;

    @TempDir
    Path directory;

    @AfterEach
    void close() {
        loop.close();
    }

    @Test
    void storageGoesOnReadingAndJournallingAndSpillsOnceThereIsRoom() throws Exception {
        try (DiskStorage disk = open()) {
            ShardStorage shard = start(disk.storage());
            CompletableFuture<Void> spilled = spillOntoAFullDisk(disk.storage(), shard);

            assertThat(shard.hasRoomForAppends(0)).isFalse();
            this.<Long>await(done -> shard.journal(new byte[] {2}, done::accept));
            assertThat(read(shard)).hasSize(1);
            assertThatThrownBy(() -> disk.storage().save(Samples.identity(2))).isInstanceOf(NoRoomException.class);
            assertThat(spilled).isNotDone();

            full = false;
            spilled.get(1, TimeUnit.MINUTES);
            Samples.assertIntact(ORDERS, read(shard).getFirst(), 1_000_000);
        }
        assertThat(failure).isNotDone();
    }

    @Test
    void aStopOnAFullDiskEndsAndLosesNothing() throws Exception {
        try (DiskStorage disk = open()) {
            var _ = spillOntoAFullDisk(disk.storage(), start(disk.storage()));
        }

        full = false;
        try (DiskStorage disk = open()) {
            start(disk.storage());
        }
        assertThat(replayed).containsExactly(new byte[] {1});
        assertThat(failure).isNotDone();
    }

    @Test
    void aWriteThatTheSystemHasNoRoomForIsToldFromOtherFailures() {
        assumeTrue(Files.isWritable(Path.of("/dev/full")));
        try (OpenFile file = new DiskFolder(Path.of("/dev"), true).open("full")) {
            assertThatThrownBy(() -> file.write(0, new byte[1], 1)).isInstanceOf(NoRoomException.class);
        }
        assertThatThrownBy(() -> new DiskFolder(directory, true).open("missing"))
                .isNotInstanceOf(NoRoomException.class);
    }

    private CompletableFuture<Void> spillOntoAFullDisk(NodeStorage storage, ShardStorage shard) throws Exception {
        this.<Boolean>await(done -> shard.afterSealsDurable(() -> done.accept(true)));
        this.<Long>await(done -> shard.journal(new byte[] {1}, done::accept));
        full = true;
        List<Chunk> chunks = List.of(Samples.chunk(ORDERS, 0, 1, 1_000_000));
        this.<Boolean>await(done -> shard.seal(List.of(Samples.adding(ORDERS, chunks)), 1, () -> done.accept(true)));
        CompletableFuture<Void> spilled = new CompletableFuture<>();
        loop.execute(() -> shard.afterSealsDurable(() -> spilled.complete(null)));
        for (int i = 0; i < 6_000 && storage.freeBytes() > 0 && !failure.isDone(); i++) {
            Thread.sleep(10);
        }
        assertThat(failure).isNotDone();
        return spilled;
    }

    private DiskStorage open() throws IOException {
        return new DiskStorage(
                new DiskVolume(directory),
                volume -> (Volume) filled(Volume.class, volume, false),
                EngineSettings.standard(32 << 20),
                2,
                failure::complete);
    }

    /** Wraps a volume, and the folders and files that come from it. */
    private Object filled(Class<?> type, Object real, boolean isNew) {
        return Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, (_, method, arguments) -> {
            if (full && isNew && method.getName().equals("write")) {
                throw new NoRoomException("full", new IOException("No space left on device"));
            }
            try {
                Object result = method.invoke(real, arguments);
                return result instanceof Folder || result instanceof OpenFile
                        ? filled(
                                method.getReturnType(), result, method.getName().equals("create"))
                        : result;
            } catch (InvocationTargetException e) {
                throw e.getTargetException();
            }
        });
    }

    private ShardStorage start(NodeStorage storage) {
        storage.save(Samples.identity(1));
        storage.replay(replayed::add);
        storage.finishReplay();
        return storage.openShard(loop);
    }

    private List<Chunk> read(ShardStorage shard) throws Exception {
        return await(done -> shard.readHistory(ORDERS, 0, 1, false, 1, false, done));
    }

    private <T> T await(Consumer<Consumer<T>> call) throws Exception {
        CompletableFuture<T> result = new CompletableFuture<>();
        loop.execute(() -> call.accept(result::complete));
        return result.get(1, TimeUnit.MINUTES);
    }
}
