package io.streamlift.sim.cluster;

import static java.time.Duration.ofDays;
import static java.time.Duration.ofHours;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.backup.mirror.SettingsStanding;
import io.streamlift.client.core.RetentionChange;
import io.streamlift.protocol.client.Request;
import io.streamlift.protocol.cluster.ForcedRecovery;
import io.streamlift.protocol.cluster.Retention;
import io.streamlift.protocol.mirror.MirrorReport;
import io.streamlift.protocol.registry.AdminRequest;
import io.streamlift.protocol.registry.NewStream;
import io.streamlift.protocol.stream.Event;
import io.streamlift.protocol.stream.GoneIds;
import io.streamlift.protocol.stream.StreamMetadata;
import io.streamlift.protocol.stream.StreamName;
import java.util.List;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A report calls the standby current only as far as every node of the source, and the standby itself, have shown it to be. */
class MirrorLagTest {
    private final TwoClusters clusters = new TwoClusters(11, ofHours(1));

    @ParameterizedTest
    @ValueSource(strings = {"it stays down", "it restarts", "it is retired"})
    void theLastEventOfALeaderThatCrashesCountsAsLagUntilTheStandbyHasIt(String fate) {
        SimStream stream = clusters.source.createStreamOn("a");
        stream.moveAndAwaitSettled("a", "b", "c");
        clusters.source
                .registry()
                .administer(new AdminRequest.SetGracePeriod(ofDays(1).toMillis()));
        follow();
        clusters.feed.collectors().forEach(FeedProcess::pause);
        stream.appendAndAwaitAck("last");
        long acknowledgedMillis = clusters.wallMillis();
        SimNode leader = clusters.source.node("a");

        leader.crash();
        clusters.feed.collectors().forEach(FeedProcess::resume);
        if (fate.contains("restarts")) {
            leader.start();
        } else if (fate.contains("retired")) {
            leader.retire();
        }

        requireTrueLagFor(60, stream, acknowledgedMillis);
        MirrorReport report = clusters.report();
        if (fate.contains("down")) {
            assertThat(report.lagMillis()).isGreaterThan(60_000);
            assertThat(report.evidence().holdUp()).endsWith("do not answer: a");
        } else {
            assertThat(report.lagMillis()).isLessThan(2_000);
        }
    }

    @Test
    void theLastEventOfAnOnlyCopyCountsAsLagAfterItsNodeHasRestarted() {
        SimStream stream = clusters.source.createStreamOn("d");
        follow();
        clusters.feed.collectors().forEach(FeedProcess::pause);
        stream.appendAndAwaitAck("last");
        long acknowledgedMillis = clusters.wallMillis();
        SimNode owner = clusters.source.node("d");

        owner.crash();
        owner.start();
        requireTrueLagFor(10, stream, acknowledgedMillis);
        clusters.feed.collectors().forEach(FeedProcess::resume);

        requireTrueLagFor(15, stream, acknowledgedMillis);
        assertThat(clusters.report().lagMillis()).isLessThan(2_000);
    }

    @Test
    void newsThatNoCollectorFetchesCountsAsLag() {
        SimStream stream = clusters.source.createStreamOn("d");
        follow();
        clusters.feed.collectors().forEach(FeedProcess::pause);

        stream.appendAndAwaitAck("uncollected");

        requireTrueLagFor(30, stream, clusters.wallMillis());
        assertThat(clusters.report().evidence().holdUp()).endsWith("may lack news of these nodes: d");
        clusters.feed.collectors().forEach(FeedProcess::resume);
        clusters.awaitCaughtUp();
        requireEqual(stream);
    }

    @Test
    void newsThatACollectorTakesToItsGraveCountsAsLag() {
        SimStream stream = clusters.source.createStreamOn("d");
        follow();
        long offered = clusters.source.node("d").stats().getOrDefault("feed_notices_total", 0L);
        stream.appendAndAwaitAck("dropped");
        long acknowledgedMillis = clusters.wallMillis();

        clusters.source.runUntil(
                () -> clusters.source.node("d").stats().getOrDefault("feed_notices_total", 0L) > offered);
        clusters.feed.collectors().forEach(FeedProcess::pause);
        clusters.feed.addCollector();

        requireTrueLagFor(40, stream, acknowledgedMillis);
        assertThat(clusters.report().lagMillis()).isLessThan(2_000);
    }

    @Test
    void aQuietStreamThatTheStandbyHasLostIsNamed() {
        SimStream stream = clusters.source.createStreamOn("a");
        stream.appendAndAwaitAck("first");
        follow();
        SimNode owner = clusters.standby.node(
                clusters.standby.stream(stream.name()).quorum().getFirst());

        owner.crash();
        owner.retire();
        clusters.world.runFor(ofSeconds(20));

        MirrorReport report = clusters.report();
        assertThat(report.problems()).singleElement().satisfies(problem -> {
            assertThat(problem.stream()).isEqualTo(stream.name());
            assertThat(problem.reason()).contains("lost");
        });
        assertThat(report.lagMillis()).isGreaterThan(15_000);
    }

