package io.streamlift.registry.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.protocol.registry.ClusterStatus.MemberStatus;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import org.apache.ratis.util.CodeInjectionForTesting;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class IdleMemberTest {
    /** Ratis's hook at the start of the thread that writes its log. */
    private static final String LOG_WRITER = "SegmentedRaftLogWorker.runWorker";

    @Test
    void aVoterThatAnswersAndStoresNothingIsUnwellUntilItStoresAgain(@TempDir Path root) throws IOException {
        CompletableFuture<Void> healed = new CompletableFuture<>();
        CodeInjectionForTesting.put(LOG_WRITER, (member, _, _) -> {
            if (String.valueOf(member).startsWith("c@")) {
                healed.join();
            }
            return true;
        });
        try (Members members = new Members(root, false, "a", "b", "c")) {
            try {
                members.await(
                        "c to say so", () -> members.server("c").obstacle().startsWith("it has stored nothing"));
                assertThat(members.status().members())
                        .filteredOn(MemberStatus::up)
                        .extracting(MemberStatus::name)
                        .doesNotContain("c");
            } finally {
                healed.complete(null);
            }
            members.awaitAllVoting();
        } finally {
            healed.complete(null);
            CodeInjectionForTesting.remove(LOG_WRITER);
        }
    }
}
