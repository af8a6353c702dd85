package io.streamlift.system;

import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.client.ClientOptions;
import io.streamlift.client.Credentials;
import io.streamlift.client.StreamliftClient;
import io.streamlift.local.LocalCluster;
import io.streamlift.local.LocalProcess;
import io.streamlift.protocol.access.Grant;
import io.streamlift.protocol.access.Token;
import io.streamlift.protocol.tls.Pem;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.util.List;
import java.util.stream.Stream;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;

/** A cluster with TLS and tokens, and the ways in that its tests try. Its own client has the operator's certificate. */
final class SecuredCluster implements AutoCloseable {
    final TestCluster cluster;
    final LocalCluster local;
    private final HttpClient http;

    SecuredCluster(String label) throws IOException, GeneralSecurityException {
        this(label, 3);
    }

    SecuredCluster(String label, int nodes) throws IOException, GeneralSecurityException {
        cluster = new TestCluster(label, nodes, true);
        local = cluster.local;
        // As a stranger would set it up, with the check of host names that our own clients replace.
        KeyStore trusted = KeyStore.getInstance("PKCS12");
        trusted.load(null, null);
        trusted.setCertificateEntry("cluster", Pem.certificates(certs("ca.pem")).getFirst());
        TrustManagerFactory trust = TrustManagerFactory.getInstance("PKIX");
        trust.init(trusted);
        SSLContext tls = SSLContext.getInstance("TLS");
        tls.init(null, trust.getTrustManagers(), null);
        http = HttpClient.newBuilder()
                .version(HttpClient.Version.HTTP_1_1)
                .sslContext(tls)
                .build();
    }

    Path certs(String name) {
        return local.dir().resolve("certs").resolve(name);
    }

    LocalProcess node() {
        return local.nodes().getFirst();
    }

    Token token(Grant... grants) {
        return cluster.client.admin().createToken("test", List.of(grants)).join();
    }

    StreamliftClient connect(Token token) {
        return connect(Credentials.ofToken(certs("ca.pem"), token.text()));
    }

    StreamliftClient connect(Credentials credentials) {
        return StreamliftClient.connect(
                ClientOptions.of(local.addresses()).withCredentials(credentials).withDeadline(TestCluster.PATIENCE));
    }

    /** Takes a method, a path and perhaps a body, separated by spaces. */
    HttpRequest.Builder request(String line) {
        String[] parts = line.split(" ", 3);
        return HttpRequest.newBuilder(URI.create(node().http() + parts[1]))
                .timeout(TestCluster.PATIENCE)
                .header("content-type", "application/json")
                .method(parts[0], HttpRequest.BodyPublishers.ofString(parts.length == 3 ? parts[2] : ""));
    }

    int status(String line, Token token) {
        return send(request(line).header("authorization", "Bearer " + token.text()))
                .statusCode();
    }

    HttpResponse<String> send(HttpRequest.Builder request) {
        return http.sendAsync(request.build(), HttpResponse.BodyHandlers.ofString())
                .join();
    }

    /** Returns once the tail is open. */
    Stream<String> tail(String stream, Token token) {
        return events("GET /v1/streams/" + stream.replace("/", "%2F") + "/events", token);
    }

    /** The lines of an answer of server-sent events. */
    Stream<String> events(String line, Token token) {
        return events(request(line).header("authorization", "Bearer " + token.text()));
    }

    Stream<String> events(HttpRequest.Builder builder) {
        HttpRequest request = builder.header("accept", "text/event-stream").build();
        HttpResponse<Stream<String>> answer =
                http.sendAsync(request, HttpResponse.BodyHandlers.ofLines()).join();
        assertThat(answer.statusCode()).isEqualTo(200);
        return answer.body();
    }

    @Override
    public void close() {
        http.shutdownNow();
        cluster.close();
    }
}
