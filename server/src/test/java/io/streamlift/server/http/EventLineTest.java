package io.streamlift.server.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.streamlift.client.Events;
import io.streamlift.protocol.Limits;
import io.streamlift.protocol.registry.NewStream;
import io.streamlift.protocol.stream.Event;
import io.streamlift.protocol.stream.StoredEvent;
import java.nio.charset.StandardCharsets;
import java.util.HexFormat;
import java.util.List;
import java.util.SplittableRandom;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class EventLineTest {
    private static final List<String> PIECES = List.of(
            "null|true|0|-0.0|1e400|\"\"|\"é😀\"|\"\\ud800\"|\"\\udc00x\"|\"\\u0000\\/\"|{\"\\ud800\":1}|{\"a\":1,\"a\":null}|{\"a\":|}|[|]|,| |\n|\ufeff|\0"
                    .split("\\|", -1));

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

    @Test
    void everyEventComesBackExactly() {
        SplittableRandom random = new SplittableRandom(1);
        for (int i = 0; i < 100_000; i++) {
            StoredEvent event = new StoredEvent(
                    random.nextLong(NewStream.MAX_FIRST_POSITION + 1),
                    random.nextLong(1, Limits.MAX_TIME_MILLIS + 1),
                    new Event(
                            new UUID(random.nextLong(), random.nextLong()),
                            new String(content(random), StandardCharsets.UTF_8),
                            content(random),
                            content(random),
                            random.nextBoolean()));

            assertComesBack(event);
        }
    }

    /** These are at or past the limits of the parser, or grow when they are written again. */
    @ParameterizedTest
    @ValueSource(ints = {499, 500, 501, 999, 1_000, 1_001, 4_167, 12_499, 12_500, 12_501, 49_999, 50_000, 50_001})
    void soDoesOneThatStrainsTheParser(int size) {
        for (String text : List.of(
                "[".repeat(size) + "]".repeat(size),
                "7".repeat(size),
                "{\"" + "k".repeat(size) + "\":1}",
                "{\"" + "😀".repeat(size) + "\":1}",
                "{\"" + "\\u00e9".repeat(size) + "\":1}")) {
            byte[] bytes = text.getBytes(StandardCharsets.UTF_8);
            assertComesBack(new StoredEvent(0, 1, new Event(new UUID(1, 2), "t", bytes, bytes, true)));
        }
    }

    @Test
    void aFlagThatContradictsTheDataIsRefused() {
        String line = "{\"stream\": \"s\", \"data\": 1, \"json\": false, \"time\": \"2024-05-01T09:30:00Z\"}";

        assertThatThrownBy(() -> EventLine.read(line.getBytes(StandardCharsets.UTF_8)))
                .hasMessageContaining("data_base64");
    }

    private static void assertComesBack(StoredEvent event) {
        byte[] line = EventLine.write("s", event);

        assertThat(new String(line, StandardCharsets.UTF_8)).doesNotContain("\n");
        assertThat(describe(EventLine.read(line).event())).isEqualTo(describe(event));
    }

    private static List<Object> describe(StoredEvent stored) {
        Event event = stored.event();
        HexFormat hex = HexFormat.of();
        return List.of(
                stored.position(),
                stored.timeMillis(),
                event.id(),
                event.type(),
                hex.formatHex(event.metadata()),
                hex.formatHex(event.data()),
                event.json());
    }

    /** A few pieces of JSON in a row, which may or may not parse, and now and then one wrong byte. */
    private static byte[] content(SplittableRandom random) {
        StringBuilder text = new StringBuilder();
        for (int left = random.nextInt(4); left > 0; left--) {
            text.append(PIECES.get(random.nextInt(PIECES.size())));
        }
        byte[] bytes = text.toString().getBytes(StandardCharsets.UTF_8);
        if (bytes.length > 0 && random.nextInt(8) == 0) {
            bytes[random.nextInt(bytes.length)] = (byte) random.nextInt(256);
        }
        return bytes;
    }

    private static long millisOf(String time) {
        String line = "{\"stream\": \"s\", \"data\": 1, \"time\": \"" + time + "\"}";
        return EventLine.read(line.getBytes(StandardCharsets.UTF_8)).event().timeMillis();
    }
}
