package io.streamlift.sim.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.protocol.Limits;
import io.streamlift.protocol.client.ErrorCode;
import io.streamlift.protocol.client.Request;
import io.streamlift.protocol.client.Response;
import io.streamlift.protocol.registry.AdminRequest;
import io.streamlift.protocol.registry.RegistryReply;
import io.streamlift.protocol.stream.EventBlock;
import io.streamlift.protocol.stream.StreamName;
import io.streamlift.sim.cluster.Hardware;
import io.streamlift.sim.cluster.SimClient;
import io.streamlift.sim.cluster.SimNode;
import io.streamlift.sim.cluster.SimStream;
import io.streamlift.sim.cluster.SimTail;
import io.streamlift.sim.cluster.SimulatedCluster;
import io.streamlift.sim.world.Wire;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Overload of any kind gives refusals that may be retried, and bounded memory. It needs no help to pass. */
class OverloadTest {
    private static final long SEED = 9;
    private static final long MEMORY_BYTES = 8 << 20;

    /** A fifth of the memory, and room for the largest append. */
    private static final long MAX_REQUEST_BYTES = MEMORY_BYTES / 5 + Limits.MAX_APPEND_BYTES + 1024;

    private final SimulatedCluster cluster = SimulatedCluster.of(SEED);
    private final SimNode node = cluster.addNode("a", new Hardware("zone", 1, MEMORY_BYTES, false));
    private final Map<String, Long> peaks = new HashMap<>();
    private final SimStream stream;
    private final List<Response> flooded = new ArrayList<>();
    private final Consumer<List<Request>> flooder;

    OverloadTest() {
        cluster.startAll();
        stream = cluster.createStreamOn("a");
        flooder = node.door().connect(flooded::add);
        cluster.world()
                .every(ofMillis(25), () -> node.stats().forEach((name, value) -> peaks.merge(name, value, Math::max)));
    }

    @Test
    void moreAppendsThanTheDiskTakes() {
        node.disk().slowTo(ofMillis(200));
        String text = "x".repeat(50_000);
        List<CompletableFuture<Response>> answers = new ArrayList<>();
        for (int sent = 0; sent < 1_000; sent++) {
            answers.add(node.door().append(stream, stream.prepare(Request.ANY_POSITION, text), false));
            cluster.runFor(ofMillis(1));
        }

        requireSomeRefusedAndNoneFailed(answers);
        assertThat(peaks.get("request_bytes")).isBetween(MAX_REQUEST_BYTES / 2, MAX_REQUEST_BYTES);
        assertThat(peaks.get("cached_bytes")).isLessThan(2 * MEMORY_BYTES);
        // The disk is as slow as it was.
        stream.appendAndAwaitAck("after");
        cluster.healAndVerify();
    }

    @Test
    void moreSalvagedPartsThanMayWaitForTheRegistry() {
        cluster.registry().lagBy(ofMillis(700));
        StreamName unknown = StreamName.of("unknown");
        EventBlock part = EventBlock.of(
                stream.prepare(Request.ANY_POSITION, "x".repeat(1_000_000)).events());
        byte[] rank = stream.inspectOn("a").rank();

        flood(12, id -> List.of(new Request.Restore(id, unknown, 1, rank, 0, 0, part, new byte[0])));

        assertThat(flooded)
                .filteredOn(answer -> ((Response.Failure) answer).code() == ErrorCode.REFUSED)
                .extracting(Response::id)
                .as("those beyond the nine that make 8 MiB")
                .containsExactly(10L, 11L, 12L);
    }

    @Test
    void moreCreationsThanTheRegistryTakes() {
        cluster.registry().lagBy(ofMillis(700));
        String text = "x".repeat(2_000);
        List<CompletableFuture<Response>> answers = IntStream.range(0, 8_000)
                .mapToObj(number -> cluster.stream("new/" + number))
                .map(fresh -> node.door().append(fresh, fresh.prepare(0, text), false))
                .toList();

        requireSomeRefusedAndNoneFailed(answers);
        assertThat(peaks.get("request_bytes")).isBetween(MAX_REQUEST_BYTES / 2, MAX_REQUEST_BYTES);
        assertThat(peaks.get("cached_bytes")).isLessThan(MEMORY_BYTES);
        cluster.runFor(ofSeconds(10));
        SimStream refused = cluster.stream("new/"
                + IntStream.range(0, answers.size())
                        .filter(number -> answers.get(number).join() instanceof Response.Failure failure
                                && failure.code() == ErrorCode.REFUSED)
                        .max()
                        .orElseThrow());
        refused.appendAndAwaitAck("after");
        assertThat(refused.readAll()).containsExactly("after");
    }

    @Test
    void subscribersThatTakeNothing() {
        SimClient slow = cluster.addClient();
        List<SimTail> tails =
                IntStream.range(0, 3).mapToObj(_ -> slow.subscribe(stream, 0)).toList();
        cluster.runFor(ofSeconds(1));
        node.endpoint().to(slow.endpoint()).cut(Wire.Cut.HOLDS);
        long deliveries = node.stats().getOrDefault("deliveries_total", 0L);

        String text = "x".repeat(100_000);
        for (int sent = 0; sent < 200; sent++) {
            stream.appendAndAwaitAck(text);
        }

        assertThat(node.stats().getOrDefault("deliveries_total", 0L) - deliveries)
                .as("of 600 that are due")
                .isLessThan(10);
        assertThat(peaks.get("cached_bytes")).isLessThan(MEMORY_BYTES);
        cluster.network().heal();
        cluster.runUntil(() -> tails.stream().allMatch(tail -> tail.nextPosition() == 200));
    }

