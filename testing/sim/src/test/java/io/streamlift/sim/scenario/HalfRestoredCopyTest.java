package io.streamlift.sim.scenario;

import static java.time.Duration.ofSeconds;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.node.recovery.Salvage;
import io.streamlift.sim.cluster.OldDisk;
import io.streamlift.sim.cluster.SimNode;
import io.streamlift.sim.cluster.SimStream;
import io.streamlift.sim.cluster.SimulatedCluster;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * A recovery breaks off, because its heir dies and its source can no longer be read. The next one has the heir's directory, and that of
 * a member which had stopped early. Both are prefixes of the stream, so it must keep the longer.
 */
class HalfRestoredCopyTest {
    static LongStream seeds() {
        return LongStream.rangeClosed(1, 24);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void theNextRecoveryKeepsTheLongerOfHalfACopyAndAnEarlierOne(long seed) {
        Random random = new Random(seed);
        SimulatedCluster cluster = SimulatedCluster.of(seed, "a", "b", "c", "heir");
        SimNode heir = cluster.node("heir");
        SimStream stream = cluster.createStreamOn("a");
        stream.moveAndAwaitSettled("a", "b", "c");
        List<String> events = new ArrayList<>();
        for (String stopped : List.of("b", "c", "a")) {
            appendSome(stream, random, events);
            cluster.runFor(ofSeconds(random.nextBoolean() ? 1 : 30));
            cluster.node(stopped).crash();
            if (!stopped.equals("a")) {
                cluster.node(stopped).start();
                cluster.healAndVerify();
                events.add("healed");
            }
        }
        appendSome(stream, random, events);
        cluster.runFor(ofSeconds(random.nextBoolean() ? 1 : 30));
        List<SimNode> members = List.of(cluster.node("a"), cluster.node("b"), cluster.node("c"));
        members.subList(1, 3).forEach(SimNode::crash);
        members.forEach(SimNode::retire);
        cluster.healAndVerify();
        OldDisk.Copy earlier = copyOn(stream, 0, Salvage.PART_BYTES);
        OldDisk.Copy best = copyOn(stream, 1, random.nextBoolean() ? 1 : 100_000);

        List<OldDisk.Part> sent =
                best.parts().subList(0, 1 + random.nextInt(best.parts().size()));
        sent.forEach(part -> OldDisk.send(stream, best.summary().last().rank(), part, heir));
        cluster.runFor(ofSeconds(random.nextBoolean() ? 1 : 30));
        heir.crash();
        heir.retire();
        cluster.healAndVerify();
        stream.salvageOnto("a", copyOn(stream, 3, Salvage.PART_BYTES), earlier);

        long longer = Math.max(
                sent.getLast().run().endPosition(), earlier.summary().last().position());
        List<String> kept = stream.readAll();
        assertThat(kept.size()).isEqualTo(longer);
        assertThat(kept).isEqualTo(events.subList(0, kept.size()));
        cluster.healAndVerify();
    }

    private static void appendSome(SimStream stream, Random random, List<String> events) {
        for (int left = 1 + random.nextInt(5); left > 0; left--) {
            String event = events.size() + "x".repeat(random.nextBoolean() ? 10 : random.nextInt(50_000));
            stream.appendAndAwaitAck(event);
            events.add(event);
        }
    }

    private static OldDisk.Copy copyOn(SimStream stream, int disk, int partBytes) {
        return requireNonNull(stream.oldDisks().get(disk).copyOf(stream, partBytes));
    }
}
