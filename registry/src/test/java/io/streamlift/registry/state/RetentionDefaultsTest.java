package io.streamlift.registry.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.protocol.cluster.Retention;
import io.streamlift.protocol.registry.AdminRequest.ListRetentionDefaults;
import io.streamlift.protocol.registry.AdminRequest.SetRetentionDefault;
import io.streamlift.protocol.registry.AdminRequest.SetRetentionDefault.Action;
import io.streamlift.protocol.registry.NodeRequest;
import io.streamlift.protocol.registry.RecordChange;
import io.streamlift.protocol.registry.RegistryReply;
import io.streamlift.protocol.registry.RegistryReply.RetentionDefaults;
import io.streamlift.protocol.registry.RetentionDefault;
import io.streamlift.protocol.registry.RetentionRollout;
import io.streamlift.protocol.stream.StreamName;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RetentionDefaultsTest {
    private static final long ANY = SetRetentionDefault.ANY_VERSION;

    private final Scene scene = new Scene(3);

    @Test
    void aRemovalThatRemovesNothingIsRejected() {
        var removal = new SetRetentionDefault(
                new RetentionDefault("none/", 0, 0, 0), Action.REMOVE, SetRetentionDefault.ANY_VERSION);

        assertThat(scene.rejection(removal)).contains("no default", "none/");
    }

    @Test
    void aNewStreamGetsThoseOfItsLongestPrefixAndNoOtherStreamChanges() {
        scene.create(1, "chat/old");
        Map.of("c", 1, "chat/", 2, "chat/a", 3, "chat/audit/", 0, "chat/b/x", 5)
                .forEach((prefix, count) -> scene.ask(set(prefix, count, 0, ANY)));
        scene.registry = new Registry(scene.store);

        Map.of("b", 0L, "c", 1L, "chat", 1L, "d", 0L, "chat/", 2L, "chat/b/y", 2L, "chat/az", 3L, "chat/audit/1", 0L)
                .forEach((name, count) -> assertThat(
                                scene.create(1, name).retention().maxCount())
                        .as(name)
                        .isEqualTo(count));
        assertThat(scene.create(1, "chat/old").retention()).isEqualTo(Retention.EVERYTHING);

        scene.ask(new SetRetentionDefault(new RetentionDefault("chat/a", 0, 0, 0), Action.REMOVE, ANY));
        assertThat(scene.create(1, "chat/again").retention().maxCount()).isEqualTo(2);
        assertThat(scene.record(StreamName.of("chat/az")).retention().maxCount())
                .isEqualTo(3);
    }

    @Test
    void aChangeThatWasHeldUpUndoesNoLaterOne() {
        scene.ask(set("chat/", 1, 0, 0));
        scene.ask(new SetRetentionDefault(new RetentionDefault("chat/", 0, 0, 0), Action.REMOVE, 1));
        scene.registry = new Registry(scene.store);

        assertThat(scene.ask(set("chat/", 1, 0, 0))).isEqualTo(new RetentionDefaults(2, List.of(), List.of(), true));
        assertThat(scene.ask(new ListRetentionDefaults()))
                .isEqualTo(new RetentionDefaults(2, List.of(), List.of(), false));
    }

    @Test
    void tokensLeaveRoomForEachOtherAndForTheClustersAdmin() {
        for (int i = 0; i < RetentionDefaultCommands.MAX_DEFAULTS; i++) {
            long token = i < RetentionDefaultCommands.MAX_OF_ALL_TOKENS
                    ? 1 + i / RetentionDefaultCommands.MAX_OF_ONE_TOKEN
                    : 0;
            if (i == RetentionDefaultCommands.MAX_OF_ONE_TOKEN || i == RetentionDefaultCommands.MAX_OF_ALL_TOKENS) {
                assertThat(scene.rejection(set("more", 1, token == 0 ? 99 : 1, ANY)))
                        .contains("a token may set");
            }
            assertThat(scene.ask(set("p" + i, 1, token, ANY))).isInstanceOf(RetentionDefaults.class);
        }

        assertThat(scene.rejection(set("more", 1, 0, ANY))).contains("remove one");
        assertThat(scene.ask(set("p0", 2, 1, ANY))).as("a replacement").isInstanceOf(RetentionDefaults.class);
        assertThat(scene.rejection(set("", 1, 0, ANY))).contains("not empty");
        assertThat(scene.rejection(set("p0", -1, 0, ANY))).contains("negative");
    }

    @Test
    void aRolloutIsOwedToOlderStreamsOfItsPrefixUntilTheirLimitsAreSet() {
        List.of("chat/a", "chat/b", "chat/gone", "chat/legal/1", "chat/own", "chat/truncated", "other")
                .forEach(name -> scene.create(1, name));
        scene.ask(set("chat/legal/", 0, 0, ANY));
        setForAll("chat/", 5);
        scene.create(1, "chat/new");
        retain("chat/gone", new Retention(0, 0, 0, true));
        retain("chat/own", new Retention(0, 0, 9, false));
        retain("chat/own", Retention.EVERYTHING);
        retain("chat/truncated", new Retention(3, 0, 0, false));
        for (int round = 0; round < 2; round++) {
            assertThat(owed(1, false))
                    .as("a stream is owed until its change is confirmed")
                    .hasSize(3);
            scene.change(1, new RecordChange.ApplyDefault(owed(1, false).getFirst()));
        }
        scene.tick();
        scene.registry = new Registry(scene.store);

        assertThat(owed(1, false))
                .map(change -> change.stream().toString())
                .containsExactly("chat/b", "chat/truncated");
        assertThat(owed(2, true)).isEmpty();
        assertThat(rollouts()).containsExactly(new RetentionRollout("chat/", 2, 1, StreamName.of("chat/b"), false));
        assertThat(scene.rejection(
                        new SetRetentionDefault(new RetentionDefault("chat/legal/", 0, 0, 0), Action.REMOVE, ANY)))
                .contains("still being given");

        for (int round = 0; round < 2; round++) {
            assertThat(rollouts()).noneMatch(RetentionRollout::done);
            owed(1, false).forEach(change -> scene.change(1, new RecordChange.ApplyDefault(change)));
            scene.tick();
        }

        assertThat(rollouts()).containsExactly(new RetentionRollout("chat/", 2, 7, null, true));
        assertThat(scene.record(StreamName.of("chat/truncated")).retention()).isEqualTo(new Retention(3, 0, 5, false));
    }

    @Test
    void aChangeOfARolloutThatHasBeenReplacedOrStoppedIsRefused() {
        scene.create(1, "chat/a");
        setForAll("chat/", 1);
        var mistake = new RecordChange.ApplyDefault(owed(1, false).getFirst());

        setForAll("chat/", 100);
        assertThat(scene.change(1, mistake).getFirst().epoch()).isEqualTo(1);

        scene.ask(set("chat/", 1, 0, ANY));
        assertThat(scene.change(1, mistake).getFirst().epoch()).isEqualTo(1);
        assertThat(rollouts()).isEmpty();
    }

    @Test
    void rolloutsWithinAndBesideEachOtherListEveryStreamOnce() {
        Map<String, Integer> counts = Map.of("a/", 1, "a/m/", 2, "b/", 3);
        counts.keySet().stream()
                .sorted()
                .forEach(prefix -> IntStream.range(0, 700).forEach(index -> scene.create(1, prefix + index)));
        counts.forEach(this::setForAll);

        assertThat(owed(1, false).stream()
                        .collect(Collectors.groupingBy(
                                change -> change.retention().maxCount(), Collectors.counting())))
                .isEqualTo(Map.of(1L, 700L, 2L, 700L, 3L, 700L));
    }

    @Test
    void aRolloutLeavesTheFirstReleasesMetadataAlone() {
        scene.create(1, "chat/a");
        scene.create(1, "chat/a$$");

        setForAll("chat/", 1);

        assertThat(owed(1, false))
                .extracting(change -> change.stream().toString())
                .containsExactly("chat/a");
    }

    private void setForAll(String prefix, long maxCount) {
        scene.ask(new SetRetentionDefault(new RetentionDefault(prefix, 0, maxCount, 0), Action.SET_FOR_ALL, ANY));
    }

    private void retain(String name, Retention retention) {
        StreamName stream = StreamName.of(name);
        scene.change(1, new RecordChange.Retain(stream, scene.record(stream).epoch(), retention));
    }

    private List<RetentionRollout> rollouts() {
        return ((RetentionDefaults) scene.ask(new ListRetentionDefaults())).rollouts();
    }

    private List<RecordChange.Retain> owed(int node, boolean helps) {
        List<RecordChange.Retain> all = new ArrayList<>();
        StreamName after = null;
        do {
            var page = (RegistryReply.OwedLimits) scene.ask(new NodeRequest.FindOwedLimits(node, after, helps));
            all.addAll(page.changes());
            after = page.resumeAfter();
        } while (after != null);
        return all;
    }

    private static SetRetentionDefault set(String prefix, long maxCount, long token, long expectedVersion) {
        return new SetRetentionDefault(new RetentionDefault(prefix, 0, maxCount, token), Action.SET, expectedVersion);
    }
}
