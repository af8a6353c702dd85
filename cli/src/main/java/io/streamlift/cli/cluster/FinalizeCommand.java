package io.streamlift.cli.cluster;

import io.streamlift.cli.session.Output;
import io.streamlift.cli.session.Session;
import io.streamlift.cli.session.Target;
import io.streamlift.client.BlockingClient;
import io.streamlift.client.StreamliftClient;
import io.streamlift.protocol.cluster.ClusterVersion;
import io.streamlift.protocol.cluster.NodeInfo;
import io.streamlift.protocol.registry.AdminRequest;
import io.streamlift.protocol.registry.ClusterVersions;
import io.streamlift.protocol.registry.RegistryReply;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
        name = "finalize",
        header = "End a rolling upgrade, by raising the cluster's version. There is no way back.",
        description =
                "It is refused unless every registry member answers that it serves the new version, and every node that is"
                        + " not retired, up or down, did so at its last start. Until then, going back is a restart of the old release.")
final class FinalizeCommand implements Callable<Integer> {
    private static final Duration PATIENCE = Duration.ofSeconds(10);
    private static final Duration PAUSE = Duration.ofMillis(100);

    @Mixin
    Target target;

    @Mixin
    Output output;

    @Override
    public Integer call() throws InterruptedException {
        try (Session session = target.connect()) {
            ClusterVersions versions = session.ask(new AdminRequest.GetVersions(), RegistryReply.Versions.class)
                    .versions();
            // If no server has this command's release, the upgrade has not happened, and the registry must say so.
            int version = Math.max(ClusterVersion.CURRENT, versions.newest());
            RegistryReply.Done done = session.ask(new AdminRequest.FinalizeVersion(version), RegistryReply.Done.class);
            List<NodeInfo> behind = awaitNodes(session.client(), version);
            output.print(done, done.message());
            if (!behind.isEmpty()) {
                output.warn(
                        "These nodes have not confirmed the new version, and keep the old rules until they reach the registry: "
                                + behind.stream().map(NodeInfo::name).collect(Collectors.joining(", ")) + ".");
            }
            return 0;
        }
    }

    /** A node refuses what needs the new version until its next heartbeat is answered. Returns those that are up and still behind. */
    private static List<NodeInfo> awaitNodes(StreamliftClient client, int version) throws InterruptedException {
        long endNanos = System.nanoTime() + PATIENCE.toNanos();
        List<NodeInfo> behind = BlockingClient.await(client.view()).nodes().stream()
                .filter(node -> node.state() == NodeInfo.State.UP)
                .toList();
        while (!behind.isEmpty() && System.nanoTime() - endNanos < 0) {
            Thread.sleep(PAUSE);
            behind = thoseBelow(version, behind, client.withDeadline(PATIENCE));
        }
        return behind;
    }

    private static List<NodeInfo> thoseBelow(int version, List<NodeInfo> nodes, StreamliftClient client) {
        List<CompletableFuture<Integer>> heard = nodes.stream()
                .map(node -> client.askVersion(node.id()).exceptionally(_ -> 0))
                .toList();
        return IntStream.range(0, nodes.size())
                .filter(index -> heard.get(index).join() < version)
                .mapToObj(nodes::get)
                .toList();
    }
}
