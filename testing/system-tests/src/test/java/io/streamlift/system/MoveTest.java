package io.streamlift.system;

import static io.streamlift.system.TestCluster.eventually;
import static io.streamlift.system.TestCluster.names;
import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.client.AppendResult;
import io.streamlift.client.EventCursor;
import io.streamlift.client.Events;
import io.streamlift.client.StreamliftClient;
import io.streamlift.protocol.stream.Event;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;

/** Sync, then promote, while people write. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class MoveTest {
    private final TestCluster cluster;

    MoveTest() throws IOException {
        cluster = new TestCluster("move", 6);
    }

    @AfterAll
    void stopCluster() {
        cluster.close();
    }

    @Test
    void racingConditionalWritersHaveOneWinnerPerPositionAcrossPromotions() throws Exception {
        List<StreamliftClient> racers =
                IntStream.range(0, 4).mapToObj(_ -> cluster.connect()).toList();
        AtomicBoolean over = new AtomicBoolean();
        CompletableFuture<List<UUID>> winners = CompletableFuture.supplyAsync(
                () -> {
                    List<UUID> ids = new ArrayList<>();
                    while (!over.get()) {
                        ids.add(race(racers, "race/0", ids.size()));
                    }
                    return ids;
                },
                Thread::startVirtualThread);
        try (EventCursor cursor = cluster.blocking.subscribe("race/0", 0)) {
            assertThat(cursor.poll(TestCluster.PATIENCE)).isNotEmpty();
            cluster.wave("race/", 3, "node-1", "node-2", "node-3");
            cluster.wave("race/", 3, "node-4", "node-5", "node-6");
            cluster.wave("race/", 1, "node-1");
            cluster.wave("race/", 5);
        } finally {
            over.set(true);
        }
        List<UUID> expected = winners.join();
        racers.forEach(StreamliftClient::close);
        assertThat(cluster.readAll("race/0").stream()
                        .map(stored -> stored.event().id()))
                .isEqualTo(expected);
    }

    @Test
    void streamsMoveFromOneNodeToThreeOthersUnderLoadAndTheOldCopiesAreDropped() throws Exception {
        List<String> streams = names("move/", 20);
        try (Load load = new Load(cluster, streams)) {
            cluster.wave("move/", 1, "node-1");
            load.awaitProgress();
            assertThat(cluster.blocking.inspect("node-1", "move/0").end()).isPositive();
            cluster.wave("move/", 3, "node-4", "node-5", "node-6");
            load.awaitProgress();
            for (String stream : streams) {
                assertThat(cluster.blocking.describe(stream).nodes())
                        .containsExactlyInAnyOrder("node-4", "node-5", "node-6");
                eventually(
                        "node-1 drops " + stream,
                        () -> cluster.blocking.inspect("node-1", stream).end() == 0);
            }
            load.stopAndVerify();
        }
    }

    @Test
    void busyAndIdleStreamsGrowAndShrinkAmongAllFactors() throws Exception {
        List<String> idle = names("factor/idle-", 500);
        cluster.appendToEach(idle);
        try (Load load = new Load(cluster, names("factor/busy-", 10))) {
            for (int factor : new int[] {2, 5, 1, 4, 3, 5, 2, 1, 3}) {
                assertThat(cluster.wave("factor/", factor).selected()).isEqualTo(510);
                assertThat(cluster.blocking.describe("factor/busy-0").nodes()).hasSize(factor);
                assertThat(cluster.blocking.describe("factor/idle-0").nodes()).hasSize(factor);
                load.awaitProgress();
            }
            load.stopAndVerify();
        }
        idle.forEach(stream -> assertThat(cluster.readAll(stream)).hasSize(1));
    }

    @Test
    void aHistoryOfManyFramesArrivesWholeOnANodeThatNeverHeldIt() throws Exception {
        byte[] data = new byte[500_000];
        new SplittableRandom(1).nextBytes(data);
        cluster.appendToEach(List.of("long/0"));
        cluster.wave("long/", 1, "node-2");
        for (int i = 0; i < 80; i++) {
            assertThat(cluster.blocking.append("long/0", List.of(Events.binary("big", data))))
                    .isInstanceOf(AppendResult.Appended.class);
        }
        cluster.wave("long/", 1, "node-3");
        assertThat(cluster.readAll("long/0").stream()
                        .filter(stored -> Arrays.equals(stored.event().data(), data))
                        .count())
                .isEqualTo(80);
    }

    /** Returns the id of the only winner. */
    private static UUID race(List<StreamliftClient> racers, String stream, long position) {
        Map<UUID, CompletableFuture<AppendResult>> attempts = new LinkedHashMap<>();
        for (StreamliftClient racer : racers) {
            List<Event> events = TestCluster.oneEvent();
            attempts.put(events.getFirst().id(), racer.append(stream, position, events));
        }
        List<UUID> winners = new ArrayList<>();
        attempts.forEach((id, attempt) -> {
            if (attempt.join().equals(new AppendResult.Appended(position, position + 1))) {
                winners.add(id);
            } else {
                assertThat(attempt.join()).isEqualTo(new AppendResult.WrongPosition(position + 1));
            }
        });
        assertThat(winners).as("winners of position " + position).hasSize(1);
        return winners.getFirst();
    }
}
