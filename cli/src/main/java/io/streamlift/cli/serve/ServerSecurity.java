package io.streamlift.cli.serve;

import io.streamlift.protocol.net.Addresses;
import io.streamlift.protocol.tls.Role;
import io.streamlift.protocol.tls.Tls;
import io.streamlift.server.access.TrialHandshake;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Option;

/** Gives a server the options that secure it, and keeps it from being open to a network by accident. */
final class ServerSecurity {
    private static final Logger LOG = LoggerFactory.getLogger(ServerSecurity.class);

    // Encrypts every port, and admits only holders of tokens and certificates. Off, because it needs certificates
    // first. It took 8 to 11% more CPU for each append. Turn it on whenever a port is reachable beyond loopback. See
    // journal/security.md.
    @Option(
            names = "--tls",
            paramLabel = "DIR",
            description = "Its directory from 'certs'. Every port then speaks TLS, and clients need tokens.")
    @Nullable
    Path certificate;

    // Lets a cluster span machines with no certificates, and saves the 8 to 11% of CPU that TLS takes. Off, because
    // whoever can connect has full control. Turn it on only in a network that nobody else can reach. See
    // journal/security.md.
    @Option(
            names = "--insecure",
            description = "Allow listening beyond loopback without --tls. Whoever can connect has full control.")
    boolean insecure;

    /**
     * Returns the server's certificate, or null if it may do without.
     *
     * @param listens every {@code host:port} that it will listen on; null for a port that is off
     */
    @Nullable
    Tls load(Role role, @Nullable String... listens) {
        if (certificate == null) {
            Arrays.stream(listens).filter(Objects::nonNull).forEach(this::requireHarmless);
            return null;
        }
        if (insecure) {
            throw new IllegalArgumentException("give --tls or --insecure, not both");
        }
        Tls tls = Tls.loadAs(role, certificate);
        TrialHandshake.require(role, tls);
        return tls;
    }

    private void requireHarmless(String listen) {
        if (Addresses.resolve(listen).getAddress().isLoopbackAddress()) {
            return;
        }
        if (!insecure) {
            throw new IllegalArgumentException("refusing to listen on " + listen + " without TLS and tokens. Give --tls"
                    + " a directory from 'streamlift certs create', or --insecure if the network is yours alone");
        }
        LOG.warn("Whoever can reach {} has full control, since --insecure was given. Keep it private", listen);
    }
}
