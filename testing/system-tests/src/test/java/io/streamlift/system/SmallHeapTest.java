package io.streamlift.system;

import static io.streamlift.system.RawCaller.frame;
import static io.streamlift.system.RawCaller.join;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.client.AppendResult;
import io.streamlift.client.ClientOptions;
import io.streamlift.client.Credentials;
import io.streamlift.client.Events;
import io.streamlift.client.StreamliftClient;
import io.streamlift.local.LocalProcess;
import io.streamlift.local.Probe;
import io.streamlift.protocol.access.Grant;
import io.streamlift.protocol.access.Right;
import io.streamlift.protocol.client.ClientCodec;
import io.streamlift.protocol.client.Request;
import io.streamlift.protocol.stream.StreamName;
import io.streamlift.protocol.wire.Frames;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.net.ConnectException;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.net.URI;
import java.util.DoubleSummaryStatistics;
import java.util.List;
import java.util.UUID;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.Nested;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;

/**
 * Hostile callers push at each limit of docs/reference/limits.md, on a node with a heap of 256 MiB. Each test is one attack. While
 * the attacker still holds all that it can, a well-behaved caller must be served at every port, on new connections and
 * on the tails that it had open before. All callers share one address.
 */
class SmallHeapTest {
    private static final int HEAP_MIB = 256;
    private static final int PATIENCE_MILLIS = (int) TestCluster.PATIENCE.toMillis();
    private static final String GOSSIP = "gossip.Gossip/Read";

    /** Somewhat more than that heap's limits of 1,024 and 4,096. */
    private static final int HTTP_CONNECTIONS = 1_100;

    private static final int NATIVE_CONNECTIONS = 4_200;

    @Nested
    class Secured extends Attacks {
        Secured() throws Exception {
            super(true);
        }
    }

    @Nested
    class Unsecured extends Attacks {
        Unsecured() throws Exception {
            super(false);
        }

        @Test
        void manyLimitsAtOnce() throws Exception {
            byte[] large = Frames.wrap(new byte[4 << 20]);
            byte[] small = Frames.wrap(new byte[16_000]);
            String body = "Content-Length: 4194304\r\n\r\n" + " ".repeat(4_000_000);
            byte[] part = join(RawCaller.messagePrefix(4 << 10), new byte[4_000]);
            byte[] calls = calls(60, id -> join(insider.call(id, GOSSIP), frame(RawCaller.DATA, 0, id, part)));
            String tails = IntStream.range(0, 10_000)
                    .mapToObj(n -> "{\"stream\": \"followed-" + n + "\"}")
                    .collect(Collectors.joining(",", "{\"add\": [", "]}"));
            String set = "Content-Length: " + tails.length() + "\r\n\r\n" + tails;
            withstands(() -> {
                repeat(9, () -> readInBackground(insider.http("POST /v1/tails", set)));
                awaitGauge("http_tails", 40_000);
                repeat(3_500, () -> insider.greet().getOutputStream().write(small, 0, small.length - 1));
                repeat(20, () -> insider.greet().getOutputStream().write(large, 0, large.length - 1));
                repeat(10, () -> insider.http("POST /v1/streams/s/events", body));
                repeat(150, () -> insider.grpc(calls));
            });
        }

        /** Left out where each connection would cost a TLS handshake. */
        @Test
        void idleNativeClients() throws Exception {
            withstands(() -> {
                repeat(NATIVE_CONNECTIONS, insider::greet);
                awaitGauge("connections", 4_000);
            });
        }
    }

    interface Attack {
        void run() throws IOException, InterruptedException;
    }

    private interface Step {
        void run() throws IOException;
    }

    @TestInstance(TestInstance.Lifecycle.PER_CLASS)
    abstract static class Attacks {
        private final TestCluster cluster;
        private final LocalProcess node;
        private final Credentials credentials;
        private final Probe probe;
        private final Load writers;
        private final RawCaller customer;

        /** Has no token. */
        private final RawCaller stranger;

        /** Has a token of its own. */
        final RawCaller insider;

