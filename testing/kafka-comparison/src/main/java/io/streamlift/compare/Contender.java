package io.streamlift.compare;

import io.streamlift.compare.kafka.Tuning;
import java.util.List;
import java.util.Map;

/** A system, set up in one way. */
enum Contender {
    STREAMLIFT("Streamlift"),
    KAFKA("Kafka, no flush"),
    KAFKA_FLUSH("Kafka, flush"),
    KEYED("Kafka keyed, no flush"),
    KEYED_FLUSH("Kafka keyed, flush");

    private final String title;

    Contender(String title) {
        this.title = title;
    }

    String title() {
        return title;
    }

    boolean isKeyed() {
        return this == KEYED || this == KEYED_FLUSH;
    }

    Tuning tuning(Part part, Map<String, String> overrides) {
        List<String> cases = switch (this) {
            case STREAMLIFT, KAFKA -> List.of(part.label());
            case KAFKA_FLUSH -> List.of(part.label(), "flush");
            case KEYED -> List.of(part.label(), "keyed");
            case KEYED_FLUSH -> List.of(part.label(), "flush", "keyed", "keyed-flush");
        };
        return this == STREAMLIFT ? new Tuning(Map.of()) : Tuning.of(cases, overrides);
    }
}
