package io.streamlift.sim.scenario;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.client.ClusterReport;
import io.streamlift.protocol.registry.AdminRequest;
import io.streamlift.protocol.registry.ClusterStatus;
import io.streamlift.protocol.registry.Readiness;
import io.streamlift.protocol.registry.RegistryReply;
import io.streamlift.sim.cluster.SimClient;
import io.streamlift.sim.cluster.SimNode;
import io.streamlift.sim.cluster.SimStream;
import io.streamlift.sim.cluster.SimTail;
import io.streamlift.sim.cluster.SimulatedCluster;
import io.streamlift.sim.world.Wire;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** A caller or a node that is cut off from only some others. */
class PartialCutTest {
    private final SimulatedCluster cluster = SimulatedCluster.of(1, "a", "b", "c", "d");
    private final SimStream stream = cluster.createStreamOn("a");
    private final SimNode a = cluster.node("a");

    PartialCutTest() {
        cluster.relayRegistryTraffic();
    }

    @ParameterizedTest
    @EnumSource
    void aClientThatReachesOnlyTheFollowersIsServed(Wire.Cut kind) {
        replicate();
        SimTail tail = stream.subscribe(0);
        cluster.runUntil(() -> tail.nextPosition() == 1);
        cluster.client().endpoint().to(a.endpoint()).cut(kind);
        if (kind == Wire.Cut.DROPS) {
            a.endpoint().to(cluster.client().endpoint()).cut(kind);
        }

        var append = stream.append("second");
        cluster.runFor(Duration.ofMillis(1_200));

        assertThat(append).isCompletedWithValue(SimClient.Outcome.STORED);
        assertThat(tail.nextPosition()).isEqualTo(2);
        assertThat(stream.readAll()).containsExactly("first", "second");
        assertThat(stream.inspectOn("a").leading())
                .as("one bad link deposes nobody")
                .isTrue();
        cluster.healAndVerify();
    }

    /** The follower takes the leader for dead too, and so holds the tails that come to it until their streams are used. */
    @Test
    void tailsDoNotStayWithAFollowerThatIsCutOffFromTheLeaderToo() {
        List<SimStream> streams =
                Stream.generate(() -> cluster.createStreamOn("a")).limit(12).toList();
        streams.forEach(each -> each.moveAndAwaitSettled("a", "b", "c"));
        List<SimTail> tails = streams.stream().map(each -> each.subscribe(0)).toList();
        streams.forEach(each -> each.appendAndAwaitAck("first"));
        cluster.runFor(ofSeconds(3));
        cluster.cut(cluster.client().endpoint(), a.endpoint());
        cluster.cut(cluster.node("b").endpoint(), a.endpoint());
        cluster.runFor(Duration.ofMillis(1_300));

        streams.forEach(each -> each.appendAndAwaitAck("second"));
        cluster.runFor(Duration.ofMillis(100));

        assertThat(tails).map(SimTail::nextPosition).containsOnly(2L);
    }

    @ParameterizedTest
    @CsvSource({"b,20", "b,40", "c,20", "c,40"})
    void aFollowerThatLosesTheLeaderTooAddsLittleDelay(String follower, int clientsRound) {
        List<SimStream> streams =
                Stream.generate(() -> cluster.createStreamOn("a")).limit(12).toList();
        streams.forEach(each -> each.moveAndAwaitSettled("a", "b", "c"));
        List<SimTail> tails = streams.stream().map(each -> each.subscribe(0)).toList();
        for (int round = 1; round <= 60; round++) {
            if (round == 20 || round == 40) {
                cluster.cut(
                        round == clientsRound
                                ? cluster.client().endpoint()
                                : cluster.node(follower).endpoint(),
                        a.endpoint());
            }
            long began = cluster.world().nowNanos();
            long end = round;
            streams.stream().map(each -> each.append("next")).toList().forEach(cluster::await);
            cluster.runUntil(() -> tails.stream().allMatch(tail -> tail.nextPosition() == end));
            assertThat(Duration.ofNanos(cluster.world().nowNanos() - began))
                    .as("round %d", round)
                    .isLessThan(Duration.ofMillis(1_300));
            cluster.runFor(Duration.ofMillis(50));
        }
    }

