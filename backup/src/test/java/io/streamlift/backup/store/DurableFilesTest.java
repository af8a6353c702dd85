package io.streamlift.backup.store;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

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
    void anyOtherFailureNamesTheFlush(@TempDir Path dir) {
        assertThatThrownBy(() -> DurableFiles.flushParentOf(dir.resolve("gone/file")))
                .hasMessageContaining("the flush of the directory " + dir.resolve("gone"));
    }
}
