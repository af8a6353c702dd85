package io.streamlift.system;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.client.AppendResult;
import io.streamlift.client.Events;
import io.streamlift.local.LocalProcess;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.Iterator;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** The HTTP API of real nodes, used as a script would use it. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@Timeout(300)
class HttpTest {
    private static final JsonMapper JSON = new JsonMapper();

    private final HttpClient http = HttpClient.newHttpClient();
    private final TestCluster cluster;

    private record Answer(int status, JsonNode body) {
        JsonNode expect(int expected) {
            assertThat(status).as(body.toString()).isEqualTo(expected);
            return body;
        }
    }

    HttpTest() throws IOException {
        cluster = new TestCluster("http", 4);
    }

    @AfterAll
    void stopCluster() {
        http.shutdownNow();
        cluster.close();
    }

    @Test
    void anyNodeAppendsReadsAndDescribesAnyStream() {
        String stream = "/v1/streams/caf%C3%A9%2Fa+b%20c";
        String first = """
                {"expected_position": 0, "events": [
                  {"id": "%s", "type": "posted", "metadata": {"by": 7}, "data": {"text": "hi"}},
                  {"id": "%s", "data_base64": "AP8="}]}""".formatted(UUID.randomUUID(), UUID.randomUUID());
        assertThat(get(node(0), stream + "/events").expect(404).get("error").asString())
                .isEqualTo("no_such_stream");
        get(node(0), stream).expect(404);

        for (LocalProcess node : cluster.local.nodes()) {
            assertThat(post(node, stream + "/events", first).expect(200))
                    .hasToString("{\"first_position\":0,\"next_position\":2}");
        }
        JsonNode conflict = post(node(1), stream + "/events", appendAt(1)).expect(409);
        post(node(2), stream + "/events", appendAt(2)).expect(200);

        assertThat(conflict.get("next_position").asLong()).isEqualTo(2);
        JsonNode events = get(node(3), stream + "/events").expect(200).get("events");
        assertThat(positions(events)).containsExactly(0L, 1L, 2L);
        assertThat(events.get(0).toString())
                .contains("\"posted\"", "\"metadata\":{\"by\":7},\"data\":{\"text\":\"hi\"}");
        assertThat(events.get(1).get("data_base64").asString()).isEqualTo("AP8=");
        assertThat(positions(get(node(0), stream + "/events?direction=backward&limit=2")
                        .expect(200)
                        .get("events")))
                .containsExactly(2L, 1L);
        assertThat(positions(get(node(0), stream + "/events?from=3").expect(200).get("events")))
                .isEmpty();
        assertThat(get(node(1), stream).expect(200).get("nodes").get(0).asString())
                .isEqualTo(cluster.homeOf("café/a+b c").name());
    }

    @Test
    void aTailFollowsAWaveAndItsLeadersDeathAndResumesByLastEventId() throws Exception {
        String stream = "/v1/streams/tail%2F1";
        post(node(0), stream + "/events", appendAt(0)).expect(200);
        LocalProcess owner = cluster.homeOf("tail/1");
        LocalProcess other = otherThan(owner);
        try (Stream<String> lines = tail(other, stream + "/events")) {
            Iterator<Long> positions = eventPositions(lines);
            assertThat(positions.next()).isZero();

            String wave = "/v1/waves/"
                    + post(other, "/v1/waves", "{\"prefix\": \"tail/\", \"factor\": 3}")
                            .expect(200)
                            .get("id");
            TestCluster.eventually(
                    "the wave is done",
                    () -> get(other, wave).expect(200).get("state").asString().equals("done"));
            assertThat(get(other, wave).body().get("upgraded").asLong()).isEqualTo(1);
            assertThat(get(other, stream).expect(200).get("factor").asInt()).isEqualTo(3);
            post(other, stream + "/events", appendAt(1)).expect(200);
            owner.kill();
            post(other, stream + "/events", appendAt(2)).expect(200);

            assertThat(List.of(positions.next(), positions.next())).containsExactly(1L, 2L);
        } finally {
            cluster.local.start(List.of(owner));
        }
        try (Stream<String> lines = tail(owner, stream + "/events?from=0", "Last-Event-ID", "1")) {
            assertThat(eventPositions(lines).next()).isEqualTo(2);
        }
    }

    @Test
    void aTailThatResumesAfterAnEventWhichTheStreamLacksIsToldThatItIsLost() throws Exception {
        post(node(0), "/v1/streams/shorter/events", appendAt(0)).expect(200);

        try (Stream<String> lines = tail(node(0), "/v1/streams/shorter/events", "Last-Event-ID", "1")) {
            assertThat(String.join("\n", lines.toList())).contains("event: error\ndata: {\"error\":\"lost\"");
        }
    }