    @Test
    void aDeadNodeIsRetiredByForceWhileItsPeerGetsNoAnswersFromTheRegistry() {
        replicate();
        cluster.registry().endpoint().to(a.endpoint()).cut(Wire.Cut.DROPS);
        cluster.runFor(ofSeconds(1));
        cluster.node("c").crash();
        cluster.runFor(ofSeconds(15));

        cluster.node("c").retireKeepingDisk();

        assertThat(cluster.registry().view().isRetired(cluster.node("c").id())).isTrue();
        stream.appendAndAwaitAck("second");
    }

    @Test
    void itIsRetiredByForceThoughNoNodeCanRelayThoseAnswers() {
        retireCBesideAPeerThatHearsNobody();

        cluster.network().heal();
        cluster.runFor(ofSeconds(10));

        stream.appendAndAwaitAck("second");
        cluster.healAndVerify();
    }

    @Test
    void thatPeerStillNeedsTheRetiredDiskIfItCrashesBeforeItHasHeard() {
        retireCBesideAPeerThatHearsNobody();

        a.crash();
        cluster.network().heal();
        a.start();
        cluster.runFor(ofSeconds(15));

        assertThat(stream.needsRecovery()).isTrue();
        assertThat(stream.tryReadAll()).isEmpty();
    }

    private void retireCBesideAPeerThatHearsNobody() {
        replicate();
        cluster.createStreamOn("a").appendAndAwaitAck("witnessed by c");
        cluster.registry().endpoint().to(a.endpoint()).cut(Wire.Cut.DROPS);
        List.of("b", "d")
                .forEach(name -> cluster.cut(a.endpoint(), cluster.node(name).endpoint()));
        cluster.node("c").crash();
        cluster.runFor(ofSeconds(15));

        cluster.node("c").retireKeepingDisk();

        assertThat(cluster.registry().view().isRetired(cluster.node("c").id())).isTrue();
    }

    @Test
    void aSoleOwnerThatHasLostTheRegistryAndItsWitnessesServesBesideALivePeer() {
        stream.appendAndAwaitAck("first");
        cluster.runFor(ofSeconds(5));
        cluster.cut(a.endpoint(), cluster.registry().endpoint());
        List.of("c", "d").forEach(name -> cluster.node(name).crash());
        cluster.runFor(ofSeconds(10));

        stream.appendAndAwaitAck("second");
        assertThat(report().waiting()).isZero();
        assertThat(report().unreachable()).isZero();
    }

    @Test
    void aStreamThatServesOnTheFarSideOfAPartitionIsUnreachableAndNotWaiting() {
        cluster.runFor(ofSeconds(5));
        for (String far : List.of("a", "b", "c")) {
            cluster.cut(cluster.node(far).endpoint(), cluster.registry().endpoint());
            cluster.cut(cluster.node(far).endpoint(), cluster.node("d").endpoint());
        }
        cluster.runFor(ofSeconds(15));

        stream.appendAndAwaitAck("served");
        assertThat(report().waiting()).isZero();
        assertThat(report().unreachable()).isOne();
    }

    @Test
    void aStreamWhoseMembersAllSayThatTheyAreApartIsWaiting() {
        replicate();
        List.of("a", "b").forEach(cluster::isolate);
        assertThat(cluster.await(stream.append("second"))).isNotEqualTo(SimClient.Outcome.STORED);

        assertThat(report().waiting()).isOne();
        assertThat(report().unreachable()).isZero();
    }

    @Test
    void anIsolatedNodeIsNamedAndRepairedAroundAfterTheGracePeriod() {
        replicate();
        SimStream alone = cluster.createStreamOn("a");
        cluster.isolate("a");
        cluster.runFor(ofSeconds(12));

        ClusterStatus status = cluster.registry().status();
        assertThat(status.nodes())
                .map(ClusterStatus.NodeStatus::readiness)
                .containsExactly(Readiness.UNREACHABLE, Readiness.READY, Readiness.READY, Readiness.READY);
        assertThat(status.degraded()).isOne();
        cluster.runFor(ofSeconds(45));
        assertThat(stream.quorum()).contains("a");

        cluster.runFor(ofSeconds(20));
        assertThat(stream.quorum()).containsExactlyInAnyOrder("b", "c", "d");
        assertThat(alone.record().epoch())
                .as("no move is tried of a stream that cannot be copied")
                .isOne();
        alone.appendAndAwaitAck("served");
        cluster.healAndVerify();
    }

