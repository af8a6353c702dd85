package io.streamlift.system;

import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.protocol.access.Grant;
import io.streamlift.protocol.access.Right;
import io.streamlift.protocol.access.TokenInfo;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The source's tokens on a standby of real processes. */
class MirroredSettingsTest {
    private static final int LARGE_TOKENS = 140;

    @Test
    void aMirrorOfAPrefixSavesOverAMegabyteOfItsTokensWithTheirRevocations() throws Exception {
        try (TestCluster source = new TestCluster("tokens-source", 1);
                TestCluster standby = new TestCluster("tokens-standby", 1)) {
            source.cli("feed enable --partitions 2").succeeded();
            create(source, "leaked", List.of(new Grant(Right.ADMIN, "")));
            create(source, "foreign", List.of(new Grant(Right.READ, "bank/")));
            try (MirrorInThisProcess _ = new MirrorInThisProcess(source, standby, "chat/")) {
                MirrorInThisProcess.awaitCurrent(standby);
                for (int i = 0; i < LARGE_TOKENS; i++) {
                    create(
                            source,
                            "service-" + i,
                            IntStream.range(0, 32)
                                    .mapToObj(grant -> new Grant(Right.READ, "chat/" + grant + "x".repeat(245)))
                                    .toList());
                }
                source.client.admin().revokeToken(named(source, "leaked").id()).join();
                MirrorInThisProcess.awaitCurrent(standby);
            }

            standby.cli("mirror promote").succeeded();

            assertThat(named(standby, "leaked").revoked()).isTrue();
            assertThat(standby.client.admin().tokens().join())
                    .hasSize(LARGE_TOKENS + 1)
                    .noneMatch(token -> token.name().equals("foreign"));
        }
    }

    private static void create(TestCluster cluster, String name, List<Grant> grants) {
        cluster.client.admin().createToken(name, grants).join();
    }

    private static TokenInfo named(TestCluster cluster, String name) {
        return cluster.client.admin().tokens().join().stream()
                .filter(token -> token.name().equals(name))
                .findFirst()
                .orElseThrow();
    }
}
