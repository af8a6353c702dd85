package io.streamlift.registry.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.protocol.cluster.ClusterView;
import io.streamlift.protocol.cluster.NodeList;
import io.streamlift.protocol.cluster.StreamRecord;
import io.streamlift.protocol.registry.AdminRequest.CancelWave;
import io.streamlift.protocol.registry.AdminRequest.Drain;
import io.streamlift.protocol.registry.AdminRequest.ListWaves;
import io.streamlift.protocol.registry.AdminRequest.PauseWave;
import io.streamlift.protocol.registry.AdminRequest.Rebalance;
import io.streamlift.protocol.registry.AdminRequest.ResumeWave;
import io.streamlift.protocol.registry.AdminRequest.StartWave;
import io.streamlift.protocol.registry.ClusterStatus;
import io.streamlift.protocol.registry.Job;
import io.streamlift.protocol.registry.RecordChange;
import io.streamlift.protocol.registry.RegistryReply.Waves;
import io.streamlift.protocol.registry.Selection;
import io.streamlift.protocol.registry.WaveSpec;
import io.streamlift.protocol.registry.WaveStatus;
import io.streamlift.protocol.stream.StreamName;
import io.streamlift.registry.kv.Cursor;
import io.streamlift.registry.kv.Family;
import io.streamlift.registry.kv.KeyValueStore;
import io.streamlift.registry.kv.MemoryStore;
import io.streamlift.registry.table.NodeEntry;
import io.streamlift.registry.table.Tables;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;

/** Random mixes of waves, faults and half-done work, with the state machine reloaded from its store at any point. */
class RandomHistoriesTest {
    private static final List<String> PREFIXES = List.of("", "a", "ab", "b");

    @Test
    void countersStayExactWavesEndAndAMemberThatNeverRestartedHoldsTheSameBytes() {
        for (long seed = 1; seed <= 25; seed++) {
            try {
                run(new SplittableRandom(seed));
            } catch (AssertionError | RuntimeException e) {
                throw new AssertionError("seed " + seed, e);
            }
        }
    }

    private static void run(SplittableRandom random) {
        Scene scene = new Scene(7);
        Set<StreamName> streams = new TreeSet<>();
        for (int step = 0; step < 250; step++) {
            step(scene, random, streams);
        }
        requireExactCountsOfLeftCopies(new Tables(scene.store));
        ClusterView view = scene.view();
        scene.startTogether(scene.nodes.stream()
                .filter(node -> !node.running && !view.isRetired(node.id))
                .toList());
        // The witnesses of some may have been retired meanwhile.
        scene.vouch();
        waves(scene).forEach(wave -> scene.ask(new ResumeWave(wave.id())));
        scene.settle();

        // Only a goal that names or needs nodes which have since gone may be out of reach.
        assertThat(waves(scene))
                .allMatch(wave -> wave.hasEnded() || wave.obstacle().contains("too few nodes"));
        List<StreamRecord> records = streams.stream().map(scene::record).toList();
        assertThat(records).allMatch(record -> !record.isMoving() || view.isLost(record));
        for (ClusterStatus.NodeStatus node : scene.status().nodes()) {
            assertThat(node.replicas())
                    .isEqualTo(records.stream()
                            .filter(record -> record.lists(node.info().id()))
                            .count());
            assertThat(node.toDrop()).isZero();
        }
        MemoryStore twin = new MemoryStore();
        Registry replayed = new Registry(twin);
        scene.log.forEach(command -> replayed.apply(replayed.position() + 1, command));
        assertThat(contents(scene.store)).isEqualTo(contents(twin));
    }

    private static void requireExactCountsOfLeftCopies(Tables tables) {
        for (NodeEntry node : tables.nodes.all()) {
            List<NodeList> quorums = new ArrayList<>();
            var _ = tables.drops.scan(
                    node.id(),
                    null,
                    (stream, _) ->
                            quorums.add(tables.records.stored(stream).record().quorum()));
            assertThat(tables.drops.count(node.id(), _ -> true)).isEqualTo(quorums.size());
            for (NodeList quorum : quorums) {
                assertThat(tables.drops.count(node.id(), quorum::equals))
                        .isEqualTo(Collections.frequency(quorums, quorum));
            }
        }
    }

    private static void step(Scene scene, SplittableRandom random, Set<StreamName> streams) {
        Scene.Node node = pick(random, scene.running());
        long wave = random.nextLong(1, waves(scene).size() + 2L);
        switch (random.nextInt(24)) {
            case 0, 1, 2, 3, 4 -> {
                String name = pick(random, PREFIXES) + random.nextInt(1000);
                scene.create(node.id, name);
                streams.add(StreamName.of(name));
            }
            case 5, 6 -> scene.ask(new StartWave(scene.token(), spec(scene, random)));
            case 7 -> scene.ask(pick(random, List.of(new PauseWave(wave), new ResumeWave(wave), new CancelWave(wave))));
            case 8 ->
                scene.ask(
                        random.nextInt(4) == 0
                                ? new Drain(scene.token(), node.name, 0)
                                : new Rebalance(scene.token(), 0));
            case 9 -> fault(scene, random, node);
            case 10, 11 -> scene.registry = new Registry(scene.store);
            case 12 -> scene.pass(random.nextInt(20_000));
            case 13, 14 -> scene.tick();
            default -> {
                for (Job job : scene.beat(node).jobs()) {
                    scene.change(
                            node.id,
                            scene.work(node, job).stream()
                                    .filter(_ -> random.nextBoolean())
                                    .map(item -> scene.step(job, item))
                                    .toArray(RecordChange[]::new));
                }
            }
        }
    }

    private static void fault(Scene scene, SplittableRandom random, Scene.Node node) {
        if (scene.running().size() < 6) {
            scene.add();
        } else if (random.nextInt(3) == 0) {
            scene.retire(node.id);
        } else {
            scene.kill(node.id);
            if (random.nextBoolean()) {
                scene.add(node.name, node.zone);
            }
        }
    }

    private static WaveSpec spec(Scene scene, SplittableRandom random) {
        Selection selection = random.nextInt(4) == 0
                ? Selection.ofNode(pick(random, scene.nodes).name)
                : Selection.ofPrefix(pick(random, PREFIXES));
        List<String> onto = random.nextInt(4) == 0
                ? scene.running().stream()
                        .filter(_ -> random.nextInt(3) > 0)
                        .map(node -> node.name)
                        .toList()
                : List.of();
        return WaveSpec.of(selection, random.nextInt(1, 6)).withOnto(onto);
    }

    private static List<WaveStatus> waves(Scene scene) {
        return ((Waves) scene.ask(new ListWaves())).waves();
    }

    private static <T> T pick(SplittableRandom random, List<T> options) {
        return options.get(random.nextInt(options.size()));
    }

    private static List<String> contents(KeyValueStore store) {
        List<String> rows = new ArrayList<>();
        for (Family family : Registry.FAMILIES) {
            try (Cursor cursor = store.forward(family, new byte[0], null)) {
                while (cursor.next()) {
                    rows.add(family.name() + Arrays.toString(cursor.key()) + Arrays.toString(cursor.value()));
                }
            }
        }
        return rows;
    }
}
