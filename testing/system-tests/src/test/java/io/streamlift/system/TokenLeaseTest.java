package io.streamlift.system;

import static io.streamlift.system.TestCluster.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.local.LocalProcess;
import io.streamlift.protocol.access.Grant;
import io.streamlift.protocol.access.Right;
import io.streamlift.protocol.access.Token;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The lease on a node's tokens, in real time. Two clusters wait out the same minute. */
class TokenLeaseTest {
    private static final Duration BOUND = Duration.ofSeconds(60);
    private static final String APPEND = "POST /v1/streams/chat/events {\"events\": [{\"data\": 1}]}";

    @Test
    void aNodeThatReachesNobodyStopsServingTokensAndNodesThatLoseOnlyTheRegistryDoNot() throws Exception {
        try (SecuredCluster outage = new SecuredCluster("lease-outage");
                SecuredCluster split = new SecuredCluster("lease-split")) {
            Token app = outage.token(Grant.EVERYTHING);
            outage.cluster.appendToEach(List.of("chat"));
            outage.cluster.wave("chat", 3);
            try (Stream<String> tail = outage.tail("chat", app)) {
                outage.local.kill(outage.local.registry());
                long outageNanos = System.nanoTime();

                isolateTheFirstNodeAndReconnectIt(split);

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

    /** The node sleeps through a revocation, and wakes with all the others asleep. */
    private static void isolateTheFirstNodeAndReconnectIt(SecuredCluster secured) throws Exception {
        Token doomed = secured.token(new Grant(Right.READ, ""));
        Token kept = secured.token(Grant.EVERYTHING);
        LocalProcess isolated = secured.node();
        List<LocalProcess> others = secured.local.processes().stream()
                .filter(process -> !process.name().equals(isolated.name()))
                .toList();
        secured.cluster.appendToEach(List.of("chat"));
        secured.cluster.wave("chat", 3);
        assertThat(secured.status("GET /metrics", kept)).isEqualTo(200);

        isolated.pause();
        secured.cluster.client.admin().revokeToken(doomed.id()).join();
        long revokedNanos = System.nanoTime();
        others.forEach(LocalProcess::pause);
        isolated.resume();
        try {
            assertThat(secured.status("GET /metrics", doomed))
                    .as("it has not heard")
                    .isEqualTo(200);
            eventually("its lease ends", () -> {
                Duration sent = Duration.ofNanos(System.nanoTime() - revokedNanos);
                int status = secured.status("GET /metrics", doomed);
                assertThat(status == 503 || sent.compareTo(BOUND) < 0)
                        .as("%d after %s", status, sent)
                        .isTrue();
                return status == 503;
            });
            assertThat(secured.status("GET /metrics", kept)).isEqualTo(503);
        } finally {
            others.forEach(LocalProcess::resume);
        }

        eventually("it serves again", () -> secured.status(APPEND, kept) == 200);
        assertThat(secured.status("GET /metrics", doomed)).isEqualTo(401);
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