        Attacks(boolean secured) throws Exception {
            cluster = new TestCluster("small-heap-" + (secured ? "secured" : "unsecured"), 1, secured, HEAP_MIB);
            node = cluster.local.process("node-1");
            credentials = newToken();
            probe = Probe.with(credentials);
            customer = new RawCaller(node, credentials.tls(), credentials.token());
            insider = new RawCaller(node, credentials.tls(), newToken().token());
            stranger = new RawCaller(node, credentials.tls(), "");
            writers = new Load(cluster, List.of("steady"));
            for (int i = 0; i < 8; i++) {
                cluster.blocking.append("heavy", List.of(Events.binary("", new byte[1_000_000])));
            }
        }

        @AfterAll
        void noAppendFailedAndTheNodeLives() throws InterruptedException {
            try (cluster;
                    writers) {
                writers.stopAndVerify();
                assertThat(node.isServing()).isTrue();
            }
        }

        @Test
        void connectionsThatNeverFinishAHandshakeOrAGreeting() throws Exception {
            LocalProcess member = cluster.local.registry().getFirst();
            byte[] start = cluster.local.isSecured() ? new byte[] {22, 3, 1, 1} : new byte[] {0};
            withstands(() -> {
                repeat(
                        HTTP_CONNECTIONS,
                        () -> stranger.tcp(node.grpc()).getOutputStream().write(start));
                repeat(
                        NATIVE_CONNECTIONS,
                        () -> stranger.tcp(node.address()).getOutputStream().write(start));
                Socket first = stranger.tcp(URI.create(member.http()).getAuthority());
                repeat(300, () -> stranger.tcp(URI.create(member.http()).getAuthority()));
                assertThat(first.getInputStream().read()).isEqualTo(-1);
                TestCluster.eventually("the member answers its health check", member::isServing);
            });
        }

        @Test
        void headersThatNeverEnd() throws Exception {
            String headers = ("a: " + "b".repeat(70) + "\r\n").repeat(95);
            withstands(() -> {
                repeat(HTTP_CONNECTIONS, () -> stranger.http("GET /healthz", headers));
                awaitGauge("http_connections", 1_000);
            });
        }

        @Test
        void largeHeadersThatWaitBehindATail() throws Exception {
            String waiting =
                    "GET /" + "a".repeat(4_000) + " HTTP/1.1\r\n" + ("a: " + "b".repeat(70) + "\r\n").repeat(95);
            String rest = "Accept: text/event-stream\r\n\r\n" + (waiting + "\r\n").repeat(7);
            withstands(() -> {
                repeat(300, () -> insider.http("GET /v1/streams/quiet/events", rest));
                awaitGauge("http_held_bytes", 16 << 20);
            });
        }

        @Test
        void idleConnectionsOfAKnownCaller() throws Exception {
            withstands(() -> {
                repeat(
                        HTTP_CONNECTIONS,
                        () -> insider.http("GET /healthz", "\r\n")
                                .getInputStream()
                                .read());
                awaitGauge("http_connections", 1_000);
            });
        }

        @Test
        void appendsThatNeverEnd() throws Exception {
            String unfinished = "Content-Length: 8388608\r\n\r\n" + " ".repeat(8_000_000);
            withstands(() -> {
                repeat(40, () -> insider.http("POST /v1/streams/s/events", unfinished));
                repeat(100, () -> insider.http("POST /v1/streams/s/events", unfinished.substring(0, 100_000)));
                awaitGauge("http_held_bytes", 16 << 20);
            });
        }

        @Test
        void httpAnswersAndTailsThatAreNeverRead() throws Exception {
            withstands(() -> {
                for (String type : List.of("application/json", "text/event-stream")) {
                    repeat(
                            100,
                            () -> insider.http("GET /v1/streams/heavy/events", "Accept: " + type + "\r\n\r\n")
                                    .getInputStream()
                                    .read());
                }
                awaitGauge("http_held_bytes", 16 << 20);
            });
        }

        @Test
        void idleGossipCalls() throws Exception {
            byte[] calls = calls(6_000, id -> stranger.call(id, GOSSIP));
            withstands(() -> {
                repeat(4, () -> stranger.grpc(calls));
                awaitGauge("grpc_calls", 4_000);
            });
        }

        @Test
        void gossipMessagesThatNeverEnd() throws Exception {
            // The largest that gossip takes. Together they are still more than the memory for gRPC.
            byte[] part = join(RawCaller.messagePrefix(4 << 10), new byte[4_000]);
            byte[] calls = calls(60, id -> join(stranger.call(id, GOSSIP), frame(RawCaller.DATA, 0, id, part)));
            withstands(() -> {
                repeat(150, () -> stranger.grpc(calls));
                awaitGauge("grpc_held_bytes", 16 << 20);
            });
        }

