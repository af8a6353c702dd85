package io.streamlift.system;

import static io.streamlift.system.TestCluster.eventually;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.contentOf;

import io.streamlift.client.Events;
import io.streamlift.local.LocalProcess;
import io.streamlift.protocol.stream.Event;
import io.streamlift.protocol.stream.StoredEvent;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** After a power cut one node starts on an old copy, the peer that knows better is down, and the operator vouches. */
class SavedCopiesTest {
    private static final String STREAM = "chat/1";

    private record FalseVouch(UUID first, List<UUID> lost, List<String> members, LocalProcess absent) {}

    @Test
    void thePeerSavesTheLostEventsWhenItReturnsAndAnImportBringsThemBack(@TempDir Path dir) throws Exception {
        try (TestCluster cluster = new TestCluster("false-vouch", 3)) {
            FalseVouch story = vouchFalsely(cluster, dir);
            LocalProcess absent = story.absent();
            UUID later = append(cluster);

            absent.start();

            eventually(
                    "node list counts the saved copy",
                    () -> cluster.cli("node list").succeeded().out().contains("Saved copies: 1 on " + absent.name()));
            eventually("the cluster is healthy again", () -> cluster.status().isHealthy());
            assertThat(contentOf(absent.log().toFile())).contains("A vouch was false: stream '" + STREAM + "'");
            assertThat(cluster.blocking.describe(STREAM).nodes()).containsExactlyInAnyOrderElementsOf(story.members());
            assertThat(idsOf(cluster.readAll(STREAM))).containsExactly(story.first(), later);

            Path saved;
            try (Stream<Path> files = Files.list(absent.dataDir().resolve("saved-copies"))) {
                saved = files.findAny().orElseThrow();
            }
            Path renamed = Files.writeString(
                    dir.resolve("renamed.jsonl"),
                    Files.readString(saved).replace("{\"stream\":\"", "{\"stream\":\"saved/"));
            cluster.cli("import " + renamed).succeeded();
            assertThat(idsOf(cluster.blocking.read("saved/" + STREAM, 1, 100))).isEqualTo(story.lost());

            Files.delete(saved);
            eventually(
                    "node list counts it no more",
                    () -> !cluster.cli("node list").succeeded().out().contains("Saved copies"));
        }
    }

    @Test
    void aDrainFailsWhileItsNodeCannotSaveItsCopy(@TempDir Path dir) throws Exception {
        try (TestCluster cluster = new TestCluster("unsaved-copy", 3)) {
            LocalProcess absent = vouchFalsely(cluster, dir).absent();
            append(cluster);
            Files.writeString(absent.dataDir().resolve("saved-copies"), "in the way of the directory");
            String drain = cluster.json("node drain " + absent.name()).get("id").asString();
            absent.start();

            eventually(
                    "the wave has ended",
                    () -> cluster.cli("wave status " + drain).out().contains(" done "));
            assertThat(cluster.cli("wave status " + drain).out()).contains("is still needed");
            cluster.cli("node drain " + absent.name() + " --watch").failedSaying("yet to save and free 1 copies");
        }
    }

    private static FalseVouch vouchFalsely(TestCluster cluster, Path dir) throws Exception {
        UUID first = append(cluster);
        cluster.wave(STREAM, 3);
        List<String> members = cluster.blocking.describe(STREAM).nodes();
        LocalProcess old = cluster.local.process(members.get(0));
        LocalProcess absent = cluster.local.process(members.get(1));
        LocalProcess behind = cluster.local.process(members.get(2));
        eventually("the cluster is healthy", () -> cluster.status().isHealthy());

        cluster.local.kill(cluster.local.registry());
        behind.kill();
        old.pause();
        old.copyDataTo(dir.resolve("copy"));
        old.resume();
        List<UUID> lost = Stream.generate(() -> append(cluster)).limit(5).toList();
        cluster.local.kill(cluster.local.nodes());
        cluster.local.nodes().forEach(LocalProcess::clearSharedMemory);
        old.restoreDataFrom(dir.resolve("copy"));
        cluster.local.start(cluster.local.registry());
        cluster.local.start(List.of(old, behind));
        cluster.cli("cluster vouch").succeeded();
        return new FalseVouch(first, lost, members, absent);
    }

    private static UUID append(TestCluster cluster) {
        Event event = Events.json("test", "{}");
        var _ = cluster.client.append(STREAM, List.of(event)).join();
        return event.id();
    }

    private static List<UUID> idsOf(List<StoredEvent> events) {
        return events.stream().map(stored -> stored.event().id()).toList();
    }
}
