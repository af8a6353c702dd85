package io.streamlift.registry.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The registry's rows in the guarantees' table "What must wait": two members of three run, and wait for the third. */
@Timeout(240)
class ForcedWaitsTest {
    private static final long WATCHED_NANOS = 5_000_000_000L;

    @TempDir
    Path root;

    @Test
    void twoThatRestartTogetherAfterAllWereDown() throws IOException {
        Files.createDirectory(root.resolve(Members.MEMORY));
        try (Members members = new Members(root, settings -> settings.withSuspendMillis(600_000), "a", "b", "c")) {
            members.create("s", 5);
            members.stop("c", "a", "b");

            members.start("a", "b");
            requireNoLeaderAmong(members, "a", "b");

            members.start("c");
            requireServing(members);
        }
    }

    @Test
    void oneThatWasLongAwayAndReturnsWhileAnotherIsDown() throws IOException {
        Files.createDirectory(root.resolve(Members.MEMORY));
        try (Members members = new Members(root, "a", "b", "c")) {
            members.create("s", 5);
            RejoiningTest.stopAndAwaitSuspension(members, "c");
            members.stop("b");
            members.await("a to stop leading", () -> !members.server("a").isLeader());

            members.start("c");
            requireNoLeaderAmong(members, "a", "c");

            members.start("b");
            requireServing(members);
        }
    }

    private static void requireNoLeaderAmong(Members members, String... names) {
        long until = System.nanoTime() + WATCHED_NANOS;
        members.await("several election timeouts", () -> {
            assertThat(Stream.of(names).map(members::server)).noneMatch(RegistryServer::isLeader);
            return System.nanoTime() - until > 0;
        });
    }

    private static void requireServing(Members members) {
        members.awaitAllVoting();
        members.assertExist("s", 5);
        members.create("t", 5);
    }
}
