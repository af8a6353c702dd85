package io.streamlift.system;

import static io.streamlift.system.TestCluster.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.local.LocalProcess;
import io.streamlift.protocol.access.Grant;
import io.streamlift.protocol.access.Right;
import io.streamlift.protocol.access.Token;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The lease on a node's tokens, in real time. Two clusters wait out the same minute. */
class TokenLeaseTest {
    private static final Duration BOUND = Duration.ofSeconds(60);
    private static final String APPEND = "POST /v1/streams/chat/events {\"events\": [{\"data\": 1}]}";

    @Test
    void aMinorityThatIsCutOffStopsServingTokensAndNodesThatLoseOnlyTheRegistryDoNot() throws Exception {
        try (SecuredCluster outage = new SecuredCluster("lease-outage");
                SecuredCluster split = new SecuredCluster("lease-split")) {
            Token app = outage.token(Grant.EVERYTHING);
            outage.cluster.appendToEach(List.of("chat"));
            outage.cluster.wave("chat", 3);
            try (Stream<String> tail = outage.tail("chat", app)) {
                outage.local.kill(outage.local.registry());
                long outageNanos = System.nanoTime();

                isolateTwoNodesAndReconnectThem(split);

                eventually("the outage has outlasted a lease", () -> {
                    assertThat(outage.status("GET /v1/streams/chat/events", app))
                            .isEqualTo(200);
                    return System.nanoTime() - outageNanos > BOUND.toNanos();
                });
                assertThat(outage.status(APPEND, app)).isEqualTo(200);
                assertThat(tail.anyMatch("id: 1"::equals))
                        .as("the tail from before the outage is open")
                        .isTrue();
            }
        }
    }

    /** Two nodes of five, which are a majority of the stream's, sleep through a revocation, and wake with all the others asleep. */
    private static void isolateTwoNodesAndReconnectThem(SecuredCluster secured) throws Exception {
        secured.local.addNodes(2);
        Token doomed = secured.token(new Grant(Right.READ, ""));
        Token kept = secured.token(Grant.EVERYTHING);
        List<LocalProcess> isolated = secured.local.nodes().subList(0, 2);
        List<LocalProcess> others = secured.local.processes().stream()
                .filter(process -> !isolated.contains(process))
                .toList();
        secured.cluster.appendToEach(List.of("chat"));
        secured.cluster.wave("chat", 3, "node-1", "node-2", "node-3");
        assertThat(secured.status("GET /metrics", kept)).isEqualTo(200);

        isolated.forEach(LocalProcess::pause);
        secured.cluster.client.admin().revokeToken(doomed.id()).join();
        long dueNanos = System.nanoTime() + BOUND.toNanos();
        others.forEach(LocalProcess::pause);
        isolated.forEach(LocalProcess::resume);
        try {
            eventually("the two serve the stream", () -> secured.status(APPEND, kept) == 200);
            try (Stream<String> tail = secured.tail("chat", doomed)) {
                CompletableFuture<List<String>> lines = CompletableFuture.supplyAsync(tail::toList);
                eventually("the lease ends", () -> {
                    boolean inTime = System.nanoTime() - dueNanos < 0;
                    boolean tailWasOpen = !lines.isDone();
                    int status = secured.status("GET /metrics", doomed);
                    assertThat(status == 503 || tailWasOpen)
                            .as("the tail lasts as long as the lease")
                            .isTrue();
                    assertThat(inTime || (status == 503 && !tailWasOpen))
                            .as("both end within the bound")
                            .isTrue();
                    return status == 503 && !tailWasOpen;
                });
            }
            assertThat(secured.status("GET /metrics", kept)).isEqualTo(503);
        } finally {
            others.forEach(LocalProcess::resume);
        }

        eventually("it serves again", () -> secured.status(APPEND, kept) == 200);
        assertThat(secured.status("GET /metrics", doomed)).isEqualTo(401);
    }

    @Test
    void aRevocationIsNotReportedAsDoneWhileAFormerMajorityIsOutOfReach() throws Exception {
        try (SecuredCluster secured = new SecuredCluster("lease-former-majority")) {
            Token token = secured.token(new Grant(Right.READ, ""));
            List<LocalProcess> former = List.copyOf(secured.local.nodes().subList(1, 3));
            String connect = " --connect " + secured.node().address() + " --tls " + secured.certs("operator");
            String revoke = "token revoke " + token.id() + connect;
            String ids = secured.cluster.client.admin().status().join().nodes().stream()
                    .filter(node -> !node.info().name().equals("node-1"))
                    .map(node -> " " + node.info().id())
                    .collect(Collectors.joining());

            former.forEach(LocalProcess::pause);
            try {
                for (String name : List.of("node-2", "node-3")) {
                    Cli.run("node retire " + name + " --force --accept-data-loss --timeout 90" + connect)
                            .succeeded();
                }
                Cli.run(revoke + " --timeout 10").failedSaying("node confirm-stopped");
            } finally {
                secured.local.kill(former);
            }

            Cli.run("node confirm-stopped" + ids + connect).succeeded();
            Cli.run(revoke + " --timeout 90").succeeded();
        }
    }

    @Test
    void aRevocationThatMostNodesHaveMissedIsNotReportedAsDone() throws Exception {
        try (SecuredCluster secured = new SecuredCluster("lease-minority")) {
            Token token = secured.token(new Grant(Right.READ, ""));
            List<LocalProcess> most = secured.local.nodes().subList(1, 3);
            String revoke = "token revoke " + token.id() + " --connect "
                    + secured.node().address() + " --tls " + secured.certs("operator");

            most.forEach(LocalProcess::pause);
            try {
                Cli.run(revoke + " --timeout 8").failedSaying("may still accept the token");
            } finally {
                most.forEach(LocalProcess::resume);
            }

            Cli.run(revoke + " --timeout 90").succeeded();
        }
    }
}
