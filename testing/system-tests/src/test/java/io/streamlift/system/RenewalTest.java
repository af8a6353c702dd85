package io.streamlift.system;

import static io.streamlift.system.TestCluster.eventually;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.contentOf;

import io.streamlift.authority.Authority;
import io.streamlift.authority.Holder;
import io.streamlift.client.AppendResult;
import io.streamlift.client.ClientOptions;
import io.streamlift.client.Credentials;
import io.streamlift.client.StreamliftClient;
import io.streamlift.local.LocalProcess;
import io.streamlift.protocol.access.Grant;
import io.streamlift.protocol.tls.Pem;
import io.streamlift.protocol.tls.Role;
import io.streamlift.protocol.tls.Tls;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.security.cert.Certificate;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import javax.net.ssl.SSLSocket;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.JsonNode;

/** Certificates that change or expire under running servers. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class RenewalTest {
    private final SecuredCluster secured;
    private final TestCluster cluster;

    RenewalTest() throws Exception {
        secured = new SecuredCluster("renewal");
        cluster = secured.cluster;
    }

    @AfterAll
    void close() {
        secured.close();
    }

    @Test
    void aClientTrustsAnAuthorityThatItWasGivenAfterItsStart(@TempDir Path dir) throws Exception {
        Cli.run("certs create --node n1 --dir " + dir).succeeded();
        Credentials credentials = Credentials.ofToken(
                dir.resolve("ca.pem"), secured.token(Grant.EVERYTHING).text());
        try (StreamliftClient client = StreamliftClient.connect(
                ClientOptions.of(secured.node().address()).withCredentials(credentials))) {
            Files.writeString(dir.resolve("ca.pem"), Files.readString(secured.certs("ca.pem")));

            assertThat(client.withDeadline(Duration.ofSeconds(30))
                            .blocking()
                            .append("trusting", TestCluster.oneEvent()))
                    .isInstanceOf(AppendResult.Appended.class);
        }
    }

    @Test
    void everyServerLoadsItsRenewedCertificateWithoutARestart() throws Exception {
        Cli.run("certs add --renew --days 100 --dir " + secured.certs("")).succeeded();

        for (LocalProcess server : secured.local.processes()) {
            awaitLoaded(server);
        }
        eventually("the registry knows", () -> {
            List<JsonNode> loaded = cluster.json("certs status")
                    .get("certificates")
                    .valueStream()
                    .toList();
            return loaded.size() == 6
                    && loaded.stream()
                            .allMatch(one -> Instant.parse(one.get("expires").asString())
                                    .equals(Tls.load(secured.certs(
                                                    one.get("name").asString()))
                                            .expiry()));
        });
    }

    @ParameterizedTest
    @CsvSource({"REGISTRY,registry-2", "NODE,node-2"})
    void withAnExpiredCertificateTheClusterIsNeitherHealthyNorSafeUntilItIsRenewed(Role role, String name)
            throws Exception {
        String restart = "node safe-to-restart node-1 --allow-unreplicated";
        eventually("it is healthy", () -> cluster.status().isHealthy());

        // Certificates begin a day early.
        Path home = Authority.open(secured.certs("")).issue(new Holder(role, name, List.of()), Duration.ofSeconds(12));
        Instant expiry = Tls.load(home).expiry();
        eventually(
                "it is not healthy",
                () -> Instant.now().isAfter(expiry.plusSeconds(1))
                        && !cluster.status().isHealthy());

        cluster.cli(restart).failedSaying("The certificate of " + name + " has expired");
        cluster.cli("certs status").failedSaying("expired");
        assertThat(cluster.cli("node list").err()).contains("The certificate of " + name + " has expired");

        Cli.run("certs add --renew --dir " + secured.certs("") + " --" + role.unit() + " " + name)
                .succeeded();
        eventually("it is healthy again", () -> cluster.status().isHealthy());
        cluster.cli(restart).succeeded();
    }

    @Test
    void aCertificateWithoutItsKeyIsRefusedAtAStartAndIgnoredByARunningServer(@TempDir Path dir) throws Exception {
        LocalProcess node = secured.local.process("node-3");
        awaitLoaded(node);
        Certificate loaded = shownAt(node.address());
        Path file = secured.certs("node-3/cert.pem");
        String own = Files.readString(file);

        Files.writeString(file, Files.readString(secured.certs("node-1/cert.pem")));
        try {
            String reason = "key.pem is not the key of the certificate";
            Cli.runAsProcess(
                            "node run --name x --registry 127.0.0.1:1 --data-dir " + dir + " --tls " + file.getParent())
                    .failedSaying(reason);
            eventually(
                    "the running node says so",
                    () -> contentOf(node.log().toFile()).contains(reason));
            assertThat(shownAt(node.address())).isEqualTo(loaded);
        } finally {
            Files.writeString(file, own);
        }
    }

    @Test
    void aNodeJoinsUnderAnAuthorityThatTheRunningServersWereGivenLater() throws Exception {
        Cli.run("certs create --node node-3 --dir " + secured.certs("next")).succeeded();
        Files.writeString(
                secured.certs("ca.pem"), Files.readString(secured.certs("next/ca.pem")), StandardOpenOption.APPEND);
        Cli.run("certs add --renew --dir " + secured.certs("")).succeeded();
        LocalProcess node = secured.local.process("node-3");

        node.stop();
        for (String file : List.of("node-3/cert.pem", "node-3/key.pem")) {
            Files.writeString(secured.certs(file), Files.readString(secured.certs("next/" + file)));
        }
        // The local cluster's own probe trusts only the first authority, so the wave shows that the node has joined.
        node.launch();

        cluster.cli("append moved first").succeeded();
        cluster.cli("wave start --prefix moved --factor 3 --watch").succeeded();
        Cli.run("certs add --renew --node node-3 --dir " + secured.certs("")).succeeded();
        awaitLoaded(node);
    }

    @Test
    void aRenewedCertificateKeepsItsHostsUnlessOthersAreGiven(@TempDir Path dir) throws Exception {
        Cli.run("certs create --node n1=n1.chat.test,10.0.0.1,fd00::1 --dir " + dir)
                .succeeded();
        String first = hostsIn(dir.resolve("n1"));
        assertThat(first).contains("n1.chat.test", "10.0.0.1");

        Cli.run("certs add --renew --node n1 --dir " + dir).succeeded();
        assertThat(hostsIn(dir.resolve("n1"))).isEqualTo(first);
        Cli.run("certs add --renew --dir " + dir).succeeded();
        assertThat(hostsIn(dir.resolve("n1"))).isEqualTo(first);
        Cli.run("certs add --renew --node n1=other.test --dir " + dir).succeeded();
        assertThat(hostsIn(dir.resolve("n1"))).contains("other.test").doesNotContain("n1.chat.test");
    }

    @Test
    void aByteOrderMarkSpoilsNeitherATokenFileNorAnAuthorityNorAnEvent(@TempDir Path dir) throws Exception {
        Path token = Files.writeString(
                dir.resolve("token"), "\uFEFF" + secured.token(Grant.EVERYTHING).text() + "\r\n");
        Path authority = Files.writeString(dir.resolve("ca.pem"), "\uFEFF" + Files.readString(secured.certs("ca.pem")));
        String remote = " --connect " + secured.node().address() + " --tls " + authority + " --token-file " + token;

        Cli.run("append marked \uFEFF{\"a\":1} \uFEFFtext" + remote).succeeded();

        assertThat(cluster.readAll("marked"))
                .extracting(stored ->
                        stored.event().json() + " " + new String(stored.event().data(), StandardCharsets.UTF_8))
                .containsExactly("true {\"a\":1}", "false \uFEFFtext");
        Files.writeString(token, "slt_", StandardCharsets.UTF_16);
        Cli.run("read marked" + remote).failedSaying("is not UTF-8 text");
    }

    private void awaitLoaded(LocalProcess server) throws Exception {
        Certificate onDisk =
                Pem.certificates(secured.certs(server.name() + "/cert.pem")).getFirst();
        for (String address :
                List.of(server.address(), URI.create(server.http()).getAuthority())) {
            eventually(
                    server + " shows it at " + address, () -> shownAt(address).equals(onDisk));
        }
    }

    private Certificate shownAt(String address) {
        URI target = URI.create("tls://" + address);
        try (SSLSocket socket = (SSLSocket) Tls.load(secured.certs("node-1"))
                .context(Role.NODE, Role.REGISTRY)
                .getSocketFactory()
                .createSocket(target.getHost(), target.getPort())) {
            socket.startHandshake();
            return socket.getSession().getPeerCertificates()[0];
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static String hostsIn(Path home) throws Exception {
        return Pem.certificates(home.resolve("cert.pem"))
                .getFirst()
                .getSubjectAlternativeNames()
                .toString();
    }
}
