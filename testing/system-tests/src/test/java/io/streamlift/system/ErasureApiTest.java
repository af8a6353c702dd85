package io.streamlift.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.streamlift.client.AppendResult;
import io.streamlift.client.BlockingClient;
import io.streamlift.client.CraftedAppends;
import io.streamlift.client.Events;
import io.streamlift.client.StreamliftClient;
import io.streamlift.protocol.access.Grant;
import io.streamlift.protocol.access.Right;
import io.streamlift.protocol.access.Token;
import io.streamlift.protocol.stream.Erasure;
import io.streamlift.protocol.stream.Event;
import io.streamlift.protocol.stream.EventBlock;
import io.streamlift.protocol.stream.StoredEvent;
import io.streamlift.protocol.stream.StreamName;
import io.streamlift.protocol.wire.Bytes;
import java.io.IOException;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** P11 through each way in: who may erase, and what readers, subscribers, exports and backups are given afterwards. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class ErasureApiTest {
    private final SecuredCluster secured;
    private final TestCluster cluster;
    private final Token admin;

    ErasureApiTest() throws Exception {
        secured = new SecuredCluster("erasure");
        cluster = secured.cluster;
        admin = secured.token(Grant.EVERYTHING);
    }

    @AfterAll
    void close() {
        secured.close();
    }

    @Test
    void anErasedEventKeepsItsPlaceAndSubscribersAreTold() {
        append("http/1", "kept", "secret");
        JsonNode before = read("http%2F1").get(1);
        try (SseReader tail = new SseReader(secured.events("GET /v1/streams/http%2F1/events?from=2", admin))) {
            HttpResponse<String> answer = send("POST /v1/streams/http%2F1/erase {\"positions\": [1, 1]}");

            assertThat(answer.body()).isEqualToIgnoringWhitespace("{\"position\":2}");
            JsonNode told = tail.next().data();
            assertThat(told.get("erasure").asBoolean()).isTrue();
            assertThat(told.get("data").toString()).isEqualTo("{\"positions\":[1]}");
        }

        JsonNode after = read("http%2F1").get(1);
        assertThat(after.propertyNames())
                .containsExactlyInAnyOrder("position", "id", "type", "time", "erased", "data_base64");
        assertThat(after.get("data_base64").asString()).isEmpty();
        List.of("id", "type", "time")
                .forEach(field -> assertThat(after.get(field)).isEqualTo(before.get(field)));
        try (SseReader tail = new SseReader(secured.events("GET /v1/streams/http%2F1/events?from=1", admin))) {
            assertThat(tail.next().data()).isEqualTo(after);
        }
    }

    @Test
    void attemptsThatShareAKeyAreRecordedOnce() {
        append("keyed/1", "secret", "other");

        assertThat(List.of(erase("a", 0), erase("a", 0), erase("b", 0), erase("a", 1)))
                .containsExactly(2L, 2L, 3L, 4L);
        assertThat(shown("keyed/1")).containsExactly("erased", "erased", "erases [0]", "erases [0]", "erases [1]");

        append("keyed/1", "later");
        secured.cluster.client.retention("keyed/1").truncateBefore(5).join();
        assertThat(erase("a", 0)).isIn(2L, 6L);
    }

    private long erase(String key, long position) {
        HttpResponse<String> answer =
                secured.send(secured.request("POST /v1/streams/keyed%2F1/erase {\"positions\": [" + position + "]}")
                        .header("authorization", "Bearer " + admin.text())
                        .header("idempotency-key", key));
        assertThat(answer.statusCode()).as(answer.body()).isEqualTo(200);
        return Long.parseLong(answer.body().replaceAll("\\D", ""));
    }

    @Test
    void aForwardedBlockWithTheRecordOfAnErasureErasesNothing() {
        append("forwarded/1", "kept");
        EventBlock delivered = EventBlock.erasing(Erasure.of(UUID.randomUUID(), 0));

        assertThat(cluster.client
                        .append(StreamName.of("forwarded/1"), StreamliftClient.ANY_POSITION, delivered)
                        .join())
                .isEqualTo(new AppendResult.Appended(1, 2));

        assertThat(cluster.readAll("forwarded/1"))
                .hasSize(2)
                .allMatch(event -> event.kind() == StoredEvent.Kind.ORDINARY);
    }

    @Test
    void aBadRequestIsToldWhyAndChangesNothing() {
        append("bad/1", "kept");
        String tooMany = LongStream.rangeClosed(0, Erasure.MAX_POSITIONS)
                .boxed()
                .toList()
                .toString();

        Map.of(
                        "{\"positions\": [0, 1]}",
                        "position 1 is not committed",
                        "{\"positions\": []}",
                        "1 to 10000 positions",
                        "{}",
                        "1 to 10000 positions",
                        "{\"positions\": [-1]}",
                        "positions",
                        "{\"positions\": [\"0\"]}",
                        "a whole number",
                        "{\"position\": [0]}",
                        "no field",
                        "{\"positions\": " + tooMany + "}",
                        "more than 10000")
                .forEach((body, words) -> {
                    HttpResponse<String> answer = send("POST /v1/streams/bad%2F1/erase " + body);
                    assertThat(answer.statusCode()).isEqualTo(400);
                    assertThat(answer.body()).contains(words);
                });
        assertThat(send("POST /v1/streams/bad%2Fnone/erase {\"positions\": [0]}")
                        .statusCode())
                .isEqualTo(404);
        cluster.cli("stream erase bad/1 0 1").failedSaying("position 1 is not committed");

        assertThat(shown("bad/1")).containsExactly("\"kept\"");
        assertThat(cluster.blocking.list("bad/")).hasSize(1);
    }

    @Test
    void erasingIsARightOfItsOwn() {
        append("rights/1", "first", "second");
        Token writer =
                secured.token(new Grant(Right.READ, ""), new Grant(Right.APPEND, ""), new Grant(Right.ERASE, "other/"));
        Token eraser = Token.parse(cluster.json("token create moderator --erase rights/")
                        .get("token")
                        .asString())
                .orElseThrow();
        String request = "POST /v1/streams/rights%2F1/erase {\"positions\": [0]}";

        assertThat(secured.status(request, writer)).isEqualTo(403);
        try (StreamliftClient client = secured.connect(writer)) {
            assertThatThrownBy(() -> client.blocking().erase("rights/1", List.of(0L)))
                    .hasMessageContaining("no erase right");
            assertThatThrownBy(() -> BlockingClient.await(client.askWiped(1, 0)))
                    .hasMessageContaining("no admin right");
        }
        assertThat(shown("rights/1")).containsExactly("\"first\"", "\"second\"");

        assertThat(secured.status(request, eraser)).isEqualTo(200);
        try (StreamliftClient client = secured.connect(eraser)) {
            assertThat(client.blocking().erase("rights/1", List.of(1L))).isEqualTo(3);
            assertThat(client.blocking().append("rights/1", TestCluster.oneEvent()))
                    .isInstanceOf(AppendResult.Denied.class);
            assertThatThrownBy(() -> client.blocking().read("rights/1", 0, 1)).hasMessageContaining("no read right");
        }
        assertThat(shown("rights/1")).containsExactly("erased", "erased", "erases [0]", "erases [1]");
    }

    /** The right to erase must not be a way to append either. */
    @Test
    void noFlagsThatAnAppendCanHaveEraseAnythingOrPassForAnErasure() {
        append("forged/1", "kept");
        try (StreamliftClient writer = secured.connect(secured.token(new Grant(Right.APPEND, "")));
                StreamliftClient eraser = secured.connect(secured.token(new Grant(Right.ERASE, "")))) {
            for (int flags = 0; flags < 256; flags++) {
                var _ = appendWithFlags(writer, Erasure.of(UUID.randomUUID(), 0), flags);
                var _ = appendWithFlags(writer, Events.binary("zeros", new byte[4]), flags);
                assertThat(appendWithFlags(eraser, Events.binary("zeros", new byte[4]), flags))
                        .isNotInstanceOf(AppendResult.Appended.class);
                assertThat(appendWithFlags(eraser, Events.json("text", "1"), flags))
                        .isNotInstanceOf(AppendResult.Appended.class);
            }
        }

        assertThat(cluster.readAll("forged/1"))
                .hasSize(1 + 2 * 224)
                .allMatch(event -> event.kind() == StoredEvent.Kind.ORDINARY);
    }

    @Test
    void anExportAndItsImportKeepTheErasure(@TempDir Path dir) throws IOException {
        append("export/1", "secret", "kept");
        assertThat(cluster.json("stream erase export/1 0").get("position").asLong())
                .isEqualTo(2);
        Path file = dir.resolve("events.jsonl");

        cluster.cli("export " + file + " --prefix export/").succeeded();
        String lines = Files.readString(file);
        cluster.cli("import " + file).succeeded();
        cluster.cli("import " + Files.writeString(file, lines.replace("export/", "import/")))
                .succeeded();

        assertThat(lines + cluster.cli("read export/1").succeeded().out())
                .doesNotContain("secret")
                .contains("(erased)");
        assertThat(shown("import/1"))
                .containsExactly("erased", "\"kept\"", "erases [0]")
                .isEqualTo(shown("export/1"));
        String unnumbered = lines.replace("export/", "unnumbered/").replaceAll("\"position\":\\d+,", "");
        cluster.cli("import " + Files.writeString(file, unnumbered)).failedSaying("line 3: an erasure must be");
    }

    @Test
    void anImportErasesNoEventThatItIsNotGivenAsErased(@TempDir Path dir) throws IOException {
        append("renumbered/1", "first", "secret", "last");
        cluster.cli("stream erase renumbered/1 1").succeeded();
        Path file = dir.resolve("events.jsonl");
        cluster.cli("export " + file + " --prefix renumbered/").succeeded();
        List<String> lines = Files.readAllLines(file);
        append("renumbered/live", "a", "b");

        Files.write(file, renumbered(lines.subList(1, 4), "renumbered/new", 0));
        cluster.cli("import " + file).failedSaying("line 3: this erasure names position 1");
        Files.write(file, renumbered(lines, "renumbered/live", 2));
        cluster.cli("import " + file).failedSaying("whose event the file does not have");

        assertThat(shown("renumbered/live")).containsExactly("\"a\"", "\"b\"");
        Files.writeString(file, Files.readString(file).replace("\"erasure\":true", "\"erasure\":false"));
        cluster.cli("import " + file).succeeded();
        assertThat(shown("renumbered/live")).hasSize(6).startsWith("\"a\"", "\"b\"");
    }

    private static List<String> renumbered(List<String> lines, String stream, int first) {
        return IntStream.range(0, lines.size())
                .mapToObj(index -> lines.get(index)
                        .replace("renumbered/1", stream)
                        .replaceFirst("\"position\":\\d+", "\"position\":" + (first + index)))
                .toList();
    }

    @Test
    void aRestoreKeepsTheErasureAndCanBeRepeated(@TempDir Path dir) {
        append("saved/1", "secret", "kept");
        cluster.cli("backup create " + dir + " --prefix saved/").succeeded();
        cluster.blocking.erase("saved/1", List.of(0L));

        cluster.cli("backup create " + dir + " --prefix saved/").succeeded();
        for (int times = 0; times < 2; times++) {
            cluster.cli("backup restore " + dir + " --prefix saved/ --as restored/")
                    .succeeded();
        }
        cluster.cli("backup restore " + dir + " --generation 1").succeeded();

        assertThat(shown("restored/1"))
                .containsExactly("erased", "\"kept\"", "erases [0]")
                .isEqualTo(shown("saved/1"));
    }

    private void append(String stream, String... texts) {
        List<Event> events = Stream.of(texts)
                .map(text -> new Event(
                        UUID.randomUUID(), "message", bytesOf("about " + text), bytesOf('"' + text + '"'), true))
                .toList();
        assertThat(cluster.blocking.append(stream, events)).isInstanceOf(AppendResult.Appended.class);
    }

    private static AppendResult appendWithFlags(StreamliftClient client, Event event, int flags) {
        byte[] bytes = EventBlock.of(List.of(event)).bytes();
        Bytes.putInt(bytes, 24, (Bytes.getInt(bytes, 24) & 0xff_ffff) | flags << 24);
        return CraftedAppends.send(client, "forged/1", EventBlock.decode(bytes));
    }

    private List<String> shown(String stream) {
        return cluster.readAll(stream).stream()
                .map(stored -> switch (stored.kind()) {
                    case ORDINARY -> new String(stored.event().data(), StandardCharsets.UTF_8);
                    case ERASED -> "erased";
                    case ERASURE -> "erases " + stored.erases();
                })
                .toList();
    }

    private JsonNode read(String path) {
        return JsonMapper.shared()
                .readTree(send("GET /v1/streams/" + path + "/events").body())
                .get("events");
    }

    private HttpResponse<String> send(String line) {
        return secured.send(secured.request(line).header("authorization", "Bearer " + admin.text()));
    }

    private static byte[] bytesOf(String text) {
        return text.getBytes(StandardCharsets.UTF_8);
    }
}
