package io.streamlift.storage.table;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;

class ZstdTest {
    private static final int THREADS = 30_000;

    /** A salvage reads each stream on a virtual thread of its own. A context for each took over 2 GiB here, outside the heap. */
    @Test
    void threadsThatHaveEndedKeepNoMemory() throws Exception {
        Process process = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "--enable-native-access=ALL-UNNAMED",
                        "-Xmx32m",
                        "-XX:+UseSerialGC",
                        "-cp",
                        System.getProperty("java.class.path"),
                        ZstdTest.class.getName())
                .redirectError(ProcessBuilder.Redirect.DISCARD)
                .start();

        assertThat(process.waitFor()).isZero();
        assertThat(Long.parseLong(process.inputReader().readLine()))
                .as("resident KiB")
                .isLessThan(400 << 10);
    }

    public static void main(String[] arguments) throws InterruptedException, IOException {
        byte[] block = new byte[4096];
        byte[] frame = new byte[Zstd.bound(block.length)];
        int length = Zstd.compress(block, block.length, frame);
        for (int i = 0; i < THREADS; i++) {
            Thread.startVirtualThread(() -> {
                        Zstd.compress(block, block.length, frame);
                        Zstd.decompress(frame, 0, length, block.length);
                    })
                    .join();
        }
        Files.readAllLines(Path.of("/proc/self/status")).stream()
                .filter(line -> line.startsWith("VmRSS"))
                .forEach(line -> System.out.println(line.replaceAll("\\D", "")));
    }
}
