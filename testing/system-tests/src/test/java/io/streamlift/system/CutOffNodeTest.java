package io.streamlift.system;

import static io.streamlift.system.TestCluster.eventually;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.client.Credentials;
import io.streamlift.local.LocalProcess;
import io.streamlift.local.Probe;
import io.streamlift.protocol.access.Grant;
import io.streamlift.protocol.registry.AdminRequest;
import io.streamlift.protocol.registry.RegistryReply;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.BiPredicate;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

/** A node that only its callers still reach sends load balancers and gateways elsewhere, until the cut heals. */
@EnabledOnOs(OS.LINUX)
class CutOffNodeTest implements PodScenario {
    @Test
    void itIsNotReadyAndEndsItsSetsOfTails(@TempDir Path dir) throws Exception {
        PodScenario.run(CutOffNodeTest.class, dir);
    }

    @Test
    void theSurvivorsOfALargeOutageStayReadyForABalancerThatWouldOtherwiseHaveNoNode() throws Exception {
        try (TestCluster cluster = new TestCluster("last-survivors", 5)) {
            List<LocalProcess> survivors = cluster.local.nodes().subList(0, 2);
            Probe probe = Probe.with(Credentials.NONE);
            Function<String, Long> readyBy = path -> survivors.stream()
                    .filter(node ->
                            probe.get(node.http() + path, 30_000).orElseThrow().ok())
                    .count();
            eventually("both are ready", () -> readyBy.apply("/readyz") == 2);

            cluster.local.processes().stream()
                    .filter(each -> !survivors.contains(each))
                    .forEach(LocalProcess::kill);

            eventually("both count as cut off", () -> readyBy.apply("/readyz") == 0);
            assertThat(readyBy.apply("/readyz/fail-open")).isEqualTo(2);
        }
    }

    @Override
    public void play(Path dir) throws Exception {
        try (PodCluster cluster = new PodCluster(dir, List.of("n1", "n2", "n3"))) {
            cluster.operator
                    .admin()
                    .send(new AdminRequest.SetDefaultFactor(3), RegistryReply.Done.class)
                    .join();
            Credentials credentials = cluster.tokenFor(Grant.EVERYTHING);
            Probe probe = Probe.with(credentials);
            BiPredicate<String, String> isOk = (node, path) ->
                    probe.get(cluster.http(node) + path, 30_000).orElseThrow().ok();
            eventually("n1 is ready", () -> isOk.test("n1", "/readyz"));
            eventually("n2 is ready", () -> isOk.test("n2", "/readyz"));
            eventually("n1 has heard of the token", () -> isOk.test("n1", "/v1/cluster"));

            PodCluster.MEMBERS.forEach(member -> cluster.network.cut("n1", member));
            List.of("n2", "n3").forEach(peer -> cluster.network.cut("n1", peer));

            eventually("n1 is not ready", () -> !isOk.test("n1", "/readyz"));
            eventually("n1 knows that it is alone", () -> !isOk.test("n1", "/readyz/fail-open"));
            assertThat(isOk.test("n1", "/healthz?require=fit")).isFalse();
            assertThat(isOk.test("n1", "/healthz"))
                    .as("a restart would not help")
                    .isTrue();
            assertThat(isOk.test("n2", "/readyz")).isTrue();
            List<String> heard = new CopyOnWriteArrayList<>();
            assertThat(follow(cluster.http("n1"), credentials, heard)).succeedsWithin(Duration.ofSeconds(40));
            assertThat(heard).contains("event: error").anyMatch(line -> line.contains("cut off"));

            cluster.network.heal();
            eventually("n1 is ready again", () -> isOk.test("n1", "/readyz"));
        }
    }

    private static CompletableFuture<Void> follow(String node, Credentials credentials, List<String> lines) {
        HttpRequest request = HttpRequest.newBuilder(URI.create(node + "/v1/tails"))
                .header("Authorization", "Bearer " + credentials.token())
                .POST(HttpRequest.BodyPublishers.ofString("{\"add\": [{\"stream\": \"chat\", \"from\": \"end\"}]}"))
                .build();
        return HttpClient.newBuilder()
                .sslContext(requireNonNull(credentials.tls()))
                .build()
                .sendAsync(request, HttpResponse.BodyHandlers.ofLines())
                .thenAcceptAsync(answer -> answer.body().forEach(lines::add), Thread::startVirtualThread);
    }
}
