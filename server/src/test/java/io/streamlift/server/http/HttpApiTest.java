package io.streamlift.server.http;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.client.StreamliftClient;
import io.streamlift.gateway.Gateway;
import io.streamlift.gateway.access.Authenticator;
import io.streamlift.gateway.sharing.TailMemory;
import io.streamlift.protocol.Limits;
import io.streamlift.protocol.budget.HeapPlan;
import io.streamlift.protocol.client.Request;
import io.streamlift.protocol.client.Response;
import io.streamlift.server.metrics.NodeMetrics;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What the API answers with no cluster behind it: its client is closed, so a request that is sound gets 503. */
@Timeout(120)
class HttpApiTest {
    private final StreamliftClient client = StreamliftClient.connect("127.0.0.1:1");
    private final AtomicBoolean serving = new AtomicBoolean(true);
    private final CompletableFuture<Boolean> clientIsWanted = new CompletableFuture<>();
    private volatile CompletableFuture<StreamliftClient> clientIsReady = CompletableFuture.completedFuture(client);
    private final CompletableFuture<Boolean> grpcIsBusy = new CompletableFuture<>();
    private final CompletableFuture<Boolean> grpcMayGoOn = new CompletableFuture<>();
    private final HttpApi api = new HttpApi(
            new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
            Authenticator.open(),
            new Gateway(
                    Authenticator.open(),
                    () -> {
                        this.clientIsWanted.complete(true);
                        return this.clientIsReady.join();
                    },
                    serving::get),
            () -> NodeMetrics.none().with(Map.of("tails", 2L, "tails_total", 5L)),
            _ -> CompletableFuture.completedFuture(false),
            new TailMemory(32 << 20),
            HeapPlan.ofThisProcess(),
            (_, _) -> {
                this.grpcIsBusy.complete(true);
                this.grpcMayGoOn.join();
            });
    private final HttpClient http = HttpClient.newHttpClient();

    @BeforeEach
    void closeTheClient() {
        client.close();
    }

    @AfterEach
    void stop() {
        http.shutdownNow();
        api.close();
    }

    @Test
    void onlyWhatANodeWouldForwardIsServedAsForwarded() {
        String set = "/v1/tails/0_" + UUID.randomUUID();
        byte[] body = {'{', '}'};

        assertThat(api.answer(new Request.Forward(1, "PATCH", set, "", body)).join())
                .isInstanceOfSatisfying(
                        Response.Forwarded.class,
                        answer -> assertThat(answer.status()).isEqualTo(404));
        assertThat(List.of(
                        new Request.Forward(1, "POST", "/v1/tails", "", body),
                        new Request.Forward(1, "PATCH", set + " HTTP/1.1\r\n", "", body),
                        new Request.Forward(1, "PATCH", set, "a\r\nb", body)))
                .allSatisfy(bad -> assertThat(api.answer(bad).join()).isInstanceOf(Response.Failure.class));
    }

    @Test
    void isHealthyOnlyWhileTheNodeServes() throws Exception {
        assertThat(get("/healthz")).startsWith("200");

        serving.set(false);

        assertThat(get("/healthz")).startsWith("503");
        assertThat(get("/v1/streams/a")).startsWith("503").contains("starting");
        assertThat(get("/metrics")).startsWith("200").contains("streamlift_serving 0");
        assertThat(get("/")).startsWith("200 <!doctype html>");
    }

