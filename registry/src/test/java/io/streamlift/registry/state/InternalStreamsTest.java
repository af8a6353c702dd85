package io.streamlift.registry.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.protocol.cluster.ClusterVersion;
import io.streamlift.protocol.cluster.Retention;
import io.streamlift.protocol.cluster.VersionRange;
import io.streamlift.protocol.feed.FeedSetting;
import io.streamlift.protocol.mirror.Standby;
import io.streamlift.protocol.registry.AdminRequest;
import io.streamlift.protocol.registry.AdminRequest.SetRetentionDefault;
import io.streamlift.protocol.registry.NewStream;
import io.streamlift.protocol.registry.NodeRequest;
import io.streamlift.protocol.registry.RecordChange;
import io.streamlift.protocol.registry.RegistryReply;
import io.streamlift.protocol.registry.RetentionDefault;
import io.streamlift.protocol.registry.Selection;
import io.streamlift.protocol.registry.WaveSpec;
import io.streamlift.protocol.stream.StreamName;
import io.streamlift.registry.table.RecordTable;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The feed's and the mirror's own streams. */
class InternalStreamsTest {
    private static final AdminRequest.EnableFeed ENABLE = new AdminRequest.EnableFeed(2, 60_000);

    private final Scene scene = new Scene(0);
    private final List<StreamName> internal = new ArrayList<>();

    @Test
    void theyGrowToThreeReplicasAsNodesJoin() {
        begin(1, 1);
        scene.settle();
        assertThat(scene.status().degraded()).as("one node can give no more").isZero();

        scene.add();
        scene.add();
        scene.tick();
        assertThat(scene.status().degraded()).isEqualTo(internal.size());
        scene.settle();

        assertAllHaveFactor(3);
    }

    @Test
    void theSweepGoesOnFromPageToPageAndThroughARestart() {
        begin(1, RecordTable.SCAN_ROWS + 10);
        scene.add();
        scene.add();
        scene.tick();

        scene.registry = new Registry(scene.store);
        scene.settle();

        assertAllHaveFactor(3);
    }

    @Test
    void oneThatIsMadeWhileANodeIsBeingReplacedGrowsToo() {
        FeedSetting feed = begin(3, 1);
        scene.settle();
        scene.retire(3);
        internal.add(feed.groupLease("late", 0));
        assertThat(scene.create(1, internal.getLast().toString()).factor()).isEqualTo(2);

        scene.add();
        scene.pass(1_000);
        scene.settle();

        assertAllHaveFactor(3);
    }

    @Test
    void thoseThatTheLastReleaseLeftSmallGrowAfterTheUpgrade() {
        scene.versions = VersionRange.ofBuild(ClusterVersion.FOURTH);
        begin(1, 1);
        scene.versions = ClusterVersion.SERVED;
        scene.add();
        scene.add();
        scene.start(scene.node(1));
        scene.settle();
        assertAllHaveFactor(1);

        scene.ask(new AdminRequest.FinalizeVersion(ClusterVersion.FIFTH));
        scene.settle();

        assertAllHaveFactor(3);
    }

    @Test
    void onlyAWaveThatNamesThemTakesTheirReplicas() {
        begin(3, 1);
        scene.startWave(WaveSpec.of(Selection.EVERYTHING, 1));
        scene.settle();
        assertAllHaveFactor(3);

        scene.startWave(WaveSpec.of(Selection.ofPrefix(FeedSetting.PREFIX), 1));
        scene.startWave(WaveSpec.of(Selection.ofPrefix(Standby.PREFIX), 1));
        scene.settle();
        scene.pass(60_000);
        scene.settle();
        assertAllHaveFactor(1);
    }

    @ParameterizedTest
    @ValueSource(strings = {"$", "$feed/", "$mirror/", "$mirror/reports"})
    void aRolloutOfLimitsPassesOverThem(String prefix) {
        begin(1, 1);
        var limits = new RetentionDefault(prefix, 1_000, 2, 0);

        scene.ask(new SetRetentionDefault(
                limits, SetRetentionDefault.Action.SET_FOR_ALL, SetRetentionDefault.ANY_VERSION));

        assertThat(((RegistryReply.OwedLimits) scene.ask(new NodeRequest.FindOwedLimits(1, null, false))).changes())
                .isEmpty();
        for (StreamName stream : internal) {
            var before = scene.record(stream);
            var change = new RecordChange.Retain(stream, before.epoch(), limits.appliedTo(before.retention()));
            assertThat(scene.change(1, new RecordChange.ApplyDefault(change))).containsExactly(before);
        }
        scene.tick();
        assertThat(((RegistryReply.RetentionDefaults) scene.ask(new AdminRequest.ListRetentionDefaults(true)))
                        .rollouts())
                .allMatch(rollout -> rollout.done());
    }

    @Test
    void aStrayStreamForbidsTheFeedOnlyUntilItIsDeletedForGood() {
        scene.add();
        StreamName stray = StreamName.of("$feed/all");
        int epoch = scene.create(1, stray.toString()).epoch();
        assertThat(scene.rejection(ENABLE)).contains("an application has streams there");

        scene.change(
                1,
                new RecordChange.Retain(
                        stray, epoch, new Retention(0, Retention.UNLIMITED, Retention.UNLIMITED, true)));

        assertThat(scene.ask(ENABLE)).isInstanceOf(RegistryReply.Feed.class);
    }

    /** Makes a feed with that many groups, and the mirror's reports. */
    private FeedSetting begin(int nodes, int groups) {
        IntStream.range(0, nodes).forEach(_ -> scene.add());
        FeedSetting feed = ((RegistryReply.Feed) scene.ask(ENABLE)).setting();
        internal.addAll(List.of(feed.partition(0), feed.partition(1), feed.collectorLease()));
        IntStream.range(0, groups).forEach(group -> internal.add(feed.groupLease("g" + group, 0)));
        scene.change(1, internal.stream().map(RecordChange.Create::new).toArray(RecordChange[]::new));
        scene.ask(new AdminRequest.CreateStreams(List.of(new NewStream(Standby.REPORTS, nodes, Retention.EVERYTHING))));
        internal.add(Standby.REPORTS);
        return feed;
    }

    private void assertAllHaveFactor(int factor) {
        assertThat(scene.quorums(internal)).allMatch(quorum -> quorum.size() == factor);
        assertThat(scene.status().degraded()).isZero();
    }
}
