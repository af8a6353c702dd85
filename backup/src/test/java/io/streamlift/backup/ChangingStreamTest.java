package io.streamlift.backup;

import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.backup.format.BackupDirectory;
import io.streamlift.backup.format.BackupException;
import io.streamlift.backup.format.Generation;
import io.streamlift.backup.format.GenerationWriter;
import io.streamlift.backup.format.Part;
import io.streamlift.backup.format.SavedStream;
import io.streamlift.backup.format.Source;
import io.streamlift.backup.run.Progress;
import io.streamlift.client.Events;
import io.streamlift.protocol.cluster.Retention;
import io.streamlift.protocol.cluster.StreamRecord;
import io.streamlift.protocol.registry.StreamEntry;
import io.streamlift.protocol.stream.StreamMetadata;
import io.streamlift.protocol.stream.StreamName;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a backup and an export make of a stream that changes while it is read. */
class ChangingStreamTest {
    private static final StreamName NAME = StreamName.of("s");

    private final ChangingStream stream = new ChangingStream();
    private final List<String> failures = new CopyOnWriteArrayList<>();
    private final Progress progress = new Progress(failures::add);

    @TempDir
    Path dir;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void eventsThatExpireMeanwhileLeaveNoHalfAppend(boolean exported) {
        stream.append(3);
        stream.beforeRead.put(1, () -> {
            stream.append(7);
            stream.first = 3;
        });

        assertThat(exported ? export() : idsIn(backUp()))
                .isEqualTo(stream.keptIds())
                .hasSize(7);
        assertThat(failures).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 9})
    void aRecoveryMeanwhileIsSavedAsWhatItKept(int regrown) {
        recoverBeforeTheSecondPage(regrown);

        assertThat(idsIn(backUp())).isEqualTo(stream.keptIds()).hasSize(2 + regrown);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 9})
    void anExportNamesAStreamThatIsRecoveredMeanwhile(int regrown) {
        recoverBeforeTheSecondPage(regrown);

        assertThat(export()).isNotEqualTo(stream.keptIds());
        assertThat(failures).hasSize(1);
    }

    @ParameterizedTest
    @ValueSource(ints = {9, 10})
    void anExportNamesAStreamThatIsTruncatedMeanwhile(int before) {
        stream.append(5, 5);
        stream.beforeRead.put(2, () -> stream.first = before);

        assertThat(export()).hasSize(4);
        assertThat(failures).singleElement().asString().contains("from position 4 on");
    }

    @Test
    void aStreamWhoseCountOvertakesTheBackupIsSavedWithThatManyEvents() {
        stream.record = stream.record.retaining(new Retention(0, Retention.UNLIMITED, 10, false));
        stream.append(5, 5);
        stream.beforeRead.put(2, () -> {
            stream.append(2, 2, 2, 2);
            stream.first = 8;
        });

        assertThat(idsIn(backUp())).isEqualTo(stream.keptIds()).hasSize(10);
    }

    @Test
    void metadataIsSavedWithTheLimitsThatItSet() {
        stream.append(1);
        var set = new StreamMetadata(1, 1_000, Events.json("$metadata", "{}"));
        StreamRecord limited = stream.record.retaining(new Retention(0, 0, 7, false));
        stream.metadata = () -> {
            stream.record = limited;
            return new StreamSource.Described(set, limited.epoch());
        };

        SavedStream saved = backUp().segments(failures::add).next().getFirst();

        assertThat(saved.metadata()).isEqualTo(set);
        assertThat(saved.retention().maxCount()).isEqualTo(7);
    }

    @Test
    void aForkOfTheSameLengthIsCopiedAfresh() {
        stream.append(3);
        assertThat(idsIn(backUp())).isEqualTo(stream.keptIds());
        stream.events.clear();
        stream.append(3);

        assertThat(idsIn(backUp())).isEqualTo(stream.keptIds());
    }

    @Test
    void aFullRunKeepsAStreamThatItCannotReadAndNeedsNoEarlierGeneration() {
        stream.append(3);
        var _ = backUp();
        stream.beforeRead.put(2, () -> {
            throw new BackupException("down");
        });

        Generation full = backUp(true);

        assertThat(idsIn(full)).isEqualTo(stream.keptIds());
        assertThat(Verification.run(full, progress)).isEqualTo(2);
        assertThat(failures).singleElement().asString().contains("down");
    }

    @Test
    void aFullRunGoesOnFromOneThatWasInterrupted() throws IOException {
        stream.append(3);
        var _ = backUp(true);
        Files.delete(dir.resolve("part-1-of-1/000001/manifest"));
        stream.append(2);

        Generation full = backUp(true);

        assertThat(progress.counts().events()).isEqualTo(5);
        assertThat(idsIn(full)).isEqualTo(stream.keptIds());
        assertThat(Verification.run(full, progress)).isEqualTo(2);
    }

    @Test
    void aDataFileThatCannotBeReadCostsOnlyItsStreams() throws IOException {
        stream.append(3);
        Generation generation = backUp();
        Path data = dir.resolve("part-1-of-1/000001/000000.data");
        Files.delete(data);
        Files.createDirectory(data);

        var _ = Verification.run(generation, progress);

        assertThat(failures).singleElement().asString().startsWith("s: the backup is damaged");
    }

    private void recoverBeforeTheSecondPage(int regrown) {
        stream.append(2, 4, 4);
        stream.beforeRead.put(2, () -> {
            stream.recoverWith(2);
            stream.append(regrown);
        });
    }

    private Generation backUp() {
        return backUp(false);
    }

    private Generation backUp(boolean full) {
        try (GenerationWriter writer =
                new BackupDirectory(dir).begin(Part.WHOLE, new Source(new UUID(1, 1), ""), full)) {
            var backup = new StreamBackup(
                    new StreamEntry(NAME, stream.record),
                    1,
                    true,
                    writer.earlierStreams().find(NAME),
                    full,
                    System::currentTimeMillis);
            writer.writeSegment(0, segment -> {
                segment.add(NAME, backup::saved);
                try {
                    backup.update(stream, segment, progress);
                } catch (BackupException e) {
                    backup.fail(String.valueOf(e.getMessage()), segment);
                }
            });
            return writer.finish(1, false, List.of());
        }
    }

    private List<UUID> idsIn(Generation generation) {
        List<UUID> ids = new ArrayList<>();
        generation.forEachSegment(
                failures::add,
                segment -> new SavedEvents(generation)
                        .read(segment.getFirst(), (_, piece) -> ids.addAll(ChangingStream.idsOf(piece))));
        return ids;
    }

    private List<UUID> export() {
        List<UUID> ids = new ArrayList<>();
        new Export(
                        _ -> stream,
                        progress,
                        () -> 1,
                        (_, stored, _) -> ids.add(stored.event().id()))
                .run(Stream.of("s"));
        return ids;
    }
}
