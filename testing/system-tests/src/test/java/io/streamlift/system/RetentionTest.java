package io.streamlift.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.streamlift.client.AppendResult;
import io.streamlift.client.EventCursor;
import io.streamlift.client.Keeper;
import io.streamlift.client.StreamliftClient;
import io.streamlift.client.StreamliftException;
import io.streamlift.local.LocalProcess;
import io.streamlift.protocol.stream.Event;
import io.streamlift.protocol.stream.StoredEvent;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.UUID;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.TestMethodOrder;
import tools.jackson.databind.JsonNode;

/** Deleting on real processes. Space takes over a minute to come back, so the other tests run meanwhile. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class RetentionTest {
    private static final int BULKY_EVENTS = 96;
    private static final int EVENT_BYTES = 500_000;
    private static final long BULK_BYTES = (long) BULKY_EVENTS * EVENT_BYTES;

    /** What nodes wait on purpose: two rounds of looking for what to trim, and the seals after each. */
    private static final Duration TRIMMING = Duration.ofSeconds(90);

    private final TestCluster cluster = new TestCluster("retention", 3);

    RetentionTest() throws IOException {}

    @AfterAll
    void stopCluster() {
        cluster.close();
    }

    @Test
    @Order(1)
    void aDeletionThatOneReplicaSleptThroughHoldsWhenItLeads() throws InterruptedException {
        Random random = new Random(1);
        for (int i = 0; i < BULKY_EVENTS; i++) {
            byte[] data = new byte[EVENT_BYTES];
            random.nextBytes(data);
            cluster.blocking.append("big/bulk", List.of(new Event(UUID.randomUUID(), "", new byte[0], data, false)));
        }
        IntStream.range(0, 5).forEach(_ -> cluster.blocking.append("big/chat", TestCluster.oneEvent()));
        cluster.wave("big/", 3);
        TestCluster.eventually(
                "every replica has it in its store",
                () -> cluster.local.nodes().stream().allMatch(node -> storedBytes(node) > BULK_BYTES / 2));
        LocalProcess sleeper = cluster.homeOf("big/chat");
        sleeper.stop();

        cluster.client.retention("big/chat").truncateBefore(3).join();
        cluster.client.retention("big/bulk").deleteForGood().join();
        sleeper.start();

        cluster.wave("big/chat", 1, sleeper.name());
        assertThat(cluster.blocking.read("big/chat", 0, 10))
                .map(StoredEvent::position)
                .containsExactly(3L, 4L);
        assertThat(cluster.blocking.append("big/bulk", TestCluster.oneEvent()))
                .isInstanceOf(AppendResult.Deleted.class);
    }

    @Test
    @Order(2)
    void theCommandLineLimitsTruncatesAndDeletes() throws InterruptedException {
        IntStream.range(0, 6).forEach(_ -> cluster.blocking.append("room", TestCluster.oneEvent()));

        assertThat(cluster.cli("stream keep room --max-count 4 --max-age 90d")
                        .succeeded()
                        .out())
                .contains("has events 2 to 5", "the last 4 for 90 days");
        cluster.cli("stream truncate room --before 7").failedSaying("ends at 6");
        cluster.cli("stream truncate room --before 4 --expect 5").failedSaying("next position is 6");
        cluster.cli("stream truncate room --before 4 --expect 6").succeeded();
        JsonNode lifted = cluster.json("stream keep room --everything");
        assertThat(lifted.get("first_position").asLong()).isEqualTo(4);
        assertThat(lifted.get("max_count").isNull()).isTrue();

        cluster.cli("stream delete room").succeeded();
        assertThat(cluster.cli("read room").succeeded().out()).isEmpty();
        try (EventCursor tail = cluster.blocking.subscribe("room", 0)) {
            assertThat(cluster.blocking.append("room", TestCluster.oneEvent()))
                    .isEqualTo(new AppendResult.Appended(6, 7));
            assertThat(tail.poll(TestCluster.PATIENCE))
                    .map(StoredEvent::position)
                    .containsExactly(6L);
            cluster.cli("stream delete room --for-good").succeeded();
            assertThatThrownBy(() -> tail.poll(TestCluster.PATIENCE)).hasMessageContaining("deleted");
        }
        cluster.cli("read room").failedSaying("deleted");
    }

    @Test
    @Order(2)
    void aDeletionCanExpectThatTheStreamExists() {
        Keeper ifExists = cluster.client.retention("maybe").expecting(StreamliftClient.STREAM_EXISTS);
        assertThatThrownBy(ifExists.deleteForGood()::join).hasCauseInstanceOf(StreamliftException.WrongPosition.class);
        cluster.blocking.append("maybe", TestCluster.oneEvent());
        assertThatThrownBy(ifExists.truncateBefore(0)::join).hasMessageContaining("only a deletion");

        assertThat(ifExists.delete().join().isEmpty()).isTrue();

        assertThatThrownBy(ifExists.deleteForGood()::join).hasCauseInstanceOf(StreamliftException.WrongPosition.class);
        assertThat(cluster.blocking.append("maybe", TestCluster.oneEvent())).isEqualTo(new AppendResult.Appended(1, 2));
        assertThat(ifExists.deleteForGood().join().retention().deleted()).isTrue();
    }

    @Test
    @Order(3)
    void aStockKurrentClientDeletesAndSetsMetadata() throws Exception {
        NodeJs.install();
        String status = Cli.run("cluster status --json --dir " + cluster.local.dir())
                .json()
                .toString();
        NodeJs.run("kurrent/retention.test.js", Map.of("CLUSTER", status));
    }

    @Test
    @Order(4)
    void spaceComesBackOnEveryReplica() throws InterruptedException {
        for (LocalProcess node : cluster.local.nodes()) {
            TestCluster.eventually(
                    node + " frees the space",
                    TRIMMING.plus(TestCluster.PATIENCE),
                    () -> storedBytes(node) < BULK_BYTES / 10);
        }
    }

    /** The journal is left out: it is recycled, and never shrinks. */
    private static long storedBytes(LocalProcess node) {
        try (Stream<Path> files = Files.list(node.dataDir().resolve("node"))) {
            return files.map(Path::toFile)
                    .filter(file -> !file.getName().startsWith("journal"))
                    .mapToLong(File::length)
                    .sum();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
