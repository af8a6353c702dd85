package io.streamlift.cli.serve;

import io.streamlift.protocol.net.Addresses;
import io.streamlift.protocol.tls.Role;
import io.streamlift.protocol.tls.Tls;
import io.streamlift.registry.raft.VoteWatermarkFile;
import io.streamlift.registry.server.RegistryServer;
import io.streamlift.registry.server.RegistrySettings;
import io.streamlift.server.RegistryHealth;
import io.streamlift.server.access.CertificateWatch;
import io.streamlift.server.fault.FaultSwitch;
import io.streamlift.server.loop.Halt;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "run",
        header = "Run a member of the registry in the foreground.",
        description = "Start every member with --create the first time, and without it ever after. A member that"
                + " restarts, even on an empty or old directory, catches up from the leader before it votes. If there"
                + " is no leader, as after a power cut, it waits for all the others.",
        footer = {
            "%nExample:",
            "  streamlift registry run --name r1 --data-dir /var/lib/streamlift-registry --listen 10.0.0.1:7300 \\",
            "    --registry 10.0.0.1:7300,10.0.0.2:7300,10.0.0.3:7300 --tls certs/r1 --create"
        })
public final class RunRegistryCommand implements Callable<Integer> {
    @Mixin
    ServerOptions options;

    @Option(
            names = "--listen",
            paramLabel = "HOST:PORT",
            description = "For nodes and members. Default: ${DEFAULT-VALUE}.")
    String listen = "127.0.0.1:7300";

    // Gives a health check and metrics. Off, because it opens one more port, which the cluster does not need. Turn it
    // on where something polls the member. Nothing was measured, and it has no journal entry.
    @Option(
            names = "--http",
            paramLabel = "HOST:PORT",
            description = "Serve GET /healthz and /metrics there. Default: nowhere.")
    @Nullable
    String http;

    // Founds a registry. Off, because members whose volumes failed to mount would otherwise make a new, empty one.
    // Turn it on for a cluster's first start only. The gain was not measured. It has no journal entry of its own, but
    // journal/registry-restarts.md says why an empty disk is not trusted.
    @Option(names = "--create", description = "Make a new registry, if no member has any data.")
    boolean create;

    // Brings back a registry whose other members are gone for good. Off, because an old copy cannot be told from the
    // newest, so records can be lost. Turn it on for one start, once you know that the others will not return. The
    // gain was not measured. See journal/bugs/vouching-overwrote-the-newest-copy.md.
    @Option(
            names = "--trust-this-directory",
            description =
                    "Vote without waiting for members that are gone for good. If the members in --registry can"
                            + " elect nobody, the one with the best log goes on alone. Records can be lost if this directory is an old copy.")
    boolean vouched;

    // Lets a test cause faults inside the process. Off, because whoever can write the file can cut the server off.
    // Turn it on only for fault tests. The gain was not measured. For their use, see journal/fault-runs.md.
    @Option(
            names = "--fault-file",
            paramLabel = "FILE",
            description = "For tests: cut this member off from the network when it says so.")
    @Nullable
    Path faultFile;

    @Mixin
    ServerSecurity security;

    @Override
    public Integer call() throws IOException, InterruptedException {
        options.takeOverProcess();
        Tls tls = security.load(Role.REGISTRY, listen, http);
        RegistrySettings settings = RegistrySettings.of(
                        options.name, options.dataDir, listen, options.advertised(listen), options.registry, create)
                .withVouched(vouched)
                .withTls(tls);
        RegistryServer member =
                RegistryServer.start(settings, VoteWatermarkFile.inSharedMemory(), reason -> Halt.now(reason, null));
        if (faultFile != null) {
            new FaultSwitch(faultFile).govern(member);
        }
        if (tls != null) {
            new CertificateWatch(Role.REGISTRY, options.name, tls, member::ask).start();
        }
        if (http != null) {
            RegistryHealth.serve(Addresses.resolve(http), tls, member);
        }
        options.untilSignalled(member::close);
        return 0;
    }
}
