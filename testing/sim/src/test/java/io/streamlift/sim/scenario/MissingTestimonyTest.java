package io.streamlift.sim.scenario;

import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.node.recovery.Salvage;
import io.streamlift.protocol.registry.AdminRequest;
import io.streamlift.protocol.registry.Selection;
import io.streamlift.protocol.registry.VouchAdvice;
import io.streamlift.protocol.registry.WaveSpec;
import io.streamlift.sim.cluster.Backup;
import io.streamlift.sim.cluster.OldDisk;
import io.streamlift.sim.cluster.SimClient;
import io.streamlift.sim.cluster.SimNode;
import io.streamlift.sim.cluster.SimStream;
import io.streamlift.sim.cluster.SimulatedCluster;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A node, a, starts while its witnesses cannot testify. Only its stream at factor 1 waits, and never passes for whole without them. */
class MissingTestimonyTest {
    private final SimulatedCluster cluster = SimulatedCluster.of(1, "a", "b", "c");
    private final SimNode a = cluster.node("a");
    private final SimNode b = cluster.node("b");
    private final SimNode c = cluster.node("c");
    private final SimStream sole = cluster.createStreamOn("a");

    MissingTestimonyTest() {
        sole.appendAndAwaitAck("first");
        cluster.runFor(ofSeconds(3));
    }

    @ParameterizedTest
    @ValueSource(strings = {"abc", "acb", "bac", "bca", "cab", "cba"})
    void afterAColdStartEachNodeStartsBeforeTheNextAndAllServesOnceTheLastHas(String order) {
        List<SimStream> streams =
                List.of(sole, cluster.createStreamOn("b"), cluster.createStreamOn("c"), replicatedOn("a", "b", "c"));
        cluster.registry().stop();
        cluster.nodes().forEach(SimNode::crash);
        cluster.registry().start();

        for (int i = 0; i < order.length(); i++) {
            SimNode node = cluster.node(order.substring(i, i + 1));
            node.start();
            cluster.runFor(ofSeconds(3));
            assertThat(node.isServing()).isTrue();
        }

        streams.forEach(stream -> stream.appendAndAwaitAck("after"));
        cluster.healAndVerify();
    }

    @Test
    void itsOtherStreamsServeMeanwhileAndTheStatusSaysWhatWaits() {
        SimStream replicated = replicatedOn("a", "b");
        rebootBesideADeadWitness();

        replicated.appendAndAwaitAck("served");
        assertThat(cluster.createStreamOn("a").quorum())
                .as("where a new stream of its slots goes")
                .containsExactly("b");
        requireHeld();
        assertThat(cluster.registry().status().waiting()).isOne();
        assertThat(VouchAdvice.of(cluster.registry().status())).contains("a restarted", "streamlift cluster vouch");

        c.start();
        cluster.runFor(ofSeconds(2));
        assertThat(sole.readAll()).containsExactly("first");
        assertThat(VouchAdvice.of(cluster.registry().status())).isNull();
    }

    @Test
    void aWaveLeavesItsStreamAloneAndBringsItNoOtherAtFactorOne() {
        SimStream other = cluster.createStreamOn("b");
        rebootBesideADeadWitness();

        long onto = cluster.startWave(WaveSpec.of(Selection.EVERYTHING, 1).withOnto(List.of("a")));
        cluster.runFor(ofSeconds(10));
        other.appendAndAwaitAck("served");
        cluster.registry().administer(new AdminRequest.CancelWave(onto));
        long upgrade = cluster.startWave(WaveSpec.of(Selection.EVERYTHING, 2));
        cluster.runFor(ofSeconds(10));

        assertThat(other.quorum()).hasSize(2);
        assertThat(sole.isSettledOn("a")).isTrue();
        assertThat(cluster.wave(upgrade).obstacle()).contains("1 streams wait for the witnesses of a");
        cluster.healAndVerify();
    }

