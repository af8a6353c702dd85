package io.streamlift.sim.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.protocol.client.ErrorCode;
import io.streamlift.protocol.client.Request;
import io.streamlift.protocol.client.Response;
import io.streamlift.protocol.stream.Event;
import io.streamlift.protocol.stream.EventBlock;
import io.streamlift.sim.check.Append;
import io.streamlift.sim.cluster.Hardware;
import io.streamlift.sim.cluster.SimClient;
import io.streamlift.sim.cluster.SimNode;
import io.streamlift.sim.cluster.SimStream;
import io.streamlift.sim.cluster.SimulatedCluster;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** P6: what counts as a retry, and the bound on the memory that it takes to recognise one. */
class EventIdsTest {
    private static final long SEED = 6;
    private static final long MEMORY_BYTES = 8 << 20;

    private final SimulatedCluster cluster = SimulatedCluster.of(SEED);
    private final SimNode a;
    private final SimStream stream;

    EventIdsTest() {
        for (String name : List.of("a", "b", "c")) {
            cluster.addNode(name, new Hardware(name, 1, MEMORY_BYTES, false));
        }
        cluster.startAll();
        a = cluster.node("a");
        stream = cluster.createStreamOn("a");
    }

    @Test
    void anAppendThatSharesOnlySomeIdsWithAForgottenOneIsNotAcknowledged() {
        // It takes several pages to read back.
        String large = "x".repeat(600_000);
        Append old = stream.prepare(0, "first", large, large, large, "last");
        cluster.await(stream.send(old));
        cluster.runFor(ofMinutes(5));

        assertThat(ask(a, old)).isInstanceOf(Response.Appended.class);
        for (int changed = 1; changed < 5; changed++) {
            assertThat(ask(a, withAnotherIdAt(changed, old))).isInstanceOf(Response.WrongPosition.class);
        }
    }

    @Test
    void aBulkImportIsNeverRefusedAndTheNextLeaderKnowsItsAppends() {
        stream.moveAndAwaitSettled("a", "b", "c");
        List<Append> sent = new ArrayList<>();
        for (int i = 0; i < 40; i++) {
            sent.add(emptyEvents(2_000));
            assertThat(ask(a, sent.getLast())).isInstanceOf(Response.Appended.class);
        }
        cluster.runFor(ofSeconds(15));
        assertThat(a.stats().get("id_bytes")).isBetween(1L, MEMORY_BYTES / 16);

        a.kill();
        for (Append append : sent) {
            assertThat(cluster.await(stream.send(append))).isEqualTo(SimClient.Outcome.STORED);
        }

        SimNode heir = cluster.node(stream.inspectOn("b").leading() ? "b" : "c");
        assertThat(stream.inspectOn(heir.name()).committedEnd()).isEqualTo(80_000);
        // The gauge is set at each tick, and the retries may all have been answered between two.
        cluster.runFor(ofMillis(50));
        assertThat(heir.stats().get("id_bytes")).isBetween(1L, MEMORY_BYTES / 16);
        assertThat(ask(heir, withAnotherIdAt(1_000, sent.get(20))))
                .isInstanceOfSatisfying(
                        Response.Failure.class,
                        failure -> assertThat(failure.code()).isEqualTo(ErrorCode.INVALID));
    }

