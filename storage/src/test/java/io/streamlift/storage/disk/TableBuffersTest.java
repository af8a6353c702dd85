package io.streamlift.storage.disk;

import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.storage.file.OpenFile;
import java.lang.management.BufferPoolMXBean;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

@EnabledOnOs(OS.LINUX)
class TableBuffersTest {
    @Test
    void aThreadForEachStreamTakesNoNativeMemoryForEach(@TempDir Path dir) throws Exception {
        Files.write(dir.resolve("table"), new byte[] {1, 2, 3});
        try (OpenFile file = new DiskFolder(dir, false).openToRead("table")) {
            long before = nativeBytes();
            long most = before;
            for (int stream = 0; stream < 1_000; stream++) {
                byte[] read = new byte[2];
                Thread.startVirtualThread(() -> file.read(1, read, 2)).join();
                assertThat(read).containsExactly(2, 3);
                most = Math.max(most, nativeBytes());
            }

            assertThat(most - before).isLessThan(4 << 20);
        }
    }

    private static long nativeBytes() {
        return ManagementFactory.getPlatformMXBeans(BufferPoolMXBean.class).stream()
                .mapToLong(BufferPoolMXBean::getMemoryUsed)
                .sum();
    }
}