        /** Subscribers of the same stream and the same caller that do read must get all of it. */
        @Test
        void grpcSubscriptionsOfOneStreamThatAreNeverRead() throws Exception {
            byte[] calls = calls(100, id -> insider.read(id, "heavy", true));
            double evicted = gauge("grpc_evictions_total");
            withstands(() -> {
                repeat(4, () -> insider.grpc(calls));
                TestCluster.eventually(
                        "all have arrived", () -> gauge("grpc_evictions_total") - evicted + gauge("grpc_calls") > 400);
                awaitGauge("grpc_held_bytes", 1_000_000);
                awaitGrpcData(insider.grpc(insider.read(1, "heavy", true)), data -> data.length() >= 8_000_000);
            });
        }

        @Test
        void grpcSubscriptionsOfManyStreamsThatAreNeverRead() throws Exception {
            List<String> streams = TestCluster.names("heavy-", 48);
            for (String stream : streams) {
                cluster.blocking.append(stream, List.of(Events.binary("", new byte[1_000_000])));
            }
            // On one connection, since a socket's buffers take several of these events.
            byte[] calls = calls(streams.size(), id -> insider.read(id, streams.get(id / 2), true));
            withstands(() -> {
                double evicted = gauge("grpc_evictions_total");
                insider.grpc(calls);
                awaitGauge("grpc_held_bytes", 16 << 20);
                // The only other call is the customer's, which is checked afterwards, so this is a stalled one.
                awaitGauge("grpc_evictions_total", (long) evicted + 1);
            });
        }

        @Test
        void nativeFramesThatNeverEnd() throws Exception {
            byte[] frame = Frames.wrap(new byte[8 << 20]);
            withstands(() -> {
                repeat(40, () -> insider.greet().getOutputStream().write(frame, 0, frame.length - 1));
                repeat(300, () -> insider.greet().getOutputStream().write(frame, 0, Frames.HEADER_BYTES));
                awaitGauge("client_buffer_bytes", 32 << 20);
            });
        }

        @Test
        void nativeAnswersThatAreNeverRead() throws Exception {
            byte[] reads = Frames.wrap(ClientCodec.encodeRequests(IntStream.rangeClosed(1, 20)
                    .<Request>mapToObj(id -> new Request.Read(id, StreamName.of("heavy"), 0, false, 0, 1, false))
                    .toList()));
            withstands(() -> repeat(100, () -> insider.greet().getOutputStream().write(reads)));
        }

        /** Opens the customer's tails, runs the attack, and serves the customer before the attackers let go. */
        void withstands(Attack attack) throws Exception {
            String stream = "customer-" + UUID.randomUUID();
            String path = "/v1/streams/" + stream + "/events";
            cluster.appendToEach(List.of(stream));
            try (customer;
                    stranger;
                    insider) {
                Socket httpTail = customer.http("GET " + path, "Accept: text/event-stream\r\n\r\n");
                Socket grpcTail = customer.grpc(customer.read(1, stream, true));
                awaitText(httpTail, "id: 0");
                awaitGrpcData(grpcTail, data -> data.indexOf("test") >= 0);

                attack.run();

                String body = "{\"events\": [{\"data\": \"" + "x".repeat(100_000) + " over HTTP\"}]}";
                assertServed("POST " + path, "Content-Length: " + body.length() + "\r\n\r\n" + body);
                assertServed("GET " + path, "\r\n");
                awaitText(customer.grpc(customer.read(1, stream, false)), "test");
                ClientOptions options = ClientOptions.of(node.address()).withCredentials(credentials);
                try (StreamliftClient client = StreamliftClient.connect(options.withDeadline(TestCluster.PATIENCE))) {
                    assertThat(client.blocking().append(stream, List.of(Events.binary("native", new byte[500_000]))))
                            .isInstanceOf(AppendResult.Appended.class);
                    assertThat(client.blocking().read(stream, 0, 100)).hasSizeGreaterThanOrEqualTo(3);
                }
                awaitText(httpTail, "native");
                awaitGrpcData(grpcTail, data -> data.indexOf("native") >= 0 && data.length() >= 600_000);
                writers.awaitProgress();
            }
            TestCluster.eventually(
                    "everything is given back",
                    () -> gauge("http_held_bytes")
                                            + gauge("grpc_held_bytes")
                                            + gauge("grpc_calls")
                                            + gauge("client_buffer_bytes")
                                    == 0
                            && gauge("http_connections") + gauge("connections") < 20);
        }

