package io.streamlift.sim.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.node.recovery.Salvage;
import io.streamlift.protocol.client.Request;
import io.streamlift.protocol.client.Response;
import io.streamlift.protocol.stream.EventBlock;
import io.streamlift.sim.cluster.Hardware;
import io.streamlift.sim.cluster.OldDisk;
import io.streamlift.sim.cluster.SimNode;
import io.streamlift.sim.cluster.SimStream;
import io.streamlift.sim.cluster.SimTail;
import io.streamlift.sim.cluster.SimulatedCluster;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A snapshot of a is started elsewhere while a is frozen. Then a wakes, and the registry cannot tell it. */
class CloneTest {
    private SimulatedCluster cluster = SimulatedCluster.of(1, "a", "b", "c");
    private SimNode a = cluster.node("a");

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5})
    void theOriginalAnswersNothing(int nodes) {
        use(nodes);
        SimStream stream = begin();
        SimNode clone = displace();
        appendTo(clone, stream);

        requireFenced(stream);
    }

    @Test
    void notEvenIfNoWitnessHearsThatTheCopyHasStarted() {
        requireFencedByTheClosingAlone(false);
    }

    @Test
    void norIfThatWitnessHasRestartedSinceItTestified() {
        requireFencedByTheClosingAlone(true);
    }

    @Test
    void aTailLeavesTheOriginalOrEnds() {
        SimStream stream = begin();
        SimTail tail = stream.subscribe(0);
        cluster.runUntil(() -> tail.nextPosition() == 1);
        cluster.isolate("a");
        cluster.cut(a.endpoint(), cluster.registry().endpoint());
        SimNode clone = a.cloneAs("clone");
        clone.start();
        cluster.runUntil(clone::isServing);
        appendTo(clone, stream);

        cluster.runUntil(() -> tail.nextPosition() == 2 || tail.errors() > 0);
    }

    @Test
    void norOfAStreamThatItHasLedSinceItWasTheOnlyNode() {
        use(1);
        SimStream stream = begin();
        SimTail keepsTheLeader = stream.subscribe(0);
        cluster.runUntil(() -> keepsTheLeader.nextPosition() == 1);
        cluster.addNode("b", Hardware.ordinary("zone", 1)).start();
        cluster.runFor(ofSeconds(3));
        SimNode clone = displace();
        appendTo(clone, stream);

        requireFenced(stream);
    }

    /** The copy had no stream at factor 1 when it started, so it did not wait for the witnesses. */
    @Test
    void norOfAStreamThatTheCopyHasCreated() {
        cluster.runFor(ofSeconds(2));
        cluster.cut(cluster.node("c").endpoint(), cluster.registry().endpoint());
        SimNode clone = displace();
        SimStream stream = cluster.stream("new");
        appendTo(clone, stream);
        appendTo(clone, stream);
        // As when a lookup overtakes the heartbeat that would end the original.
        cluster.registry().loseHeartbeats();
        a.endpoint().to(cluster.registry().endpoint()).mend();
        cluster.registry().endpoint().to(a.endpoint()).mend();

        requireFenced(stream);
    }

    @Test
    void aCopyThatIsNotAdmittedLeavesTheOriginalItsWitnesses() {
        SimStream stream = begin();
        a.pause();
        SimNode clone = a.cloneAs("clone");
        cluster.runFor(ofSeconds(10));
        cluster.node("c").pause();
        clone.start();
        // It ends while its boot still waits for c. By then b has testified, and witnesses no more.
        cluster.runFor(ofMillis(1_200));
        assertThat(clone.isServing()).isFalse();
        clone.crash();
        a.resume();
        cluster.runFor(ofSeconds(3));

        cluster.registry().stop();

        stream.appendAndAwaitAck("witnessed by b");
    }

    /** The witness c hears of no closing, so the original goes on with it. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aCopyDoesNotBootWhileTheOriginalMayServeWithASilentWitness(boolean copyDies) {
        SimStream stream = begin();
        SimNode c = cluster.node("c");
        SimNode clone = freezeAndClone();
        cluster.runFor(ofSeconds(10));
        for (SimNode far : List.of(a, c)) {
            cluster.cut(far.endpoint(), cluster.registry().endpoint());
            cluster.cut(far.endpoint(), cluster.node("b").endpoint());
        }
        clone.start();
        cluster.runFor(ofSeconds(10));
        assertThat(clone.isServing()).isFalse();
        if (copyDies) {
            clone.crash();
        }
        a.resume();
        cluster.runFor(ofSeconds(3));
        appendTo(a, stream);
        int id = a.id();

        cluster.network().heal();
        cluster.runFor(ofSeconds(20));

        assertThat(clone.isServing()).isFalse();
        assertThat(a.id()).isEqualTo(id);
        assertThat(stream.readAll()).containsExactly("base", "new");
    }

    /** At the same address the copy passes for a restart, and so has the later boot while the original goes on with c. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aCopyThatBootsUnverifiedForksNothingAndAllIsRecoveredFromTheOriginal(boolean copyDies) {
        SimStream stream = begin();
        SimNode c = cluster.node("c");
        SimNode clone = freezeAndClone();
        clone.claimAddressOf(a);
        cluster.runFor(ofSeconds(10));
        for (SimNode far : List.of(a, c)) {
            cluster.cut(far.endpoint(), cluster.registry().endpoint());
            cluster.cut(far.endpoint(), cluster.node("b").endpoint());
        }
        clone.start();
        cluster.runFor(ofSeconds(10));
        assertThat(clone.isServing()).isTrue();
        assertThat(cluster.await(clone.door().append(stream, stream.prepare(1, "fork"), true)))
                .isInstanceOf(Response.Failure.class);
        if (copyDies) {
            clone.crash();
        }
        a.resume();
        cluster.runFor(ofSeconds(3));
        // Past the door's check of durability, which would look for the event on the disk of the later boot.
        List<Response> answers = new ArrayList<>();
        EventBlock events = EventBlock.of(stream.prepare(1, "new").events());
        a.door().connect(answers::add).accept(List.of(new Request.Append(1, stream.name(), 0, true, 1, events)));
        cluster.runFor(ofSeconds(1));
        assertThat(answers).singleElement().isInstanceOf(Response.Appended.class);

        cluster.network().heal();
        cluster.runUntil(() -> !a.isServing());
        cluster.runUntil(() -> !clone.isServing());
        clone.crash();
        a.retireKeepingDisk();
        cluster.runUntil(a::isServing);
        cluster.runFor(ofSeconds(5));

        assertThat(stream.tryReadAll()).isEmpty();
        OldDisk.Copy original = requireNonNull(a.oldDisks().getLast().copyOf(stream, Salvage.PART_BYTES));
        stream.recover(stream.planRecovery(List.of(original)), a);
        assertThat(stream.readAll()).containsExactly("base", "new");
    }

    @Test
    void aDiskThatHasMovedWhileItsWitnessesAreDeadServesOnceItIsVouchedFor() {
        SimStream stream = begin();
        cluster.nodes().forEach(SimNode::crash);
        SimNode moved = a.cloneAs("moved");
        moved.start();
        cluster.runFor(ofSeconds(15));
        assertThat(moved.isServing()).isFalse();

        var _ = cluster.vouching().vouch();

        cluster.runUntil(moved::isServing);
        cluster.runFor(ofSeconds(1));
        appendTo(moved, stream);
    }

    /** A witness that has not heard of the copy's address still sends its answers to the original. */
    private void requireFencedByTheClosingAlone(boolean witnessRestarts) {
        use(2);
        SimStream stream = begin();
        SimNode b = cluster.node("b");
        SimNode clone = freezeAndClone();
        cluster.cut(cluster.registry().endpoint(), clone.endpoint());
        // The copy asks once, which closes the panel.
        cluster.runFor(ofSeconds(7));
        clone.endpoint().to(cluster.registry().endpoint()).mend();
        clone.start();
        cluster.runFor(ofSeconds(2));
        if (witnessRestarts) {
            b.killProcess();
            b.start();
            cluster.runUntil(b::isServing);
        }
        cluster.cut(cluster.registry().endpoint(), b.endpoint());
        cluster.registry().endpoint().to(clone.endpoint()).mend();
        cluster.runUntil(clone::isServing);
        appendTo(clone, stream);

        requireFenced(stream);
    }

    private void use(int nodes) {
        cluster = SimulatedCluster.of(
                1, List.of("a", "b", "c", "d", "e").subList(0, nodes).toArray(String[]::new));
        a = cluster.node("a");
    }

    private SimStream begin() {
        SimStream stream = cluster.createStreamOn("a");
        stream.appendAndAwaitAck("base");
        cluster.runFor(ofSeconds(2));
        return stream;
    }

    /** No peer ever hears from the copy, which would tell it that the original's boot is not the latest. */
    private SimNode freezeAndClone() {
        a.pause();
        cluster.cut(a.endpoint(), cluster.registry().endpoint());
        SimNode clone = a.cloneAs("clone");
        cluster.isolate("clone");
        return clone;
    }

    private SimNode displace() {
        SimNode clone = freezeAndClone();
        clone.start();
        cluster.runUntil(clone::isServing);
        cluster.runFor(ofSeconds(1));
        return clone;
    }

    private void appendTo(SimNode clone, SimStream stream) {
        assertThat(cluster.await(clone.door().append(stream, stream.prepare(Request.ANY_POSITION, "new"), true)))
                .isInstanceOf(Response.Appended.class);
    }

    /** Reads come first, since they would otherwise be turned away behind the append. */
    private void requireFenced(SimStream stream) {
        a.resume();
        cluster.runFor(ofSeconds(1));
        List<Response> answers = new ArrayList<>();
        a.door()
                .connect(answers::add)
                .accept(List.of(new Request.Read(1, stream.name(), 0, true, Request.END, 1, true)));
        cluster.runFor(ofMillis(200));
        var conflict = a.door().append(stream, stream.prepare(2, "not a conflict"), true);
        var append = a.door().append(stream, stream.prepare(Request.ANY_POSITION, "fork"), true);
        cluster.runFor(ofSeconds(10));

        assertThat(a.isServing()).isTrue();
        answers.addAll(List.of(cluster.await(conflict), cluster.await(append)));
        assertThat(answers)
                .hasSize(3)
                .allMatch(answer -> answer instanceof Response.Failure || answer instanceof Response.Redirect);
    }
}
