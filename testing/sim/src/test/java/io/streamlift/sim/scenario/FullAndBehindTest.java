package io.streamlift.sim.scenario;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.protocol.client.Request;
import io.streamlift.protocol.stream.StoredEvent;
import io.streamlift.sim.cluster.SimClient;
import io.streamlift.sim.cluster.SimNode;
import io.streamlift.sim.cluster.SimStream;
import io.streamlift.sim.cluster.SimTail;
import io.streamlift.sim.cluster.SimulatedCluster;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** A stream is on a, b and c. Then c fills up and falls behind, and one of the others dies before any repair. */
class FullAndBehindTest {
    private static final int EVENTS = 31;

    private final SimulatedCluster cluster = SimulatedCluster.of(1, "a", "b", "c");
    private final SimNode a = cluster.node("a");
    private final SimNode b = cluster.node("b");
    private final SimNode c = cluster.node("c");
    private final SimStream stream = cluster.createStreamOn("a");

    FullAndBehindTest() {
        stream.moveAndAwaitSettled("a", "b", "c");
        cluster.runFor(ofSeconds(3));
        c.disk().setCapacity(c.disk().usedBytes());
        for (int i = 1; i < EVENTS; i++) {
            stream.appendAndAwaitAck("x".repeat(50_000));
            cluster.runFor(ofSeconds(1));
        }
        stream.appendAndAwaitAck("last");
        cluster.runFor(ofSeconds(1));
    }

    @Test
    void itIsReadAfterItsLeaderHasDied() {
        a.crash();
        cluster.runFor(ofSeconds(10));

        assertThat(stream.readAll()).hasSize(EVENTS);
    }

    @Test
    void aTailOpensAfterItsLeaderHasDiedAndGoesOnOnceThereIsRoom() {
        a.crash();
        cluster.runFor(ofSeconds(10));

        SimTail tail = stream.subscribe(0);
        cluster.runFor(ofSeconds(10));
        assertThat(tail.nextPosition()).isEqualTo(EVENTS);

        c.disk().setCapacity(1L << 40);
        cluster.runFor(ofSeconds(10));
        stream.appendAndAwaitAck("more");
        cluster.runFor(ofSeconds(1));
        assertThat(tail.nextPosition()).isEqualTo(EVENTS + 1);
    }

    @Test
    void itIsReadAfterItsFollowerHasDiedAndItsLeaderHasRestarted() {
        b.crash();
        cluster.runFor(ofSeconds(15));
        a.killProcess();
        a.start();
        cluster.runFor(ofSeconds(10));

        assertThat(stream.readAll()).hasSize(EVENTS);
    }

    @Test
    void anEndThatMayOrMayNotHaveBeenAcknowledgedHoldsOnlyTheReadsThatReachIt() {
        loseTheCommitPoint();

        assertThat(stream.tryReadAll()).isEmpty();
        assertThat(read(Request.END, 1, true)).isEmpty();
        assertThat(read(0, 2, false).orElseThrow()).hasSize(2);
        assertThat(read(3, 2, true).orElseThrow()).hasSize(2);
    }

    @Test
    void anErasureThatMayHaveBeenAcknowledgedHoldsEveryRead() {
        assertThat(cluster.await(stream.erase(0))).isEqualTo(SimClient.Outcome.STORED);
        loseTheLeadersCommitPoint();

        assertThat(read(0, 2, false)).isEmpty();
    }

    @Test
    void noAppendIsStoredUntilThereIsRoom() {
        a.crash();
        cluster.runFor(ofSeconds(10));
        assertThat(cluster.await(stream.append("on one disk"))).isNotEqualTo(SimClient.Outcome.STORED);

        c.disk().setCapacity(1L << 40);
        cluster.runFor(ofSeconds(10));

        stream.appendAndAwaitAck("on two");
        cluster.healAndVerify();
    }

    @Test
    void aDeadMemberInPlaceOfTheFullOneWouldCostBothAppendsAndReads() {
        a.crash();
        c.crash();
        cluster.runFor(ofSeconds(10));

        assertThat(cluster.await(stream.append("on one disk"))).isNotEqualTo(SimClient.Outcome.STORED);
        assertThat(stream.tryReadAll()).isEmpty();
    }

    /** A commit point reaches the disk only with the next seal. */
    private void loseTheCommitPoint() {
        stream.appendAndAwaitAck("acknowledged, and not yet sealed");
        loseTheLeadersCommitPoint();
    }

    private void loseTheLeadersCommitPoint() {
        b.crash();
        a.killProcess();
        a.start();
        cluster.runFor(ofSeconds(10));
    }

    private Optional<List<StoredEvent>> read(long from, int limit, boolean backward) {
        CompletableFuture<Optional<List<StoredEvent>>> page = new CompletableFuture<>();
        cluster.client().read(stream, from, limit, backward, page::complete);
        return cluster.await(page);
    }
}