    @Test
    void testimonyThatComesLaterStopsItAndTheStreamIsRecoveredWholeFromTheTrueDisk() {
        SimStream replicated = replicatedOn("a", "b", "c");
        Backup trueDisk = startOnAnOldDiskThatOnlyCCanExpose();
        int id = a.id();
        requireHeld();

        c.start();
        cluster.runFor(ofSeconds(30));

        assertThat(a.id()).isNotEqualTo(id);
        assertThat(sole.isLost()).isTrue();
        replicated.appendAndAwaitAck("served");
        OldDisk oldDisk = a.oldDisks().getLast();
        a.restore(trueDisk);
        cluster.healAndVerify();
        List<OldDisk.Copy> copies = Stream.of(oldDisk, a.oldDisks().getLast())
                .map(disk -> requireNonNull(disk.copyOf(sole, Salvage.PART_BYTES)))
                .toList();
        sole.recover(sole.planRecovery(copies), b);
        assertThat(sole.readAll()).containsExactly("first", "known to c", "and this");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void neitherARestartNorAJournalThatHasGrownHidesTheOldDisk(boolean cleanly) {
        SimStream replicated = replicatedOn("a", "b");
        startOnAnOldDiskThatOnlyCCanExpose();
        replicated.appendAndAwaitAck("x".repeat(50_000));
        if (cleanly) {
            a.stop();
            cluster.runUntil(() -> !a.isRunning());
        }
        a.crash();
        a.start();
        cluster.runUntil(a::isServing);
        requireHeld();

        c.start();
        cluster.runUntil(() -> !a.isServing());

        cluster.runFor(ofSeconds(30));
        assertThat(sole.isLost()).isTrue();
    }

    @Test
    void aWitnessThatHasLostItsFileDoesNotSpeakForTheDisk() {
        startOnAnOldDiskThatOnlyCCanExpose();

        // By its second start it has a file again.
        c.forgetWhatItWitnessed();
        for (int start = 0; start < 2; start++) {
            c.start();
            cluster.runFor(ofSeconds(30));
            requireHeld();
            c.crash();
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void norDoesOneThatIsRetiredOrReplaced(boolean replaced) {
        startOnAnOldDiskThatOnlyCCanExpose();

        if (replaced) {
            c.wipeDisk();
            c.start();
        } else {
            c.retire();
        }
        cluster.runFor(ofMinutes(2));

        requireHeld();
    }

    @Test
    void aLostFileMattersNoMoreOnceTheOwnerHasReportedAgain() {
        c.forgetWhatItWitnessed();
        c.start();
        cluster.runFor(ofSeconds(6));

        a.crash();
        a.start();
        cluster.runUntil(a::isServing);

        sole.appendAndAwaitAck("after");
    }

    private SimStream replicatedOn(String... nodes) {
        SimStream stream = cluster.createStreamOn("a");
        stream.moveAndAwaitSettled(nodes);
        cluster.runFor(ofSeconds(2));
        return stream;
    }

    private void rebootBesideADeadWitness() {
        c.crash();
        a.crash();
        a.start();
        cluster.runFor(ofSeconds(10));
    }

    /** Returns the true disk. */
    private Backup startOnAnOldDiskThatOnlyCCanExpose() {
        cluster.registry().stop();
        b.killProcess();
        Backup old = a.backUp();
        sole.appendAndAwaitAck("known to c");
        // A disk that lacked only one flush would be made whole.
        sole.appendAndAwaitAck("and this");
        Backup trueDisk = a.backUp();
        c.crash();
        a.restore(old);
        cluster.registry().start();
        b.start();
        a.start();
        cluster.runFor(ofSeconds(10));
        return trueDisk;
    }

    private void requireHeld() {
        assertThat(a.isServing()).as("the node runs").isTrue();
        assertThat(sole.tryReadAll()).isEmpty();
        assertThat(cluster.await(sole.append("too soon"))).isEqualTo(SimClient.Outcome.REFUSED);
    }
}
