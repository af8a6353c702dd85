package io.streamlift.cli.cluster;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.streamlift.cli.session.Output;
import io.streamlift.cli.session.Session;
import io.streamlift.client.ClientOptions;
import io.streamlift.client.StreamliftClient;
import io.streamlift.client.StreamliftException;
import io.streamlift.local.ClusterOptions;
import io.streamlift.local.LocalCluster;
import io.streamlift.local.LocalProcess;
import io.streamlift.protocol.registry.VouchAdvice;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "cluster",
        header = "Run a whole cluster on this machine, or vouch for, upgrade and check any cluster.",
        subcommands = {VouchCommand.class, VersionsCommand.class, FinalizeCommand.class, WipedCommand.class},
        description = "Every node and registry member is a process of its own on loopback, with its data and log under"
                + " DIR/NAME. They keep running until 'cluster down'. STREAMLIFT_SERVER_JAVA_OPTS adds JVM flags.")
public final class ClusterCommand {
    private static final Duration ADVICE_DEADLINE = Duration.ofSeconds(2);

    static final class Directory {
        @Option(names = "--dir", required = true, paramLabel = "DIR", description = "Where the cluster lives.")
        Path path;

        LocalCluster open() {
            return LocalCluster.open(path);
        }
    }

    static final class Shape {
        @Option(names = "--nodes", paramLabel = "N", description = "Storage nodes. Default: 3.")
        @Nullable
        Integer nodes;

        @Option(names = "--base-port", paramLabel = "P", description = "Use ports from P up. Default: any free ones.")
        int basePort;

        @Option(names = "--registry-members", paramLabel = "3|5", description = "Default: ${DEFAULT-VALUE}.")
        int registryMembers = 3;

        @Option(names = "--zones", paramLabel = "N", description = "Zones to deal nodes into. Default: 3.")
        int zones = 3;

        @Option(names = "--loops", paramLabel = "N", description = "Event loops a node. Default: a share of the cores.")
        int loops;

        @Option(names = "--heap-mib", paramLabel = "MIB", description = "Heap a node. Default: a share of the memory.")
        int heapMib;

        // Lets a test cause faults inside each process. Off, because whoever can write the file can cut the server
        // off. Turn it on only for fault tests. The gain was not measured. For their use, see journal/fault-runs.md.
        @Option(names = "--faults", description = "Make each node obey the fault file DIR/NAME/faults. For tests.")
        boolean faults;

        // Gives the cluster TLS and tokens. Off, because a local cluster listens on loopback, and TLS took 8 to 11%
        // more CPU for each append. Turn it on to try security, or where other users share the machine. See
        // journal/security.md.
        @Option(
                names = "--secure",
                description = "Speak TLS and demand tokens. Makes DIR/certs, and DIR/admin.token with every right.")
        boolean secure;

        ClusterOptions options() {
            int count = Objects.requireNonNullElse(nodes, 3);
            return new ClusterOptions(count, registryMembers, zones, basePort, loops, heapMib, faults, true, false);
        }
    }

    record Status(
            List<Entry> nodes,
            List<Entry> registry,

            @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable
            String vouchAdvice) {}

    record Entry(
            String name,
            @Nullable Long pid,
            String state,
            String dataDir,
            String log,
            String address,
            String http,

            @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable
            String grpc,

            @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable
            String zone,

            @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable
            Boolean leader,

            double cpuSeconds,
            long residentBytes) {}

    @Command(
            header = "Start a registry and some nodes, and return when they serve.",
            description = "If DIR holds a cluster already, its stopped processes start again on their data.")
    void up(@Mixin Directory dir, @Mixin Shape shape, @Mixin Output output) {
        if (!LocalCluster.existsIn(dir.path)) {
            show(LocalCluster.start(dir.path, shape.options(), shape.secure), output);
            return;
        }
        LocalCluster cluster = dir.open();
        if (shape.nodes != null && shape.nodes != cluster.nodes().size()) {
            throw new IllegalArgumentException(
                    dir.path + " holds a cluster of " + cluster.nodes().size() + " nodes; see 'cluster add-nodes'");
        }
        if (shape.secure && !cluster.isSecured()) {
            throw new IllegalArgumentException(dir.path + " holds a cluster that was made without --secure");
        }
        cluster.start(cluster.processes());
        show(cluster, output);
    }

    @Command(header = "Show every process, its address and whether it serves.")
    void status(@Mixin Directory dir, @Mixin Output output) {
        show(dir.open(), output);
    }

    @Command(
            header = "Start stopped processes at their old addresses.",
            description = "Each starts on whatever its data directory now holds. A node whose directory is empty or"
                    + " old joins as a new node, and its streams are repaired from their other replicas. While the"
                    + " registry is down it returns without waiting for them to serve.")
    void start(
            @Parameters(paramLabel = "NAME", arity = "1..*") List<String> names,
            @Mixin Directory dir,
            @Mixin Output output) {
        LocalCluster cluster = dir.open();
        cluster.start(names.stream().map(cluster::process).toList());
        show(cluster, output);
    }

