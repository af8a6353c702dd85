package io.streamlift.system;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.client.AppendResult;
import io.streamlift.client.Events;
import io.streamlift.client.StreamPage;
import io.streamlift.local.LocalProcess;
import io.streamlift.protocol.registry.AdminRequest;
import io.streamlift.protocol.registry.RegistryReply;
import io.streamlift.protocol.registry.Selection;
import io.streamlift.protocol.registry.WaveSpec;
import io.streamlift.protocol.registry.WaveStatus;
import io.streamlift.protocol.stream.StoredEvent;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The indexer in examples/indexer, which uses the feed over server-sent events, and erasure. */
class IndexerExampleTest {
    private static final Duration PATIENCE = Duration.ofSeconds(150);
    private static final List<String> CHANNELS = TestCluster.names("chat/", 120);
    private static final List<String> USERS = List.of("ann", "bob", "cat");

    /** So that the wave, which may copy a byte a second at first, lasts for as long as the faults. */
    private static final String BALLAST = "x".repeat(100_000);

    private record Message(String stream, int position, String user, String json) {}

    private final List<Message> posted = new ArrayList<>();
    private final List<Process> processes = new ArrayList<>();

    @AfterEach
    void stopProcesses() {
        processes.forEach(Process::destroyForcibly);
    }

    @Test
    void itErasesAllOfOneUsersMessagesAndNoOthersThoughNodesFailInAWave(@TempDir Path dir) throws Exception {
        TypeScriptProject.in(dir);
        try (TestCluster cluster = new TestCluster("indexer", 5)) {
            cluster.cli("settings --default-factor 3 --grace-seconds 3600").succeeded();
            cluster.cli("feed enable --partitions 4").succeeded();
            Process doomed = startIndexer(cluster, 2, dir.resolve("doomed"));
            Process survivor = startIndexer(cluster, 0, dir.resolve("survivor"));
            CHANNELS.forEach(
                    channel -> cluster.blocking.append(channel, List.of(Events.json("topic", '"' + BALLAST + '"'))));
            post(cluster);

            WaveSpec spec = WaveSpec.of(Selection.ofPrefix("chat/"), 3).withOnto(List.of("node-3", "node-4", "node-5"));
            long wave = cluster.client.admin().startWave(spec.withCap(1)).join().id();
            post(cluster);
            LocalProcess killed = cluster.local.process("node-1");
            killed.kill();
            post(cluster);
            doomed.destroyForcibly().waitFor();
            post(cluster);
            cluster.local.start(List.of(killed));
            TestCluster.eventually(
                    "the node is whole again",
                    () -> cluster.status().nodes().stream().allMatch(node -> node.proven()));
            cluster.client
                    .admin()
                    .send(new AdminRequest.SetWaveCap(wave, 256 << 10), RegistryReply.Wave.class)
                    .join();
            LocalProcess frozen = cluster.local.process("node-2");
            frozen.pause();
            assertThat(cluster.client.admin().wave(wave).join().hasEnded()).isFalse();
            post(cluster);
            Process forget = start(cluster, 2, dir.resolve("forget"), "forget", "ann");
            post(cluster);
            frozen.resume();

            assertThat(forget.waitFor(PATIENCE.toSeconds(), TimeUnit.SECONDS)).isTrue();
            assertThat(forget.exitValue()).as(read(dir.resolve("forget"))).isZero();
            TestCluster.eventually(
                    "the wave is done",
                    PATIENCE,
                    () -> cluster.client.admin().wave(wave).join().state() == WaveStatus.State.DONE);
            TestCluster.eventually(
                    "the user's last message has been erased",
                    PATIENCE,
                    () -> posted.stream()
                            .filter(message -> message.user().equals("ann"))
                            .allMatch(message -> stored(cluster, message).erased()));
            assertThat(posted)
                    .filteredOn(message -> !message.user().equals("ann"))
                    .hasSize(4 * CHANNELS.size())
                    .allSatisfy(message -> assertThat(
                                    stored(cluster, message).event().data())
                            .asString(UTF_8)
                            .isEqualTo(message.json()));
            assertThat(survivor.isAlive()).as(read(dir.resolve("survivor"))).isTrue();
            assertThat(cluster.blocking.list("$feed/").map(StreamPage.Entry::name))
                    .as("the feed's own streams, which no erasure reaches")
                    .hasSize(10)
                    .allSatisfy(own -> assertThat(cluster.blocking.read(own, 0, 10_000))
                            .noneMatch(event -> new String(event.event().data(), UTF_8).contains("secret")));
        }
    }

    /** One message to each channel. The users take turns. */
    private void post(TestCluster cluster) {
        int round = posted.size() / CHANNELS.size();
        List<CompletableFuture<Message>> messages = new ArrayList<>();
        for (String channel : CHANNELS) {
            String user = USERS.get((round + messages.size()) % USERS.size());
            String json = "{\"user\":\"%s\",\"text\":\"secret %d\"}".formatted(user, round);
            messages.add(cluster.client
                    .append(channel, List.of(Events.json("posted", json)))
                    .thenApply(result ->
                            new Message(channel, (int) ((AppendResult.Appended) result).firstPosition(), user, json)));
        }
        messages.forEach(message -> posted.add(message.join()));
    }

    private static StoredEvent stored(TestCluster cluster, Message message) {
        return cluster.blocking.read(message.stream(), message.position(), 1).getFirst();
    }

    private Process startIndexer(TestCluster cluster, int firstNode, Path log) throws Exception {
        Process indexer = start(cluster, firstNode, log, "run");
        TestCluster.eventually("the indexer works", () -> read(log).contains("Indexing"));
        return indexer;
    }

    private Process start(TestCluster cluster, int firstNode, Path log, String command, String... more)
            throws IOException {
        List<LocalProcess> nodes = new ArrayList<>(cluster.local.nodes());
        Collections.rotate(nodes, -firstNode);
        String urls = nodes.stream().map(node -> node.http().toString()).collect(Collectors.joining(","));
        List<String> words = Stream.concat(
                        Stream.of(
                                "node", log.resolveSibling("indexer/indexer.js").toString(), command, urls),
                        Stream.of(more))
                .toList();
        processes.add(new ProcessBuilder(words)
                .redirectErrorStream(true)
                .redirectOutput(log.toFile())
                .start());
        return processes.getLast();
    }

    private static String read(Path log) {
        try {
            return Files.readString(log);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