    @Test
    void aFailedProbeIsNoServerError() throws Exception {
        serving.set(false);
        for (String probe : List.of("/healthz", "/healthz?require=fit", "/readyz")) {
            assertThat(get(probe)).startsWith("503");
        }
        assertThat(get("/v1/streams/healthz")).startsWith("503");

        assertThat(get("/metrics")).contains("streamlift_http_server_errors_total 1.0\n");
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 20})
    void aHangUpIsSeenThoughRequestsArePipelinedBehindAChange(int behind) throws Exception {
        clientIsReady = new CompletableFuture<>();
        try (Socket socket =
                new Socket(api.address().getAddress(), api.address().getPort())) {
            String requests = "DELETE /v1/streams/a?expected_position=0 HTTP/1.1\r\nHost: localhost\r\n\r\n"
                    + "GET /v1/cluster HTTP/1.1\r\nHost: localhost\r\n\r\n".repeat(behind);
            socket.getOutputStream().write(requests.getBytes(StandardCharsets.US_ASCII));
            clientIsWanted.join();

            socket.shutdownOutput();

            // Less than the time after which an idle connection is closed.
            socket.setSoTimeout(40_000);
            assertThat(socket.getInputStream().read()).isEqualTo(-1);
        } finally {
            clientIsReady.complete(client);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"onto", "cap_bytes_per_second", "finish_in_seconds"})
    void nullDoesNotLiftALimitOfAWave(String field) throws Exception {
        assertThat(post("/v1/waves", "{\"prefix\": \"\", \"factor\": 1, \"" + field + "\": null}"))
                .startsWith("400");
    }

    @Test
    void theHealthCheckDoesNotWaitBehindOtherRequests() throws Exception {
        List<CompletableFuture<HttpResponse<String>>> stuck = new ArrayList<>();
        clientIsReady = new CompletableFuture<>();
        try {
            // More connections than there are threads, so that each thread has one.
            for (int i = 0; i < 8; i++) {
                URI uri = URI.create("http://127.0.0.1:" + api.address().getPort() + "/v1/streams/a");
                stuck.add(http.sendAsync(HttpRequest.newBuilder(uri).build(), HttpResponse.BodyHandlers.ofString()));
            }
            clientIsWanted.join();

            for (int i = 0; i < 8; i++) {
                assertThat(raw("GET /healthz", "Host: localhost")).startsWith("HTTP/1.1 200");
            }
            assertThat(stuck).noneMatch(CompletableFuture::isDone);
        } finally {
            clientIsReady.complete(client);
        }
        assertThat(stuck).allMatch(answer -> answer.join().statusCode() == 503);
    }

    @Test
    void theHealthCheckDoesNotWaitBehindGrpc() throws Exception {
        try (Socket grpc = new Socket(api.address().getAddress(), api.address().getPort())) {
            grpc.getOutputStream().write("PRI * HTTP/2.0".getBytes(StandardCharsets.US_ASCII));
            grpcIsBusy.join();

            // More connections than there are threads, so that each thread has one.
            for (int i = 0; i < 8; i++) {
                assertThat(raw("GET /healthz", "Host: localhost")).startsWith("HTTP/1.1 200");
            }
        } finally {
            grpcMayGoOn.complete(true);
        }
    }

    @Test
    void theClustersMetricsClaimNothingWhileTheRegistryIsSilent() throws Exception {
        assertThat(get("/metrics/cluster"))
                .startsWith("200")
                .contains("streamlift_cluster_registry_up 0")
                .doesNotContain("streams");
    }

    @Test
    void aPageOfAnotherSiteMayLinkToTheConsoleAndDoNothingElse() throws Exception {
        String own = "127.0.0.1:" + api.address().getPort();
        for (String headers : List.of(
                "Host: " + own + "\r\nOrigin: http://evil.example",
                "Host: " + own + "\r\nOrigin: http://127.0.0.1:1",
                "Host: " + own + "\r\nOrigin: null",
                "Host: " + own + "\r\nSec-Fetch-Site: cross-site",
                "Host: " + own + "\r\nSec-Fetch-Site: same-site",
                "Host: rebound.example\r\nOrigin: http://rebound.example",
                "Host: 0.0.0.0:7",
                "Host: [::ffff:7f00:1]:7",
                "Host: 127.0.0.1.rebound.example")) {
            assertThat(raw("POST /v1/waves/1/cancel", headers)).as(headers).contains("403", "cross_site");
            assertThat(raw("GET /v1/streams/a/events", headers)).as(headers).contains("403", "cross_site");
        }
        assertThat(raw("GET /", "Host: " + own + "\r\nSec-Fetch-Site: cross-site"))
                .startsWith("HTTP/1.1 200");
        for (String host : List.of(own, "localhost:7", "[::1]:7")) {
            assertThat(raw("POST /v1/waves/1/cancel", "Host: " + host + "\r\nOrigin: http://" + host))
                    .contains("the client is closed");
        }
    }

    @Test
    void inputThatWouldBeAlteredIsRefused() throws Exception {
        for (List<String> request : List.of(
                List.of("POST", "events", "{\"expected_position\":null,\"events\":[{\"data\":1}]}"),
                List.of("POST", "truncate", "{\"before\":2,\"expected_position\":null}"),
                List.of("PUT", "retention", "{\"max_count\":null}"),
                List.of("POST", "events", "{\"events\":[{\"type\":\"a\\ud83d\",\"data\":1}]}"),
                // The bytes C0 AF, which are an overlong slash.
                List.of("POST", "events", "{\"events\":[{\"type\":\"À¯\",\"data\":1}]}"))) {
            URI uri = URI.create("http://127.0.0.1:" + api.address().getPort() + "/v1/streams/a/" + request.get(1));
            var body = HttpRequest.BodyPublishers.ofString(request.get(2), StandardCharsets.ISO_8859_1);
            HttpRequest sent =
                    HttpRequest.newBuilder(uri).method(request.get(0), body).build();

            assertThat(http.send(sent, HttpResponse.BodyHandlers.discarding()).statusCode())
                    .as(request.get(2))
                    .isEqualTo(400);
        }
    }

    @Test
    void onlyTheConsolesOwnFilesAreServed() throws Exception {
        assertThat(get("/console/index.html")).startsWith("200");
        for (String file : List.of("..%2Fopenapi.yaml", "..%2Fconsole%2Findex.html", "absent.js", "")) {
            assertThat(get("/console/" + file)).as(file).startsWith("404");
        }
    }

    @Test
    void metricsTellCountersFromGauges() throws Exception {
        assertThat(get("/metrics"))
                .contains("# TYPE streamlift_tails gauge\nstreamlift_tails 2")
                .contains("# TYPE streamlift_tails_total counter\nstreamlift_tails_total 5");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "",
                "[]",
                "{\"events\": []}",
                "{\"events\": [{}]}",
                "{\"events\": [{\"data\": 1}]} x",
                "{\"events\": [{\"data\": 1, \"data_base64\": \"\"}]}",
                "{\"events\": [{\"data_base64\": \"?\"}]}",
                "{\"events\": [{\"data\": 1, \"id\": \"1-2-3-4-5\"}]}",
                "{\"events\": [{\"data\": 1}], \"events\": [{\"data\": 2}]}",
                "{\"expected_position\": 1, \"events\": [{\"data\": 1}], \"expected_position\": null}",
                "{\"events\": [{\"type\": \"a\", \"data\": {}, \"type\": \"b\"}]}",
                "{\"events\": [{\"data\": 1}], \"expected_position\": 9223372036854775807}",
                "{\"events\": [{\"data\": 1}], \"expected_position\": -1}",
                "{\"events\": [{\"data\": 1}], \"expected_position\": 1.5}",
                "{\"events\": [{\"data\": 1}], \"expected_postion\": 1}"
            })
    void aMalformedAppendIs400(String body) throws Exception {
        assertThat(post("/v1/streams/a/events", body)).startsWith("400 {\"error\":\"malformed\",\"message\":");
    }

    @Test
    void aConditionInAnAppendsQueryIsNotPassedOver() throws Exception {
        assertThat(post("/v1/streams/a/events?expected_position=0", "{\"events\": [{\"data\": 1}]}"))
                .startsWith("400")
                .contains("expected_position");
    }

    @Test
    void aConditionInADeletionsBodyIsNotPassedOver() throws Exception {
        assertThat(send("DELETE", "/v1/streams/a?for_good=true", "{\"expected_position\": 1}"))
                .startsWith("400")
                .contains("does not take a body", "expected_position");
    }

    /** Walks the table of routes, so it covers those that are added later. */
    @Test
    void noRouteIgnoresAnyInput() throws Exception {
        Map<String, String> bodies = new HashMap<>(Map.of(
                "/v1/streams/1/events",
                "\"events\": [{\"data\": 1}, {\"data\": 2}]",
                "/v1/streams/1/truncate",
                "\"before\": 1",
                "/v1/streams/1/erase",
                "\"positions\": [1]",
                "/v1/streams/1/retention",
                "\"max_count\": 1",
                "/v1/retention-defaults",
                "\"prefix\": \"a\"",
                "/v1/heads",
                "\"streams\": []",
                "/v1/tails",
                "\"add\": []",
                "/v1/nodes/1/maintenance",
                "\"seconds\": 1",
                "/v1/tails/1",
                "\"drop\": []",
                "/v1/waves",
                "\"prefix\": \"\", \"factor\": 1"));
        bodies.put("/v1/feed/groups/1/workers", "\"prefix\": \"a\"");
        bodies.put("/v1/feed/workers/1/ack", "\"through\": 1");
        bodies.put("/v1/batch", "\"appends\": [{\"stream\": \"a\", \"events\": [{\"data\": 1}]}]");
        for (Route route :
                new Routes(new Gateway(Authenticator.open(), () -> client, () -> true), NodeMetrics::none).table) {
            String method = route.method();
            String path = route.template().replaceAll("\\{\\w+}", "1");
            String fields = route.readsBody() ? requireNonNull(bodies.get(path)) : "";
            String body = "{" + fields + "}";
            String query = path.equals("/v1/streams") ? "?condition=lost&" : "?";
            // Only the status, since the answer with a set of tails has no end.
            HttpResponse<InputStream> plain = http.send(
                    request(path + query)
                            .method(method, HttpRequest.BodyPublishers.ofString(body))
                            .build(),
                    HttpResponse.BodyHandlers.ofInputStream());
            plain.body().close();
            assertThat(plain.statusCode()).as("%s %s", method, path).isNotEqualTo(400);

            List<String> answers = new ArrayList<>();
            answers.add(send(method, path + query + "unknown=1", body));
            answers.add(send(method, path + query, body + " {}"));
            answers.add(send(method, path + query, "{\"unknown\": 1" + (fields.isEmpty() ? "" : ", " + fields) + "}"));
            if (route.readsBody()) {
                answers.add(send(method, path, "{" + fields + ", " + fields + "}"));
            }
            for (String name : route.parameters()) {
                assertThat(send(method, path + "?" + name + "=1&" + name + "=2", body))
                        .contains("exactly one value");
            }
            if (!method.equals("GET")) {
                answers.add(send(request(path)
                        .method(method, HttpRequest.BodyPublishers.ofString(body))
                        .header("If-Match", "\"1\"")));
            }
            assertThat(answers).as("%s %s", method, path).allMatch(answer -> answer.startsWith("400"));
        }
        assertThat(send("DELETE", "/v1/streams/a?expected_position=", "")).startsWith("400");
        assertThat(raw("DELETE /v1/streams/a#?expected_position=1", "Host: localhost"))
                .startsWith("HTTP/1.1 400");
        assertThat(send(request("/v1/streams/a/events?limit=1").header("Accept", "text/event-stream")))
                .startsWith("400");
    }

    @Test
    void anOversizedWaveIsRefusedBeforeItIsSentAnywhere() throws Exception {
        assertThat(post("/v1/waves", "{\"factor\": 3, \"prefix\": \"" + "p".repeat(4_300_000) + "\"}"))
                .startsWith("400")
                .contains("at most 255 bytes in a prefix");
    }

    @Test
    void badNamesAndParametersAre400() throws Exception {
        for (String path : List.of(
                "a%0Ab",
                "%FF/events", "x".repeat(256), "a/events?limit=0", "a/events?from=x", "a/events?direction=up")) {
            assertThat(get("/v1/streams/" + path)).as(path).startsWith("400");
        }
        assertThat(post("/v1/waves", "{\"prefix\": \"\", \"factor\": 6}")).startsWith("400");
        assertThat(post("/v1/waves", "{\"factor\": 3}")).startsWith("400");
    }

    @Test
    void aDeletionThatTricklesInIsTimedFromItsFirstByte() throws Exception {
        try (Socket socket =
                new Socket(api.address().getAddress(), api.address().getPort())) {
            // The answer to the first request shows that the node is reading.
            socket.getOutputStream()
                    .write("GET /v1/none HTTP/1.1\r\nHost: localhost\r\n\r\n".getBytes(StandardCharsets.US_ASCII));
            assertThat(socket.getInputStream().read()).isEqualTo('H');
            socket.getOutputStream().write("DELETE /v1/str".getBytes(StandardCharsets.US_ASCII));
            Thread.sleep(2 * Limits.MAX_UNREAD_MILLIS);
            socket.getOutputStream()
                    .write("eams/a?expected_position=0 HTTP/1.1\r\nHost: localhost\r\nConnection: close\r\n\r\n"
                            .getBytes(StandardCharsets.US_ASCII));

            assertThat(new String(socket.getInputStream().readAllBytes(), StandardCharsets.US_ASCII))
                    .containsAnyOf("took over 2 s to arrive", "waited too long");
        }
    }

    @Test
    void soIsOneWhoseFirstBytesCameWithTheRequestBeforeIt() throws Exception {
        try (Socket socket =
                new Socket(api.address().getAddress(), api.address().getPort())) {
            socket.getOutputStream()
                    .write(
                            "GET /v1/none HTTP/1.1\r\nHost: localhost\r\n\r\nDELETE /v1/streams/a?expected_position=0 HTTP/1.1\r\n"
                                    .getBytes(StandardCharsets.US_ASCII));
            assertThat(socket.getInputStream().read()).isEqualTo('H');
            Thread.sleep(2 * Limits.MAX_UNREAD_MILLIS);
            socket.getOutputStream()
                    .write("Host: localhost\r\nConnection: close\r\n\r\n".getBytes(StandardCharsets.US_ASCII));

            assertThat(new String(socket.getInputStream().readAllBytes(), StandardCharsets.US_ASCII))
                    .containsAnyOf("took over 2 s to arrive", "waited too long");
        }
    }

    @Test
    void theReplicasOfAStreamAreNotWaitedForAsLongAsTheCluster() throws Exception {
        try (StreamliftClient unreachable = StreamliftClient.connect("127.0.0.1:1")) {
            clientIsReady = CompletableFuture.completedFuture(unreachable);
            assertThat(get("/healthz")).startsWith("200");
            long begunNanos = System.nanoTime();

            assertThat(get("/v1/streams/a/replicas")).startsWith("503");

            // The cluster's deadline, so that a busy machine cannot fail this.
            assertThat(Duration.ofNanos(System.nanoTime() - begunNanos)).isLessThan(Duration.ofSeconds(8));
        }
    }

    @Test
    void aSoundRequestGetsAsFarAsTheClient() throws Exception {
        assertThat(post("/v1/streams/a%2Fb/events", "{\"events\": [{\"data\": 1}]}"))
                .isEqualTo("503 {\"error\":\"refused\",\"message\":\"the client is closed\"}");
        assertThat(get("/v1/streams/a/b/events")).startsWith("404");
        assertThat(post("/v1/streams/a", "{}")).startsWith("405");
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aTailThatCannotOpenJustNowEndsInAWayThatAnEventSourceRetries(boolean nodeServes) throws Exception {
        serving.set(nodeServes);

        assertThat(raw("GET /v1/streams/a/events?from=3", "Accept: text/event-stream"))
                .startsWith("HTTP/1.1 200")
                .contains("content-type: text/event-stream")
                .containsPattern("\r\n\r\nretry: [12]\\d{3}\nevent: error\ndata: \\{\"error\":\"refused\".*}\n\n$");
    }

    @Test
    void onlyATailIsRefusedInThatWay() throws Exception {
        serving.set(false);

        for (String line : List.of("GET /healthz", "GET /v1/streams/events", "POST /v1/streams/a/events")) {
            assertThat(raw(line, "Accept: text/event-stream")).as(line).startsWith("HTTP/1.1 503");
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"/", "/healthz", "/metrics", "/nothing", "/v1/streams/a/events"})
    void noAnswerMayBeCached(String path) throws Exception {
        assertThat(raw("GET " + path, "Host: localhost")).contains("cache-control: no-store\r\n");
    }

    @Test
    void aBodyFromAFileMayHaveAByteOrderMarkAndALineEnd() throws Exception {
        Map<String, String> bodies = Map.of(
                "/v1/streams/a/events", "{\"events\": [{\"data\": 1}]}",
                "/v1/streams/a/truncate", "{\"before\": 1}",
                "/v1/waves", "{\"prefix\": \"\", \"factor\": 1}",
                "/v1/waves/1/pause", "{}",
                "/v1/waves/1/resume", "");
        for (var body : bodies.entrySet()) {
            assertThat(post(body.getKey(), "\uFEFF" + body.getValue() + "\r\n"))
                    .as(body.getKey())
                    .contains("the client is closed");
        }
    }

    @Test
    void whatIsTooLargeIs413AndLeavesNothingHeld() throws Exception {
        for (int bytes : new int[] {Limits.MAX_EVENT_BYTES, 20 << 20}) {
            assertThat(post("/v1/streams/a/events", "{\"events\": [{\"data\": \"" + "x".repeat(bytes) + "\"}]}"))
                    .startsWith("413 {\"error\":\"too_large\"");
        }
        assertThat(get("/metrics")).contains("streamlift_http_held_bytes 0");
    }

    @Test
    void pipelinedRequestsAreAnsweredInOrderUpToOneThatIsNotHttp() throws Exception {
        try (Socket socket =
                new Socket(api.address().getAddress(), api.address().getPort())) {
            String requests = List.of("/v1/cluster", "/healthz", "/v1/streams/%zz", "/nothing").stream()
                    .map(path -> "GET " + path + " HTTP/1.1\r\n\r\n")
                    .collect(Collectors.joining("", "", "nonsense\r\n\r\n"));
            socket.getOutputStream().write(requests.getBytes(StandardCharsets.US_ASCII));
            String answers = new String(socket.getInputStream().readAllBytes(), StandardCharsets.UTF_8);

            assertThat(Pattern.compile("HTTP/1.1 ([0-9]+)")
                            .matcher(answers)
                            .results()
                            .map(match -> match.group(1)))
                    .containsExactly("503", "200", "400", "404", "400");
        }
    }

    @Test
    void aConnectionEndsAfterEightPipelinedRequests() throws Exception {
        try (Socket socket =
                new Socket(api.address().getAddress(), api.address().getPort())) {
            String requests = "GET /v1/cluster HTTP/1.1\r\n\r\n".repeat(20) + "GET / HTTP/1.0\r\n\r\n";
            socket.getOutputStream().write(requests.getBytes(StandardCharsets.US_ASCII));
            String answers = new String(socket.getInputStream().readAllBytes(), StandardCharsets.UTF_8);

            assertThat(Pattern.compile("HTTP/1.1 ").matcher(answers).results()).hasSize(8);
            assertThat(answers).containsOnlyOnce("connection: close");
        }
    }

    @Test
    void aRequestHasAHundredHeadersAtMost() throws Exception {
        assertThat(raw("GET /healthz", "a: b\r\n".repeat(98) + "Host: localhost"))
                .startsWith("HTTP/1.1 200");
        assertThat(raw("GET /healthz", "a: b\r\n".repeat(99) + "Host: localhost"))
                .startsWith("HTTP/1.1 400");
    }

    /** The JDK's client would not send some of these headers. */
    private String raw(String line, String headers) throws Exception {
        try (Socket socket =
                new Socket(api.address().getAddress(), api.address().getPort())) {
            String request = line + " HTTP/1.1\r\nConnection: close\r\n" + headers + "\r\n\r\n";
            socket.setSoTimeout(30_000);
            socket.getOutputStream().write(request.getBytes(StandardCharsets.US_ASCII));
            return new String(socket.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
        }
    }

    private String get(String path) throws Exception {
        return send(request(path));
    }

    private String post(String path, String body) throws Exception {
        return send("POST", path, body);
    }

    private String send(String method, String path, String body) throws Exception {
        return send(request(path).method(method, HttpRequest.BodyPublishers.ofString(body)));
    }

    private HttpRequest.Builder request(String path) {
        return HttpRequest.newBuilder(
                URI.create("http://127.0.0.1:" + api.address().getPort() + path));
    }

    private String send(HttpRequest.Builder request) throws Exception {
        HttpResponse<String> response = http.send(request.build(), HttpResponse.BodyHandlers.ofString());
        return response.statusCode() + " " + response.body();
    }
}