    @Test
    void aStormOfMoreReconnectsThanTheNodeHasRoomFor() {
        long room = 2 * (MEMORY_BYTES / 5) / 1024;
        List<SimClient> clients =
                IntStream.range(0, 10).mapToObj(_ -> cluster.addClient()).toList();
        List<SimTail> tails = IntStream.range(0, 4_000)
                .mapToObj(number -> clients.get(number % 10).subscribe(stream, 0))
                .toList();
        for (int storm = 0; storm < 3; storm++) {
            cluster.runFor(ofMillis(700));
            node.resetConnections();
            stream.appendAndAwaitAck("during storm " + storm);
        }
        cluster.runFor(ofSeconds(1));

        assertThat(node.stats().get("requests_overloaded_total")).isPositive();
        assertThat(peaks.get("subscriptions")).isBetween(room / 2, room + 1);
        tails.subList(3_000, 4_000).forEach(SimTail::close);
        stream.appendAndAwaitAck("after");
        cluster.runUntil(() -> tails.subList(0, 3_000).stream().allMatch(tail -> tail.nextPosition() == 4));
    }

    @Test
    void subscriptionsThatAreCancelledWhileTheyWaitToBeOpened() {
        cluster.registry().lagBy(ofMillis(700));
        StreamName unknown = StreamName.of("unknown");
        for (int round = 0; round < 10; round++) {
            flood(1_000, id -> List.of(subscribe(id, unknown)));
            flood(1_000, id -> List.of(new Request.Unsubscribe(id, unknown)));
        }
        flood(10_000, id -> List.of(subscribe(id, unknown), new Request.Unsubscribe(id, unknown)));
        cluster.runFor(ofSeconds(5));

        assertThat(node.stats().get("requests_overloaded_total")).isPositive();
        assertThat(node.stats().get("request_bytes")).isZero();
    }

    @Test
    void subscriptionsThatAreCancelledWhileTheyWaitForTheDisk() {
        // A witness, since they would otherwise be cancelled while the registry confirms them, before they reach the
        // disk.
        cluster.addNode("b", Hardware.ordinary("zone", 1)).start();
        stream.appendAndAwaitAck("x".repeat(200_000));
        cluster.runFor(ofSeconds(15));
        node.disk().slowTo(ofMillis(400));
        for (int round = 0; round < 10; round++) {
            flood(500, id -> List.of(subscribe(id, stream.name())));
            flood(500, id -> List.of(new Request.Unsubscribe(id, stream.name())));
        }
        assertThat(node.stats().get("requests_overloaded_total")).isPositive();

        node.disk().recover();
        cluster.runFor(ofSeconds(5));
        assertThat(node.stats().get("subscriptions")).isZero();
    }

    @Test
    void moreRequestsThanMayWaitForOneReplicaToLoad() {
        StreamName cold = StreamName.of("cold");
        // The first loads of a turn may be made at once, so others go first.
        flood(110_000, id -> List.of(new Request.Inspect(id, id <= 100 ? StreamName.of("other/" + id) : cold)));
        cluster.runFor(ofSeconds(1));

        assertThat(flooded).hasSize(110_000).anyMatch(Response.Failure.class::isInstance);
    }

    @Test
    void moreRequestsForTheRegistryThanANodePassesOn() {
        flood(1_500, id -> List.of(new Request.Administer(id, new AdminRequest.Status())));
        cluster.runFor(ofSeconds(1));

        assertThat(flooded)
                .hasSize(1_500)
                .filteredOn(answer -> ((Response.Administered) answer).reply() instanceof RegistryReply.Unavailable)
                .hasSize(1_500 - 1_024);
    }

    /** Sends the requests for that many ids all at once. */
    private void flood(int ids, IntFunction<List<Request>> requests) {
        flooder.accept(IntStream.rangeClosed(1, ids)
                .mapToObj(requests)
                .flatMap(List::stream)
                .toList());
        cluster.runFor(ofMillis(5));
    }

    private static Request subscribe(int id, StreamName name) {
        return new Request.Subscribe(id, name, 0, false, 0, 1 << 20, id % 2 == 0);
    }

    private void requireSomeRefusedAndNoneFailed(List<CompletableFuture<Response>> answers) {
        List<ErrorCode> failures = answers.stream()
                .map(cluster::await)
                // One that was taken but timed out is redirected, which a client retries too.
                .filter(answer -> !(answer instanceof Response.Appended || answer instanceof Response.Redirect))
                .map(answer -> ((Response.Failure) answer).code())
                .toList();
        assertThat(failures).contains(ErrorCode.REFUSED).isSubsetOf(ErrorCode.REFUSED, ErrorCode.UNKNOWN);
        assertThat(answers).anyMatch(answer -> answer.join() instanceof Response.Appended);
        assertThat(node.stats().get("requests_overloaded_total")).isPositive();
    }
}
