package io.streamlift.system;

import static io.streamlift.system.RawCaller.frame;
import static io.streamlift.system.RawCaller.join;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.local.LocalProcess;
import java.io.IOException;
import java.io.OutputStream;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Callers open far more gRPC calls than a heap of 256 MiB can hold. The node must live, and serve a bystander meanwhile. */
class GrpcFloodTest {
    private static final int CALLS_A_CONNECTION = 9_000;
    private static final Duration FLOOD = Duration.ofSeconds(8);

    /** That of the promise check. */
    private static final Duration BYSTANDERS_PATIENCE = Duration.ofSeconds(10);

    /** Allows the node to send headers, and no message. */
    private static final byte[] NO_WINDOW = frame(RawCaller.SETTINGS, 0, 0, new byte[] {0, 4, 0, 0, 0, 0});

    private final TestCluster cluster = new TestCluster("grpc-flood", 2, false, 256);
    private final LocalProcess node = cluster.local.process("node-1");
    private final RawCaller flooder = new RawCaller(node, null, "");
    private final List<String> streams = TestCluster.names("s", 40);

    GrpcFloodTest() throws Exception {
        cluster.appendToEach(streams);
    }

    @AfterEach
    void stop() throws IOException {
        try (cluster) {
            flooder.close();
        }
    }

    @Test
    void gossipCallsThatAreNeverRead() throws Exception {
        byte[] calls = calls(
                CALLS_A_CONNECTION,
                id -> join(
                        flooder.call(id, "gossip.Gossip/Read"),
                        frame(RawCaller.DATA, RawCaller.END_STREAM, id, new byte[5])));
        for (int connection = 0; connection < 60; connection++) {
            sendInBackground(flooder.grpc(NO_WINDOW), calls);
        }

        assertServesABystander();
    }

    @Test
    void readsOfADeadNodesStreamThatAreCancelled() throws Exception {
        String stream = streamOn("node-2");
        cluster.local.process("node-2").kill();
        byte[] cancel = ByteBuffer.allocate(4).putInt(8).array();
        int round = 2_000;
        OutputStream out = flooder.grpc(new byte[0]).getOutputStream();
        for (int first = 0; first < 80_000; first += round) {
            int offset = 2 * first;
            out.write(calls(round, id -> flooder.read(offset + id, stream, false)));
            // Long enough for the reads to have been handed on.
            Thread.sleep(300);
            out.write(calls(round, id -> frame(RawCaller.RESET, 0, offset + id, cancel)));
        }

        assertServesABystander();
    }

    private void assertServesABystander() throws Exception {
        String path = "POST /v1/streams/" + streamOn("node-1") + "/events";
        long endNanos = System.nanoTime() + FLOOD.toNanos();
        while (System.nanoTime() - endNanos < 0) {
            long begunNanos = System.nanoTime();
            TestCluster.eventually("a bystander's append is acknowledged", () -> isAcknowledged(path));
            assertThat(Duration.ofNanos(System.nanoTime() - begunNanos)).isLessThan(BYSTANDERS_PATIENCE);
            Thread.sleep(200);
        }
        flooder.close();
        TestCluster.eventually("an append is acknowledged afterwards", () -> isAcknowledged(path));
    }

    private boolean isAcknowledged(String path) {
        assertThat(node.isRunning()).as("the node runs").isTrue();
        String body = "{\"events\": [{\"data\": 1}]}";
        try (RawCaller bystander = new RawCaller(node, null, "")) {
            Socket socket =
                    bystander.http(path, "Connection: close\r\nContent-Length: " + body.length() + "\r\n\r\n" + body);
            return new String(socket.getInputStream().readAllBytes(), ISO_8859_1).startsWith("HTTP/1.1 200");
        } catch (IOException unserved) {
            return false;
        }
    }

    private String streamOn(String owner) {
        return streams.stream()
                .filter(stream -> cluster.client.describe(stream).join().nodes().equals(List.of(owner)))
                .findFirst()
                .orElseThrow();
    }

    private static void sendInBackground(Socket socket, byte[] frames) {
        Thread.ofVirtual().start(() -> {
            try {
                socket.getOutputStream().write(frames);
            } catch (IOException closed) {
                // The node may cut a flooding caller off, and the test does in the end.
            }
        });
    }

    private static byte[] calls(int count, IntFunction<byte[]> onStream) {
        return join(IntStream.range(0, count)
                .mapToObj(i -> onStream.apply(2 * i + 1))
                .toArray(byte[][]::new));
    }
}
