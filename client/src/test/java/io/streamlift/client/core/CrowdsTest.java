package io.streamlift.client.core;

import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.protocol.client.ErrorCode;
import io.streamlift.protocol.client.Request;
import io.streamlift.protocol.client.Response;
import io.streamlift.protocol.stream.EventBlock;
import io.streamlift.protocol.stream.StreamName;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A crowd of calls, to one stream or for one user, beside a light load on a node that grants the least window. */
class CrowdsTest {
    private static final EventBlock EVENT = ScriptedCluster.events(1);
    private static final StreamName HOT = StreamName.of("hot");
    private static final long TIMEOUT_MILLIS = 30_000;

    private final ScriptedCluster cluster = new ScriptedCluster(3);
    private final Queue<Request.Routed> atNode = new ArrayDeque<>();
    private final Set<StreamName> stuck = new HashSet<>();
    private final List<Response> light = new ArrayList<>();
    private long slowestLightMillis;
    private int streams;

    CrowdsTest() {
        cluster.node(1).script = request -> {
            if (request instanceof Request.Routed routed && !stuck.contains(routed.stream())) {
                atNode.add(routed);
            }
            return List.of();
        };
        cluster.node(2).redirects(1, 1, 1, 2, 3);
        cluster.node(3).redirects(1, 1, 1, 2, 3);
        cluster.node(1).grants(Response.Window.LEAST, false);
        cluster.run(100);
    }

    /** The loss of another node excuses a long queue, so nothing is refused that would keep it short. */
    @Test
    void aHotStreamThatHasLostItsQuorumHoldsUpNoOtherStream() {
        cluster.client.inspect(2, HOT, 100, answer -> {});
        cluster.run(100);
        cluster.node(2).kill();
        stuck.add(HOT);

        runBesideALightLoad(8_000, false, () -> append(HOT, answer -> {}));

        assertThat(light).hasOnlyElementsOfType(Response.Appended.class);
        assertThat(slowestLightMillis).isLessThan(1_500);
    }

    @Test
    void aHotStreamsReadsHoldUpNoOtherRead() {
        stuck.add(HOT);

        runBesideALightLoad(8_000, true, () -> read(HOT, answer -> {}));

        assertThat(light).hasOnlyElementsOfType(Response.Page.class);
        assertThat(slowestLightMillis).isLessThan(1_500);
    }

    @Test
    void onlyTheUserWhoOverloadsANodeIsRefused() {
        List<Response> flood = new ArrayList<>();

        runBesideALightLoad(5_000, false, () -> {
            cluster.client.setUser(7);
            IntStream.range(0, 3).forEach(i -> append(StreamName.of("s/" + streams++), flood::add));
            cluster.client.setUser(8);
        });

        assertThat(light).hasOnlyElementsOfType(Response.Appended.class);
        assertThat(slowestLightMillis).isLessThan(250);
        assertThat(flood).hasAtLeastOneElementOfType(Response.Failure.class);
    }

    @Test
    void aCallThatIsRefusedOnceIsNotBuriedUnderAHotStreamsRetries() {
        var serving = cluster.node(1).script;
        Set<Object> refusedOnce = new HashSet<>();
        cluster.node(1).script = request -> request instanceof Request.Append append
                        && (append.stream().equals(HOT)
                                ? cluster.nowMillis() % 2 == 0
                                : refusedOnce.add(append.stream()))
                ? List.of(new Response.Failure(request.id(), ErrorCode.REFUSED, "overloaded"))
                : serving.apply(request);
        cluster.client.setPatient(true);

        runBesideALightLoad(8_000, false, () -> append(HOT, answer -> {}));

        assertThat(light).hasOnlyElementsOfType(Response.Appended.class);
        assertThat(slowestLightMillis).isLessThan(1_000);
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8})
    void eachStreamsAppendsKeepTheirOrderAsCrowdsComeAndGo(long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        Map<StreamName, List<Integer>> answered = new HashMap<>();
        int calls = 0;
        cluster.client.setPatient(true);

        for (int burst = 0; burst < 60; burst++) {
            int hot = random.nextInt(12);
            double hotShare = random.nextDouble();
            for (int left = random.nextInt(400); left > 0; left--) {
                int index = random.nextDouble() < hotShare ? hot : random.nextInt(30);
                StreamName stream = StreamName.of("s/" + index);
                int number = calls++;
                cluster.client.setUser(index % 3);
                append(
                        stream,
                        answer -> answered.computeIfAbsent(stream, absent -> new ArrayList<>())
                                .add(number));
            }
            serveFor(random.nextInt(450));
        }
        serveFor(10_000);

        assertThat(answered.values()).allSatisfy(numbers -> assertThat(numbers).isSorted());
        assertThat(answered.values().stream().mapToInt(List::size).sum()).isEqualTo(calls);
    }

    /** Runs the crowd each millisecond, and makes 20 other calls a second. */
    private void runBesideALightLoad(int millis, boolean reads, Runnable crowd) {
        for (int passed = 0; passed < millis; passed++) {
            crowd.run();
            if (passed % 50 == 0) {
                long beganMillis = cluster.nowMillis();
                Consumer<Response> to = answer -> {
                    light.add(answer);
                    slowestLightMillis = Math.max(slowestLightMillis, cluster.nowMillis() - beganMillis);
                };
                StreamName stream = StreamName.of("s/" + streams++);
                if (reads) {
                    read(stream, to);
                } else {
                    append(stream, to);
                }
            }
            serveFor(1);
        }
        serveFor(1_500);
        assertThat(light).hasSize(millis / 50);
    }

    /** One request a millisecond. */
    private void serveFor(int millis) {
        for (int passed = 0; passed < millis; passed++) {
            cluster.run(1);
            Request.Routed next = atNode.poll();
            if (next != null) {
                cluster.node(1)
                        .push(
                                next.isRead()
                                        ? new Response.Page(next.id(), 0, EVENT)
                                        : new Response.Appended(next.id(), 0, 1));
            }
        }
    }

    private void append(StreamName stream, Consumer<Response> to) {
        cluster.client.append(stream, Request.ANY_POSITION, EVENT, TIMEOUT_MILLIS, to);
    }

    private void read(StreamName stream, Consumer<Response> to) {
        cluster.client.read(stream, 0, 1, false, 1 << 20, TIMEOUT_MILLIS, to);
    }
}
