package io.streamlift.sim.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.protocol.client.Response;
import io.streamlift.protocol.registry.Selection;
import io.streamlift.protocol.registry.WaveSpec;
import io.streamlift.protocol.stream.StreamName;
import io.streamlift.sim.cluster.SimNode;
import io.streamlift.sim.cluster.SimStream;
import io.streamlift.sim.cluster.SimTail;
import io.streamlift.sim.cluster.SimulatedCluster;
import io.streamlift.sim.world.Wire;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** After a failover, tails that have nothing to deliver wait for their elections, and no event waits with them. */
class IdleTailsTest {
    private static final int STREAMS = 600;

    private final SimulatedCluster cluster = SimulatedCluster.of(3, "a", "b", "c");
    private final List<SimStream> streams = new ArrayList<>();
    private final List<SimTail> tails = new ArrayList<>();

    IdleTailsTest() {
        cluster.runFor(ofSeconds(2));
        int home = cluster.node("a").id();
        for (int number = 0; streams.size() < STREAMS; number++) {
            StreamName name = StreamName.of("idle/" + number);
            if (cluster.registry().view().slotOf(name).get(0) == home) {
                streams.add(cluster.stream(name));
            }
        }
        streams.stream().map(stream -> stream.append("first")).toList().forEach(cluster::await);
        long wave = cluster.startWave(WaveSpec.of(Selection.EVERYTHING, 3));
        cluster.runUntil(() -> cluster.wave(wave).hasEnded());
        streams.forEach(stream -> tails.add(stream.subscribe(0)));
        cluster.runUntil(() -> tails.stream().allMatch(tail -> tail.nextPosition() == 1));
        cluster.runFor(ofSeconds(3));
    }

    @Test
    void anAppendOpensItsStreamsTailsAtOnce() {
        long elections = count("elections_won_total");
        cluster.node("a").kill();
        cluster.runFor(ofMillis(500));
        assertThat(count("tails_deferred_total")).isEqualTo(STREAMS);
        assertThat(count("elections_won_total")).isEqualTo(elections);

        streams.getLast().appendAndAwaitAck("second");
        cluster.runFor(ofMillis(100));

        assertThat(tails.getLast().nextPosition()).isEqualTo(2);
        cluster.healAndVerify();
    }

    @Test
    void soDoesOneThatAnotherMemberLeads() {
        cluster.node("a").kill();
        cluster.runFor(ofMillis(500));

        for (String member : List.of("b", "c")) {
            int index = member.equals("b") ? STREAMS - 1 : STREAMS - 2;
            SimStream stream = streams.get(index);
            cluster.await(cluster.node(member).door().append(stream, stream.prepare(1, "second"), true));
            cluster.runFor(ofMillis(100));
            assertThat(tails.get(index).nextPosition()).isEqualTo(2);
        }
    }

    @Test
    void anEventThatTheHoldingMemberNeverSawIsStillDeliveredWithinSeconds() {
        SimStream stream = streams.getLast();
        SimNode holder = cluster.machineOf(stream.record().quorum().get(1));
        cluster.node("a").endpoint().to(holder.endpoint()).cut(Wire.Cut.DROPS);
        cluster.node("a").endpoint().to(cluster.client().endpoint()).cut(Wire.Cut.DROPS);
        cluster.await(cluster.node("a").door().append(stream, stream.prepare(1, "second"), false));
        cluster.node("a").kill();

        cluster.runFor(ofSeconds(10));

        assertThat(tails.getLast().nextPosition()).isEqualTo(2);
        cluster.healAndVerify();
    }

    @Test
    void soItIsIfTheQuestionToTheOtherMemberIsLost() {
        SimStream stream = streams.getLast();
        SimNode holder = cluster.machineOf(stream.record().quorum().get(1));
        Wire toOther = holder.endpoint()
                .to(cluster.machineOf(stream.record().quorum().get(2)).endpoint());
        cluster.node("a").endpoint().to(holder.endpoint()).cut(Wire.Cut.DROPS);
        cluster.node("a").endpoint().to(cluster.client().endpoint()).cut(Wire.Cut.DROPS);
        cluster.await(cluster.node("a").door().append(stream, stream.prepare(1, "second"), false));
        cluster.node("a").kill();
        cluster.runFor(ofMillis(900));
        toOther.cut(Wire.Cut.DROPS);
        cluster.runFor(ofSeconds(1));
        toOther.mend();

        cluster.runFor(ofMillis(8_100));

        assertThat(tails.getLast().nextPosition()).isEqualTo(2);
        cluster.healAndVerify();
    }

    /** The link fails just as the tails are held, so the holder has no reason yet to put its question off. */
    @Test
    void soItIsIfThatQuestionIsLostAtOnce() {
        SimStream stream = streams.getLast();
        SimNode holder = cluster.machineOf(stream.record().quorum().get(1));
        Wire toOther = holder.endpoint()
                .to(cluster.machineOf(stream.record().quorum().get(2)).endpoint());
        cluster.node("a").endpoint().to(holder.endpoint()).cut(Wire.Cut.DROPS);
        cluster.node("a").endpoint().to(cluster.client().endpoint()).cut(Wire.Cut.DROPS);
        cluster.await(cluster.node("a").door().append(stream, stream.prepare(1, "second"), false));

        cluster.node("a").kill();
        while (count("tails_deferred_total") == 0) {
            cluster.runFor(ofMillis(1));
        }
        toOther.cut(Wire.Cut.DROPS);
        cluster.runFor(ofMillis(120));
        toOther.mend();
        cluster.runFor(ofSeconds(9));

        assertThat(tails.getLast().nextPosition()).isEqualTo(2);
        cluster.healAndVerify();
    }

    @ParameterizedTest
    @CsvSource({"false, 1000", "true, 500"})
    void anEventThatOnlyTheOtherMemberHasIsDeliveredWithinASecond(boolean afterTheLeadersReturn, int millis) {
        SimStream stream = streams.getLast();
        SimNode leader = cluster.node("a");
        SimNode holder = cluster.machineOf(stream.record().quorum().get(1));
        SimNode other = cluster.machineOf(stream.record().quorum().get(2));
        cluster.cut(leader.endpoint(), holder.endpoint());
        if (afterTheLeadersReturn) {
            cluster.cut(leader.endpoint(), other.endpoint());
            cluster.runFor(ofSeconds(1));
            leader.endpoint().to(other.endpoint()).mend();
            other.endpoint().to(leader.endpoint()).mend();
            cluster.runFor(ofMillis(200));
        } else {
            leader.endpoint().to(cluster.client().endpoint()).cut(Wire.Cut.DROPS);
        }

        assertThat(cluster.await(leader.door().append(stream, stream.prepare(1, "second"), false)))
                .isInstanceOf(Response.Appended.class);
        if (afterTheLeadersReturn) {
            leader.endpoint().to(holder.endpoint()).mend();
            holder.endpoint().to(leader.endpoint()).mend();
        } else {
            leader.kill();
        }
        cluster.runFor(ofMillis(millis));

        assertThat(tails.getLast().nextPosition()).isEqualTo(2);
        cluster.healAndVerify();
    }

    private long count(String counter) {
        return cluster.counters().getOrDefault(counter, 0L);
    }
}
