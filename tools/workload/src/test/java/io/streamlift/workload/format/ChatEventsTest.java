package io.streamlift.workload.format;

import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.protocol.stream.Event;
import io.streamlift.workload.Examples;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.json.JsonMapper;

class ChatEventsTest {
    private final Payloads payloads = new Payloads(Examples.file("hearthline"), true);

    @Test
    void eachIsJsonThatCanBeCheckedWithoutACopy() {
        for (long serial : new long[] {0, 1, 499_999, Long.MIN_VALUE, Long.MIN_VALUE + Integer.MAX_VALUE}) {
            Event event = payloads.event(42, serial);
            assertThat(new JsonMapper()
                            .readTree(event.data())
                            .required("content")
                            .asString())
                    .isNotEmpty();
            assertThat(payloads.isIntact(42, event)).isTrue();

            event.data()[event.data().length / 2] ^= 1;
            assertThat(payloads.isIntact(42, event)).isFalse();
        }
    }

    @Test
    void theyHaveTheSizeOfChatMessages() {
        assertThat(LongStream.range(0, 10_000)
                        .map(serial -> payloads.sizeOf(42, serial))
                        .average()
                        .orElseThrow())
                .isBetween(380.0, 440.0);
    }
}
