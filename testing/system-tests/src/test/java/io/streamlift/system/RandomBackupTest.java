package io.streamlift.system;

import static io.streamlift.system.TestCluster.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.local.FileTrees;
import io.streamlift.local.LocalProcess;
import io.streamlift.system.RandomStream.State;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Changes streams at random, and recovers them once, between backups that are full, incremental, interrupted or damaged. Then each
 * generation that {@code verify} passes, an export and a salvage must give back what the test has recorded. {@code -Dseeds=N} runs more.
 */
@Timeout(600)
class RandomBackupTest {
    private static final int STREAMS = 8;
    private static final int GENERATIONS = 10;
    private static final int CHANGES_BETWEEN_BACKUPS = 10;

    @TempDir
    Path dir;

    private final List<RandomStream> streams = new ArrayList<>();
    private final NavigableMap<Integer, Map<String, State>> byGeneration = new TreeMap<>();
    private TestCluster source;
    private TestCluster target;
    private boolean damaged;
    private int oldestKept = 1;

    static LongStream seeds() {
        return LongStream.rangeClosed(1, Long.getLong("seeds", 1));
    }

    @BeforeEach
    void start() throws IOException {
        source = new TestCluster("random-backup-source", 3);
        target = new TestCluster("random-backup-target", 3);
    }

    @AfterEach
    void stop() {
        try (var _ = source) {
            target.close();
        }
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void whateverSucceedsGivesEverythingBack(long seed) throws Exception {
        SplittableRandom random = new SplittableRandom(seed);
        TestCluster.names("s/", STREAMS).forEach(name -> streams.add(new RandomStream(source, name, random)));
        int recoveredBefore = random.nextInt(2, GENERATIONS);
        for (int generation = 1; generation <= GENERATIONS; generation++) {
            for (int i = 0; i < CHANGES_BETWEEN_BACKUPS; i++) {
                streams.get(random.nextInt(STREAMS)).change();
            }
            if (generation == recoveredBefore) {
                replaceByForce(source.local.nodes().get(random.nextInt(3)));
            }
            backUp(generation, random);
        }

        source.cli("backup create " + backup() + (damaged ? " --full" : "") + " --unpaced")
                .succeeded();
        restore(backup().toString(), "", recorded());
        exportAndImport();
        source.local.kill(source.local.processes());
        Cli.run("backup salvage " + dir.resolve("salvaged")
                        + source.local.nodes().stream()
                                .map(node -> " " + node.dataDir())
                                .collect(Collectors.joining()))
                .succeeded();
        // Only the registry had the metadata.
        Map<String, State> onNodes = new TreeMap<>(recorded());
        onNodes.replaceAll((_, state) -> state.withoutMetadata());
        restore(dir.resolve("salvaged").toString(), "salvaged/", onNodes);
    }

    private void backUp(int generation, SplittableRandom random) throws IOException {
        boolean full = random.nextInt(damaged ? 2 : 5) == 0;
        source.cli("backup create " + backup() + (full ? " --full" : "") + " --unpaced")
                .succeeded();
        int fault = random.nextInt(5);
        if (fault == 0) {
            // As a run leaves it that is killed just before its end.
            Files.delete(directoryOf(generation).resolve("manifest"));
            return;
        }
        damaged &= !full;
        if (fault == 1) {
            String file = List.of("manifest", "000000.index", "000000.data").get(random.nextInt(3));
            damaged |= flipABit(directoryOf(generation).resolve(file), random.nextDouble());
        }
        Cli verify = Cli.run("backup verify " + backup());
        if (!damaged || verify.exitCode() == 0) {
            byGeneration.put(generation, recorded());
            deleteWhatIsUnneeded(verify.succeeded());
            int chosen = random.nextBoolean() ? generation : byGeneration.firstKey();
            String choice = backup() + " --generation " + chosen;
            if (chosen == generation || Cli.run("backup verify " + choice).exitCode() == 0) {
                restore(choice, generation + "/", byGeneration.getOrDefault(chosen, Map.of()));
            }
        }
    }

    private void deleteWhatIsUnneeded(Cli verify) {
        Matcher needed = Pattern.compile("needs the generations from (\\d+)").matcher(verify.err());
        assertThat(needed.find()).as(verify.toString()).isTrue();
        for (; oldestKept < Integer.parseInt(needed.group(1)); oldestKept++) {
            FileTrees.delete(directoryOf(oldestKept));
            byGeneration.remove(oldestKept);
        }
    }

    private void replaceByForce(LocalProcess node) throws InterruptedException {
        // The recovery of a stream with a count and no event would wait four minutes.
        streams.forEach(RandomStream::append);
        node.stop();
        source.cli("node retire " + node.name() + " --force --accept-data-loss").succeeded();
        source.local.addNodes(1);
        source.cli("stream recover --all --accept-data-loss --on-count show --from-dir "
                        + node.dataDir().resolve("node"))
                .succeeded();
        eventually("repair has ended", () -> source.status().degraded() == 0);
    }

    private void restore(String choice, String newPrefix, Map<String, State> expected) {
        target.cli("backup restore " + choice + " --unpaced --prefix s/ --as " + newPrefix + "s/")
                .succeeded();
        assertThat(expected)
                .hasSize(STREAMS)
                .allSatisfy((name, state) -> assertThat(State.of(target, newPrefix + name))
                        .as(newPrefix + name)
                        .isEqualTo(state));
    }

    private void exportAndImport() throws IOException {
        Path file = dir.resolve("export");
        source.cli("export " + file + " --unpaced").succeeded();
        try (Stream<String> lines = Files.lines(file)) {
            Files.write(
                    dir.resolve("renamed"),
                    lines.map(line -> line.replace("{\"stream\":\"", "{\"stream\":\"imported/"))
                            .toList());
        }
        target.cli("import " + dir.resolve("renamed") + " --unpaced").succeeded();
        recorded().forEach((name, state) -> {
            if (!state.events().isEmpty()) {
                assertThat(RandomStream.eventsIn(target, "imported/" + name))
                        .as(name)
                        .isEqualTo(state.events());
            }
        });
    }

    private Map<String, State> recorded() {
        return streams.stream().collect(Collectors.toMap(stream -> stream.name, RandomStream::state));
    }

    private static boolean flipABit(Path file, double where) throws IOException {
        byte[] bytes = Files.readAllBytes(file);
        if (bytes.length > 0) {
            bytes[(int) (where * bytes.length)] ^= 1;
            Files.write(file, bytes);
        }
        return bytes.length > 0;
    }

    private Path directoryOf(int generation) {
        return backup().resolve("part-1-of-1/%06d".formatted(generation));
    }

    private Path backup() {
        return dir.resolve("backup");
    }
}
