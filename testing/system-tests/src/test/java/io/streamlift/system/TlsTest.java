package io.streamlift.system;

import static io.streamlift.system.TestCluster.eventually;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.streamlift.authority.Authority;
import io.streamlift.authority.Holder;
import io.streamlift.client.AppendResult;
import io.streamlift.client.BlockingClient;
import io.streamlift.client.Credentials;
import io.streamlift.client.StreamliftClient;
import io.streamlift.local.LocalProcess;
import io.streamlift.local.Probe;
import io.streamlift.protocol.access.Grant;
import io.streamlift.protocol.client.ClientCodec;
import io.streamlift.protocol.client.Request;
import io.streamlift.protocol.net.Addresses;
import io.streamlift.protocol.registry.AdminRequest;
import io.streamlift.protocol.registry.ClusterStatus;
import io.streamlift.protocol.registry.NodeRequest;
import io.streamlift.protocol.registry.RegistryCodec;
import io.streamlift.protocol.stream.Event;
import io.streamlift.protocol.stream.StreamName;
import io.streamlift.protocol.tls.Pem;
import io.streamlift.protocol.tls.Role;
import io.streamlift.protocol.tls.Tls;
import io.streamlift.protocol.wire.Frames;
import io.streamlift.protocol.wire.Hello;
import io.streamlift.protocol.wire.WireWriter;
import io.streamlift.registry.wire.Call;
import io.streamlift.registry.wire.Peer;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.UUID;
import javax.net.ssl.KeyManager;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSocketFactory;
import javax.net.ssl.TrustManager;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;

