package io.streamlift.protocol.file;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CopiedDirectoryTest {
    @Test
    void aCopyIsFlushedThoughItsOriginalHasBeen(@TempDir Path original, @TempDir Path copy) throws IOException {
        Files.writeString(Files.createDirectory(original.resolve("inner")).resolve("file"), "content");
        start(original, false);
        assertThat(original.resolve("lock")).isEmptyFile();
        start(original, true);

        Files.copy(original.resolve("lock"), copy.resolve("lock"), StandardCopyOption.COPY_ATTRIBUTES);
        start(copy, true);

        assertThat(copy.resolve("lock"))
                .content()
                .isNotEmpty()
                .isNotEqualTo(Files.readString(original.resolve("lock")));
    }

    private static void start(Path directory, boolean writes) throws IOException {
        try (FileChannel lock = FileChannel.open(directory.resolve("lock"), CREATE, READ, WRITE)) {
            CopiedDirectory flushed = CopiedDirectory.flushIfNew(directory, "lock", lock);
            if (writes) {
                flushed.noteInUse();
            }
        }
    }
}