    @Command(header = "Stop processes cleanly, or kill them.")
    void stop(
            @Parameters(paramLabel = "NAME", arity = "1..*") List<String> names,
            // Rehearses a crash. Off, because a clean stop hands over the node's streams, and its next start has
            // nothing to prove. Turn it on to test a failover. The gain was not measured. See journal/restarting.md.
            @Option(names = "--kill", description = "Give no warning, as in a crash.") boolean kill,
            @Mixin Directory dir,
            @Mixin Output output) {
        LocalCluster cluster = dir.open();
        List<LocalProcess> chosen = names.stream().map(cluster::process).toList();
        if (kill) {
            cluster.kill(chosen);
        } else {
            chosen.forEach(LocalProcess::stop);
        }
        show(cluster, output);
    }

    @Command(name = "add-nodes", header = "Start more nodes, empty. 'rebalance' or a wave puts streams on them.")
    void addNodes(
            @Parameters(paramLabel = "COUNT", arity = "0..1", defaultValue = "1") int count,
            @Mixin Directory dir,
            @Mixin Output output) {
        LocalCluster cluster = dir.open();
        cluster.addNodes(count);
        show(cluster, output);
    }

    @Command(header = "Stop every process cleanly. The data stays, and 'cluster up' brings it back.")
    void down(@Mixin Directory dir, @Mixin Output output) {
        LocalCluster cluster = dir.open();
        cluster.stop();
        output.print(statusOf(cluster), "Stopped. The data is still in " + cluster.dir() + ".");
    }

    private static void show(LocalCluster cluster, Output output) {
        Status status = statusOf(cluster);
        List<Entry> all = new ArrayList<>(status.registry);
        all.addAll(status.nodes);
        output.print(
                status,
                Output.table(
                                "NAME,STATE,PID,ZONE,ADDRESS,HTTP,MEMORY",
                                all,
                                entry -> List.of(
                                        entry.name,
                                        Objects.equals(entry.leader, true) ? "leading" : entry.state,
                                        Objects.toString(entry.pid, "-"),
                                        Objects.toString(entry.zone, "-"),
                                        entry.address,
                                        entry.http,
                                        Output.bytes(entry.residentBytes)))
                        + status.nodes.stream()
                                .filter(node -> node.state.equals("serving"))
                                .findFirst()
                                .map(node -> "\nEvery node serves the console, as at " + node.http)
                                .orElse("")
                        + (status.vouchAdvice == null ? "" : "\n" + status.vouchAdvice));
    }

    /** Only a process that is stopped makes others wait for a vouch, so the status of a whole cluster asks no node. */
    private static @Nullable String vouchAdvice(LocalCluster cluster) {
        if (cluster.processes().stream().allMatch(LocalProcess::isRunning)) {
            return null;
        }
        List<LocalProcess> members = cluster.registry();
        if (cluster.registryLeader().isEmpty()) {
            long running = members.stream().filter(LocalProcess::isRunning).count();
            return running < members.size() && 2 * running > members.size()
                    ? "The registry has no leader, and its members may be waiting for one that is stopped. "
                            + VouchAdvice.WAY_OUT
                    : null;
        }
        List<String> serving = cluster.nodes().stream()
                .filter(LocalProcess::isServing)
                .map(LocalProcess::address)
                .toList();
        if (serving.isEmpty()) {
            return null;
        }
        ClientOptions options =
                ClientOptions.of(serving).withDeadline(ADVICE_DEADLINE).withCredentials(cluster.operator());
        try (Session session = new Session(StreamliftClient.connect(options))) {
            return VouchAdvice.of(session.status());
        } catch (StreamliftException _) {
            return null;
        }
    }

    private static Status statusOf(LocalCluster cluster) {
        return new Status(
                cluster.nodes().stream().map(ClusterCommand::entryOf).toList(),
                cluster.registry().stream().map(ClusterCommand::entryOf).toList(),
                vouchAdvice(cluster));
    }

    private static Entry entryOf(LocalProcess process) {
        OptionalLong pid = process.pid();
        return new Entry(
                process.name(),
                pid.isPresent() ? pid.getAsLong() : null,
                stateOf(process),
                process.dataDir().toString(),
                process.log().toString(),
                process.address(),
                process.http(),
                process.isRegistryMember() ? null : process.grpc(),
                process.isRegistryMember() ? null : process.zone(),
                process.isRegistryMember() ? process.isLeader() : null,
                process.cpuSeconds(),
                process.residentBytes());
    }

    private static String stateOf(LocalProcess process) {
        if (!process.isRunning()) {
            return "stopped";
        }
        if (process.isPaused()) {
            return "paused";
        }
        return process.isServing() ? "serving" : "waiting";
    }
}