    @Test
    void eventsThatAFalseVouchTakesFromTheStandbyAreCopiedAgain() {
        clusters.source.registry().administer(new AdminRequest.SetDefaultFactor(3));
        SimStream stream = clusters.source.stream("quiet");
        stream.appendAndAwaitAck("kept");
        follow();
        SimulatedCluster standby = clusters.standby;
        standby.registry().stop();
        standby.node("x").crash();
        Backup old = standby.node("y").backUp();
        stream.appendAndAwaitAck("lost");
        clusters.world.runFor(ofSeconds(15));
        assertThat(standby.await(TwoClusters.read(standby, stream.name())).orElseThrow())
                .hasSize(2);
        standby.node("z").crash();
        standby.node("y").restore(old);
        standby.registry().start();
        List.of("x", "y").forEach(name -> standby.node(name).start());
        clusters.world.runFor(ofSeconds(10));

        var _ = standby.vouching().vouch();
        clusters.awaitCaughtUp();

        requireEqual(stream);
    }

    @Test
    void whatAnAdminDoesToAQuietStreamOfTheStandbyIsNamedThoughItHasALimit() {
        SimStream limited = clusters.source.createStreamOn("a");
        SimStream plain = clusters.source.createStreamOn("b");
        limited.appendAndAwaitAck("first");
        plain.appendAndAwaitAck("first");
        limited.retainAndAwait(
                new RetentionChange(0, new RetentionChange.Limits(ofDays(90).toMillis(), 0), false));
        follow();
        var metadata =
                new StreamMetadata(0, 1, new Event(new UUID(1, 1), "$metadata", new byte[0], new byte[1], false));

        TwoClusters.retain(clusters.standby, limited.name(), new RetentionChange(Request.END, null, false));
        TwoClusters.retain(clusters.standby, plain.name(), new RetentionChange(0, null, false).with(metadata));
        clusters.awaitCaughtUp();

        assertThat(clusters.report().problems())
                .allMatch(MirrorReport.Problem::diverged)
                .map(MirrorReport.Problem::stream)
                .containsExactlyInAnyOrder(limited.name(), plain.name());
    }

    @Test
    void aStreamThatIsHalfRestoredAtTheSourceIsNamed() {
        StreamName name = StreamName.of("half");
        var restore = ForcedRecovery.NONE.thenRestored(2, 100, GoneIds.NONE);
        clusters.source
                .registry()
                .administer(
                        new AdminRequest.CreateStreams(List.of(new NewStream(name, 1, Retention.EVERYTHING, restore))));

        var _ = clusters.newProcess().mirror("");
        clusters.world.runFor(ofSeconds(15));

        assertThat(clusters.report().lagMillis())
                .as("the lag, after a first copy that has left a stream behind")
                .isGreaterThanOrEqualTo(MirrorReport.UNKNOWN_LAG_MILLIS);
        assertThat(clusters.report().problems()).singleElement().satisfies(problem -> {
            assertThat(problem.stream()).isEqualTo(name);
            assertThat(problem.reason()).contains("restore");
        });
    }

    @Test
    void settingsThatAreNotSavedCountAsLagAndAFailureIsNamed() {
        follow();

        clusters.settings = new SettingsStanding(SettingsStanding.NEVER, "");
        clusters.world.runFor(ofSeconds(30));
        assertThat(clusters.report().sweptMillis()).isGreaterThan(30_000);

        clusters.settings = new SettingsStanding(SettingsStanding.NEVER, "too large");
        clusters.world.runFor(ofSeconds(30));
        assertThat(clusters.report().evidence().faults())
                .singleElement()
                .asString()
                .contains("too large");
        assertThat(clusters.report().lagMillis()).isGreaterThan(30_000);
    }

    @Test
    void theStreamsOfADeadNodeHoldUpTheCopyOfNoOthersAndAreCopiedByTheNextMirror() {
        List<StreamName> names =
                IntStream.range(0, 3_000).mapToObj(i -> StreamName.of("s/" + i)).toList();
        for (int from = 0; from < names.size(); from += 300) {
            clusters.source
                    .registry()
                    .administer(new AdminRequest.CreateStreams(names.subList(from, from + 300).stream()
                            .map(name -> new NewStream(name, 1, Retention.EVERYTHING))
                            .toList()));
        }
        SimNode dead = clusters.source.node("d");
        dead.crash();
        MirrorProcess first = clusters.newProcess();

        var _ = first.mirror("");
        clusters.world.runFor(ofSeconds(30));

        assertThat(names)
                .allMatch(name -> isOnStandby(name)
                        || clusters.source.stream(name).record().lists(dead.id()));
        first.kill();
        dead.start();
        var _ = clusters.newProcess().mirror("");
        clusters.eventually(() -> clusters.report().phase() == MirrorReport.Phase.FOLLOWING
                && clusters.report().problems().isEmpty());
        assertThat(names).allMatch(this::isOnStandby);
    }

    private boolean isOnStandby(StreamName name) {
        return clusters.standby.stream(name).record().exists();
    }

    private void follow() {
        var _ = clusters.newProcess().mirror("");
        clusters.awaitCaughtUp();
    }

    /** Whenever the lag says that the standby has the stream's last event, it must. */
    private void requireTrueLagFor(int seconds, SimStream stream, long acknowledgedMillis) {
        for (int step = 0; step < 4 * seconds; step++) {
            clusters.world.runFor(ofMillis(250));
            long lagMillis = clusters.report().lagMillis();
            if (clusters.wallMillis() - lagMillis > acknowledgedMillis) {
                assertThat(clusters.standby.await(TwoClusters.read(clusters.standby, stream.name())))
                        .as("with a lag of %d ms", lagMillis)
                        .hasValueSatisfying(events -> assertThat(events).isNotEmpty());
            }
        }
    }

    private void requireEqual(SimStream stream) {
        assertThat(TwoClusters.contentsOf(clusters.standby, stream.name()))
                .isEqualTo(TwoClusters.contentsOf(clusters.source, stream.name()));
    }
}
