package io.streamlift.cli.session;

import static java.util.Objects.requireNonNull;

import io.streamlift.client.Credentials;
import io.streamlift.local.LocalCluster;
import io.streamlift.protocol.TextFiles;
import io.streamlift.protocol.tls.Tls;
import java.io.IOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** Gives a command the options for a secured cluster. None takes the token itself, which {@code ps} would show. */
public final class ClientSecurity {
    // Lets the command reach a secured cluster. Off, because it must match the cluster, which is plain by default.
    // Turn it on when the servers have --tls. Its cost to a command was not measured. See journal/security.md.
    @Option(
            names = "--tls",
            paramLabel = "PATH",
            defaultValue = "${env:STREAMLIFT_TLS}",
            description = "The cluster's ca.pem, or an operator's directory from 'certs'. Default: $$STREAMLIFT_TLS.")
    @Nullable
    Path tls;

    @Option(
            names = "--token-file",
            paramLabel = "FILE",
            description = "Holds a token. Default: the token in $$STREAMLIFT_TOKEN.")
    @Nullable
    Path tokenFile;

    @Nullable
    String tokenInEnvironment = System.getenv("STREAMLIFT_TOKEN");

    public Credentials credentials() {
        return withAnyToken(tls == null ? Credentials.NONE : Credentials.following(Tls.load(tls)));
    }

    /** A local cluster brings its own certificates. If it is plain, a token in the environment is for another. */
    public Credentials credentials(LocalCluster cluster) {
        return cluster.isSecured() || tokenFile != null ? withAnyToken(cluster.operator()) : Credentials.NONE;
    }

    private Credentials withAnyToken(Credentials credentials) {
        try {
            String token = tokenFile != null ? TextFiles.read(tokenFile) : tokenInEnvironment;
            boolean none = token == null || (token.isEmpty() && tokenFile == null);
            return none
                    ? credentials
                    : credentials.withToken(TextFiles.withoutByteOrderMark(requireNonNull(token))
                            .strip());
        } catch (IOException e) {
            throw new IllegalArgumentException("cannot read a token from " + tokenFile + ": " + e, e);
        }
    }
}
