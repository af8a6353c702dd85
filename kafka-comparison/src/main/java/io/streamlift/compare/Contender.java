package io.streamlift.compare;

import io.streamlift.compare.kafka.Tuning;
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

    Tuning tuning(Map<String, String> overrides) {
        return this == STREAMLIFT
                ? new Tuning(Map.of())
                : Tuning.of(this == KAFKA_FLUSH || this == KEYED_FLUSH, isKeyed(), overrides);
    }
}
