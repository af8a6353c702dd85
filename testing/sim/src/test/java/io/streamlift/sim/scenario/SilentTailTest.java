package io.streamlift.sim.scenario;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.protocol.client.LastEvent;
import io.streamlift.protocol.client.Request;
import io.streamlift.protocol.client.Response;
import io.streamlift.sim.cluster.SimClient;
import io.streamlift.sim.cluster.SimNode;
import io.streamlift.sim.cluster.SimStream;
import io.streamlift.sim.cluster.SimTail;
import io.streamlift.sim.cluster.SimulatedCluster;
import io.streamlift.sim.world.Wire;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** P7: a tail is served, moved or ended with an error. A patient client's deadline is 20 s. */
class SilentTailTest {
    private static final int EVENTS = 512;

    private final SimulatedCluster cluster = SimulatedCluster.of(1, "a", "b", "c");
    private final SimStream stream = cluster.createStreamOn("a");

    @Test
    void oneThatNoCopyCanServeEndsWithAnError() {
        stream.moveAndAwaitSettled("a", "b", "c");
        fillAndSeal();
        for (int flips = 0; flips < 40; flips++) {
            cluster.nodes().forEach(SimNode::rotHistory);
        }
        assertThat(stream.tryReadAll()).isEmpty();

        SimTail tail = cluster.addPatientClient().subscribe(stream, 0);
        cluster.runFor(ofSeconds(25));

        assertThat(tail.errors()).isPositive();
    }

    @Test
    void oneLeavesALeaderWhoseDiskHangs() {
        SimClient subscriber = hangTheLeadersDisk("a", "b", "c");

        SimTail tail = subscriber.subscribe(stream, 0);
        cluster.runFor(ofSeconds(4));

        assertThat(tail.nextPosition()).isGreaterThanOrEqualTo(EVENTS);
        assertThat(tail.errors()).isZero();
        cluster.healAndVerify();
    }

    @Test
    void soDoesARead() {
        hangTheLeadersDisk("a", "b", "c");

        assertThat(stream.readAll()).hasSize(EVENTS);
    }

    @Test
    void oneWhoseOnlyDiskHangsEndsWithAnError() {
        SimClient subscriber = hangTheLeadersDisk("a");

        SimTail tail = subscriber.subscribe(stream, 0);
        cluster.runFor(ofSeconds(25));

        assertThat(tail.errors()).isPositive();
        cluster.healAndVerify();
    }

    @Test
    void oneThatResumesIsAnsweredInTimeThoughItsLastEventCannotBeRead() {
        hangTheLeadersDisk("a");
        List<Response> answers = new ArrayList<>();

        cluster.node("a")
                .door()
                .connect(answers::add)
                .accept(List.of(new Request.Subscribe(
                        1, stream.name(), 0, false, EVENTS, 1, false, false, new LastEvent(0, 0, 0), 0)));
        cluster.runFor(ofSeconds(2));

        assertThat(answers).singleElement().isInstanceOf(Response.Redirect.class);
    }

    @Test
    void oneLeavesALeaderThatWasReplacedDuringAPause() {
        SimNode a = cluster.node("a");
        replaceTheLeaderUnheard(a::pause, a::resume);
    }

    @Test
    void oneLeavesALeaderThatWasReplacedWhileAPeerHadLostItsLink() {
        SimNode a = cluster.node("a");
        SimNode c = cluster.node("c");
        replaceTheLeaderUnheard(
                () -> c.endpoint().to(a.endpoint()).cut(Wire.Cut.DROPS),
                () -> c.endpoint().to(a.endpoint()).mend());
    }

    /** The new leader cannot reach the old one, and the voter takes it for down. The old one sees no break with the voter. */
    private void replaceTheLeaderUnheard(Runnable fault, Runnable mend) {
        stream.moveAndAwaitSettled("a", "b", "c");
        stream.appendAndAwaitAck("first");
        cluster.runFor(ofSeconds(15));
        SimTail tail = stream.subscribe(0);
        cluster.runFor(ofSeconds(1));
        cluster.cut(cluster.node("a").endpoint(), cluster.node("b").endpoint());
        cluster.runFor(ofSeconds(1));

        fault.run();
        cluster.node("c").loseLinkTo(cluster.node("a"));
        Response answer = cluster.await(cluster.node("b").door().append(stream, stream.prepare(1, "second"), true));
        assertThat(answer).isInstanceOf(Response.Appended.class);
        mend.run();
        cluster.runFor(ofSeconds(4));

        assertThat(tail.nextPosition()).isEqualTo(2);
        cluster.healAndVerify();
    }

    /** Returns a client whose idle tail keeps the replica in memory, so that nothing but history needs that disk. */
    private SimClient hangTheLeadersDisk(String... nodes) {
        if (nodes.length > 1) {
            stream.moveAndAwaitSettled(nodes);
        }
        SimClient subscriber = cluster.addPatientClient();
        fillAndSeal();
        subscriber.subscribe(stream, Request.END);
        cluster.runFor(ofSeconds(15));
        assertThat(stream.inspectOn("a").leading()).isTrue();
        cluster.node("a").disk().stall();
        return subscriber;
    }

    private void fillAndSeal() {
        Traffic.fill(stream, EVENTS);
        cluster.runFor(ofSeconds(90));
    }
}
