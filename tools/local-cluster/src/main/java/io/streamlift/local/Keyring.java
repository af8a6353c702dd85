package io.streamlift.local;

import io.streamlift.authority.Authority;
import io.streamlift.authority.Holder;
import io.streamlift.client.BlockingClient;
import io.streamlift.client.ClientOptions;
import io.streamlift.client.Credentials;
import io.streamlift.client.StreamliftClient;
import io.streamlift.protocol.access.Grant;
import io.streamlift.protocol.access.Token;
import io.streamlift.protocol.file.DurableFiles;
import io.streamlift.protocol.tls.Role;
import io.streamlift.protocol.tls.Tls;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;

/** The certificates of a secured local cluster, under {@code certs}, and a token with every right. */
final class Keyring {
    private static final String OPERATOR = "operator";

    private final Path certs;
    private final Path tokenFile;

    Keyring(Path clusterDir) {
        certs = clusterDir.resolve("certs");
        tokenFile = clusterDir.resolve("admin.token");
    }

    /** A cluster is secured if this has been done in its directory. */
    void create() {
        Authority.create(certs)
                .issue(new Holder(Role.OPERATOR, OPERATOR, List.of()), Duration.ofDays(Authority.USUAL_DAYS));
    }

    boolean exists() {
        return Files.exists(certs.resolve(OPERATOR));
    }

    /** The process's directory, made on first use. */
    synchronized Path certificateOf(Layout.Entry entry) {
        Path home = certs.resolve(entry.name());
        Holder holder = new Holder(entry.registry() ? Role.REGISTRY : Role.NODE, entry.name(), List.of());
        return Files.exists(home) ? home : Authority.open(certs).issue(holder, Duration.ofDays(Authority.USUAL_DAYS));
    }

    Credentials operator() {
        return exists() ? Credentials.ofCertificate(certs.resolve(OPERATOR)) : Credentials.NONE;
    }

    Credentials admin() {
        try {
            return exists()
                    ? Credentials.ofToken(
                            authorityFile(), Files.readString(tokenFile).strip())
                    : Credentials.NONE;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** For asking nodes and registry members alike how they are. */
    Probe probe() {
        return exists() ? Probe.trusting(authorityFile()) : Probe.with(Credentials.NONE);
    }

    /** The cluster must be serving. */
    void makeToken(List<String> nodes) {
        try (StreamliftClient client =
                StreamliftClient.connect(ClientOptions.of(nodes).withCredentials(operator()))) {
            Token token = BlockingClient.await(client.admin().createToken("admin", List.of(Grant.EVERYTHING)));
            DurableFiles.replace(new DurableFiles.Text(tokenFile, token.text() + "\n", true));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private Path authorityFile() {
        return certs.resolve(Tls.AUTHORITY_FILE);
    }
}