    @Test
    void aStreamThatHasUsedUpItsShareIsRefusedUntilIdsExpireAndOthersAreNot() {
        SimStream other = cluster.createStreamOn("a");
        Append first = emptyEvents(8);
        ask(a, first);
        List<Response> answers = List.of();
        for (int round = 0; round < 160 && answers.stream().allMatch(Response.Appended.class::isInstance); round++) {
            List<CompletableFuture<Response>> open = Stream.generate(
                            () -> a.door().append(stream, emptyEvents(8), false))
                    .limit(500)
                    .toList();
            answers = open.stream().map(cluster::await).toList();
        }
        cluster.runFor(ofSeconds(1));

        assertThat(ask(a, emptyEvents(1)))
                .isInstanceOfSatisfying(
                        Response.Failure.class,
                        failure -> assertThat(failure.code()).isEqualTo(ErrorCode.REFUSED));
        assertThat(a.stats().get("id_bytes")).isBetween(MEMORY_BYTES / 8, MEMORY_BYTES / 2);
        assertThat(ask(a, first)).isInstanceOf(Response.Appended.class);
        for (int i = 0; i < 1_000; i++) {
            assertThat(cluster.await(a.door().append(other, other.prepare(i, "other"), false)))
                    .isInstanceOf(Response.Appended.class);
        }

        a.kill();
        a.start();
        assertThat(cluster.await(stream.send(first))).isEqualTo(SimClient.Outcome.STORED);
        cluster.runFor(ofMinutes(4));
        assertThat(ask(a, emptyEvents(1))).isInstanceOf(Response.Appended.class);
    }

    @Test
    void aBulkImportIntoManyStreamsLeavesRoomForTheIdsOfAHotOne() {
        List<SimStream> imported =
                Stream.generate(() -> cluster.createStreamOn("a")).limit(150).toList();
        // It takes an eighth of the budget, as a stream with 32,000 appends a second does with a heap of 1.6 GiB.
        for (int round = 0; round < 16; round++) {
            Stream.generate(() -> a.door().append(stream, emptyEvents(8), false))
                    .limit(500)
                    .toList()
                    .forEach(cluster::await);
        }

        String[] texts = Collections.nCopies(250, "").toArray(String[]::new);
        for (int round = 0; round < 4; round++) {
            for (SimStream each : imported) {
                assertThat(cluster.await(a.door().append(each, each.prepare(Request.ANY_POSITION, texts), false)))
                        .isInstanceOf(Response.Appended.class);
            }
            assertThat(ask(a, emptyEvents(1))).isInstanceOf(Response.Appended.class);
        }
    }

    @ParameterizedTest
    @CsvSource({"0, false", "10, false", "19, false", "0, true", "19, true"})
    void anIdFromTheMiddleOfABulkAppendIsNotStoredAgain(int batch, boolean restarted) {
        List<Event> events = importBatches(20).get(batch).events();
        long first = (long) batch * events.size();
        if (restarted) {
            a.kill();
            a.start();
            stream.appendAndAwaitAck("after the restart");
        }
        long end = stream.inspectOn("a").committedEnd();

        requireStoredAt(a, first + 1_000, events.subList(1_000, 1_001));
        requireStoredAt(a, first + 1, events.subList(1, 1_999));
        Event fresh = emptyEvents(1).events().getFirst();
        for (List<Event> mixed : List.of(
                List.of(events.get(1_000), fresh),
                List.of(fresh, events.get(1_000)),
                List.of(events.get(1_001), events.get(1_000)),
                List.of(events.get(1_000), events.get(1_002)))) {
            requireFailure(ask(a, anywhere(mixed)), ErrorCode.INVALID);
        }
        assertThat(stream.inspectOn("a").committedEnd()).as("events").isEqualTo(end);
    }

    /** BatchAppend joins its caller's appends, and joins their retries in other ways. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anyRunOfAHotStreamsIdsIsARetry(boolean failedOver) {
        stream.moveAndAwaitSettled("a", "b", "c");
        List<Event> events = importBatches(200, 100).stream()
                .flatMap(group -> group.events().stream())
                .toList();
        if (failedOver) {
            a.kill();
            stream.appendAndAwaitAck("after the failover");
        }
        SimNode leader = failedOver ? cluster.node(stream.inspectOn("b").leading() ? "b" : "c") : a;

        for (int group : List.of(0, 10_000, 19_800)) {
            for (int[] run : new int[][] {{50, 51}, {0, 30}, {70, 100}, {90, 110}, {99, 101}, {1, 199}}) {
                requireStoredAt(leader, group + run[0], events.subList(group + run[0], group + run[1]));
            }
        }

        assertThat(stream.inspectOn(leader.name()).end()).as("events").isEqualTo(events.size() + (failedOver ? 1 : 0));
    }

    /** The filters of 700,000 ids would take more than the part of the budget that they may have. */
    @Test
    void norIsItOnceThereIsNoMemoryForFilters() {
        List<Append> batches = importBatches(35, 20_000);
        Event fresh = emptyEvents(1).events().getFirst();

        for (Append batch : batches.subList(30, 35)) {
            requireFailure(ask(a, anywhere(List.of(fresh, batch.events().get(7)))), ErrorCode.INVALID);
        }
        assertThat(ask(a, anywhere(List.of(fresh)))).isInstanceOf(Response.Appended.class);
        assertThat(stream.inspectOn("a").committedEnd()).as("events").isEqualTo(700_001);
        assertThat(a.stats().get("id_bytes")).isLessThan(MEMORY_BYTES * 5 / 16);
    }

