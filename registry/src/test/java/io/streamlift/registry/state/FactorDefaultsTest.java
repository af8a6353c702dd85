package io.streamlift.registry.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.protocol.cluster.Retention;
import io.streamlift.protocol.cluster.VersionRange;
import io.streamlift.protocol.registry.AdminRequest;
import io.streamlift.protocol.registry.FactorDefault;
import io.streamlift.protocol.registry.NewStream;
import io.streamlift.protocol.registry.RegistryReply;
import io.streamlift.protocol.registry.Selection;
import io.streamlift.protocol.registry.WaveSpec;
import io.streamlift.protocol.registry.WaveStatus;
import io.streamlift.protocol.stream.StreamName;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class FactorDefaultsTest {
    private static final List<String> PREFIXES = List.of("", "a", "ab", "abc", "b");

    private final Scene scene = new Scene(5);
    private int created;

    @Test
    void theLongestPrefixCountsForAppendsAndForImports() {
        set("chat/", 3);
        set("chat/tmp/", 1);
        scene.ask(new AdminRequest.SetDefaultFactor(2));

        assertThat(List.of(factorOfNew("chat/"), factorOfNew("chat/tmp/"), factorOfNew("chas")))
                .containsExactly(3, 1, 2);
        StreamName imported = StreamName.of("chat/imported");
        scene.ask(new AdminRequest.CreateStreams(List.of(new NewStream(imported, 0, Retention.EVERYTHING))));
        assertThat(scene.record(imported).factor()).isEqualTo(3);
    }

    @Test
    void aWaveLeavesItsFactorOnlyIfItSelectsByPrefixAndRunsToItsEnd() {
        scene.createAtHome("chat/", 5);
        WaveSpec spec = WaveSpec.of(Selection.ofPrefix("chat/"), 3);

        scene.ask(new AdminRequest.CancelWave(scene.startWave(spec)));
        scene.startWave(spec.withExistingOnly(true));
        scene.settle();
        scene.startWave(WaveSpec.of(new Selection("chat/", null, null, "n1"), 3));
        scene.settle();
        assertThat(factorOfNew("chat/")).isOne();

        scene.startWave(spec);
        scene.settle();
        assertThat(List.of(factorOfNew("chat/"), factorOfNew("other/"))).containsExactly(3, 1);
    }

    @Test
    void aWaveOfTheThirdVersionLeavesNoDefault() {
        Scene old = new Scene(0);
        old.versions = new VersionRange(3, 3);
        IntStream.range(0, 3).forEach(_ -> old.add());
        old.create(1, "s");
        old.startWave(WaveSpec.of(Selection.EVERYTHING, 3));
        assertThat(old.registry.clusterVersion()).isEqualTo(3);

        old.settle();
        assertThat(old.status().defaultFactor()).isOne();
    }

    @Test
    void drainsAndRestartsHeedTheDefaultsOfPrefixes() {
        scene.ask(new AdminRequest.SetDefaultFactor(3));
        set("wide/", 5);
        set("thin/", 1);

        assertThat(scene.rejection(new AdminRequest.Drain(scene.token(), "n1", 0)))
                .contains("under 'wide/' need 5 nodes");
        var safety = (RegistryReply.RestartSafety) scene.ask(new AdminRequest.CheckRestart("n1", 1));
        assertThat(safety.takesUnreplicated()).isTrue();
        assertThat(safety.reason()).contains("under 'thin/' start at factor 1");
    }

    @Test
    void whatCannotBeADefaultIsRefused() {
        assertThat(scene.rejection(setting("", 3, 0))).contains("the prefix is empty");
        assertThat(scene.rejection(setting("a", 6, 0))).contains("from 1 to 5");
        assertThat(scene.rejection(setting("a", FactorDefault.INHERIT, 0))).contains("there is no default factor");

        IntStream.range(0, FactorDefaultCommands.MAX_OF_ONE_TOKEN)
                .forEach(i -> scene.ask(setting("t/" + i + "/", 2, 7)));
        WaveSpec another = WaveSpec.of(Selection.ofPrefix("t/x"), 2).withDelegate(7);
        assertThat(scene.rejection(setting("t/x", 2, 7))).contains("a token may give");
        assertThat(scene.rejection(new AdminRequest.StartWave(scene.token(), another)))
                .contains("existing streams only");
        assertThat(scene.startWave(another.withExistingOnly(true))).isPositive();
        assertThat(scene.startWave(WaveSpec.of(Selection.ofPrefix("t/"), 2).withDelegate(7)))
                .isPositive();
    }

    /** The model takes each choice at the moment that it is asked for. The registry takes a wave's later, and in any order. */
    @Test
    void theDefaultsEndAsIfEachChoiceHadBeenMadeWhenItWasAskedFor() {
        for (long seed = 1; seed <= 150; seed++) {
            SplittableRandom random = new SplittableRandom(seed);
            Scene cluster = new Scene(5);
            PREFIXES.forEach(prefix -> cluster.create(1, prefix + "0"));
            List<Consumer<Map<String, Integer>>> choices = new ArrayList<>();
            for (int step = 0; step < 14; step++) {
                step(cluster, random, choices);
            }
            LongStream.rangeClosed(1, 14).forEach(wave -> cluster.ask(new AdminRequest.ResumeWave(wave)));
            cluster.settle();

            Map<String, Integer> expected = new TreeMap<>(Map.of("", 1));
            choices.forEach(choice -> choice.accept(expected));
            Map<String, Integer> actual =
                    new TreeMap<>(Map.of("", cluster.status().defaultFactor()));
            ((RegistryReply.FactorDefaults) cluster.ask(new AdminRequest.ListFactorDefaults()))
                    .defaults()
                    .forEach(each -> actual.put(each.prefix(), each.factor()));
            assertThat(actual).as("seed " + seed).isEqualTo(expected);
        }
    }

    private static void step(Scene scene, SplittableRandom random, List<Consumer<Map<String, Integer>>> choices) {
        String prefix = PREFIXES.get(random.nextInt(PREFIXES.size()));
        int factor = random.nextInt(1, 4);
        long some = random.nextLong(1, 6);
        switch (random.nextInt(10)) {
            case 0, 1 -> {
                scene.ask(prefix.isEmpty() ? new AdminRequest.SetDefaultFactor(factor) : setting(prefix, factor, 0));
                choices.add(defaults -> defaults.put(prefix, factor));
            }
            case 2, 3, 4 -> {
                long wave = scene.startWave(WaveSpec.of(Selection.ofPrefix(prefix), factor));
                choices.add(defaults -> {
                    if (scene.wave(wave).state() != WaveStatus.State.CANCELLED) {
                        defaults.keySet().removeIf(longer -> longer.startsWith(prefix));
                        defaults.put(prefix, factor);
                    }
                });
            }
            case 5, 6 -> scene.ask(new AdminRequest.PauseWave(some));
            case 7 -> scene.ask(new AdminRequest.CancelWave(some));
            case 8 -> scene.registry = new Registry(scene.store);
            default -> scene.settle();
        }
    }

    private void set(String prefix, int factor) {
        assertThat(scene.ask(setting(prefix, factor, 0))).isInstanceOf(RegistryReply.Done.class);
    }

    private static AdminRequest setting(String prefix, int factor, long delegate) {
        return new AdminRequest.SetFactorDefault(new FactorDefault(prefix, factor, delegate));
    }

    private int factorOfNew(String prefix) {
        return scene.create(1, prefix + "new" + ++created).factor();
    }
}
