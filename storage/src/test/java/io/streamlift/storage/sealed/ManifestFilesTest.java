package io.streamlift.storage.sealed;

import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.storage.file.Folder;
import io.streamlift.storage.memory.MemoryDisk;
import java.util.Arrays;
import org.junit.jupiter.api.Test;

class ManifestFilesTest {
    /** A node with 20 TB of streams that have long names has one of this size. */
    @Test
    void aLargeManifestIsLoadedAsItWasSaved() {
        Folder folder = new MemoryDisk().folder();
        byte[] manifest = new byte[65 << 20];
        manifest[manifest.length - 1] = 1;

        new ManifestFiles(folder).save(manifest);

        assertThat(Arrays.mismatch(new ManifestFiles(folder).load(), manifest)).isEqualTo(-1);
    }
}
