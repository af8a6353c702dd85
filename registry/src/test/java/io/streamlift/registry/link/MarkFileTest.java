package io.streamlift.registry.link;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.streamlift.protocol.registry.RegistryMark;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The mark may be the only evidence against an old registry, so one that cannot be read never passes for none. */
class MarkFileTest {
    private static final RegistryMark MARK = new RegistryMark(new UUID(1, 2), 300, 4);

    @TempDir
    Path directory;

    private Path path;

    @BeforeEach
    void saveAMark() {
        path = directory.resolve("members.mark");
        save(MARK);
    }

    @Test
    void withoutAFileThereIsNoMark() {
        assertThat(new MarkFile(directory.resolve("other")).latest()).isEqualTo(RegistryMark.NONE);
    }

    @Test
    void noFlippedBitChangesTheMark() throws IOException {
        byte[] sound = Files.readAllBytes(path);
        for (int bit = 0; bit < sound.length * Byte.SIZE; bit++) {
            byte[] flipped = sound.clone();
            flipped[bit / Byte.SIZE] ^= (byte) (1 << (bit % Byte.SIZE));
            Files.write(path, flipped);

            assertThat(new MarkFile(path).latest()).isEqualTo(MARK);
        }
    }

    @Test
    void aFileThatWasErasedOrCutShortStopsTheStart() throws IOException {
        byte[] sound = Files.readAllBytes(path);
        for (byte[] damaged : List.of(new byte[sound.length], Arrays.copyOf(sound, 10), new byte[0])) {
            Files.write(path, damaged);

            assertTheStartIsRefused();
            assertThat(path).hasBinaryContent(damaged);
        }
    }

    /** A link to itself makes every look at the file fail, as a failing disk would. */
    @Test
    void aReadThatFailsStopsTheStart() throws IOException {
        Files.delete(path);
        Files.createSymbolicLink(path, path);

        assertTheStartIsRefused();
    }

    @Test
    void theFirstReleasesFileOfOneCopyIsReadAndSavedAgain() throws IOException {
        Files.write(path, Arrays.copyOf(Files.readAllBytes(path), 64));
        assertThat(new MarkFile(path).latest()).isEqualTo(MARK);

        RegistryMark later = new RegistryMark(MARK.cluster(), 301, 4);
        save(later);

        assertThat(new MarkFile(path).latest()).isEqualTo(later);
    }

    private void assertTheStartIsRefused() {
        MembersFile members = new MembersFile(directory.resolve("members"));
        assertThatThrownBy(() -> new RegistryLink(List.of("127.0.0.1:12999"), null, members).close())
                .isInstanceOf(UncheckedIOException.class)
                .hasMessageContaining(path.toString());
    }

    private void save(RegistryMark mark) {
        MarkFile file = new MarkFile(path);
        file.advanceTo(mark);
        assertThat(file.save().join()).isTrue();
    }
}
