package io.streamlift.storage.disk;

import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.protocol.stream.StreamName;
import io.streamlift.storage.NoRoomException;
import io.streamlift.storage.NodeStorage;
import io.streamlift.storage.Samples;
import io.streamlift.storage.Seal;
import io.streamlift.storage.ShardStorage;
import io.streamlift.storage.engine.EngineSettings;
import io.streamlift.storage.engine.Volume;
import io.streamlift.storage.file.Folder;
import io.streamlift.storage.file.OpenFile;
import java.io.File;
import java.io.IOException;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Something else has taken every free byte, and the node has no garbage to delete. */
class StartOnAFilledDiskTest {
    private final ExecutorService loop = Executors.newSingleThreadExecutor();
    private final CompletableFuture<Throwable> failure = new CompletableFuture<>();
    private volatile long capacityBytes = 1L << 40;

    /** As a quota is, or a lack of inodes. */
    private volatile boolean limitIsHidden;

    @TempDir
    Path directory;

    @BeforeEach
    void journalABatchThatIsNeverSealedAndFillTheDisk() throws Exception {
        try (DiskStorage disk = open()) {
            disk.storage().save(Samples.identity(1));
            disk.storage().finishReplay();
            ShardStorage shard = disk.storage().openShard(loop);
            CompletableFuture<Long> journalled = new CompletableFuture<>();
            loop.execute(() -> shard.journal(new byte[] {1}, journalled::complete));
            journalled.get(1, TimeUnit.MINUTES);
        }
        capacityBytes = sizeOf(directory.toFile());
    }

    @AfterEach
    void close() {
        loop.close();
        assertThat(failure).isNotDone();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void storageStartsAgainAndAgain(boolean hidden) throws Exception {
        limitIsHidden = hidden;
        List<byte[]> replayed = new ArrayList<>();
        for (int boot = 2; boot < 6; boot++) {
            try (DiskStorage disk = open()) {
                disk.storage().replay(replayed::add);
                finishStart(disk.storage(), boot);
            }
        }
        assertThat(replayed).first().isEqualTo(new byte[] {1});
    }

    /** A buffer has 8 MiB here. */
    @Test
    void aReplayThatFillsTheBufferWaitsWithItsSpill() throws Exception {
        StreamName orders = StreamName.of("orders");
        try (DiskStorage disk = open()) {
            disk.storage().replay(_ -> {});
            disk.storage().sealNow(List.of(new Seal(orders, new byte[15 << 20], Seal.KEEP_ALL, 0, List.of(), false)));

            assertThat(disk.storage().loadNow(orders)).hasSize(15 << 20);
            finishStart(disk.storage(), 2);
        }
    }

    private void finishStart(NodeStorage storage, int boot) {
        storage.finishReplay();
        storage.save(Samples.identity(boot));
        var _ = storage.openShard(loop);
    }

    private DiskStorage open() throws IOException {
        return new DiskStorage(
                new DiskVolume(directory),
                volume -> (Volume) limited(Volume.class, volume),
                EngineSettings.standard(32 << 20),
                2,
                failure::complete);
    }

    /** Wraps a volume, and the folders and files that come from it. */
    private Object limited(Class<?> type, Object real) {
        return Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, (_, method, arguments) -> {
            if (method.getName().equals("freeBytes")) {
                return limitIsHidden ? 1L << 40 : freeBytes();
            }
            if (method.getName().equals("write")
                    && (long) arguments[0] + (int) arguments[2] - ((OpenFile) real).size() > freeBytes()) {
                throw new NoRoomException("full", new IOException("No space left on device"));
            }
            try {
                Object result = method.invoke(real, arguments);
                return result instanceof Folder || result instanceof OpenFile
                        ? limited(method.getReturnType(), result)
                        : result;
            } catch (InvocationTargetException e) {
                throw e.getTargetException();
            }
        });
    }

    private long freeBytes() {
        return Math.max(0, capacityBytes - sizeOf(directory.toFile()));
    }

    private static long sizeOf(File file) {
        File[] children = file.listFiles();
        return children == null
                ? file.length()
                : Arrays.stream(children)
                        .mapToLong(StartOnAFilledDiskTest::sizeOf)
                        .sum();
    }
}