/** Who may open which connection. Each refusal is set beside the same attempt succeeding with the right certificate. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class TlsTest {
    private final SecuredCluster secured;
    private final TestCluster cluster;
    private final Tls anonymous;
    private final Tls operator;
    private final Tls node;
    private final Tls member;
    private final Tls expiredNode;
    private final Tls foreignNode;

    TlsTest() throws Exception {
        secured = new SecuredCluster("tls");
        cluster = secured.cluster;
        anonymous = Tls.load(secured.certs("ca.pem"));
        operator = Tls.load(secured.certs("operator"));
        node = Tls.load(secured.certs("node-2"));
        member = Tls.load(secured.certs("registry-2"));
        // Certificates begin a day early.
        expiredNode = Tls.load(Authority.open(secured.certs(""))
                .issue(new Holder(Role.NODE, "expired", List.of()), Duration.ofHours(-23)));
        Cli.run("certs create --dir " + secured.certs("foreign") + " --node n --registry r")
                .succeeded();
        foreignNode = Tls.load(secured.certs("foreign/n"));
    }

    @AfterAll
    void close() {
        secured.close();
    }

    @Test
    void onlyANodeOfTheClusterCanSpeakAsAPeer() throws Exception {
        Hello hello = Hello.peer(cluster.status().cluster(), 99, idOf(secured.node()));
        try (Socket peer = open(secured.node(), node)) {
            assertThat(greet(peer, hello).accepted()).isTrue();
        }
        Hello withToken = hello.withToken(secured.token(Grant.EVERYTHING).text());
        for (Tls client : List.of(anonymous, operator)) {
            try (Socket impostor = open(secured.node(), client)) {
                assertThat(greet(impostor, withToken).refusal()).contains("only a node's certificate");
                assertCutOff(() -> readFrame(impostor));
            }
        }
        for (Tls wrong : List.of(member, expiredNode, foreignNode)) {
            assertCutOff(() -> greetOnce(secured.node(), wrong, hello));
        }
        try (Socket plain = connect(secured.node())) {
            assertThat(greet(plain, hello).refusal()).contains("only TLS");
        }
    }

    @Test
    void aSessionThatIsResumedDoesNotOutliveItsCertificate() throws Exception {
        Tls brief = Tls.load(Authority.open(secured.certs(""))
                .issue(new Holder(Role.NODE, "brief", List.of()), Duration.ofSeconds(15)));
        SSLSocketFactory resuming = brief.context(Role.values()).getSocketFactory();
        Map<LocalProcess, Hello> greetings = Map.of(
                secured.node(), Hello.peer(cluster.status().cluster(), 99, idOf(secured.node())),
                secured.local.registry().getFirst(), Hello.registryUser(Hello.ANY_CLUSTER));
        greetings.forEach((server, hello) ->
                assertThat(isAccepted(resuming, server, hello)).isTrue());

        Thread.sleep(Duration.between(Instant.now(), brief.expiry().plusSeconds(2)));

        greetings.forEach((server, hello) ->
                assertThat(isAccepted(resuming, server, hello)).isFalse());
    }

    private boolean isAccepted(SSLSocketFactory sockets, LocalProcess server, Hello hello) {
        try (Socket wire = connect(server);
                Socket secure = sockets.createSocket(wire, "127.0.0.1", wire.getPort(), true)) {
            return greet(secure, hello).accepted();
        } catch (IOException cutOff) {
            return false;
        }
    }

    @Test
    void noClientReachesTheRegistryAndNoNodeActsAsAMember() throws Exception {
        LocalProcess target = secured.local.registry().getFirst();
        Hello hello = Hello.registryUser(Hello.ANY_CLUSTER);
        for (Tls wrong : List.of(anonymous, operator, expiredNode, foreignNode)) {
            assertCutOff(() -> greetOnce(target, wrong, hello));
        }
        try (Socket plain = connect(target)) {
            assertThat(greet(plain, hello).refusal()).contains("only TLS");
        }
        for (Call ofMembers : List.of(
                new Call.Probe(),
                new Call.Join(UUID.randomUUID(), Peer.fresh("x", "127.0.0.1:1"), false),
                new Call.Raft("nobody@1", Call.Raft.Kind.READ, new byte[0]),
                new Call.Numbered(1, 1, 0, 0, new Call.Raft("nobody@1", Call.Raft.Kind.READ, new byte[0])))) {
            try (Socket asNode = open(target, node);
                    Socket asMember = open(target, member)) {
                greet(asNode, hello);
                greet(asMember, hello);
                assertThat(call(asNode, new Call.Locate(Hello.ANY_CLUSTER))).isNotEmpty();
                assertThat(call(asMember, ofMembers)).isNotEmpty();
                assertCutOff(() -> call(asNode, ofMembers));
            }
        }
    }

    @Test
    void anAdminsTokenCannotCarryANodesRequestToTheRegistry() throws Exception {
        WireWriter lookup = new WireWriter();
        lookup.u8(ClientCodec.encodeRequests(List.of(new Request.Administer(1, new AdminRequest.Status())))[0]);
        lookup.varint(1);
        RegistryCodec.writeRequest(new NodeRequest.Lookup(List.of(StreamName.of("s")), true), lookup);
        try (Socket client = open(secured.node(), operator)) {
            assertThat(greet(client, Hello.client(Hello.ANY_CLUSTER, 0)).accepted())
                    .isTrue();
            client.getOutputStream().write(Frames.wrap(lookup.toByteArray()));
            assertThat(ClientCodec.decodeResponses(readFrame(client)).toString())
                    .contains("only a node may send");
        }
    }

    @Test
    void aClientGivesItsTokenOnlyToANodeOfItsCluster() {
        String token = secured.token(Grant.EVERYTHING).text();
        Credentials misled = Credentials.ofToken(secured.certs("foreign/ca.pem"), token);
        try (StreamliftClient client = secured.connect(misled).withDeadline(Duration.ofSeconds(5))) {
            assertThatThrownBy(() -> BlockingClient.await(client.view())).hasMessageContaining("TLS failed");
        }
    }

    @Test
    void aRecordThatWasTamperedWithEndsItsConnectionAndNotTheNode() throws Exception {
        try (Socket wire = connect(secured.node());
                Socket client = secure(wire, operator)) {
            assertThat(greet(client, Hello.client(Hello.ANY_CLUSTER, 0)).accepted())
                    .isTrue();
            client.getOutputStream().write(Frames.wrap(ClientCodec.encodeRequests(List.of(new Request.Ping(1)))));
            readFrame(client);
            byte[] forged = new byte[5 + 64];
            System.arraycopy(new byte[] {23, 3, 3, 0, 64}, 0, forged, 0, 5);
            wire.getOutputStream().write(forged);
            assertCutOff(() -> readFrame(client));
        }
        assertThat(secured.node().isServing()).isTrue();
    }

    @Test
    void noHttpPortAnswersInTheClear() {
        Probe plain = Probe.with(Credentials.NONE);
        for (LocalProcess process : secured.local.processes()) {
            assertThat(process.isServing()).isTrue();
            assertThat(plain.get(process.http().replace("https:", "http:") + "/healthz", 5_000))
                    .isEmpty();
        }
    }

    @Test
    void largeEventsAWaveAnAddedNodeAndFailoversAllWorkThroughTls() throws Exception {
        byte[] large = new byte[900_000];
        new SplittableRandom(1).nextBytes(large);
        for (int i = 0; i < 12; i++) {
            List<Event> events = List.of(new Event(UUID.randomUUID(), "large", new byte[0], large, false));
            assertThat(cluster.blocking.append("big/1", events)).isInstanceOf(AppendResult.Appended.class);
        }
        secured.local.addNodes(1);
        cluster.wave("big/", 3, "node-2", "node-3", "node-4");
        List<LocalProcess> victims =
                List.of(cluster.homeOf("big/1"), secured.local.registryLeader().orElseThrow());
        secured.local.kill(victims);
        try {
            assertThat(cluster.readAll("big/1"))
                    .hasSize(12)
                    .allMatch(event -> Arrays.equals(event.event().data(), large));
            victims.getLast().wipe();
        } finally {
            secured.local.start(victims);
        }
        eventually(
                "every member is back",
                () -> cluster.status().members().stream()
                                .filter(ClusterStatus.MemberStatus::up)
                                .count()
                        == 3);
    }

    @Test
    void aServerRefusesToStartOpenToANetworkOrWithABadCertificate(@TempDir Path dir) {
        String common = " --name x --registry 127.0.0.1:1 --data-dir " + dir.resolve("data");
        for (String server : List.of("node run", "registry run")) {
            Cli.runAsProcess(server + common + " --listen 0.0.0.0:7 --advertise 127.0.0.1:7")
                    .failedSaying("refusing to listen on 0.0.0.0:7");
            Cli.runAsProcess(server + common + " --http 0.0.0.0:8").failedSaying("refusing to listen on 0.0.0.0:8");
        }
        Cli.runAsProcess("node run" + common + " --tls " + secured.certs("operator"))
                .failedSaying("no valid node certificate");
        Cli.runAsProcess("registry run" + common + " --tls " + secured.certs("node-1"))
                .failedSaying("no valid registry certificate");
        Cli.runAsProcess("node run" + common + " --tls " + secured.certs("expired"))
                .failedSaying("expired at");
        assertThat(dir).isEmptyDirectory();
    }

    /** 192.0.2.1 is on no machine, so getting as far as binding it shows the refusal lifted, and opens no port. */
    @Test
    void eitherTlsOrTheOperatorsWordLiftsThatRefusal(@TempDir Path dir) {
        String run = "node run --name x --registry 127.0.0.1:1 --listen 192.0.2.1:7400 --data-dir " + dir;
        Cli.runAsProcess(run + " --insecure").failedSaying("cannot listen on 192.0.2.1");
        Cli.runAsProcess(run + " --tls " + secured.certs("node-1")).failedSaying("cannot listen on 192.0.2.1");
    }

    @Test
    void certificatesAreAddedButNeverReplacedByAccident(@TempDir Path dir) throws Exception {
        Cli.run("certs create --dir " + dir + " --node n1=10.0.0.1,n1.example.com --registry r1")
                .succeeded();
        assertThat(Pem.certificates(dir.resolve("n1/cert.pem"))
                        .getFirst()
                        .getSubjectAlternativeNames()
                        .toString())
                .contains("10.0.0.1", "n1.example.com");
        for (String key : List.of("ca.key", "n1/key.pem", "operator/key.pem")) {
            assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(dir.resolve(key))))
                    .isEqualTo("rw-------");
        }
        Cli.run("certs create --dir " + dir + " --node n2").failedSaying("has an authority already");
        Cli.run("certs add --dir " + dir + " --node n1").failedSaying("--renew");
        Cli.run("certs add --dir " + dir + " --node ../n2").failedSaying("cannot name a certificate");
        Cli.run("certs add --dir " + dir + " --node n1 n2 --renew").succeeded();
    }

    private int idOf(LocalProcess process) {
        return cluster.status().nodes().stream()
                .map(ClusterStatus.NodeStatus::info)
                .filter(info -> info.name().equals(process.name()))
                .findFirst()
                .orElseThrow()
                .id();
    }

    private void greetOnce(LocalProcess target, Tls as, Hello hello) throws Exception {
        try (Socket socket = open(target, as)) {
            // A certificate from an authority that the server did not name is not even offered.
            if (greet(socket, hello).denied()) {
                readFrame(socket);
            }
        }
    }

    private Socket open(LocalProcess target, Tls as) throws Exception {
        return secure(connect(target), as);
    }

    /** Trusts the cluster whatever certificate it shows, so that each refusal is the server's. */
    private Socket secure(Socket wire, Tls as) throws Exception {
        SSLContext context = SSLContext.getInstance(Tls.VERSION);
        context.init(new KeyManager[] {as.keys()}, new TrustManager[] {anonymous.trusting(Role.values())}, null);
        return context.getSocketFactory().createSocket(wire, "127.0.0.1", wire.getPort(), true);
    }

    private static Socket connect(LocalProcess target) throws IOException {
        InetSocketAddress address = Addresses.resolve(target.address());
        Socket socket = new Socket(address.getAddress(), address.getPort());
        socket.setSoTimeout((int) TestCluster.PATIENCE.toMillis());
        return socket;
    }

    private static Hello.Reply greet(Socket socket, Hello hello) throws IOException {
        socket.getOutputStream().write(Frames.wrap(hello.encode()));
        return Hello.Reply.decode(readFrame(socket));
    }

    private static byte[] call(Socket socket, Call call) throws IOException {
        WireWriter out = new WireWriter();
        out.varint(1);
        call.write(out);
        socket.getOutputStream().write(Frames.wrap(out.toByteArray()));
        return readFrame(socket);
    }

    private static byte[] readFrame(Socket socket) throws IOException {
        DataInputStream in = new DataInputStream(socket.getInputStream());
        return in.readNBytes((int) (in.readLong() >>> Integer.SIZE));
    }

    private static void assertCutOff(ThrowingCallable attempt) {
        assertThatThrownBy(attempt).isInstanceOf(IOException.class).isNotInstanceOf(SocketTimeoutException.class);
    }
}