    /** Firefox forgets the id of a message without data, and would come back at a later end. */
    @Test
    void aTailFromTheEndGivesItsFirstIdInAMessageThatHasDataAndIsNoEvent() throws Exception {
        post(node(0), "/v1/streams/quiet/events", appendAt(0)).expect(200);
        try (Stream<String> lines = tail(node(0), "/v1/streams/quiet/events?from=end")) {
            assertThat(lines.takeWhile(line -> !line.isEmpty())).containsExactly("id: 0", "event: start", "data");
        }
    }

    /** That is what nginx speaks to a node, unless it is told otherwise. */
    @Test
    void aTailForHttp10HasNoChunksAndTellsProxiesNotToBufferIt() throws Exception {
        post(node(0), "/v1/streams/proxied/events", appendAt(0)).expect(200);
        URI node = URI.create(node(0).http());
        try (Socket socket = new Socket(node.getHost(), node.getPort())) {
            socket.getOutputStream()
                    .write("GET /v1/streams/proxied/events HTTP/1.0\r\nAccept: text/event-stream\r\n\r\n"
                            .getBytes(UTF_8));

            List<String> lines = new BufferedReader(new InputStreamReader(socket.getInputStream(), UTF_8))
                    .lines()
                    .takeWhile(line -> !line.startsWith("data: "))
                    .toList();

            assertThat(lines)
                    .contains("x-accel-buffering: no", "cache-control: no-store", "connection: close")
                    .noneMatch(line -> line.startsWith("transfer-encoding"))
                    .endsWith("", ": open", "", "id: 0");
        }
    }

    @Test
    void aReaderThatStallsWhileMoreThanItsBuffersIsWrittenMissesNothing() throws Exception {
        try (Stream<String> lines = tail(node(0), "/v1/streams/slow/events?from=end")) {
            for (int i = 0; i < 60; i++) {
                assertThat(cluster.blocking.append("slow", List.of(Events.binary("", new byte[500_000]))))
                        .isInstanceOf(AppendResult.Appended.class);
            }
            Iterator<Long> positions = eventPositions(lines);
            for (long expected = 0; expected < 60; expected++) {
                assertThat(positions.next()).isEqualTo(expected);
            }
        }
    }

    @Test
    void anAppendToAStreamWhoseOnlyNodeIsDeadIsRefusedAndNotStored() {
        String events = "/v1/streams/alone/events";
        post(node(0), events, appendAt(0)).expect(200);
        LocalProcess owner = cluster.homeOf("alone");
        LocalProcess other = otherThan(owner);
        owner.kill();
        try {
            // A read goes first: an append sent before the connection's end was seen would rightly be unknown.
            assertThat(exchange(request(other, events).GET()).status()).isEqualTo(503);
            exchange(request(other, events).POST(HttpRequest.BodyPublishers.ofString(appendAt(1))))
                    .expect(503);
        } finally {
            owner.start();
        }
        assertThat(positions(get(other, events).expect(200).get("events"))).containsExactly(0L);
    }

    @Test
    void aDeletionNeedsAConditionSoADelayedOneTakesNoLaterEvent() {
        String stream = "/v1/streams/emptied%2F1";
        post(node(0), stream + "/events", appendAt(0)).expect(200);
        JsonNode refusal = delete(node(1), stream + "?for_good=true").expect(400);
        assertThat(refusal.required("error").asString()).isEqualTo("condition_required");
        assertThat(refusal.required("next_position").asLong()).isEqualTo(1);
        assertThat(refusal.required("message").asString())
                .endsWith("DELETE " + stream + "?for_good=true&expected_position=1");
        delete(node(1), stream + "?expected_position=1").expect(200);
        post(node(0), stream + "/events", appendAt(1)).expect(200);

        delete(node(2), stream).expect(400);
        delete(node(2), stream + "?expected_position=1").expect(409);

        assertThat(positions(get(node(0), stream + "/events").expect(200).get("events")))
                .containsExactly(1L);
    }

    @Test
    void aChangeOfLimitsNeedsTheEpochSoADelayedOneUndoesNoLaterOne() {
        String limits = "/v1/streams/limited/retention";
        post(node(0), "/v1/streams/limited/events", appendAt(0)).expect(200);
        String delayed = "{\"max_count\":1,\"expected_epoch\":1}";
        JsonNode refusal = put(node(1), limits, "{\"max_count\": 1}").expect(400);
        assertThat(refusal.required("epoch").asInt()).isEqualTo(1);
        assertThat(refusal.required("message").asString()).endsWith(delayed);
        put(node(1), limits, "{\"max_count\": 1000, \"expected_epoch\": 1}").expect(200);

        // The stream ends where it did, so a position would not stop it.
        put(node(2), limits, "{\"max_count\": 1, \"expected_position\": 1}").expect(400);
        JsonNode conflict = put(node(2), limits, delayed).expect(409);

        assertThat(conflict.toString()).contains("\"error\":\"wrong_epoch\"", "\"epoch\":2", "\"max_count\":1000");
        assertThat(get(node(3), limits).expect(200).required("max_count").asLong())
                .isEqualTo(1000);
    }

