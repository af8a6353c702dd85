package io.streamlift.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.streamlift.backup.run.Progress;
import io.streamlift.client.Events;
import io.streamlift.protocol.cluster.Retention;
import io.streamlift.protocol.stream.Erasure;
import io.streamlift.protocol.stream.StoredEvent;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ImportedErasuresTest {
    @Test
    void anExportThatIsOvertakenAmidErasuresIsTaken() {
        int withErasure = 0;
        for (int seed = 0; seed < 200; seed++) {
            List<StoredEvent> lines = exportAmidErasures(new Random(seed));
            ImportedErasures erasures = new ImportedErasures(lines.getFirst().position());

            assertThatCode(() -> lines.stream()
                            .filter(line -> line.kind() != StoredEvent.Kind.ORDINARY)
                            .forEach(line -> erasures.add(line.position(), line)))
                    .as("seed %d", seed)
                    .doesNotThrowAnyException();
            assertThat(lines.getLast().position()).as("seed %d", seed).isGreaterThanOrEqualTo(39);
            withErasure += lines.stream().anyMatch(line -> !line.erases().isEmpty()) ? 1 : 0;
        }
        assertThat(withErasure).as("exports with an erasure").isGreaterThan(20);
    }

    @ParameterizedTest
    @ValueSource(longs = {0, 100})
    void aFileWhoseErasedLineHasBeenRemovedIsRefused(long first) {
        var erasure = new StoredEvent(first + 2, 1, Erasure.of(UUID.randomUUID(), first + 1), StoredEvent.Kind.ERASURE);

        assertThatThrownBy(() -> new ImportedErasures(first).add(first + 2, erasure))
                .hasMessageContaining("change its list");
    }

    @ParameterizedTest
    @ValueSource(longs = {0, 100})
    void aFileWhoseGapHasBeenClosedIsRefused(long first) {
        ImportedErasures erasures = new ImportedErasures(first);
        erasures.add(first + 3, new StoredEvent(first + 3, 1, Events.json("a", "1"), StoredEvent.Kind.ERASED));
        var erasure = new StoredEvent(first + 7, 1, Erasure.of(UUID.randomUUID(), first + 4), StoredEvent.Kind.ERASURE);

        assertThatThrownBy(() -> erasures.add(first + 7, erasure)).hasMessageContaining("change its list");
    }

    private static List<StoredEvent> exportAmidErasures(Random random) {
        ChangingStream stream = new ChangingStream();
        stream.record = stream.record.retaining(new Retention(0, Retention.UNLIMITED, 40, false));
        stream.append(20, 20);
        stream.beforeRead.put(1, () -> {
            stream.append(10);
            stream.first = 13;
        });
        IntStream.rangeClosed(2, 20)
                .forEach(read -> stream.beforeRead.put(read, () -> stream.erase(random.nextInt(50))));
        List<StoredEvent> lines = new ArrayList<>();
        Progress progress = new Progress(_ -> {});
        new Export(_ -> stream, progress, () -> 1, (_, event, _) -> lines.add(event)).run(Stream.of("s"));
        assertThat(progress.counts().failed()).isZero();
        return lines;
    }
}