        /** A slow machine can miss the API's deadline, which is retried. A refusal for lack of room is not. */
        private void assertServed(String line, String rest) throws InterruptedException {
            TestCluster.eventually(line + " is served", () -> {
                try {
                    Socket socket = customer.http(line, "Connection: close\r\n" + rest);
                    String answer = new String(socket.getInputStream().readAllBytes(), ISO_8859_1);
                    assertThat(answer).startsWith("HTTP/1.1 ").doesNotContain("room for");
                    return answer.startsWith("HTTP/1.1 200");
                } catch (IOException e) {
                    throw new UncheckedIOException(e);
                }
            });
        }

        /** Shows that the attack has got as far as the limit. */
        void awaitGauge(String name, long least) throws InterruptedException {
            DoubleSummaryStatistics seen = new DoubleSummaryStatistics();
            try {
                TestCluster.eventually(name + " reaches " + least, () -> {
                    seen.accept(gauge(name));
                    return seen.getMax() >= least;
                });
            } catch (AssertionError e) {
                throw new AssertionError(name + " was " + seen, e);
            }
        }

        private double gauge(String name) {
            String metrics = probe.get(node.http() + "/metrics", PATIENCE_MILLIS)
                    .orElseThrow(() -> new AssertionError("the node does not answer"))
                    .text();
            return Double.parseDouble(metrics.replaceFirst("(?s).*\\nstreamlift_" + name + " (\\S+).*", "$1"));
        }

        private Credentials newToken() {
            List<Grant> grants = List.of(new Grant(Right.READ, ""), new Grant(Right.APPEND, ""));
            String token =
                    cluster.client.admin().createToken("test", grants).join().text();
            return cluster.local.isSecured()
                    ? Credentials.ofToken(cluster.local.dir().resolve("certs/ca.pem"), token)
                    : Credentials.NONE;
        }
    }

    /** An attacker that is cut off goes on with its next connection. */
    private static void repeat(int times, Step step) {
        for (int i = 0; i < times; i++) {
            try {
                step.run();
            } catch (IOException cutOff) {
                assertThat(cutOff).isNotInstanceOfAny(ConnectException.class, SocketTimeoutException.class);
            }
        }
    }

    private static void readInBackground(Socket socket) throws IOException {
        awaitText(socket, "event: ");
        Thread.ofVirtual().start(() -> {
            try {
                socket.getInputStream().transferTo(OutputStream.nullOutputStream());
            } catch (IOException closed) {
                // The attack is over.
            }
        });
    }

    private static byte[] calls(int count, IntFunction<byte[]> onStream) {
        return join(IntStream.range(0, count)
                .mapToObj(i -> onStream.apply(2 * i + 1))
                .toArray(byte[][]::new));
    }

    /** Reads whole frames until their data is enough. A reset leaves the connection open, so it is looked for. */
    private static void awaitGrpcData(Socket socket, Predicate<StringBuilder> enough) throws IOException {
        DataInputStream in = new DataInputStream(socket.getInputStream());
        StringBuilder data = new StringBuilder();
        while (!enough.test(data)) {
            int lengthAndType = in.readInt();
            in.skipNBytes(1 + Integer.BYTES);
            byte[] payload = in.readNBytes(lengthAndType >>> Byte.SIZE);
            int type = lengthAndType & 0xff;
            assertThat(type)
                    .as("a frame of the subscription that is being read")
                    .isNotEqualTo(RawCaller.RESET);
            if (type == RawCaller.DATA) {
                data.append(new String(payload, ISO_8859_1));
            }
        }
    }

    private static void awaitText(Socket socket, String text) throws IOException {
        StringBuilder seen = new StringBuilder();
        byte[] buffer = new byte[64 << 10];
        while (seen.indexOf(text) < 0) {
            int count = socket.getInputStream().read(buffer);
            assertThat(count).as("bytes read while waiting for '%s'", text).isPositive();
            seen.append(new String(buffer, 0, count, ISO_8859_1));
        }
    }
}