    @Test
    void anImportThatIsRefusedLeavesItsStreamTakingSingleEvents() {
        Response answer;
        do {
            answer = ask(a, emptyEvents(40_000));
            cluster.runFor(ofSeconds(1));
        } while (!answer.toString().contains("no room for more of this stream's ids"));

        assertThat(ask(a, emptyEvents(1))).isInstanceOf(Response.Appended.class);
    }

    @Test
    void filtersLeaveRoomForAnImportOfRisingIdsToGoOn() {
        for (long first = 0; first < 700_000; first += 500) {
            List<Event> events = LongStream.range(first, first + 500)
                    .mapToObj(id -> new Event(new UUID(0, id), "", new byte[0], new byte[0], false))
                    .toList();
            assertThat(cluster.await(stream.send(anywhere(events)))).isEqualTo(SimClient.Outcome.STORED);
        }
    }

    @Test
    void aSearchThatWaitsForTheDiskLetsNoRepeatedIdPast() {
        List<Event> events = importBatches(20).get(3).events();
        cluster.runFor(ofSeconds(30));
        Append mixed = anywhere(List.of(emptyEvents(1).events().getFirst(), events.get(5)));

        a.disk().stall();
        CompletableFuture<Response> waiting = a.door().append(stream, mixed, false);
        cluster.runFor(ofSeconds(2));
        assertThat(waiting).isDone();
        a.disk().recover();
        cluster.runFor(ofSeconds(2));

        requireFailure(ask(a, mixed), ErrorCode.INVALID);
        assertThat(ask(a, emptyEvents(1))).isInstanceOf(Response.Appended.class);
        assertThat(stream.inspectOn("a").committedEnd()).as("events").isEqualTo(40_001);
    }

    /** Each read takes 10 ms, so one after another they would take a second. */
    @Test
    void scatteredRetriesWaitForTheDiskTogetherAndKeepTheirPlacesInLine() {
        List<Append> old = new ArrayList<>();
        while (old.size() < 100) {
            old.add(stream.prepare(Request.ANY_POSITION, "x".repeat(40_000)));
            ask(a, old.getLast());
        }
        cluster.runFor(ofSeconds(30));
        ask(a, emptyEvents(1));
        a.disk().slowTo(ofMillis(10), ofMillis(11));

        long began = cluster.world().nowNanos();
        List<Request> requests = new ArrayList<>();
        List<Response> expected = new ArrayList<>();
        for (int i = 0; i < old.size(); i++) {
            requests.add(request(2 * i, old.get(i).events()));
            expected.add(new Response.Appended(2L * i, i, i + 1));
            requests.add(request(2 * i + 1, emptyEvents(1).events()));
            expected.add(new Response.Appended(2L * i + 1, 101L + i, 102L + i));
        }
        List<Response> answers = new ArrayList<>();
        a.door().connect(answers::add).accept(requests);
        cluster.runUntil(() -> answers.size() == requests.size());

        assertThat(answers).containsExactlyInAnyOrderElementsOf(expected);
        assertThat(cluster.world().nowNanos() - began).isLessThan(ofMillis(400).toNanos());
    }

