package io.streamlift.system;

import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.client.AppendResult;
import io.streamlift.client.Credentials;
import io.streamlift.client.Events;
import io.streamlift.local.LocalProcess;
import io.streamlift.local.Ports;
import io.streamlift.local.Probe;
import io.streamlift.protocol.Limits;
import io.streamlift.protocol.client.ClientCodec;
import io.streamlift.protocol.client.Request;
import io.streamlift.protocol.client.Response;
import io.streamlift.protocol.net.Addresses;
import io.streamlift.protocol.stream.StreamName;
import io.streamlift.protocol.wire.Frames;
import io.streamlift.protocol.wire.Hello;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.Socket;
import java.net.URI;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Each kind of bad input gets a clear error, while other clients write on unharmed. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class BadInputTest {
    private final TestCluster cluster;
    private final LocalProcess node;
    private final Load bystanders;

    BadInputTest() throws IOException, InterruptedException {
        cluster = new TestCluster("bad-input", 1);
        node = cluster.local.process("node-1");
        bystanders = new Load(cluster, TestCluster.names("bystander/", 4));
    }

    @AfterAll
    void nobodyElseWasHarmed() throws InterruptedException {
        try (cluster;
                bystanders) {
            bystanders.awaitProgress();
            bystanders.stopAndVerify();
            assertThat(node.isServing()).isTrue();
        }
    }

    @Test
    void anotherProtocolOrAnotherClustersClientIsTurnedAway() throws IOException {
        try (Socket socket = connect()) {
            socket.getOutputStream().write("GET / HTTP/1.1\r\n\r\n".getBytes(StandardCharsets.US_ASCII));
            assertThat(Hello.Reply.decode(readFrame(socket)).refusal()).contains("native port");
        }
        try (Socket socket = connect()) {
            socket.getOutputStream()
                    .write(Frames.wrap(Hello.client(UUID.randomUUID(), 0).encode()));
            assertThat(Hello.Reply.decode(readFrame(socket)).refusal()).contains("this is cluster");
        }
    }

    @Test
    void aMalformedOrOversizedFrameIsExplainedAndEndsItsConnection() throws IOException {
        byte[] oversized =
                ByteBuffer.allocate(8).putInt(Limits.MAX_FRAME_BYTES + 1).array();
        byte[] pings = new byte[Limits.MAX_FRAME_BYTES];
        byte[] ping = ClientCodec.encodeRequests(List.of(new Request.Ping(1)));
        IntStream.range(0, pings.length).forEach(i -> pings[i] = ping[i % ping.length]);
        Map<String, byte[]> frames = Map.of(
                "the limit is",
                oversized,
                "unknown kind",
                Frames.wrap(new byte[] {99, 1}),
                "checksum",
                new byte[] {0, 0, 0, 1, 0, 0, 0, 0, 7},
                "messages",
                Frames.wrap(pings));
        for (var frame : frames.entrySet()) {
            try (Socket socket = greet()) {
                socket.getOutputStream().write(frame.getValue());
                assertThat(readFailure(socket).message()).contains(frame.getKey());
                assertThat(socket.getInputStream().read()).isEqualTo(-1);
            }
        }
    }

    @Test
    void aBadNameOrAnEventOverOneMibFailsThatRequestAlone() throws IOException {
        assertThat(cluster.blocking.append("", TestCluster.oneEvent())).isInstanceOf(AppendResult.Invalid.class);
        assertThat(cluster.blocking.append("big", List.of(Events.binary("", new byte[Limits.MAX_EVENT_BYTES + 1]))))
                .isInstanceOfSatisfying(
                        AppendResult.Invalid.class,
                        invalid -> assertThat(invalid.tooLarge()).isTrue());
        assertThat(cluster.blocking.append("big", 0, List.of(Events.binary("", new byte[Limits.MAX_EVENT_BYTES]))))
                .isEqualTo(new AppendResult.Appended(0, 1));
        try (Socket socket = greet()) {
            byte[] payload = ClientCodec.encodeRequests(List.of(new Request.Inspect(5, StreamName.of("x"))));
            payload[payload.length - 1] = (byte) 0xff;
            socket.getOutputStream().write(Frames.wrap(payload));
            assertThat(readFailure(socket).id()).isEqualTo(5);
            socket.getOutputStream().write(Frames.wrap(ClientCodec.encodeRequests(List.of(new Request.Ping(6)))));
            assertThat(ClientCodec.decodeResponses(readFrame(socket)).getFirst())
                    .isInstanceOf(Response.Pong.class);
        }
    }

    @Test
    void aClientThatAsksForMoreThanTheHeapAndReadsNothingHarmsOnlyItself() throws Exception {
        cluster.blocking.append("greedy", List.of(Events.binary("", new byte[Limits.MAX_EVENT_BYTES])));
        List<Request> reads = IntStream.range(1, 2000)
                .<Request>mapToObj(id -> new Request.Read(id, StreamName.of("greedy"), 0, false, 0, 1, false))
                .toList();
        try (Socket socket = greet()) {
            socket.getOutputStream().write(Frames.wrap(ClientCodec.encodeRequests(reads)));
            bystanders.awaitProgress();
            assertThat(cluster.readAll("greedy")).hasSize(1);
        }
    }

    @ParameterizedTest
    @CsvSource({"application/json, 100", "application/json, 1000000", "text/event-stream, 1000000"})
    void httpReadersThatAskForMoreThanTheHeapAndReadNothingHarmOnlyThemselves(String accepted, int eventBytes)
            throws Exception {
        String stream = "long-" + UUID.randomUUID();
        int eventsInAnAppend = 1_000_000 / eventBytes;
        for (int i = 0; i < 8; i++) {
            cluster.blocking.append(
                    stream,
                    Stream.generate(() -> Events.binary("", new byte[eventBytes]))
                            .limit(eventsInAnAppend)
                            .toList());
        }
        String query = accepted.equals("application/json") ? "?limit=10000" : "";
        byte[] request = ("GET /v1/streams/" + stream + "/events" + query + " HTTP/1.1\r\nAccept: " + accepted
                        + "\r\n\r\n")
                .getBytes(StandardCharsets.US_ASCII);
        List<Socket> readers = new ArrayList<>();
        try {
            while (readers.size() < 900) {
                Socket reader = new Socket();
                readers.add(reader);
                reader.setReceiveBufferSize(4 << 10);
                reader.setSoTimeout((int) TestCluster.PATIENCE.toMillis());
                reader.connect(Addresses.resolve(URI.create(node.http()).getAuthority()));
            }
            for (Socket reader : readers) {
                reader.getOutputStream().write(request);
            }
            for (Socket reader : readers) {
                assertThat(new String(reader.getInputStream().readNBytes(12), StandardCharsets.US_ASCII))
                        .isIn("HTTP/1.1 200", "HTTP/1.1 503");
            }
            TestCluster.eventually("most tails are cut off", () -> httpTails() < readers.size() / 2.0);
            bystanders.awaitProgress();
            assertThat(cluster.readAll(stream)).hasSize(8 * eventsInAnAppend);
        } finally {
            for (Socket reader : readers) {
                reader.close();
            }
        }
    }

    @Test
    void anImpossibleFactorIsRefused() {
        for (int factor : new int[] {-1, 0, 2, 6}) {
            Cli.run("wave start --all --factor " + factor + " --connect " + node.address())
                    .failedSaying("factor");
        }
        assertThat(cluster.client.admin().waves().join()).isEmpty();
    }

    @Test
    void aDataDirectoryThatIsInUseIsRefused() throws IOException {
        runNodeOn(node.dataDir()).failedSaying("in use");
    }

    @Test
    void aDataDirectoryOfAnotherClusterIsRefusedAndLeftAsItWas() throws Exception {
        try (TestCluster other = new TestCluster("other-cluster", 1)) {
            LocalProcess stranger = other.local.process("node-1");
            other.appendToEach(List.of("theirs"));
            stranger.stop();
            runNodeOn(stranger.dataDir()).failedSaying("cluster");
            stranger.start();
            assertThat(other.readAll("theirs")).hasSize(1);
        }
    }

    private double httpTails() {
        String metrics = Probe.with(Credentials.NONE)
                .get(node.http() + "/metrics", (int) TestCluster.PATIENCE.toMillis())
                .orElseThrow()
                .text();
        return Double.parseDouble(metrics.replaceFirst("(?s).*\\nstreamlift_http_tails (\\S+).*", "$1"));
    }

    private Cli runNodeOn(Path dataDir) throws IOException {
        String registry =
                cluster.local.registry().stream().map(LocalProcess::address).collect(Collectors.joining(","));
        return Cli.runAsProcess("node run --name intruder --loops 1 --listen " + freeAddress() + " --http "
                + freeAddress() + " --data-dir " + dataDir + " --registry " + registry);
    }

    private static String freeAddress() {
        return "127.0.0.1:" + Ports.nextPair();
    }

    private Socket connect() throws IOException {
        Socket socket = new Socket();
        socket.connect(Addresses.resolve(node.address()));
        socket.setSoTimeout((int) TestCluster.PATIENCE.toMillis());
        return socket;
    }

    private Socket greet() throws IOException {
        Socket socket = connect();
        socket.getOutputStream()
                .write(Frames.wrap(Hello.client(Hello.ANY_CLUSTER, 0).encode()));
        assertThat(Hello.Reply.decode(readFrame(socket)).accepted()).isTrue();
        return socket;
    }

    /** A node tells its clock while a frame arrives slowly. */
    private static Response.Failure readFailure(Socket socket) throws IOException {
        List<Response> answers = new ArrayList<>();
        while (answers.isEmpty()) {
            answers.addAll(ClientCodec.decodeResponses(readFrame(socket)));
            answers.removeIf(Response.Clock.class::isInstance);
        }
        return (Response.Failure) answers.getFirst();
    }

    private static byte[] readFrame(Socket socket) throws IOException {
        DataInputStream in = new DataInputStream(socket.getInputStream());
        return in.readNBytes((int) (in.readLong() >>> Integer.SIZE));
    }
}
