package io.streamlift.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

class SavedCopyFilesTest {
    @Test
    @Timeout(60)
    void aDraftThatACrashHasLeftCountsAmongTheFilesThatNoWipeTouches(@TempDir Path directory) throws Exception {
        Files.writeString(directory.resolve("a-1.jsonl"), "{}");
        Files.writeString(directory.resolve("b-1.jsonl.draft"), "{}");

        SavedCopyFiles files = new SavedCopyFiles(directory);
        while (files.countWithDrafts() == 0) {
            Thread.sleep(10);
        }

        assertThat(files.countWithDrafts()).isEqualTo(2);
        assertThat(files.count()).isOne();
    }
}
