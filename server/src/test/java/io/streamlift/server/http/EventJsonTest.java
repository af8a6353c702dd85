package io.streamlift.server.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.streamlift.client.Events;
import io.streamlift.protocol.stream.Event;
import io.streamlift.protocol.stream.StoredEvent;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Base64;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class EventJsonTest {
    @ParameterizedTest
    @ValueSource(
            strings = {
                "null",
                "{\"a\":1,\"a\":2}",
                "\"grüße \\\" \\n 😀\"",
                "12345678901234567890123.10",
                "[-0.0,1e400,{\"a\":{\"b\":[]},\"c\":true}]"
            })
    void anyJsonComesBackAsItWasSpelt(String data) {
        Event event = parse("{\"events\": [{\"data\": " + data + ", \"metadata\": {\"by\": 1}}]}");

        assertThat(new String(event.data(), StandardCharsets.UTF_8)).isEqualTo(data);
        assertThat(show(event)).endsWith(",\"metadata\":{\"by\":1},\"data\":" + data + "}");
    }

    @Test
    void binaryDataStaysBinaryEvenIfItLooksLikeJson() {
        assertThat(show(parse("{\"events\": [{\"data_base64\": \"e30=\"}]}"))).endsWith("\"data_base64\":\"e30=\"}");
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "1,\"position\":9", "1}\n\nid: 9\ndata: {", "{\"a\":", "1 2"})
    void bytesThatFalselyClaimToBeJsonCannotForgeAnything(String data) {
        assertThat(show(Events.json("t", data))).contains("\"data_base64\"").doesNotContain("\n", "\"data\"");
    }

    @ParameterizedTest
    @ValueSource(strings = {"AAAAMQ==", "MQAAAA==", "MQA=", "MSA=", "77u/MQ=="})
    void metadataThatOnlyLooksLikeJsonKeepsItsBytes(String base64) {
        Event event = parse("{\"events\": [{\"data\": 0, \"metadata_base64\": \"" + base64 + "\"}]}");

        assertThat(show(event)).contains("\"metadata_base64\":\"" + base64 + "\"");
    }

    @ParameterizedTest
    @ValueSource(strings = {"{\"a\": 1}", "\ufeff1", "\"\\u00e9\\/\""})
    void jsonThatIsNotShownByteForByteComesWithItsBytes(String data) {
        String base64 = Base64.getEncoder().encodeToString(data.getBytes(StandardCharsets.UTF_8));

        assertThat(show(Events.json("t", data))).contains("\"data_base64\":\"" + base64 + "\",\"data\":");
    }

    @Test
    void parsingStopsAtTheLimitOfAnAppend() {
        String body = "{\"events\": [" + "{\"data\":0},".repeat(140_000) + "and what is never looked at";

        assertThatThrownBy(() -> parse(body)).hasMessageContaining("bytes at most");
    }

    @Test
    void keysAreNotKeptBeyondTheirRequest() {
        byte[] text = "{\"a key\":0}".getBytes(StandardCharsets.UTF_8);
        Function<JsonInput, String> key = in -> {
            String name = in.parser().nextName();
            in.parser().nextToken();
            in.parser().nextToken();
            return name;
        };

        assertThat(Json.parse(text, key)).isNotSameAs(Json.parse(text, key));
    }

    @Test
    void jsonOverManyLinesIsShownOnOne() {
        assertThat(show(Events.json("t", "{\n  \"a\": 1\r\n}"))).endsWith("\"data\":{\"a\":1}}");
    }

    @Test
    void damageToABodyIsMalformedOrHarmless() {
        byte[] valid = ("{\"expected_position\":3,\"events\":[{\"id\":\"00000000-0000-0000-0000-000000000001\","
                        + "\"type\":\"t\",\"metadata\":[1.5],\"data\":{\"é\":\"\\u00e9\"}},{\"data_base64\":\"AA==\"}]}")
                .getBytes(StandardCharsets.UTF_8);
        SplittableRandom random = new SplittableRandom(1);
        Set<Integer> statuses = new TreeSet<>();
        for (int i = 0; i < 20_000; i++) {
            byte[] body = Arrays.copyOf(valid, random.nextInt(4) == 0 ? random.nextInt(1, valid.length) : valid.length);
            body[random.nextInt(body.length)] =
                    random.nextBoolean() ? (byte) random.nextInt(256) : valid[random.nextInt(valid.length)];
            try {
                AppendBody.parse(body).events().forEach(EventJsonTest::show);
                statuses.add(200);
            } catch (ApiException e) {
                statuses.add(e.toReply().status());
            }
        }
        assertThat(statuses).containsExactly(200, 400);
    }

    private static Event parse(String body) {
        return AppendBody.parse(body.getBytes(StandardCharsets.UTF_8)).events().getFirst();
    }

    private static String show(Event event) {
        return new String(
                Json.object(out -> EventJson.write(new StoredEvent(0, 0, event), out)), StandardCharsets.UTF_8);
    }
}
