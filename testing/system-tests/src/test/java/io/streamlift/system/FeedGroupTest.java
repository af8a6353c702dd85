package io.streamlift.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.streamlift.client.AppendResult;
import io.streamlift.client.ClientOptions;
import io.streamlift.client.StreamPage;
import io.streamlift.client.StreamliftClient;
import io.streamlift.feed.FeedGroup;
import io.streamlift.feed.FeedWorker;
import io.streamlift.feed.core.Room;
import io.streamlift.feed.item.FeedItem;
import io.streamlift.protocol.registry.AdminRequest;
import io.streamlift.protocol.registry.RegistryReply;
import io.streamlift.protocol.stream.StoredEvent;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** P10 on real processes. */
class FeedGroupTest {
    private static final Duration PATIENCE = Duration.ofSeconds(90);

    /** A worker's process prints an event before it counts as handled, so its file and the other worker's set hold all between them. */
    @Test
    void aGroupIsGivenEveryEventThoughANodeAndAWorkerDieInAWave(@TempDir Path dir) throws Exception {
        try (TestCluster cluster = new TestCluster("feed-deaths", 4)) {
            cluster.cli("settings --default-factor 3 --grace-seconds 3600").succeeded();
            cluster.cli("feed enable --partitions 4").succeeded();
            List<String> streams = TestCluster.names("chat/", 200);
            Set<String> given = ConcurrentHashMap.newKeySet();
            Path printed = dir.resolve("printed");
            List<String> gaps = new CopyOnWriteArrayList<>();
            FeedGroup group = FeedGroup.of(cluster.client, "indexer").prefix("chat/");
            Process other = Cli.java(
                            "io.streamlift.cli.Main",
                            ("feed follow --group indexer --prefix chat/ --json --dir " + cluster.local.dir())
                                    .split(" ", -1))
                    .redirectOutput(printed.toFile())
                    .redirectError(dir.resolve("errors").toFile())
                    .start();
            try {
                TestCluster.eventually(
                        "the other process has made the group",
                        PATIENCE,
                        () -> group.status()
                                .filter(status -> status.partitionsHeld() == 4)
                                .isPresent());
                try (FeedWorker worker = group.start(item -> note(item, given, printed, gaps))) {
                    Set<String> acknowledged = new HashSet<>();
                    TestCluster.eventually("both workers have a share", PATIENCE, () -> {
                        appendToEach(cluster, streams, acknowledged);
                        return !given.isEmpty() && !eventsIn(printed).isEmpty();
                    });
                    cluster.appendToEach(List.of("other/1"));

                    cluster.cli("wave start --prefix chat/ --factor 3 --onto node-2,node-3,node-4")
                            .succeeded();
                    appendToEach(cluster, streams, acknowledged);
                    cluster.local.process("node-1").kill();
                    other.destroyForcibly().waitFor();
                    appendToEach(cluster, streams.subList(0, 100), acknowledged);

                    Set<String> owed = new HashSet<>(acknowledged);
                    owed.removeAll(eventsIn(printed));
                    TestCluster.eventually("every event has arrived", PATIENCE, () -> given.containsAll(owed));
                    assertThat(gaps).isEmpty();
                    assertThat(given).allMatch(event -> event.startsWith("chat/"));
                    assertThat(worker.ended()).isNotDone();
                }
            } finally {
                other.destroyForcibly();
            }
        }
    }

    @Test
    void aGroupGoesOnWhereItLeftOffAndIsToldOfErasuresAndDeletions(@TempDir Path dir) throws Exception {
        try (TestCluster cluster = new TestCluster("feed-commands", 3)) {
            cluster.cli("feed follow --group all").failedSaying("the feed is off");
            cluster.cli("feed enable --partitions 2").succeeded();
            cluster.cli("feed follow --group all --limit 0").failedSaying("at least 1");
            cluster.cli("feed follow --group all --limit -1").failedSaying("at least 1");
            cluster.cli("feed enable --partitions 2").succeeded();
            cluster.cli("feed enable --partitions 3").failedSaying("on already");
            cluster.cli("append chat/1 one two").succeeded();

            List<JsonNode> first = cluster.cli("feed follow --group all --from start --limit 2 --json")
                    .succeeded()
                    .jsonLines();
            cluster.blocking.erase("chat/1", List.of(0L));
            JsonNode erasure = cluster.json("feed follow --group all --limit 1");

            assertThat(first).map(FeedGroupTest::nameOf).containsExactly("chat/1#0", "chat/1#1");
            assertThat(nameOf(erasure)).isEqualTo("chat/1#2");
            assertThat(erasure.get("erasure").asBoolean()).isTrue();
            assertThat(cluster.json("feed status")
                            .get("groups")
                            .get(0)
                            .get("batches_behind")
                            .asLong())
                    .isZero();
            cluster.cli("feed follow --group all --prefix chat/").failedSaying("follows the prefix ''");

            FeedGroup group = FeedGroup.of(cluster.client, "all");
            cluster.client.retention("chat/1").deleteForGood().join();
            try (FeedWorker throwing = group.start(_ -> {
                throw new IllegalStateException("the index is down");
            })) {
                assertThat(throwing.ended())
                        .failsWithin(PATIENCE)
                        .withThrowableThat()
                        .withMessageContaining("the index is down");
            }
            List<FeedItem> items = new CopyOnWriteArrayList<>();
            try (FeedWorker worker = group.start(items::add)) {
                TestCluster.eventually(
                        "the deletion has come again", PATIENCE, () -> items.contains(new FeedItem.Deleted("chat/1")));
                cluster.cli("feed group delete all").succeeded();
                assertThat(worker.ended())
                        .failsWithin(PATIENCE)
                        .withThrowableThat()
                        .withMessageContaining("has been deleted");
            }
            cluster.cli("feed group delete all").failedSaying("no group");

            cluster.appendToEach(List.of("chat/2"));
            cluster.cli("backup create " + dir.resolve("backup")).succeeded();
            try (FeedWorker worker = group.start(_ -> {})) {
                cluster.cli("feed disable").succeeded();
                assertThat(worker.ended())
                        .failsWithin(PATIENCE)
                        .withThrowableThat()
                        .withMessageContaining("disabled");
            }
            try (TestCluster restored = new TestCluster("feed-restored", 1)) {
                restored.cli("backup restore " + dir.resolve("backup")).succeeded();
                assertThat(restored.blocking.list("").map(StreamPage.Entry::name))
                        .containsExactly("chat/2");
            }
        }
    }

