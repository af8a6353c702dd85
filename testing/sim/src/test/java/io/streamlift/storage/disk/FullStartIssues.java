package io.streamlift.storage.disk;

import static org.assertj.core.api.Assertions.assertThatCode;

import io.streamlift.sim.known.ExpectedToFail;
import io.streamlift.storage.Identity;
import io.streamlift.storage.NoRoomException;
import io.streamlift.storage.engine.EngineSettings;
import io.streamlift.storage.engine.Volume;
import io.streamlift.storage.file.Folder;
import io.streamlift.storage.file.OpenFile;
import java.io.IOException;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;

/** Another writer takes every byte as soon as it is free, also those that a start's reserve gives up. */
@ExtendWith(ExpectedToFail.class)
class FullStartIssues {
    private volatile boolean full;

    @Test
    void storageStartsThoughNoFileCanGrow(@TempDir Path directory) throws Exception {
        try (ExecutorService loop = Executors.newSingleThreadExecutor()) {
            try (DiskStorage disk = open(directory)) {
                disk.storage().save(new Identity(new UUID(1, 2), new UUID(3, 4), 1, 10, true));
                disk.storage().finishReplay();
                var shard = disk.storage().openShard(loop);
                var journalled = new CompletableFuture<Long>();
                loop.execute(() -> shard.journal(new byte[] {1}, journalled::complete));
                journalled.get(1, TimeUnit.MINUTES);
            }
            full = true;

            assertThatCode(() -> {
                        try (DiskStorage disk = open(directory)) {
                            disk.storage().replay(_ -> {});
                            disk.storage().finishReplay();
                            var _ = disk.storage().openShard(loop);
                        }
                    })
                    .doesNotThrowAnyException();
        }
    }

    private DiskStorage open(Path directory) throws IOException {
        return new DiskStorage(
                new DiskVolume(directory),
                volume -> (Volume) limited(Volume.class, volume),
                EngineSettings.standard(32 << 20),
                2,
                _ -> {});
    }

    private Object limited(Class<?> type, Object real) {
        return Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, (_, method, arguments) -> {
            if (full
                    && method.getName().equals("write")
                    && (long) arguments[0] + (int) arguments[2] > ((OpenFile) real).size()) {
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
}
