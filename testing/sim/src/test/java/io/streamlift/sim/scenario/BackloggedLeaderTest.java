package io.streamlift.sim.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.protocol.client.Request;
import io.streamlift.sim.cluster.Hardware;
import io.streamlift.sim.cluster.SimClient;
import io.streamlift.sim.cluster.SimNode;
import io.streamlift.sim.cluster.SimStream;
import io.streamlift.sim.cluster.SimulatedCluster;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A node whose disk has such a backlog that it refuses appends must not keep replicated streams from its sound peers. */
class BackloggedLeaderTest {
    private static final String LARGE = "x".repeat(500_000);

    private final SimulatedCluster cluster = SimulatedCluster.of(1);
    private final SimNode a = cluster.addNode("a", new Hardware("zone", 1, 8 << 20, false));
    private final List<SimStream> replicated;
    private final List<SimStream> bulky;

    BackloggedLeaderTest() {
        cluster.addNode("b", Hardware.ordinary("zone", 1));
        cluster.addNode("c", Hardware.ordinary("zone", 1));
        cluster.startAll();
        replicated = create(5);
        replicated.forEach(stream -> stream.moveAndAwaitSettled("a", "b", "c"));
        bulky = create(20);
        cluster.runFor(ofSeconds(5));
        replicated.forEach(stream -> stream.appendAndAwaitAck("before"));
    }

    @Test
    void itsDiskHangs() {
        a.disk().stall();

        gatherBacklog();

        assertThatAppendsArePrompt();
    }

    @Test
    void itsDiskHangsAndTheStreamsAreNotInMemory() {
        cluster.runFor(ofSeconds(290));
        bulky.forEach(stream -> stream.appendAndAwaitAck("loaded"));
        a.disk().stall();

        gatherBacklog();

        assertThatAppendsArePrompt();
    }

    @Test
    void itsJournalIsPromptAndItsStoreTakesNothing() {
        a.disk().slowSpillsTo(ofSeconds(30));

        gatherBacklog();

        assertThatAppendsArePrompt();
    }

    /** Clients ask that member first. It must be let stand, since that is how the stream gets to the last one. */
    @Test
    void itDoesNotAnswerAMemberThatIsFarBehind() {
        SimStream stream = replicated.getFirst();
        SimNode nextInLine = cluster.machineOf(stream.record().quorum().get(1));
        SimNode last = cluster.machineOf(stream.record().quorum().get(2));
        cluster.cut(a.endpoint(), nextInLine.endpoint());
        cluster.runFor(ofSeconds(2));
        for (int i = 0; i < 3; i++) {
            stream.appendAndAwaitAck(Collections.nCopies(1_000, "x".repeat(100)).toArray(String[]::new));
        }
        a.disk().slowTo(ofMillis(150), ofMillis(150));
        var _ = new Traffic(cluster, bulky.getFirst(), ofMillis(20));
        cluster.runFor(ofSeconds(5));

        for (int i = 0; i < 5; i++) {
            var _ = nextInLine.door().append(stream, stream.prepare(Request.ANY_POSITION, "during"), true);
            cluster.runFor(ofMillis(700));
        }

        assertThat(nextInLine.stats().get("elections_yielded_total")).isPositive();
        assertThat(stream.inspectOn(last.name()).leading()).isTrue();
    }

    private void gatherBacklog() {
        for (SimStream stream : bulky) {
            a.door().append(stream, stream.prepare(Request.ANY_POSITION, LARGE), false);
            cluster.runFor(ofMillis(30));
        }
        cluster.runFor(ofSeconds(5));
        assertThat(a.stats().get("requests_overloaded_total")).isPositive();
    }

    private void assertThatAppendsArePrompt() {
        var outcomes =
                replicated.stream().map(stream -> stream.append("during")).toList();
        cluster.runFor(ofMillis(800));

        assertThat(outcomes).allSatisfy(outcome -> assertThat(outcome).isCompletedWithValue(SimClient.Outcome.STORED));
        cluster.healAndVerify();
    }

    private List<SimStream> create(int count) {
        return Stream.generate(() -> cluster.createStreamOn("a")).limit(count).toList();
    }
}
