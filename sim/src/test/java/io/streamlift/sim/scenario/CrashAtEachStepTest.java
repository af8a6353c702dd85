package io.streamlift.sim.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;

import io.streamlift.sim.cluster.SimNode;
import io.streamlift.sim.cluster.SimulatedCluster;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** Each party loses power at each of the five steps, with appends in flight. The move still ends, and loses nothing. */
class CrashAtEachStepTest {
    private static final long SEED = 2;

    enum Party {
        OWNER,
        FOLLOWER,
        SYNC_NODE,
        ALL_SYNC_NODES,
        REGISTRY,
        EVERYTHING
    }

    /** A lone owner skips the sync of a short stream. */
    enum Origin {
        SHORT_ON_ONE_NODE,
        LONG_ON_ONE_NODE,
        ON_THREE_NODES
    }

    static Stream<Arguments> cases() {
        return Stream.of(Origin.values())
                .flatMap(origin -> Stream.of(Move.Step.values())
                        .filter(step -> step != Move.Step.SYNC || origin != Origin.SHORT_ON_ONE_NODE)
                        .flatMap(step -> Stream.of(Party.values())
                                .filter(party -> party != Party.FOLLOWER || origin == Origin.ON_THREE_NODES)
                                .map(party -> Arguments.of(party, step, origin))));
    }

    @ParameterizedTest(name = "{0} at {1}, {2}")
    @MethodSource("cases")
    void theMoveEndsAndLosesNothing(Party party, Move.Step step, Origin origin) {
        var cluster = SimulatedCluster.of(SEED, "a", "b", "c", "d", "e", "f");
        var stream = cluster.createStreamOn("a");
        if (origin == Origin.ON_THREE_NODES) {
            stream.moveAndAwaitSettled("a", "b", "c");
        } else if (origin == Origin.LONG_ON_ONE_NODE) {
            stream.appendAndAwaitAck(Move.TOO_LONG_TO_SKIP_SYNC);
        }
        stream.appendAndAwaitAck("from before");
        var traffic = new Traffic(cluster, stream, ofMillis(20));
        var move = new Move(cluster, stream, "d", "e", "f");
        move.runTo(step);

        crash(party, cluster);
        cluster.runFor(ofSeconds(3));
        cluster.heal();

        move.runToTheEnd();
        traffic.finishWithNothingLost();
        cluster.healAndVerify();
    }

    private static void crash(Party party, SimulatedCluster cluster) {
        switch (party) {
            case OWNER -> cluster.node("a").crash();
            case FOLLOWER -> cluster.node("b").crash();
            case SYNC_NODE -> cluster.node("d").crash();
            case ALL_SYNC_NODES ->
                List.of("d", "e", "f").forEach(name -> cluster.node(name).crash());
            case REGISTRY -> cluster.registry().stop();
            case EVERYTHING -> {
                cluster.nodes().forEach(SimNode::crash);
                cluster.registry().stop();
            }
        }
    }
}
