package io.streamlift.system;

import static io.streamlift.system.TestCluster.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.client.AppendResult;
import io.streamlift.client.ClientOptions;
import io.streamlift.client.StreamliftClient;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * A server starts again and again, and each time its disk fills at the first write to another kind of file, until no kind is left. Once it
 * has room it must start on what that has left, with all that it had.
 */
class FullDiskTest {
    private interface Step {
        void run() throws Exception;
    }

    /** How long a server that outlives the failed write is left to go on from it. */
    private static final long FULL_MILLIS = 1_000;

    @TempDir
    Path root;

    /** The kinds of file that have found no room so far. */
    private final List<String> victims = new ArrayList<>();

    private int parity = ShimmedServer.ANY_PARITY;

    @Test
    void aMemberThatRestarts() throws Exception {
        sweepMember(false);
        assertThat(victims).contains(".raft-meta.draft", ".member.properties.draft");
    }

    @Test
    void aMemberThatJoinsOnAnEmptyDirectory() throws Exception {
        sweepHalfOfAJoin(0);
    }

    @Test
    void aMemberThatJoinsOnAnEmptyDirectoryAtTheOtherKinds() throws Exception {
        sweepHalfOfAJoin(1);
    }

    /** A join writes some twenty kinds of file, and each takes two restarts. Two tests share them by the lengths of their names. */
    private void sweepHalfOfAJoin(int half) throws Exception {
        parity = half;
        sweepMember(true);
        assertThat(victims)
                .containsAll(Stream.of(
                                "raft-meta.tmp",
                                "raft-meta.conf.tmp",
                                ".member.properties.draft",
                                ".raft-meta.draft",
                                ".raft-meta.conf.copy.draft")
                        .filter(kind -> kind.length() % 2 == half)
                        .toList());
    }

    @Test
    void aNodeThatStartsForTheFirstTime() throws Exception {
        try (RelayedRegistry registry = new RelayedRegistry(root)) {
            var _ = registry.awaitWhole();
            for (boolean filled = true; filled; ) {
                try (ShimmedServer node = new ShimmedServer(root, "n" + victims.size(), 0)) {
                    filled = fillAtTheNextKind(node, () -> startNode(node, registry));
                    eventually(
                            "the node has saved the members",
                            () -> node.data.resolve("registry-members").toFile().length() > 0);
                    node.stop();
                    node.wipe();
                }
            }
            assertThat(victims).contains("segment.draft");
        }
    }

    @Test
    void aNodeThatRestarts() throws Exception {
        try (RelayedRegistry registry = new RelayedRegistry(root);
                ShimmedServer node = new ShimmedServer(root, "n", 0)) {
            var _ = registry.awaitWhole();
            startNode(node, registry);
            awaitReady(node);
            int appended = 0;
            for (boolean filled = true; filled; ) {
                try (StreamliftClient client = StreamliftClient.connect(
                        ClientOptions.of(List.of("127.0.0.1:" + node.port)).withDeadline(TestCluster.PATIENCE))) {
                    assertThat(client.blocking().append("s", TestCluster.oneEvent()))
                            .isInstanceOf(AppendResult.Appended.class);
                    appended++;
                    node.kill();
                    filled = fillAtTheNextKind(node, () -> startNode(node, registry));
                    assertThat(client.blocking().read("s", 0, 1_000)).hasSize(appended);
                }
            }
            assertThat(Files.readAllLines(node.data.resolve("registry-members")))
                    .containsAll(registry.addresses());
            node.stop();
            assertThat(victims).contains("segment.draft");
        }
    }

    private void sweepMember(boolean isBlank) throws Exception {
        try (RelayedRegistry registry = new RelayedRegistry(root)) {
            var _ = registry.awaitWhole();
            try (RegistryLoad load = new RegistryLoad(registry.link)) {
                for (boolean filled = true; filled; ) {
                    ShimmedServer member =
                            registry.besides(registry.awaitWhole()).getFirst();
                    member.kill();
                    if (isBlank) {
                        member.wipe();
                    }
                    filled = fillAtTheNextKind(member, () -> registry.start(member));
                    var _ = registry.awaitWhole();
                    registry.assertLogsAgree();
                }
                load.assertNothingIsLost();
            }
        }
    }

    /** Returns once the server is ready again. Says false if it wrote no kind of file that had not been tried. */
    private boolean fillAtTheNextKind(ShimmedServer server, Step start) throws Exception {
        server.fillDiskAtAKindBesides(victims, parity);
        start.run();
        eventually(
                server + " is ready, or its disk is full",
                () -> server.victim().isPresent() || server.get("/readyz").isPresent());
        Thread.sleep(FULL_MILLIS);
        server.kill();
        Optional<String> victim = server.victim();
        victim.ifPresent(victims::add);
        System.out.println(server + " found no room for " + victim.orElse("nothing"));
        server.makeRoom();
        start.run();
        awaitReady(server);
        return victim.isPresent();
    }

    private static void awaitReady(ShimmedServer server) throws InterruptedException {
        eventually(server + " is ready", () -> {
            assertThat(server.isRunning()).as("%s runs", server).isTrue();
            return server.get("/readyz").isPresent();
        });
    }

    private static void startNode(ShimmedServer node, RelayedRegistry registry) throws Exception {
        node.start(List.of(
                "node", "run", "--loops", "1", "--no-warm-up", "--registry", String.join(",", registry.addresses())));
    }
}
