package io.streamlift.backup.format;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.streamlift.backup.store.DataWriter;
import io.streamlift.protocol.cluster.StreamRecord;
import io.streamlift.protocol.file.DurableFiles;
import io.streamlift.protocol.stream.StreamName;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BackupDirectoryTest {
    private static final Source SOURCE = new Source(new UUID(1, 1), "");

    private final List<String> gaps = new ArrayList<>();

    @TempDir
    Path dir;

    @ParameterizedTest
    @CsvSource({"source, 2", "000001/manifest, 2", "000001/000000.index, 1"})
    void aDamagedFileCostsOnlyWhatItHolds(String file, int streamsLeft) throws IOException {
        write(Part.WHOLE, 1);
        Files.writeString(dir.resolve("part-1-of-1").resolve(file), "rot");

        List<SavedStream> listed = new ArrayList<>();
        new BackupDirectory(dir).finished(null, 0, gaps::add).getFirst().forEachSegment(gaps::add, listed::addAll);

        assertThat(listed).hasSize(streamsLeft);
        assertThat(gaps).singleElement().asString().contains(file);
    }

    @Test
    void aNumberThatStandsForDifferentDaysIsRefused() {
        List.of(100, 200, 300).forEach(millis -> write(new Part(1, 2), millis));
        List.of(101, 299).forEach(millis -> write(new Part(2, 2), millis));
        BackupDirectory directory = new BackupDirectory(dir);

        assertThat(directory.finished(null, 1, gaps::add)).hasSize(2);
        assertThatThrownBy(() -> directory.finished(null, 2, gaps::add)).hasMessageContaining("out of step");
    }

    @Test
    void aRunThatWasKilledShowsThatThePartsAreOutOfStep() throws IOException {
        long now = System.currentTimeMillis();
        List.of(now - 30_000, now - 5_000).forEach(millis -> write(new Part(1, 2), millis));
        List.of(now - 30_000, now - 20_000, now).forEach(millis -> write(new Part(2, 2), millis));
        Files.delete(dir.resolve("part-2-of-2/000003/manifest"));

        assertThatThrownBy(() -> new BackupDirectory(dir).finished(null, 2, gaps::add))
                .hasMessageContaining("out of step");
    }

    @Test
    void partsThatAlwaysBeginFarApartAreInStep() {
        List.of(100, 200, 300).forEach(millis -> write(new Part(1, 2), millis));
        List.of(170, 270, 370).forEach(millis -> write(new Part(2, 2), millis));

        assertThat(new BackupDirectory(dir).finished(null, 2, gaps::add)).hasSize(2);
    }

    @Test
    void aFailedFlushIsFinal() {
        DataWriter unflushable = new DataWriter() {
            @Override
            public long append(byte[] bytes) {
                return 0;
            }

            @Override
            public void flush() throws IOException {
                throw new IOException("a page was lost");
            }

            @Override
            public void close() {}
        };
        SegmentWriter segment =
                new SegmentWriter(new Generation(new BackupDirectory(dir), Part.WHOLE, 1), 0, unflushable);

        assertThatThrownBy(segment::finish)
                .satisfies(first -> assertThatThrownBy(segment::finish)
                        .as("no second flush is tried")
                        .isSameAs(first));
    }

    @Test
    void aFileThatWasNotFinishedLeavesNothingBehind() {
        assertThatThrownBy(() -> DurableFiles.write(dir.resolve("export"), out -> {
                    out.write(new byte[1 << 20]);
                    throw new IOException("full");
                }))
                .hasMessage("full");

        assertThat(dir).isEmptyDirectory();
    }

    private void write(Part part, long begunMillis) {
        try (GenerationWriter writer = new BackupDirectory(dir).begin(part, SOURCE, false)) {
            for (int number = 0; number < 2; number++) {
                StreamName name = StreamName.of("s" + number);
                writer.writeSegment(
                        number, segment -> segment.add(name, () -> SavedStream.of(name, 1, StreamRecord.NONE)));
            }
            var _ = writer.finish(begunMillis, false, List.of());
        }
    }
}
