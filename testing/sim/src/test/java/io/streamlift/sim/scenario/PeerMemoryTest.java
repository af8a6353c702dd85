package io.streamlift.sim.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.node.peer.StreamMessage;
import io.streamlift.sim.cluster.Hardware;
import io.streamlift.sim.cluster.SimNode;
import io.streamlift.sim.cluster.SimStream;
import io.streamlift.sim.cluster.SimulatedCluster;
import io.streamlift.sim.world.Trace;
import io.streamlift.sim.world.World;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** What a node reads for its peers, and keeps of their messages, is bounded however many streams there are. */
class PeerMemoryTest {
    private static final Hardware HARDWARE = new Hardware("zone", 1, 32 << 20, false);
    private static final String LARGE = "x".repeat(300_000);

    private final SimulatedCluster cluster = new SimulatedCluster(new World(1, Trace.OFF));
    private final SimNode a = cluster.addNode("a", HARDWARE);
    private final SimNode b = cluster.addNode("b", HARDWARE);
    private final SimNode c = cluster.addNode("c", HARDWARE);
    private long piecesSent;
    private long mostOpenReads;

    @Test
    void aLeaderReadsOnlyAFewPiecesAtOnceForAFollowerThatEveryStreamNeeds() {
        List<SimStream> streams = replicate(30);
        c.stop();
        cluster.runFor(ofSeconds(5));
        streams.forEach(stream -> stream.appendAndAwaitAck(LARGE));
        cluster.runFor(ofSeconds(40));
        b.stop();
        cluster.runFor(ofSeconds(5));
        long readBefore = count(a, "pieces_from_history_total");
        cluster.onSentTo((_, message) -> {
            if (message.body() instanceof StreamMessage.Replicate piece
                    && piece.slice().sizeBytes() > 0) {
                long open = count(a, "pieces_from_history_total") - readBefore - piecesSent++;
                mostOpenReads = Math.max(mostOpenReads, open);
            }
        });
        a.disk().slowTo(ofMillis(100), ofMillis(200));

        c.start();
        streams.forEach(stream -> stream.subscribe(1));
        cluster.runFor(ofSeconds(20));

        assertThat(piecesSent).isGreaterThanOrEqualTo(streams.size());
        assertThat(mostOpenReads).isBetween(1L, 8L);
        cluster.healAndVerify();
    }

    @Test
    void aFollowerWhoseLoadsStallDropsEventsAndIsSentThemAgain() {
        List<SimStream> streams = replicate(40);
        c.stop();
        cluster.runFor(ofSeconds(5));
        c.start();
        cluster.runFor(ofSeconds(150));

        c.disk().stall();
        streams.forEach(stream -> stream.appendAndAwaitAck(LARGE));

        assertThat(count(c, "pieces_shed_total")).isPositive();
        cluster.healAndVerify();
    }

    @Test
    void aCrowdOfReadersHasADamagedChunkSentByEachPeerOnceAndStoredOnce() {
        SimStream stream = replicate(1).getFirst();
        stream.appendAndAwaitAck(LARGE);
        cluster.runFor(ofSeconds(40));
        for (int flips = 0; flips < 20 && a.canRead(stream, 0); flips++) {
            a.rotHistory();
        }
        cluster.onSentTo((_, message) -> piecesSent += message.body() instanceof StreamMessage.Mended ? 1 : 0);

        for (int i = 0; i < 30; i++) {
            stream.subscribe(0);
        }
        cluster.runFor(ofSeconds(5));

        assertThat(piecesSent).isEqualTo(2);
        assertThat(count(a, "history_mended_total")).isEqualTo(1);
        cluster.healAndVerify();
    }

    private List<SimStream> replicate(int count) {
        cluster.startAll();
        List<SimStream> streams =
                Stream.generate(() -> cluster.createStreamOn("a")).limit(count).toList();
        streams.forEach(stream -> stream.moveAndAwaitSettled("a", "b", "c"));
        return streams;
    }

    private static long count(SimNode node, String counter) {
        return node.stats().getOrDefault(counter, 0L);
    }
}
