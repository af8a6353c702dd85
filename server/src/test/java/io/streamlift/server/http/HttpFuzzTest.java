package io.streamlift.server.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.code_intelligence.jazzer.junit.FuzzTest;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.http.HttpServerExpectContinueHandler;
import io.streamlift.client.StreamliftClient;
import io.streamlift.gateway.Gateway;
import io.streamlift.gateway.access.Authenticator;
import io.streamlift.gateway.sharing.TailMemory;
import io.streamlift.protocol.access.Token;
import io.streamlift.protocol.budget.Budget;
import io.streamlift.protocol.budget.HeapPlan;
import io.streamlift.protocol.stream.Event;
import io.streamlift.protocol.stream.StoredEvent;
import io.streamlift.server.metrics.NodeMetrics;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.UUID;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.provider.MethodSource;

/** Nothing that a caller sends over HTTP meets a bug. The client is closed, so a request that is sound gets 503. */
class HttpFuzzTest {
    /** With its line end, since an error may quote the request. */
    private static final String BUG = "HTTP/1.1 500 Internal Server Error\r\n";

    private static final StreamliftClient CLIENT = closedClient();
    private static final List<String> WITH_BODIES = List.of(
            "POST /v1/streams/a/events",
            "POST /v1/streams/a/truncate",
            "POST /v1/streams/a/erase",
            "PUT /v1/streams/a/retention",
            "POST /v1/waves");
    private static final List<String> BODIES = List.of("""
            {"expected_position":0,"events":[{"id":"00000000-0000-0000-0000-000000000001","type":"t",\
            "metadata":{"a":[1.5e3,"\\u00e9"]},"data":null},{"metadata_base64":"AA==","data_base64":"AAE="}]}""", """
            {"before":3,"expected_position":4}""", """
            {"positions":[3,0]}""", """
            {"max_age_seconds":60,"max_count":9}""", """
            {"prefix":"a","factor":3,"onto":["n1"],"cap_bytes_per_second":9}""");

    static List<byte[]> requests() {
        List<byte[]> requests = new ArrayList<>();
        for (int i = 0; i < BODIES.size(); i++) {
            requests.add(request(WITH_BODIES.get(i), BODIES.get(i).getBytes(UTF_8)));
        }
        Stream.of(
                        "GET /v1/streams/a%2Fb/events?from=1&limit=2&direction=backward",
                        "GET /v1/streams/a/events?from=0 HTTP/1.1\r\nAccept: text/event-stream\r\nLast-Event-ID: 4\r\nX:",
                        "DELETE /v1/streams/a?for_good=true&expected_position=1",
                        "GET /v1/streams/a/replicas",
                        "GET /v1/streams?condition=lost&after=a&limit=1",
                        "POST /v1/waves/1/pause HTTP/1.1\r\nOrigin: http://localhost\r\nExpect: 100-continue\r\nX:",
                        "GET /v1/cluster/activity?seconds=5",
                        "HEAD /console/index.html")
                .forEach(line -> requests.add(request(line, new byte[0])));
        return requests;
    }

    static List<byte[]> bodies() {
        return BODIES.stream().map(body -> body.getBytes(UTF_8)).toList();
    }

    static List<byte[]> authorizations() {
        String token = "slt_12_" + "0f".repeat(24);
        return List.of(
                ("Bearer " + token).getBytes(UTF_8),
                ("Basic " + Base64.getEncoder().encodeToString(("user:" + token).getBytes(UTF_8))).getBytes(UTF_8));
    }

    @MethodSource("requests")
    @FuzzTest
    void anyBytesOnAConnection(byte[] bytes) {
        assertThat(answerTo(bytes, () -> CLIENT)).doesNotContain(BUG);
    }

    @MethodSource("bodies")
    @FuzzTest
    void anyBodyOnAnyRoute(byte[] body) {
        for (String route : WITH_BODIES) {
            assertThat(answerTo(request(route, body), () -> CLIENT)).containsPattern("^HTTP/1.1 (400|413|503)");
        }
    }

    /** A native client can call any bytes JSON. They must stay one field of one event, on one line. */
    @MethodSource("bodies")
    @FuzzTest
    void anyContentStaysInsideItsEvent(byte[] content) {
        Event event = new Event(new UUID(0, 0), "", new byte[0], content, true);
        byte[] json = Json.object(out -> EventJson.write(new StoredEvent(0, 0, event), out));

        List<String> fields = Json.parse(json, in -> {
            List<String> names = new ArrayList<>();
            for (String name = in.nextField(); name != null; name = in.nextField()) {
                names.add(name);
                if (name.equals("data_base64")) {
                    assertThat(in.base64()).isEqualTo(content);
                }
                in.parser().skipChildren();
            }
            return names;
        });
        assertThat(String.join(" ", fields)).matches("position id type time (data|data_base64|data_base64 data)");
        assertThat(json).doesNotContain('\n', '\r');
    }

    @MethodSource("authorizations")
    @FuzzTest
    void anyAuthorization(byte[] header) {
        Token.parse(Authenticator.tokenIn(new String(header, ISO_8859_1)))
                .ifPresent(token ->
                        assertThat(Token.parse(token.text()).map(Token::text)).contains(token.text()));
    }

    @Test
    void soundRequestsGetAsFarAsTheClientAndABugWouldShow() {
        for (byte[] sound : requests().subList(0, BODIES.size())) {
            assertThat(answerTo(sound, () -> CLIENT)).contains("the client is closed");
            assertThat(answerTo(sound, () -> List.<StreamliftClient>of().getFirst()))
                    .startsWith(BUG);
        }
    }

    private static String answerTo(byte[] bytes, Supplier<StreamliftClient> client) {
        EmbeddedChannel channel = new EmbeddedChannel(HttpPort.newCodec(), new HttpServerExpectContinueHandler());
        Routes routes = new Routes(new Gateway(Authenticator.open(), client, () -> true), NodeMetrics::none);
        channel.pipeline()
                .addLast(new HttpConnection(
                        channel,
                        new Budget(1).open(() -> {}),
                        channel.eventLoop(),
                        new SiteCheck(true, "localhost"),
                        routes,
                        new Traffic(new TailMemory(32 << 20), HeapPlan.ofThisProcess())));
        channel.writeInbound(Unpooled.wrappedBuffer(bytes));
        channel.runPendingTasks();
        StringBuilder answer = new StringBuilder();
        for (ByteBuf part; (part = channel.readOutbound()) != null; part.release()) {
            answer.append(part.toString(ISO_8859_1));
        }
        channel.finishAndReleaseAll();
        return answer.toString();
    }

    private static byte[] request(String line, byte[] body) {
        String head = line + " HTTP/1.1\r\nHost: localhost\r\nContent-Type: application/json\r\nContent-Length: "
                + body.length;
        return (head + "\r\n\r\n" + new String(body, ISO_8859_1)).getBytes(ISO_8859_1);
    }

    private static StreamliftClient closedClient() {
        StreamliftClient client = StreamliftClient.connect("127.0.0.1:1");
        client.close();
        return client;
    }
}
