package io.streamlift.compare;

import static io.streamlift.compare.Contender.KAFKA;
import static io.streamlift.compare.Contender.KAFKA_FLUSH;
import static io.streamlift.compare.Contender.KEYED;
import static io.streamlift.compare.Contender.KEYED_FLUSH;
import static io.streamlift.compare.Contender.STREAMLIFT;
import static java.util.Objects.requireNonNull;

import io.streamlift.workload.format.Workload;
import io.streamlift.workload.format.WorkloadFile;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** One load, which is in the workload file of the same name. */
enum Part {
    STEADY,
    MANY,
    CHANGE;

    String label() {
        return name().toLowerCase(Locale.ROOT);
    }

    List<Contender> contenders() {
        return switch (this) {
            case STEADY -> List.of(STREAMLIFT, KAFKA, KAFKA_FLUSH);
            case MANY -> List.of(STREAMLIFT, KEYED, KEYED_FLUSH);
            case CHANGE -> List.of(STREAMLIFT, KAFKA, KAFKA_FLUSH, KEYED_FLUSH);
        };
    }

    /** With this many streams instead of the file's, if it is given. */
    Workload workload(@Nullable Integer streams) throws IOException {
        try (InputStream in = requireNonNull(Part.class.getResourceAsStream(label() + ".json"))) {
            Workload file = WorkloadFile.parse(new String(in.readAllBytes(), StandardCharsets.UTF_8));
            return new Workload(
                    file.name(),
                    file.seed(),
                    file.nodes(),
                    file.factor(),
                    streams == null ? file.streams() : streams,
                    file.streamName(),
                    file.history(),
                    file.giants(),
                    file.eventBytes(),
                    file.phases(),
                    file.actions(),
                    file.faults());
        }
    }
}
