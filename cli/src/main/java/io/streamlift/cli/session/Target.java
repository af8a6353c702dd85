package io.streamlift.cli.session;

import io.streamlift.client.ClientOptions;
import io.streamlift.client.Credentials;
import io.streamlift.client.StreamliftClient;
import io.streamlift.local.LocalCluster;
import io.streamlift.local.LocalProcess;
import io.streamlift.protocol.registry.AdminRequest;
import io.streamlift.protocol.registry.RegistryReply;
import io.streamlift.protocol.tls.Role;
import io.streamlift.protocol.tls.Tls;
import io.streamlift.registry.link.RegistryLink;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Gives a command the options that say which cluster it talks to. */
public final class Target {
    @Option(names = "--dir", paramLabel = "DIR", description = "The cluster that 'cluster up' made there.")
    @Nullable
    Path dir;

    @Option(
            names = "--connect",
            split = ",",
            paramLabel = "HOST:PORT",
            defaultValue = "${env:STREAMLIFT_CONNECT}",
            description = "Any of a cluster's nodes. Default: $$STREAMLIFT_CONNECT.")
    @Nullable
    List<String> seeds;

    @Option(names = "--timeout", paramLabel = "S", description = "How long to retry a request. Default: 15 s.")
    double timeoutSeconds = 15;

    @Mixin
    ClientSecurity security;

    private final Changes changes = new Changes();

    /** For a command that names two clusters. It takes nothing from the environment, which may hold the other's token. */
    public static Target of(
            @Nullable Path dir,
            @Nullable List<String> seeds,
            @Nullable Path tls,
            @Nullable Path tokenFile,
            double timeoutSeconds) {
        Target target = new Target();
        target.dir = dir;
        target.seeds = seeds;
        target.timeoutSeconds = timeoutSeconds;
        target.security = new ClientSecurity();
        target.security.tls = tls;
        target.security.tokenFile = tokenFile;
        target.security.tokenInEnvironment = null;
        return target;
    }

    /** Whether any of this command's connections has changed the cluster. */
    public boolean hasChanged() {
        return changes.haveBeenMade();
    }

    /** Whether {@code --dir} names the cluster. */
    public boolean isLocal() {
        return dir != null;
    }

    public Duration timeout() {
        return Duration.ofMillis(Math.round(timeoutSeconds * 1000));
    }

    public Session connect() {
        LocalCluster local = dir == null ? null : LocalCluster.open(dir);
        List<String> addresses = local != null ? addressesOfRunning(local.nodes(), "node") : seeds;
        if (addresses == null || addresses.isEmpty()) {
            throw new IllegalArgumentException("say which cluster, with --dir DIR or --connect HOST:PORT");
        }
        Duration deadline = timeout();
        Credentials credentials = local != null ? security.credentials(local) : security.credentials();
        return new Session(
                StreamliftClient.connect(
                        ClientOptions.of(addresses).withDeadline(deadline).withCredentials(credentials)),
                changes);
    }

    /** Connects to these members of the registry, which on a secured cluster takes a node's certificate. */
    public RegistrySession connectToRegistry(List<String> members) {
        return connectToRegistry(members, security.tls);
    }

    /** Connects to the registry of the cluster in {@code --dir}, or is null without that option. */
    public @Nullable RegistrySession connectToLocalRegistry() {
        if (dir == null) {
            return null;
        }
        LocalCluster local = LocalCluster.open(dir);
        return connectToRegistry(addressesOfRunning(local.registry(), "registry member"), local.nodeCertificate());
    }

    /** A stopped process is left out, since another cluster on this machine may have taken its port. */
    private List<String> addressesOfRunning(List<LocalProcess> processes, String kind) {
        List<String> addresses = processes.stream()
                .filter(LocalProcess::isRunning)
                .map(LocalProcess::address)
                .toList();
        if (addresses.isEmpty()) {
            throw new IllegalStateException(
                    "no " + kind + " of the cluster in " + dir + " is running; start it with 'cluster start'");
        }
        return addresses;
    }

    private RegistrySession connectToRegistry(List<String> members, @Nullable Path certificate) {
        Tls tls = certificate == null ? null : certificateOfANode(certificate);
        return new RegistrySession(RegistryLink.borrowing(members, tls), timeout(), changes);
    }

    private static Tls certificateOfANode(Path directory) {
        try {
            return Tls.loadAs(Role.NODE, directory);
        } catch (IllegalArgumentException e) {
            throw new IllegalArgumentException(
                    e.getMessage()
                            + ". The registry lets only nodes in, so give --tls the directory of any node's certificate",
                    e);
        }
    }

    /** Connects for one request to the registry. */
    public <R extends RegistryReply> R ask(AdminRequest request, Class<R> replyType) {
        try (Session session = connect()) {
            return session.ask(request, replyType);
        }
    }
}
