package io.streamlift.sim.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.streamlift.client.core.RetentionChange;
import io.streamlift.protocol.client.Request;
import io.streamlift.sim.cluster.OldDisk;
import io.streamlift.sim.cluster.SimClient;
import io.streamlift.sim.cluster.SimNode;
import io.streamlift.sim.cluster.SimStream;
import io.streamlift.sim.cluster.SimulatedCluster;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A simulated disk takes writes beyond its capacity, so these watch that none is made. */
class FullDiskTest {
    private static final long SEED = 4;
    private static final long CAPACITY_BYTES = 8 << 20;
    private static final String LARGE = "x".repeat(50_000);

    private final SimulatedCluster cluster = SimulatedCluster.of(SEED, "a", "b", "c");
    private final SimStream large = cluster.createStreamOn("a");
    private final SimStream other = cluster.createStreamOn("a");

    @BeforeEach
    void replicate() {
        other.appendAndAwaitAck("kept");
        large.moveAndAwaitSettled("a", "b", "c");
        other.moveAndAwaitSettled("a", "b", "c");
    }

    @Test
    void appendsAreRefusedInTimeAndTakenAgainAfterADeletion() {
        assertThat(fill(cluster.nodes())).isBetween(CAPACITY_BYTES / 2, CAPACITY_BYTES);

        cluster.nodes().forEach(SimNode::crash);
        cluster.nodes().forEach(SimNode::start);
        cluster.runUntil(() -> cluster.nodes().stream().allMatch(SimNode::isServing));
        assertThat(other.readAll()).contains("kept");
        large.retainAndAwait(new RetentionChange(Request.END, null, true));
        cluster.runFor(ofSeconds(60));

        other.appendAndAwaitAck(LARGE);
        cluster.healAndVerify();
    }

    @Test
    void aFollowerWithASmallerDiskFallsBehindAndCatchesUpOnceItHasRoom() {
        SimNode follower = cluster.node("c");
        assertThat(fill(List.of(follower))).isGreaterThan(CAPACITY_BYTES);

        follower.disk().setCapacity(Long.MAX_VALUE);
        cluster.healAndVerify();
        assertThat(large.inspectOn("c").end()).isEqualTo(large.inspectOn("a").end());
    }

    @Test
    void aFullLeaderPassesItsStreamsOnAndTakesThemBackOnceItHasRoom() {
        SimNode leader = cluster.node("a");
        assertThat(large.inspectOn("a").leading()).isTrue();
        assertThat(fill(List.of(leader))).isGreaterThan(CAPACITY_BYTES);

        cluster.runFor(ofSeconds(90));
        var idleUntilNow = other.append("taken at once");
        cluster.runFor(ofMillis(500));
        assertThat(idleUntilNow).isCompletedWithValue(SimClient.Outcome.STORED);
        long handovers = cluster.counters().getOrDefault("handovers_total", 0L);
        for (int i = 0; i < 50; i++) {
            other.appendAndAwaitAck("and more");
            cluster.runFor(ofMillis(200));
        }
        assertThat(cluster.counters()).containsEntry("handovers_total", handovers);

        leader.disk().setCapacity(Long.MAX_VALUE);
        cluster.healAndVerify();
        cluster.runFor(ofSeconds(5));
        assertThat(other.inspectOn("a").leading()).isTrue();
    }

    @Test
    void aLeaderWhoseDiskFillsWhileItIsIdleGivesWayToMembersWithRoom() {
        cluster.node("a").disk().setCapacity(cluster.node("a").disk().usedBytes());
        cluster.runFor(ofSeconds(30));

        assertThat(cluster.await(other.append("second"))).isEqualTo(SimClient.Outcome.STORED);
    }