    @Test
    void itIsNotReplacedWhileItHasTheOnlyCopyOfAnEvent() {
        replicate();
        cluster.isolate("c");
        stream.appendAndAwaitAck("on a and b");
        cluster.node("b").crash();
        cluster.isolate("a");
        for (String other : List.of("b", "d")) {
            cluster.node("c").endpoint().to(cluster.node(other).endpoint()).mend();
            cluster.node(other).endpoint().to(cluster.node("c").endpoint()).mend();
        }
        cluster.createStreamOn("a").appendAndAwaitAck("so that it misses d too");
        cluster.runFor(Duration.ofMinutes(3));

        assertThat(a.stats()).containsEntry("peer_cut", 2L);
        assertThat(stream.quorum()).contains("a");
        cluster.healAndVerify();
        assertThat(stream.readAll()).startsWith("first", "on a and b");
    }

    @Test
    void itsCopyOutlastsARepairWhoseSourcesAreDamaged() {
        replicate();
        stream.appendAndAwaitAck("x".repeat(100_000));
        cluster.runFor(ofSeconds(30));
        cluster.isolate("a");
        stream.appendAndAwaitAck("last");
        for (SimNode other : List.of(cluster.node("b"), cluster.node("c"))) {
            for (int flips = 0; flips < 100 && other.canReadAllOf(stream); flips++) {
                other.rotHistory();
            }
            assertThat(other.canReadAllOf(stream)).isFalse();
        }
        cluster.runFor(Duration.ofMinutes(3));
        assertThat(a.stats()).containsEntry("peer_cut", 2L);

        cluster.heal();
        cluster.runFor(Duration.ofMinutes(2));
        assertThat(stream.readAll()).hasSize(3);
    }

    @Test
    void itsDrainDoesNotStall() {
        replicate();
        cluster.isolate("a");
        cluster.registry().administer(new AdminRequest.Drain(new UUID(1, 1), "a", 0));
        cluster.runFor(ofSeconds(20));

        assertThat(stream.quorum()).containsExactlyInAnyOrder("b", "c", "d");
        cluster.healAndVerify();
    }

    @Test
    void itGetsNoNewReplicatedStream() {
        replicate();
        cluster.isolate("a");
        cluster.runFor(ofSeconds(12));
        cluster.registry().administer(new AdminRequest.SetDefaultFactor(3));

        assertThat(cluster.createStreamOn("a").quorum()).containsExactlyInAnyOrder("b", "c", "d");
    }

    @Test
    void aNodeThatIsCutFromOneQuorumIsReplacedInOnlyThatOne() {
        var six = SimulatedCluster.of(1, "a", "b", "c", "d", "e", "f");
        SimStream cut = six.createStreamOn("a");
        SimStream whole = six.createStreamOn("a");
        cut.moveAndAwaitSettled("a", "b", "c");
        whole.moveAndAwaitSettled("a", "d", "e");
        List.of("b", "c")
                .forEach(
                        name -> six.cut(six.node("a").endpoint(), six.node(name).endpoint()));
        six.runFor(ofSeconds(80));

        assertThat(cut.quorum()).hasSize(3).contains("b", "c").doesNotContain("a");
        assertThat(whole.quorum()).containsExactlyInAnyOrder("a", "d", "e");
        six.healAndVerify();
    }

    @Test
    void aNodeWhosePeersDieDoesNotTakeItselfForCutOff() {
        replicate();
        List.of("b", "c", "d").forEach(name -> cluster.node(name).crash());
        for (int looks = 0; looks < 60; looks++) {
            cluster.runFor(Duration.ofMillis(250));
            assertThat(a.stats()).containsEntry("peer_cut", 0L);
        }
    }

    @Test
    void aRollingRestartThatWaitsForReadinessStopsNoStream() {
        replicate();
        for (String name : List.of("a", "b", "c", "a")) {
            SimNode node = cluster.node(name);
            node.kill();
            var append = stream.append("without " + name);
            cluster.runFor(ofSeconds(1));
            assertThat(append).isCompletedWithValue(SimClient.Outcome.STORED);
            node.start();
            cluster.runUntil(() -> node.isServing() && cluster.registry().isReady(node));
        }
    }

    private ClusterReport report() {
        var count = (RegistryReply.Unreachable) cluster.registry().administer(new AdminRequest.CountUnreachable());
        return new ClusterReport(cluster.registry().status(), count.streams());
    }

    private void replicate() {
        stream.moveAndAwaitSettled("a", "b", "c");
        stream.appendAndAwaitAck("first");
        cluster.runFor(ofSeconds(3));
    }
}
