package io.streamlift.server.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.streamlift.client.Events;
import io.streamlift.protocol.stream.Event;
import io.streamlift.protocol.stream.StoredEvent;
import java.nio.charset.StandardCharsets;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class EventLineTest {
    @ParameterizedTest
    @ValueSource(
            strings = {
                "2024-05-01T09:30:00Z",
                "2024-05-01t09:30:00.000400z",
                "2024-05-01 11:30:00+02",
                "2024-05-01T15:00:00+0530",
                "2024-05-01T06:00-03:30"
            })
    void theUsualSpellingsOfATimeAgree(String time) {
        assertThat(millisOf(time)).isEqualTo(1_714_555_800_000L);
    }

    @ParameterizedTest
    @ValueSource(strings = {"2024-05-01T09:30:00", "2024-02-30T09:30:00Z", "01/05/2024 09:30Z"})
    void aTimeThatWouldNeedAGuessIsRefused(String time) {
        assertThatThrownBy(() -> millisOf(time)).hasMessageContaining(time);
    }

    @ParameterizedTest
    @ValueSource(ints = {499, 500, 501})
    void dataOfAnyDepthComesBack(int depth) {
        Event event = Events.json("deep", "[".repeat(depth) + "]".repeat(depth));

        byte[] line = EventLine.write("s", new StoredEvent(0, 1_000, event));

        assertThat(EventLine.read(line).event().event().data()).isEqualTo(event.data());
    }

    private static long millisOf(String time) {
        String line = "{\"stream\": \"s\", \"data\": 1, \"time\": \"" + time + "\"}";
        return EventLine.read(line.getBytes(StandardCharsets.UTF_8)).event().timeMillis();
    }
}
