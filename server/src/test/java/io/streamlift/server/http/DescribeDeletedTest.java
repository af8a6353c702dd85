package io.streamlift.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.client.StreamliftClient;
import io.streamlift.gateway.Gateway;
import io.streamlift.gateway.access.Authenticator;
import io.streamlift.gateway.sharing.TailMemory;
import io.streamlift.protocol.budget.HeapPlan;
import io.streamlift.protocol.client.ClientCodec;
import io.streamlift.protocol.client.ErrorCode;
import io.streamlift.protocol.client.Request;
import io.streamlift.protocol.client.Response;
import io.streamlift.protocol.cluster.ClusterView;
import io.streamlift.protocol.cluster.NodeInfo;
import io.streamlift.protocol.cluster.NodeList;
import io.streamlift.protocol.cluster.Retention;
import io.streamlift.protocol.cluster.StreamRecord;
import io.streamlift.protocol.registry.AdminRequest;
import io.streamlift.protocol.registry.RegistryReply;
import io.streamlift.protocol.stream.StreamName;
import io.streamlift.protocol.wire.Frames;
import io.streamlift.protocol.wire.Hello;
import io.streamlift.server.metrics.NodeMetrics;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.Collections;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.LongFunction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** The registry has recorded a deletion for good. Until the stream's leader has learnt of it, the stream can still be read. */
@Timeout(120)
class DescribeDeletedTest {
    private static final UUID CLUSTER = new UUID(1, 1);
    private static final StreamRecord BEFORE = new StreamRecord(1, NodeList.of(1), NodeList.EMPTY);
    private static final StreamRecord DELETED = BEFORE.retaining(new Retention(0, 0, 0, true));

    @Test
    void itIsDescribedWhileItsLeaderStillServesIt() throws Exception {
        assertThat(statusIfTheLeaderSays(id -> new Response.Retained(id, BEFORE, 0, 2)))
                .isEqualTo(200);
    }

    @Test
    void itIsGoneOnceItsLeaderSaysSo() throws Exception {
        assertThat(statusIfTheLeaderSays(id -> new Response.Failure(id, ErrorCode.DELETED, "deleted")))
                .isEqualTo(410);
    }

    @Test
    void nothingIsClaimedWhileNoLeaderAnswers() throws Exception {
        assertThat(statusIfTheLeaderSays(id -> new Response.Failure(id, ErrorCode.REFUSED, "no majority")))
                .isEqualTo(503);
    }

    private static int statusIfTheLeaderSays(LongFunction<Response> leader) throws Exception {
        InetAddress loopback = InetAddress.getLoopbackAddress();
        try (ScriptedNode node =
                        new ScriptedNode(new ServerSocket(0, 0, loopback), retain -> leader.apply(retain.id()));
                StreamliftClient client = StreamliftClient.connect(node.address());
                HttpClient http = HttpClient.newHttpClient()) {
            Thread.ofPlatform().daemon().start(node::accept);
            // So that connecting and loading classes take none of the request's time.
            client.describe("s").join();
            HttpApi api = new HttpApi(
                    new InetSocketAddress(loopback, 0),
                    Authenticator.open(),
                    new Gateway(Authenticator.open(), () -> client, () -> true),
                    NodeMetrics::none,
                    _ -> CompletableFuture.completedFuture(false),
                    new TailMemory(32 << 20),
                    HeapPlan.ofThisProcess(),
                    (_, _) -> {});
            try {
                URI uri = URI.create("http://127.0.0.1:" + api.address().getPort() + "/v1/streams/s");
                // Nor does the first use of the HTTP code.
                http.send(HttpRequest.newBuilder(uri).build(), HttpResponse.BodyHandlers.discarding());
                return http.send(HttpRequest.newBuilder(uri).build(), HttpResponse.BodyHandlers.discarding())
                        .statusCode();
            } finally {
                api.close();
            }
        }
    }

    /** The only node of its cluster. It speaks for the registry too. */
    record ScriptedNode(
            ServerSocket listener,
            Function<Request.Retain, Response> leader,
            Function<AdminRequest, RegistryReply> registry)
            implements AutoCloseable {
        ScriptedNode(ServerSocket listener, Function<Request.Retain, Response> leader) {
            this(listener, leader, _ -> new RegistryReply.Records(List.of(DELETED)));
        }

        String address() {
            return "127.0.0.1:" + listener.getLocalPort();
        }

        void accept() {
            try {
                while (true) {
                    Socket socket = listener.accept();
                    Thread.ofPlatform().daemon().start(() -> serve(socket));
                }
            } catch (IOException closed) {
                // The test is over.
            }
        }

        private void serve(Socket socket) {
            try (socket) {
                DataInputStream in = new DataInputStream(socket.getInputStream());
                OutputStream out = socket.getOutputStream();
                out.write(Frames.wrap(Hello.decode(frame(in)).answer(CLUSTER, 1).encode()));
                while (true) {
                    List<Response> answers = ClientCodec.decodeRequests(frame(in), _ -> {}).stream()
                            .map(this::answer)
                            .toList();
                    out.write(Frames.wrap(ClientCodec.encodeResponses(answers)));
                }
            } catch (IOException closed) {
                // The client has gone.
            }
        }

        private Response answer(Request request) {
            return switch (request) {
                case Request.FetchView(var id, var _) -> new Response.View(id, view());
                case Request.Administer administer ->
                    new Response.Administered(administer.id(), registry.apply(administer.request()));
                case Request.Retain retain -> leader.apply(retain);
                case Request.Deadline _ -> new Response.Clock(0);
                default -> new Response.Pong(request.id(), 1);
            };
        }

        private ClusterView view() {
            NodeInfo self = new NodeInfo(1, "n1", "zone", address(), "http://" + address(), NodeInfo.State.UP);
            return new ClusterView(CLUSTER, 1, List.of(self), Collections.nCopies(StreamName.SLOTS, NodeList.of(1)));
        }

        private static byte[] frame(DataInputStream in) throws IOException {
            return in.readNBytes((int) (in.readLong() >>> Integer.SIZE));
        }

        @Override
        public void close() throws IOException {
            listener.close();
        }
    }
}
