package io.streamlift.system;

import static io.streamlift.system.TestCluster.eventually;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.streamlift.client.AppendResult;
import io.streamlift.client.Events;
import io.streamlift.client.StreamliftClient;
import io.streamlift.client.StreamliftException;
import io.streamlift.local.Probe;
import io.streamlift.protocol.access.Grant;
import io.streamlift.protocol.access.Right;
import io.streamlift.protocol.client.ErrorCode;
import io.streamlift.protocol.cluster.ClusterView;
import io.streamlift.protocol.cluster.NodeInfo;
import io.streamlift.protocol.registry.AdminRequest;
import io.streamlift.protocol.registry.ClusterStatus;
import io.streamlift.protocol.registry.Readiness;
import io.streamlift.protocol.registry.RegistryReply;
import io.streamlift.protocol.stream.StreamName;
import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

/** A caller or a node that is cut off from only some others, with TLS and tokens, under load at factors 1 and 3. */
@EnabledOnOs(OS.LINUX)
class PartialPartitionTest implements PodScenario {
    private static final List<String> SINGLE = TestCluster.names("s1-", 12);
    private static final List<String> REPLICATED = TestCluster.names("s3-", 16);

    @Test
    void trafficIsRelayedAndAnIsolatedNodeIsRepairedAround(@TempDir Path dir) throws Exception {
        PodScenario.run(PartialPartitionTest.class, dir);
    }

    @Override
    public void play(Path dir) throws Exception {
        try (PodCluster cluster = new PodCluster(dir, List.of("n1", "n2", "n3", "n4"));
                StreamliftClient client =
                        cluster.connect(cluster.tokenFor(new Grant(Right.APPEND, "s"), new Grant(Right.READ, "s")))) {
            Scene scene = new Scene(cluster, client, Probe.with(cluster.tokenFor(Grant.EVERYTHING)));
            TimedLoad single = new TimedLoad(client, SINGLE);
            single.takeSlowest("warming up");
            scene.order(new AdminRequest.SetDefaultFactor(3));
            TimedLoad replicated = new TimedLoad(client, REPLICATED);
            String onN1 = SINGLE.stream()
                    .filter(stream ->
                            cluster.operator.blocking().describe(stream).nodes().contains("n1"))
                    .findFirst()
                    .orElseThrow();
            single.repeat(() -> scene.get("n2", "/v1/streams/" + onN1 + "/events?limit=1"));
            List<TimedLoad> loads = List.of(single, replicated);
            for (TimedLoad load : loads) {
                load.takeSlowest("warming up");
            }

            cluster.network.cut(PodCluster.CLIENT, "n1");
            requirePrompt(loads, "the client is cut from n1");
            scene.tryTheRelay();
            requirePrompt(loads, "large appends are relayed");
            cluster.network.cut("n2", "n1");
            requirePrompt(loads, "n2, which serves HTTP, is cut from n1");
            scene.cutANodeFromTheRegistry();
            requirePrompt(loads, "n1 is cut from the registry");
            scene.heal();
            requirePrompt(loads, "healed");
            scene.isolateANode();
            requirePrompt(loads, "n4 is cut from its peers");

            single.stop();
            replicated.stop();

            // A node that starts knows its peers only from its disk.
            cluster.network.heal();
            PodCluster.MEMBERS.forEach(member -> cluster.network.cut("n1", member));
            cluster.replace("n1", true);
        }
    }

    private static void requirePrompt(List<TimedLoad> loads, String phase) throws InterruptedException {
        for (TimedLoad load : loads) {
            assertThat(load.takeSlowest(phase)).as(phase).isLessThan(SLOWEST_ALLOWED);
        }
    }

    private record Scene(PodCluster cluster, StreamliftClient client, Probe http) {
        void tryTheRelay() {
            String forbidden = homedOnN1("other-");
            String large = homedOnN1("s-large-");
            byte[] data = new byte[900_000];
            new SplittableRandom(1).nextBytes(data);
            Stream.generate(() -> client.waitingForRoom().append(large, List.of(Events.binary("large", data))))
                    .limit(8)
                    .toList()
                    .forEach(result -> assertThat(result.join()).isInstanceOf(AppendResult.Appended.class));
            assertThat(client.blocking().read(large, 7, 1).getFirst().event().data())
                    .isEqualTo(data);
            assertThat(client.counters().join().get("relayed_connections_total"))
                    .isPositive();
            assertThatThrownBy(() -> client.blocking().read(forbidden, 0, 1))
                    .as("the relay lends the caller none of its own rights")
                    .isInstanceOfSatisfying(
                            StreamliftException.class,
                            denied -> assertThat(denied.code()).isEqualTo(ErrorCode.DENIED));
        }

        void cutANodeFromTheRegistry() throws InterruptedException {
            PodCluster.MEMBERS.forEach(member -> cluster.network.cut("n1", member));
            eventually(
                    "n1 goes through a peer", () -> get("n1", "/metrics").contains("\nstreamlift_registry_relayed 1"));
            String stream = homedOnN1("s-new-");
            assertThat(client.blocking().append(stream, TestCluster.oneEvent()))
                    .isInstanceOf(AppendResult.Appended.class);
            assertThat(cluster.operator.blocking().describe(stream).nodes()).startsWith("n1");
            assertThat(node("n1").info().state()).isEqualTo(NodeInfo.State.UP);
        }

        void heal() throws InterruptedException {
            cluster.network.heal();
            for (String node : cluster.nodes) {
                eventually(
                        node + " relays nothing",
                        () -> get(node, "/metrics").contains("\nstreamlift_relayed_connections 0"));
            }
        }

        void isolateANode() throws InterruptedException {
            order(new AdminRequest.SetGracePeriod(2_000));
            List<String> peers = List.of("n1", "n2", "n3");
            assertThat(isAnyReplicatedOn("n4")).isTrue();
            peers.forEach(peer -> cluster.network.cut("n4", peer));
            eventually("its streams have new copies", () -> !isAnyReplicatedOn("n4"));
            eventually(
                    "only n4 is blamed",
                    () -> peers.stream().allMatch(peer -> node(peer).isHealthy()));
            assertThat(node("n4").readiness()).isEqualTo(Readiness.UNREACHABLE);
        }

        void order(AdminRequest request) {
            cluster.operator.admin().send(request, RegistryReply.Done.class).join();
        }

        String get(String node, String path) {
            return http.get(cluster.http(node) + path, 30_000)
                    .filter(Probe.Page::ok)
                    .orElseThrow(() -> new AssertionError(node + " did not serve " + path))
                    .text();
        }

        private boolean isAnyReplicatedOn(String node) {
            return REPLICATED.stream()
                    .anyMatch(stream ->
                            cluster.operator.blocking().describe(stream).nodes().contains(node));
        }

        private ClusterStatus.NodeStatus node(String name) {
            return cluster.operator.admin().status().join().nodes().stream()
                    .filter(node -> node.info().name().equals(name))
                    .findFirst()
                    .orElseThrow();
        }

        private String homedOnN1(String prefix) {
            ClusterView view = cluster.operator.view().join();
            int id = node("n1").info().id();
            return TestCluster.names(prefix, 100).stream()
                    .filter(name -> view.slotOf(StreamName.of(name)).get(0) == id)
                    .findFirst()
                    .orElseThrow();
        }
    }
}