    @Test
    void theCollectorWorksInASecuredClusterWhereNoTokenMayWriteAPartition() throws Exception {
        try (TestCluster cluster = new TestCluster("feed-secured", 3, true)) {
            String own = "$feed/"
                    + cluster.json("feed enable --partitions 1").get("id").asLong();
            List<FeedItem> items = new CopyOnWriteArrayList<>();
            try (StreamliftClient indexer =
                            connect(cluster, "--read chat/ --read $feed/ --append " + own + "/groups/indexer/");
                    StreamliftClient admin = connect(cluster, "--admin $")) {
                try (FeedWorker worker =
                        FeedGroup.of(indexer, "indexer").prefix("chat/").start(items::add)) {
                    cluster.appendToEach(List.of("secret/1", "chat/1"));
                    TestCluster.eventually("the event has arrived", PATIENCE, () -> !items.isEmpty());
                    assertThat(worker.ended()).isNotDone();
                }

                assertThat(items)
                        .allMatch(item -> item instanceof FeedItem.Events events
                                && events.stream().equals("chat/1"));
                assertThatThrownBy(() -> FeedGroup.of(indexer, "another").start(_ -> {}))
                        .hasMessageContaining("no append right");
                assertThat(admin.append(own + "/0", TestCluster.oneEvent())
                                .join()
                                .toString())
                        .contains("no token may write the feed");
                requireAThrowEndsOnlyItsWorker(cluster, indexer);
            }
        }
    }

    /** The worker holds more large events than fit without its room, and asks that on the client's own thread. */
    private static void requireAThrowEndsOnlyItsWorker(TestCluster cluster, StreamliftClient client) {
        Room broken = new Room() {
            @Override
            public boolean take(long bytes) {
                throw new IllegalStateException("a fault in the worker");
            }

            @Override
            public void giveBack(long bytes) {}
        };
        RegistryReply.Feed feed = client.admin()
                .send(new AdminRequest.GetFeed(), RegistryReply.Feed.class)
                .join();
        try (FeedWorker worker = FeedGroup.of(client, "indexer")
                .prefix("chat/")
                .join(feed, broken, _ -> new CompletableFuture<>())
                .join()) {
            TestCluster.names("chat/large-", 8).forEach(stream -> StreamContents.fill(cluster, stream, 1, 900_000));

            assertThat(worker.ended())
                    .failsWithin(PATIENCE)
                    .withThrowableThat()
                    .withMessageContaining("a fault in the worker");
        }
        assertThat(client.blocking().read("chat/1", 0, 1)).hasSize(1);
    }

    private static StreamliftClient connect(TestCluster cluster, String grants) {
        String token = cluster.json("token create t" + grants.length() + " " + grants)
                .get("token")
                .asString();
        return StreamliftClient.connect(
                ClientOptions.of(cluster.local.addresses().toArray(String[]::new))
                        .withCredentials(cluster.local.admin().withToken(token)));
    }

    private static void appendToEach(TestCluster cluster, List<String> streams, Set<String> acknowledged) {
        List<CompletableFuture<AppendResult>> results = streams.stream()
                .map(stream -> cluster.client.append(stream, TestCluster.oneEvent()))
                .toList();
        for (int i = 0; i < streams.size(); i++) {
            AppendResult.Appended appended =
                    (AppendResult.Appended) results.get(i).join();
            acknowledged.add(streams.get(i) + "#" + appended.firstPosition());
        }
    }

    private static void note(FeedItem item, Set<String> given, Path printed, List<String> gaps) {
        if (!(item instanceof FeedItem.Events(String stream, List<StoredEvent> events))) {
            gaps.add(item.toString());
            return;
        }
        for (StoredEvent event : events) {
            String before = stream + "#" + (event.position() - 1);
            if (event.position() > 0
                    && !given.contains(before)
                    && !eventsIn(printed).contains(before)) {
                gaps.add(before);
            }
            given.add(stream + "#" + event.position());
        }
    }

    private static Set<String> eventsIn(Path printed) {
        try {
            return Files.readAllLines(printed).stream()
                    .filter(line -> line.endsWith("}")
                            && line.chars().filter(c -> c == '{').count()
                                    == line.chars().filter(c -> c == '}').count())
                    .map(line -> nameOf(JsonMapper.shared().readTree(line)))
                    .collect(Collectors.toSet());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static String nameOf(JsonNode line) {
        return line.get("stream").asString() + "#" + line.get("position").asLong();
    }
}
