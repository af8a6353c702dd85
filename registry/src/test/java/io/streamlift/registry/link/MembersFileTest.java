package io.streamlift.registry.link;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(30)
class MembersFileTest {
    @Test
    void aWriteThatFailedIsTriedAgain(@TempDir Path root) throws Exception {
        Path path = root.resolve("missing/members");
        var contents = new MembersFile.Contents(new UUID(1, 1), List.of("a:1", "b:1"));
        new MembersFile(path).save(contents);
        Thread.sleep(500);

        Files.createDirectory(root.resolve("missing"));
        while (Files.notExists(path)) {
            Thread.sleep(10);
        }

        assertThat(new MembersFile(path).contents()).isEqualTo(contents);
    }
}
