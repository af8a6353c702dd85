package io.streamlift.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.streamlift.node.host.LocalWatermark;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class SharedMemoryWatermarkTest {
    private static final Path MEMORY = Path.of("/dev/shm");
    private static final Path DATA = Path.of("/data");
    private static final UUID DIRECTORY = new UUID(1, 2);

    private Path folder;
    private LocalWatermark running;

    @BeforeEach
    void runAProcess() throws IOException {
        assumeTrue(Files.isWritable(MEMORY) && Files.getFileStore(MEMORY).type().equals("tmpfs"));
        folder = Files.createTempDirectory(MEMORY, "scratchpad");
        running = SharedMemoryWatermark.open(folder, DATA);
        running.begin(DIRECTORY, 3, 100);
        running.advance(300);
        running.advance(200);
    }

    @AfterEach
    void deleteTheFolder() throws IOException {
        if (folder != null) {
            running.discard();
            for (Path file : files()) {
                Files.delete(file);
            }
            Files.delete(folder);
        }
    }

    @Test
    void itVouchesOnlyForThatBootOfThatDirectoryWithAllThatWasReliedOn() throws IOException {
        Path file = files().getFirst();
        byte[] leftBehind = Files.readAllBytes(file);
        running.discard();
        Files.write(file, leftBehind);

        running = SharedMemoryWatermark.open(folder, DATA);

        assertThat(running.vouchesFor(DIRECTORY, 3, 300)).isTrue();
        assertThat(running.vouchesFor(DIRECTORY, 3, 299)).isFalse();
        assertThat(running.vouchesFor(DIRECTORY, 2, 300)).isFalse();
        assertThat(running.vouchesFor(new UUID(1, 3), 3, 300)).isFalse();
    }

    @Test
    void anAttemptIsTakenUpOnlyByTheSameStartAndUntilOneBegins() {
        UUID first = running.attemptAt("a start", new UUID(1, 1));

        assertThat(running.attemptAt("a start", new UUID(2, 2))).isEqualTo(first);
        running.begin(DIRECTORY, 4, 300);
        assertThat(running.attemptAt("a start", new UUID(3, 3))).isEqualTo(new UUID(3, 3));
        assertThat(running.attemptAt("another", new UUID(4, 4))).isEqualTo(new UUID(4, 4));
    }

    @Test
    void itVouchesForNobodyWhileItsWriterRuns() {
        assertThat(SharedMemoryWatermark.open(folder, DATA).vouchesFor(DIRECTORY, 3, 300))
                .isFalse();
    }

    @Test
    void norAfterAReboot() {
        running.discard();

        running = SharedMemoryWatermark.open(folder, DATA);

        assertThat(running.vouchesFor(DIRECTORY, 3, 300)).isFalse();
    }

    private List<Path> files() throws IOException {
        try (Stream<Path> files = Files.list(folder)) {
            return files.toList();
        }
    }
}
