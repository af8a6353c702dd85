package io.streamlift.sim.scenario;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.protocol.client.Request;
import io.streamlift.protocol.client.Response;
import io.streamlift.protocol.registry.AdminRequest;
import io.streamlift.protocol.stream.EventBlock;
import io.streamlift.server.net.Intake;
import io.streamlift.sim.cluster.SimNode;
import io.streamlift.sim.cluster.SimStream;
import io.streamlift.sim.cluster.SimulatedCluster;
import io.streamlift.sim.world.SimProcess;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The loss of a minority costs a failover, however eagerly callers ask. Overload may slow that, but not stop it. */
class MassFailoverTest {
    private static final int STREAMS = 20_000;
    private static final int AT_ONCE = 4_000;
    private static final int PATIENCE_SECONDS = 15;

    /** A real port lets 1 MiB wait for the loops, and counts at least 256 bytes for a request. The rest stay in the sockets. */
    private static final int MOST_UNREAD = 4_096;

    private static final int MARKERS = 4;
    private static final int REQUEST_BYTES = 320;

    /** A request then takes about a quarter of a millisecond, and a full port nearly a second. */
    private static final int SLOWDOWN = 25;

    private final SimulatedCluster cluster = SimulatedCluster.of(13, "a", "b", "c");
    private final List<SimStream> streams = IntStream.range(0, STREAMS)
            .mapToObj(number -> cluster.stream("s/" + number))
            .toList();
    private final BitSet waiting = new BitSet();

    @BeforeEach
    void killOneNodeOfThree() {
        cluster.runFor(ofSeconds(2));
        cluster.registry().administer(new AdminRequest.SetDefaultFactor(3));
        for (int first = 0; first < STREAMS; first += AT_ONCE) {
            streams.subList(first, first + AT_ONCE).stream()
                    .map(stream -> stream.append("first"))
                    .toList()
                    .forEach(cluster::await);
        }
        cluster.runFor(ofSeconds(12));

        cluster.node("c").kill();
        waiting.set(0, STREAMS);
    }

    @Test
    void everyStreamServesAgainThoughItsCallersDoNotBackOff() {
        new Flood(cluster.node("a")).start();
        new Flood(cluster.node("b")).start();

        requireSteadyFailoverFrom(1);
        assertThat(failedElections()).isZero();
    }

    /** A full port would take these nodes so long to pass that no election ended in time. */
    @Test
    void andThoughTheNodesAreShortOfProcessorTime() {
        for (SimNode node : List.of(cluster.node("a"), cluster.node("b"))) {
            node.process().slowDown(SLOWDOWN);
            new Flood(node).startBehindRealIntake();
        }
        // A port learns that its loops are late only once what it first let in has passed them.
        cluster.runFor(ofSeconds(2));
        long failedAtFirst = failedElections();

        requireSteadyFailoverFrom(3);
        assertThat(failedElections()).isEqualTo(failedAtFirst);
    }

    private void requireSteadyFailoverFrom(int firstSecond) {
        for (int second = firstSecond; second <= PATIENCE_SECONDS && !waiting.isEmpty(); second++) {
            int before = waiting.cardinality();
            cluster.runFor(ofSeconds(1));
            assertThat(waiting.cardinality()).as("waiting after %d s", second).isLessThan(before);
        }
        assertThat(waiting.cardinality()).as("streams that took no append").isZero();
    }

    private long failedElections() {
        return cluster.counters().getOrDefault("elections_failed_total", 0L);
    }

    /**
     * Callers without number, who wait for no answer. They keep a node's port full of insistent appends to the streams that
     * have yet to take one. As in a real port, a marker behind the input tells when there is room for more.
     */
    private final class Flood {
        private final Consumer<List<Request>> connection;
        private final List<SimProcess.Loop> loops;
        private int next;
        private long sent;

        Flood(SimNode node) {
            connection = node.door().connect(this::answered);
            loops = node.process().loops();
        }

        void start() {
            IntStream.range(0, MARKERS).forEach(_ -> refill());
        }

        void startBehindRealIntake() {
            Executor input = loops.getFirst();
            // A marker must not overtake the requests that the input thread has yet to hand on.
            List<Executor> behindInput = loops.stream()
                    .<Executor>map(loop -> marker -> input.execute(() -> loop.execute(marker)))
                    .toList();
            fill(Intake.fromClients(input, behindInput, cluster.world()::nowNanos));
        }

        private void fill(Intake intake) {
            while (!waiting.isEmpty() && intake.hasRoom(() -> fill(intake))) {
                sendNext();
                intake.handedOut(REQUEST_BYTES);
            }
        }

        private void answered(Response answer) {
            if (answer instanceof Response.Appended) {
                waiting.clear((int) (answer.id() % STREAMS));
            } else if (answer instanceof Response.Pong) {
                refill();
            }
        }

        /** One at a time, since the simulator charges for a task and not for what it holds. */
        private void refill() {
            if (waiting.isEmpty()) {
                return;
            }
            for (int i = 0; i < MOST_UNREAD / MARKERS; i++) {
                sendNext();
            }
            connection.accept(List.of(new Request.Ping(++sent * STREAMS)));
        }

        private void sendNext() {
            int number = waiting.nextSetBit(next) < 0 ? waiting.nextSetBit(0) : waiting.nextSetBit(next);
            next = number + 1;
            SimStream stream = streams.get(number);
            EventBlock event =
                    EventBlock.of(stream.prepare(Request.ANY_POSITION, "next").events());
            long id = ++sent * STREAMS + number;
            connection.accept(List.of(new Request.Append(id, stream.name(), 0, true, Request.ANY_POSITION, event)));
        }
    }
}