    @Test
    void racingChangesAreAnsweredAtANodeThatReachesNoPeer() {
        post(node(0), "/v1/streams/cut/events", appendAt(0)).expect(200);
        LocalProcess owner = cluster.homeOf("cut");
        cluster.local.faults().cutFromNodes(owner);
        try {
            HttpRequest deletion = request(owner, "/v1/streams/cut?expected_position=1")
                    .DELETE()
                    .build();
            var racers = Stream.generate(() -> http.sendAsync(deletion, HttpResponse.BodyHandlers.ofString()))
                    .limit(3)
                    .toList();

            assertThat(racers)
                    .allSatisfy(racer -> assertThat(racer.join().statusCode())
                            .as(racer.join().body())
                            .isEqualTo(200));
        } finally {
            cluster.local.faults().healAll();
        }
    }

    @Test
    void operatorsSeeTheClusterAndControlWaves() throws Exception {
        post(node(0), "/v1/waves", "{\"prefix\": \"\", \"factor\": 1, \"onto\": [\"nowhere\"]}")
                .expect(400);
        get(node(0), "/v1/waves/999").expect(404);
        post(node(0), "/v1/streams/held%2F1/events", appendAt(0)).expect(200);
        LocalProcess owner = cluster.homeOf("held/1");
        LocalProcess other = otherThan(owner);
        owner.kill();
        try {
            JsonNode id = post(other, "/v1/waves", "{\"prefix\": \"held/\", \"factor\": 2}")
                    .expect(200)
                    .get("id");
            assertThat(Stream.of("pause", "resume", "cancel")
                            .map(verb -> post(other, "/v1/waves/" + id + "/" + verb, "")
                                    .expect(200)
                                    .get("state")
                                    .asString()))
                    .containsExactly("paused", "running", "cancelled");
            assertThat(get(other, "/v1/waves").expect(200).findValues("id")).contains(id);
        } finally {
            owner.start();
        }
        JsonNode status = get(owner, "/v1/cluster").expect(200);
        assertThat(status.get("nodes")).hasSize(4);
        assertThat(status.get("registry")).hasSize(3);
        assertThat(http.send(request(owner, "/metrics").build(), HttpResponse.BodyHandlers.ofString())
                        .body())
                .contains("streamlift_serving 1", "streamlift_subscriptions ");
    }

    private LocalProcess node(int index) {
        return cluster.local.nodes().get(index);
    }

    private LocalProcess otherThan(LocalProcess process) {
        return node(node(0).equals(process) ? 1 : 0);
    }

    private Answer get(LocalProcess node, String path) {
        return untilCertain(request(node, path));
    }

    private Answer post(LocalProcess node, String path, String body) {
        return untilCertain(request(node, path).POST(HttpRequest.BodyPublishers.ofString(body)));
    }

    private Answer put(LocalProcess node, String path, String body) {
        return untilCertain(request(node, path).PUT(HttpRequest.BodyPublishers.ofString(body)));
    }

    private Answer delete(LocalProcess node, String path) {
        return untilCertain(request(node, path).DELETE());
    }

    /** Retries 503 and 504, as the API asks of every caller. */
    private Answer untilCertain(HttpRequest.Builder request) {
        long deadline = System.nanoTime() + TestCluster.PATIENCE.toNanos();
        Answer answer = exchange(request);
        while (answer.status() >= 503 && System.nanoTime() - deadline < 0) {
            answer = exchange(request);
        }
        return answer;
    }

    private Answer exchange(HttpRequest.Builder request) {
        HttpResponse<String> response = http.sendAsync(request.build(), HttpResponse.BodyHandlers.ofString())
                .join();
        return new Answer(response.statusCode(), JSON.readTree(response.body()));
    }

    private Stream<String> tail(LocalProcess node, String path, String... headers) throws Exception {
        HttpRequest.Builder request = request(node, path).header("Accept", "text/event-stream");
        if (headers.length > 0) {
            request.headers(headers);
        }
        HttpResponse<Stream<String>> response = http.send(request.build(), HttpResponse.BodyHandlers.ofLines());
        assertThat(response.statusCode()).isEqualTo(200);
        return response.body();
    }

    private static Iterator<Long> eventPositions(Stream<String> lines) {
        return lines.filter(line -> line.startsWith("data: "))
                .map(line -> JSON.readTree(line.substring("data: ".length()))
                        .required("position")
                        .asLong())
                .iterator();
    }

    private static List<Long> positions(JsonNode events) {
        return events.valueStream().map(event -> event.get("position").asLong()).toList();
    }

    private static String appendAt(long position) {
        return "{\"expected_position\": %d, \"events\": [{\"id\": \"%s\", \"data\": 1}]}"
                .formatted(position, UUID.randomUUID());
    }

    private static HttpRequest.Builder request(LocalProcess node, String path) {
        return HttpRequest.newBuilder(URI.create(node.http() + path));
    }
}