    /** Appends are new, repeated or mixed at random, while events are sealed and nodes restart. A plain map says what each answer must be. */
    @ParameterizedTest
    @ValueSource(ints = {1, 5, 8, 12, 40})
    void everyAnswerIsRightThoughFingerprintsHaveOnlySoManyBits(int bits) {
        cluster.shortenIdPrints(bits);
        Random random = new Random(bits);
        List<Event> stored = new ArrayList<>();
        long searchesInVain = 0;
        for (int round = 0; round < 600; round++) {
            if (round % 150 == 0) {
                a.kill();
                a.start();
                Append first = emptyEvents(1);
                assertThat(cluster.await(stream.send(first))).isEqualTo(SimClient.Outcome.STORED);
                stored.addAll(first.events());
            }
            int from = random.nextInt(stored.size());
            List<Event> old = List.copyOf(stored.subList(from, Math.min(stored.size(), from + 1 + random.nextInt(20))));
            List<Event> fresh = emptyEvents(1 + random.nextInt(random.nextInt(10) == 0 ? 400 : 4))
                    .events();
            switch (random.nextInt(4)) {
                case 0 -> requireStoredAt(a, from, old);
                case 1 -> {
                    List<Event> mixed = new ArrayList<>(old);
                    mixed.add(random.nextInt(old.size() + 1), fresh.getFirst());
                    requireFailure(askDirectly(a, mixed), ErrorCode.INVALID);
                }
                default -> {
                    assertThat(ask(a, anywhere(fresh))).isInstanceOf(Response.Appended.class);
                    stored.addAll(fresh);
                }
            }
            assertThat(stream.inspectOn("a").end()).as("events").isEqualTo(stored.size());
            cluster.runFor(ofMillis(random.nextInt(300)));
            searchesInVain = Math.max(searchesInVain, a.stats().getOrDefault("id_searches_in_vain_total", 0L));
        }
        assertThat(searchesInVain > 20)
                .as("%d searches in vain", searchesInVain)
                .isEqualTo(bits < 40);
    }

    private void requireStoredAt(SimNode leader, long position, List<Event> retry) {
        assertThat(askDirectly(leader, retry)).isEqualTo(new Response.Appended(1, position, position + retry.size()));
    }

    /** Not through the stream's history, which knows only of retries of whole appends. */
    private Response askDirectly(SimNode leader, List<Event> events) {
        List<Response> answers = new ArrayList<>();
        leader.door().connect(answers::add).accept(List.of(request(1, events)));
        cluster.runUntil(() -> !answers.isEmpty());
        assertThat(answers).hasSize(1);
        return answers.getFirst();
    }

    private Request request(int id, List<Event> events) {
        return new Request.Append(id, stream.name(), 0, true, Request.ANY_POSITION, EventBlock.of(events));
    }

    private List<Append> importBatches(int count) {
        return importBatches(count, 2_000);
    }

    private List<Append> importBatches(int count, int events) {
        List<Append> batches =
                Stream.generate(() -> emptyEvents(events)).limit(count).toList();
        batches.forEach(batch -> assertThat(cluster.await(stream.send(batch))).isEqualTo(SimClient.Outcome.STORED));
        return batches;
    }

    private Append anywhere(List<Event> events) {
        return stream.history().prepare(events, Request.ANY_POSITION);
    }

    private static void requireFailure(Response answer, ErrorCode code) {
        assertThat(answer)
                .isInstanceOfSatisfying(
                        Response.Failure.class,
                        failure -> assertThat(failure.code()).isEqualTo(code));
    }

    private Response ask(SimNode node, Append append) {
        return cluster.await(node.door().append(stream, append, false));
    }

    private Append emptyEvents(int count) {
        return stream.prepare(
                Request.ANY_POSITION, Collections.nCopies(count, "").toArray(String[]::new));
    }

    private Append withAnotherIdAt(int index, Append original) {
        List<Event> events = new ArrayList<>(original.events());
        events.set(index, emptyEvents(1).events().getFirst());
        return stream.history().prepare(events, original.expected());
    }
}
