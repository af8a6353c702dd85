package io.streamlift.sim.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.client.Checkpoint;
import io.streamlift.protocol.client.ErrorCode;
import io.streamlift.protocol.client.LastEvent;
import io.streamlift.protocol.client.Request;
import io.streamlift.protocol.client.Response;
import io.streamlift.protocol.stream.StoredEvent;
import io.streamlift.sim.cluster.SimClient;
import io.streamlift.sim.cluster.SimNode;
import io.streamlift.sim.cluster.SimStream;
import io.streamlift.sim.cluster.SimulatedCluster;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * P7: a stream is lost again and again, and recovered from any of its earlier copies. Subscribers have stored a checkpoint after every
 * event that it ever had. Each is told "lost" exactly if its event is gone, whether or not the operator has confirmed a reset.
 */
class CheckedTailTest {
    /** More than a record remembers. */
    private static final int RECOVERIES = 4;

    static LongStream seeds() {
        return LongStream.rangeClosed(1, Long.getLong("seeds", 12));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void aCheckpointIsToldLostExactlyIfItsEventIsGone(long seed) {
        SimulatedCluster cluster = SimulatedCluster.of(seed, "a", "b");
        SplittableRandom random = new SplittableRandom(seed);
        SimClient subscriber = cluster.addPatientClient();
        SimStream stream = cluster.createStreamOn("a");
        List<Checkpoint> stored = new ArrayList<>();
        for (int round = 0; round < RECOVERIES; round++) {
            SimNode owner = cluster.node(stream.quorum().getFirst());
            appendSome(stream, random);
            var earlier = owner.backUp();
            appendSome(stream, random);
            int epoch = Math.max(1, stream.record().recovery().epoch());
            for (StoredEvent event : historyOf(cluster, stream)) {
                stored.add(new Checkpoint(event.position() + 1, random.nextBoolean() ? epoch : 0, LastEvent.of(event)));
            }
            cluster.runFor(ofSeconds(3));
            if (random.nextInt(4) > 0) {
                owner.restore(earlier);
            }
            owner.crash();
            owner.retire();
            cluster.healAndVerify();
            stream.salvageOnto(
                    owner.name().equals("a") ? "b" : "a",
                    Objects.requireNonNull(owner.oldDisks().getLast().copyOf(stream, 1 << 10)));
            if (random.nextBoolean()) {
                stream.confirmReset();
            }
        }
        appendSome(stream, random);
        List<StoredEvent> history = historyOf(cluster, stream);
        cluster.runFor(ofSeconds(random.nextBoolean() ? 0 : 60));

        Map<Checkpoint, List<Response>> heard = new LinkedHashMap<>();
        stored.forEach(checkpoint -> heard.put(checkpoint, subscriber.resume(stream, checkpoint)));
        SimNode owner = cluster.node(stream.quorum().getFirst());
        cluster.runFor(Duration.ofNanos(random.nextLong(5_000_000)));
        owner.crash();
        owner.start();
        cluster.runFor(ofSeconds(20));

        heard.forEach((checkpoint, responses) -> {
            boolean isKept = checkpoint.nextPosition() <= history.size()
                    && LastEvent.of(history.get((int) checkpoint.nextPosition() - 1))
                            .equals(checkpoint.lastEvent());
            assertThat(outcomeOf(responses, checkpoint))
                    .as("%s", checkpoint)
                    .isEqualTo(isKept ? "reaches " + history.size() : "LOST");
        });
    }

    private static String outcomeOf(List<Response> responses, Checkpoint from) {
        if (responses.getFirst() instanceof Response.Failure failure) {
            return failure.code().name();
        }
        return "reaches "
                + (responses.getLast() instanceof Response.Delivery last
                        ? last.firstPosition() + last.events().count()
                        : from.nextPosition());
    }

    @Test
    void tailsThatAreToldLostLeaveNothingBehind() {
        SimulatedCluster cluster = SimulatedCluster.of(1, "a");
        SimStream stream = cluster.createStreamOn("a");
        stream.appendAndAwaitAck("first");
        List<Response> answers = new ArrayList<>();
        var connection = cluster.node("a").door().connect(answers::add);
        int tails = 2_000;

        for (int id = 1; id <= tails; id++) {
            connection.accept(
                    List.of(new Request.Subscribe(id, stream.name(), 0, true, 1, 1 << 10, false, false, null, 0, 7)));
            cluster.runFor(ofMillis(id % 200 == 0 ? 50 : 0));
        }
        cluster.runFor(ofSeconds(2));

        assertThat(answers)
                .filteredOn(answer -> answer instanceof Response.Failure failure && failure.code() == ErrorCode.LOST)
                .hasSize(tails);
        assertThat(cluster.node("a").stats().getOrDefault("cached_bytes", 0L)).isLessThan(16L * tails);
    }

    @Test
    void aLeaderNamesTheEventBeforeAStartIfItIsAskedAndKeepsOne() {
        SimulatedCluster cluster = SimulatedCluster.of(1, "a");
        SimStream stream = cluster.createStreamOn("a");
        for (int event = 0; event < 3; event++) {
            stream.appendAndAwaitAck("x".repeat(2_000));
        }
        List<StoredEvent> history = historyOf(cluster, stream);
        cluster.runFor(ofSeconds(30));

        assertThat(namedBefore(cluster, stream, Request.END, true)).isEqualTo(LastEvent.of(history.get(2)));
        assertThat(namedBefore(cluster, stream, 1, true)).isEqualTo(LastEvent.of(history.get(0)));
        assertThat(namedBefore(cluster, stream, 0, true)).isNull();
        assertThat(namedBefore(cluster, stream, 4, true)).isNull();
        assertThat(namedBefore(cluster, stream, Request.END, false)).isNull();
    }

    private static @Nullable LastEvent namedBefore(
            SimulatedCluster cluster, SimStream stream, long from, boolean asks) {
        List<Response> answers = new ArrayList<>();
        cluster.node("a")
                .door()
                .connect(answers::add)
                .accept(List.of(
                        new Request.Subscribe(1, stream.name(), 0, true, from, 0, false, false, null, 0, 0, asks)));
        cluster.runFor(ofSeconds(1));
        return answers.stream()
                .filter(Response.Subscribed.class::isInstance)
                .map(Response.Subscribed.class::cast)
                .findFirst()
                .orElseThrow()
                .before();
    }

    private static void appendSome(SimStream stream, SplittableRandom random) {
        for (int left = 1 + random.nextInt(3); left > 0; left--) {
            stream.appendAndAwaitAck("x".repeat(1 + random.nextInt(2_000)));
        }
    }

    private static List<StoredEvent> historyOf(SimulatedCluster cluster, SimStream stream) {
        var page = (Response.Page) cluster.client()
                .callUnchecked((core, to) -> core.read(stream.name(), 0, 1_000, false, 1 << 20, 60_000, to));
        return page.events().toEvents(0);
    }
}