    @Test
    void aSlowHeirDoesNotGiveTheStreamBackToAFullNode() {
        SimNode full = cluster.node("a");
        // It stops just short of room for appends, so it still keeps up as a follower.
        for (long spare = 2 << 20; other.inspectOn("a").leading(); spare -= 16 << 10) {
            full.disk().setCapacity(full.disk().usedBytes() + spare);
            other.appendAndAwaitAck("filling");
        }
        long handovers = requireNonNull(cluster.counters().get("handovers_total"));
        cluster.node("b").disk().slowTo(ofMillis(400));
        cluster.node("c").disk().slowTo(ofMillis(400));

        var traffic = new Traffic(cluster, other, ofMillis(50));
        cluster.runFor(ofSeconds(20));

        assertThat(cluster.counters()).containsEntry("handovers_total", handovers);
        full.disk().setCapacity(Long.MAX_VALUE);
        traffic.finishWithNothingLost();
    }

    @Test
    void appendsAreRefusedOnceAMajorityIsFullThoughTheLeaderIsNot() {
        List<SimNode> followers = List.of(cluster.node("b"), cluster.node("c"));
        assertThat(fill(followers)).isBetween(CAPACITY_BYTES / 2, CAPACITY_BYTES);
        for (int i = 0; i < 100; i++) {
            assertThat(offer(followers)).isNotEqualTo(SimClient.Outcome.UNKNOWN);
        }

        assertThat(other.readAll()).contains("kept");
        large.retainAndAwait(new RetentionChange(Request.END, null, true));
        cluster.runFor(ofSeconds(60));
        other.appendAndAwaitAck(LARGE);
        cluster.healAndVerify();
    }

    @Test
    void aFullFollowerDoesNotCatchUpByStandingForElection() {
        SimNode follower = cluster.node("c");
        follower.disk().setCapacity(follower.disk().usedBytes());
        for (int i = 0; i < 10; i++) {
            large.appendAndAwaitAck(LARGE);
        }

        cluster.node("a").crash();
        for (int i = 0; i < 3; i++) {
            assertThat(offer(List.of(follower))).isNotEqualTo(SimClient.Outcome.STORED);
        }
        assertThat(large.inspectOn("c").end()).isZero();

        follower.disk().setCapacity(Long.MAX_VALUE);
        cluster.healAndVerify();
    }

    @Test
    void aBurstDoesNotTakeAFollowerPastItsReserve() {
        SimNode follower = cluster.node("c");
        assertThat(fill(List.of(follower))).isGreaterThan(CAPACITY_BYTES);

        cluster.node("a").crash();
        for (int i = 0; i < 20; i++) {
            assertThat(offer(List.of(follower))).isNotEqualTo(SimClient.Outcome.STORED);
        }

        follower.disk().setCapacity(Long.MAX_VALUE);
        cluster.runFor(ofSeconds(10));
        large.appendAndAwaitAck("again");
        cluster.healAndVerify();
    }

    @Test
    void aFullNodeTakesNoSalvagedCopy() {
        SimNode heir = cluster.node("c");
        SimStream lost = cluster.createStreamOn("b");
        lost.appendAndAwaitAck(LARGE);
        cluster.node("b").crash();
        cluster.node("b").retire();
        cluster.healAndVerify();
        OldDisk.Copy copy = requireNonNull(lost.oldDisks().getFirst().copyOf(lost, 1));

        heir.disk().setCapacity(heir.disk().usedBytes());
        assertThatThrownBy(() -> lost.salvageOnto("c", copy)).hasMessageContaining("disk is full");

        heir.disk().setCapacity(Long.MAX_VALUE);
        lost.salvageOnto("c", copy);
        assertThat(lost.readAll()).containsExactly(LARGE);
    }

    /** Offers half as much again as those nodes' disks hold, or until an append fails. Returns how much was stored. */
    private long fill(List<SimNode> small) {
        small.forEach(node -> node.disk().setCapacity(CAPACITY_BYTES));
        long storedBytes = 0;
        for (boolean stored = true; stored && storedBytes < CAPACITY_BYTES * 3 / 2; ) {
            stored = offer(small) == SimClient.Outcome.STORED;
            storedBytes += stored ? LARGE.length() : 0;
        }
        return storedBytes;
    }

    private SimClient.Outcome offer(List<SimNode> small) {
        var outcome = large.append(LARGE);
        do {
            cluster.runFor(ofMillis(20));
            assertThat(small).allMatch(node -> node.disk().usedBytes() <= CAPACITY_BYTES);
        } while (!outcome.isDone());
        return outcome.join();
    }
}
