package io.streamlift.cli.cluster;

import io.streamlift.cli.serve.RunNodeCommand;
import io.streamlift.cli.session.Output;
import io.streamlift.cli.session.Target;
import io.streamlift.cli.wave.Cap;
import io.streamlift.cli.wave.Watch;
import io.streamlift.protocol.cluster.NodeInfo;
import io.streamlift.protocol.registry.AdminRequest;
import io.streamlift.protocol.registry.ClusterStatus;
import io.streamlift.protocol.registry.RegistryReply;
import java.util.List;
import java.util.Locale;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "node", header = "Run a storage node, or look after the cluster's.", subcommands = RunNodeCommand.class)
public final class NodeCommand {
    record Listing(
            List<Entry> nodes, List<Long> streamsByFactor, long syncing, long degraded, long waiting, long lost) {}

    record Entry(
            int id,
            String name,
            String zone,
            String state,
            boolean draining,
            boolean proven,
            String address,
            String http,
            long replicas,
            long leads,
            long toDrop,
            long usedBytes,
            long freeBytes) {
        static Entry of(ClusterStatus.NodeStatus node) {
            NodeInfo info = node.info();
            return new Entry(
                    info.id(),
                    info.name(),
                    info.zone(),
                    Output.word(info.state()),
                    node.draining(),
                    node.proven(),
                    info.address(),
                    info.http(),
                    node.replicas(),
                    node.leads(),
                    node.toDrop(),
                    node.usedBytes(),
                    node.freeBytes());
        }

        List<?> cells() {
            String notes = (draining ? ", draining" : "") + (state.equals("up") && !proven ? ", unproven" : "");
            return List.of(
                    id,
                    name,
                    zone,
                    state + notes,
                    address,
                    replicas,
                    leads,
                    Output.bytes(usedBytes),
                    Output.bytes(freeBytes));
        }
    }

    @Command(
            header = "List the nodes, and count the streams.",
            description = "A node is unproven from a crash until it has compared its replicas with its peers. Retired"
                    + " nodes are shown while any stream still lists them.")
    void list(@Mixin Target target, @Mixin Output output) {
        ClusterStatus status = target.ask(new AdminRequest.Status(), RegistryReply.Cluster.class)
                .status();
        List<Entry> nodes = status.nodes().stream()
                .filter(node -> node.info().state() != NodeInfo.State.RETIRED || node.replicas() > 0)
                .map(Entry::of)
                .toList();
        List<Long> byFactor = status.streamsByFactor();
        String factors = IntStream.range(0, byFactor.size())
                .filter(index -> byFactor.get(index) > 0)
                .mapToObj(index -> String.format(Locale.ROOT, ", %,d at factor %d", byFactor.get(index), index + 1))
                .collect(Collectors.joining());
        output.print(
                new Listing(nodes, byFactor, status.syncing(), status.degraded(), status.waiting(), status.lost()),
                String.format(
                        Locale.ROOT,
                        "%s%n%n%,d streams%s; %,d moving, %,d degraded, %,d waiting, %,d lost",
                        Output.table("ID,NAME,ZONE,STATE,ADDRESS,REPLICAS,LEADS,USED,FREE", nodes, Entry::cells),
                        status.streams(),
                        factors,
                        status.syncing(),
                        status.degraded(),
                        status.waiting(),
                        status.lost()));
    }

    @Command(
            header = "Move everything off a node.",
            description =
                    "Starts a wave that keeps each stream's factor. When it is done, stop the node and retire it.")
    int drain(
            @Parameters(paramLabel = "NODE") String node,
            @Mixin Cap cap,
            @Mixin Watch watch,
            @Mixin Target target,
            @Mixin Output output)
            throws InterruptedException {
        return watch.show(target, new AdminRequest.Drain(UUID.randomUUID(), node, cap.bytesPerSecond()), output);
    }

    @Command(
            header = "Declare a node gone for good.",
            description = "Nobody waits for it any more, and its streams are repaired from their other replicas. This"
                    + " cannot be undone. No file is deleted. If the node can still run, drain it first.")
    void retire(
            @Parameters(paramLabel = "NODE") String node,
            @Option(names = "--force", description = "Even if it is up and holds streams, or streams would be lost.")
                    boolean force,
            @Mixin Target target,
            @Mixin Output output) {
        RegistryReply.Done done = target.ask(new AdminRequest.Retire(node, force), RegistryReply.Done.class);
        output.print(done, done.message());
    }

    @Command(name = "safe-to-restart", header = "Say whether every stream would go on without a node. Exits 1 if not.")
    int safeToRestart(@Parameters(paramLabel = "NODE") String node, @Mixin Target target, @Mixin Output output) {
        var safety = target.ask(new AdminRequest.CheckRestart(node), RegistryReply.RestartSafety.class);
        output.print(safety, (safety.safe() ? "Safe. " : "Not safe. ") + safety.reason());
        return safety.safe() ? 0 : 1;
    }
}
