package io.streamlift.server.net;

import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.authority.Authority;
import io.streamlift.authority.Holder;
import io.streamlift.gateway.access.Authenticator;
import io.streamlift.node.host.ClientLink;
import io.streamlift.protocol.budget.HeapPlan;
import io.streamlift.protocol.tls.Role;
import io.streamlift.protocol.tls.Tls;
import io.streamlift.protocol.wire.ByteView;
import io.streamlift.protocol.wire.Frames;
import io.streamlift.protocol.wire.Hello;
import io.streamlift.server.loop.Loop;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import javax.net.SocketFactory;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A node's port as a relay to a plain socket, which stands for another server. */
@Timeout(120)
class RelaysTest {
    private static final UUID CLUSTER = UUID.randomUUID();

    private final Loop loop = new Loop("port");
    private final Loop relayLoop = new Loop("relay");
    private final ServerSocket farEnd = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
    private final String farAddress = "localhost:" + farEnd.getLocalPort();
    private final Set<String> known = ConcurrentHashMap.newKeySet();
    private final Relays.Destinations destinations = new Relays.Destinations(known::contains, Optional.empty());
    private final Hello hello = Hello.client(CLUSTER, 2);

    RelaysTest() throws IOException {
        known.add(farAddress);
    }

    @AfterEach
    void close() throws IOException {
        farEnd.close();
        List.of(loop, relayLoop).forEach(Loop::close);
    }

    @Test
    void theGreetingAndAllBytesPassAndSoDoesAClose() throws IOException {
        try (Socket caller = greet(open(null), SocketFactory.getDefault(), hello.withToken("token"))) {
            caller.getOutputStream().write(new byte[] {1, 2, 3});
            try (Socket server = farEnd.accept()) {
                assertThat(Hello.decode(readFrame(server))).isEqualTo(hello.withToken("token"));
                assertThat(server.getInputStream().readNBytes(3)).containsExactly(1, 2, 3);
                server.getOutputStream().write(new byte[] {4, 5});
            }
            assertThat(caller.getInputStream().readAllBytes()).containsExactly(4, 5);
        }
    }

    @Test
    void aSlowReaderHoldsUpTheSenderAndLittleMemory() throws Exception {
        NativePort port = open(null);
        byte[] flood = new byte[32 << 20];
        new SplittableRandom(1).nextBytes(flood);
        try (Socket caller = greet(port, SocketFactory.getDefault(), hello);
                Socket server = farEnd.accept();
                ExecutorService sender = Executors.newSingleThreadExecutor()) {
            var sending = sender.submit(() -> {
                server.getOutputStream().write(flood);
                return flood.length;
            });
            assertThat(sending).failsWithin(Duration.ofSeconds(1));
            long held = port.clientBytesHeld();

            assertThat(Arrays.mismatch(caller.getInputStream().readNBytes(flood.length), flood))
                    .isEqualTo(-1);
            assertThat(held).isLessThan(256 << 10);
        }
    }

    @Test
    void itConnectsOnlyToServersOfItsCluster() throws IOException {
        NativePort port = open(null);
        SocketFactory plain = SocketFactory.getDefault();
        assertThat(replyTo(port, plain, Hello.client(UUID.randomUUID(), 2)).refusal())
                .contains("this is cluster");
        assertThat(replyTo(port, plain, Hello.peer(CLUSTER, 3, 2)).refusal()).contains("that kind");
        known.clear();
        assertThat(replyTo(port, plain, hello).refusal()).contains("no such server");
    }

    @Test
    void itLendsItsCertificateToNobody(@TempDir Path certs) throws IOException {
        Authority authority = Authority.create(certs);
        NativePort port = open(issue(authority, Role.NODE));
        SocketFactory anonymous =
                Tls.load(certs.resolve(Tls.AUTHORITY_FILE)).context(Role.NODE).getSocketFactory();
        SocketFactory operator =
                issue(authority, Role.OPERATOR).context(Role.NODE).getSocketFactory();

        assertThat(replyTo(port, SocketFactory.getDefault(), hello).denied()).isTrue();
        assertThat(replyTo(port, anonymous, hello).denied()).isTrue();
        assertThat(replyTo(port, anonymous, Hello.registryUser(CLUSTER)).denied())
                .isTrue();
        assertThat(replyTo(port, operator, Hello.registryUser(CLUSTER)).denied())
                .isTrue();
    }

    @Test
    void onlyANodeIsRelayedAsANodesOwnClient(@TempDir Path certs) throws IOException {
        Authority authority = Authority.create(certs);
        Tls node = issue(authority, Role.NODE);
        NativePort port = open(node);

        assertThat(relayedGreeting(port, issue(authority, Role.OPERATOR))).isEqualTo(hello);
        assertThat(relayedGreeting(port, node)).isEqualTo(hello.asOwnClient());
    }

    private Hello relayedGreeting(NativePort port, Tls certificate) throws IOException {
        try (Socket _ = greet(port, certificate.context(Role.NODE).getSocketFactory(), hello.asOwnClient());
                Socket server = farEnd.accept()) {
            return Hello.decode(readFrame(server));
        }
    }

    private NativePort open(@Nullable Tls tls) {
        NativePort port = new NativePort(
                new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
                new Authenticator(tls, _ -> new CompletableFuture<>()),
                loop,
                List.of(loop),
                new HeapPlan(256 << 20));
        port.serve(new BareNode(1, CLUSTER));
        port.relayWith(new Relays(relayLoop, destinations, destinations));
        return port;
    }

    private Socket greet(NativePort port, SocketFactory sockets, Hello greeting) throws IOException {
        Socket caller =
                sockets.createSocket(port.address().getAddress(), port.address().getPort());
        caller.getOutputStream()
                .write(Frames.wrap(greeting.withRelayTo(farAddress).encode()));
        return caller;
    }

    private Hello.Reply replyTo(NativePort port, SocketFactory sockets, Hello greeting) throws IOException {
        try (Socket caller = greet(port, sockets, greeting)) {
            return Hello.Reply.decode(readFrame(caller));
        }
    }

    private static Tls issue(Authority authority, Role role) {
        return Tls.load(authority.issue(new Holder(role, role.name(), List.of()), Duration.ofDays(2)));
    }

    private static byte[] readFrame(Socket socket) throws IOException {
        DataInputStream in = new DataInputStream(socket.getInputStream());
        return in.readNBytes((int) (in.readLong() >>> Integer.SIZE));
    }

    /** Nothing that is relayed may reach the relay's own node. */
    private record BareNode(int id, UUID cluster) implements Endpoint {
        @Override
        public long receive(ByteView peerFrame) {
            throw new AssertionError("a frame reached the relay's node");
        }

        @Override
        public void linkBroke(int peer) {}

        @Override
        public Endpoint.Session connect(ClientLink link) {
            throw new AssertionError("a client reached the relay's node");
        }
    }
}
