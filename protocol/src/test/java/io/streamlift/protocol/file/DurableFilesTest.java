package io.streamlift.protocol.file;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

class DurableFilesTest {
    /** The directory /proc answers a flush as some network file systems do. */
    @Test
    @EnabledOnOs(OS.LINUX)
    void aFileSystemThatCannotFlushDirectoriesIsStillOfUse() {
        assertThatCode(() -> DurableFiles.flushParentOf(Path.of("/proc/file"))).doesNotThrowAnyException();
    }

    @Test
    void filesThatBelongTogetherAreAllKeptIfOneCannotBeWritten(@TempDir Path dir) throws IOException {
        Path key = Files.writeString(dir.resolve("key"), "old");

        assertThatThrownBy(() -> DurableFiles.replace(
                        new DurableFiles.Text(key, "new", true),
                        new DurableFiles.Text(dir.resolve("gone/certificate"), "new", false)))
                .isInstanceOf(IOException.class);

        assertThat(key).hasContent("old");
        assertThat(dir.toFile().list()).containsExactly("key");
    }

    @Test
    void aFileIsOverwrittenInPlaceUnlessItShrinks(@TempDir Path dir) throws IOException {
        Path file = dir.resolve("file");
        DurableFiles.overwrite(file, new byte[] {1, 2});
        Path link = Files.createLink(dir.resolve("link"), file);

        DurableFiles.overwrite(file, new byte[] {3, 4});
        DurableFiles.overwrite(file, new byte[] {5});

        assertThat(link).hasBinaryContent(new byte[] {3, 4});
        assertThat(file).hasBinaryContent(new byte[] {5});
    }

    @Test
    void anyOtherFailureNamesTheFlush(@TempDir Path dir) {
        assertThatThrownBy(() -> DurableFiles.flushParentOf(dir.resolve("gone/file")))
                .hasMessageContaining("the flush of the directory " + dir.resolve("gone"));
    }
}
