package io.streamlift.registry.server;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MemberDirectoryTest {
    @TempDir
    Path path;

    /** A link to itself makes every look at the file fail, as a failing disk would. */
    @Test
    void aNoteOfDamageThatCannotBeReadDoesNotMakeTheDirectoryFit() throws IOException {
        try (MemberDirectory directory = MemberDirectory.open(path, "r1")) {
            directory.save(new MemberDirectory.Membership(new UUID(1, 1), "r1@1", List.of()));
        }
        Files.createSymbolicLink(path.resolve("unfit.txt"), path.resolve("unfit.txt"));

        assertThatThrownBy(() -> MemberDirectory.open(path, "r1"))
                .isInstanceOf(IOException.class)
                .hasMessageContaining("unfit.txt");
    }

    @Test
    void aMemberDoesNotStartWithoutKnowingWhatItHadSeenCommitted() throws IOException {
        try (MemberDirectory directory = MemberDirectory.open(path, "r1")) {
            directory.save(new MemberDirectory.Membership(new UUID(1, 1), "r1@1", List.of()));
        }
        Files.write(path.resolve("committed.mark"), new byte[128]);

        assertThatThrownBy(() -> MemberDirectory.open(path, "r1"))
                .isInstanceOf(IOException.class)
                .hasMessageContaining("committed.mark");
    }
}
