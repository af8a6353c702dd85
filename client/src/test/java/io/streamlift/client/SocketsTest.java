package io.streamlift.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.streamlift.protocol.Limits;
import io.streamlift.protocol.client.ErrorCode;
import io.streamlift.protocol.client.Request;
import io.streamlift.protocol.client.Response;
import io.streamlift.protocol.cluster.NodeList;
import io.streamlift.protocol.cluster.StreamRecord;
import io.streamlift.protocol.registry.RegistryReply;
import io.streamlift.protocol.stream.Event;
import io.streamlift.protocol.stream.EventBlock;
import io.streamlift.protocol.stream.StoredEvent;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** The public API over real sockets: what the scripted tests of the core leave out. */
@Timeout(120)
class SocketsTest {
    private static final List<Event> ONE_EVENT = List.of(Events.json("t", "1"));

    @Test
    void everyThreadGetsItsOwnAnswersWhileConnectionsAreCut() throws Exception {
        try (FakeNode node = new FakeNode(() -> SocketsTest::echoExpectedPosition);
                StreamliftClient client = StreamliftClient.connect(
                        ClientOptions.of(node.address()).withConnectionsPerNode(2))) {
            // This node never widens its window, so on a slow machine a burst that will not wait is rightly refused.
            StreamliftClient patient = client.waitingForRoom();
            CompletableFuture<List<Long>> wrong = CompletableFuture.supplyAsync(() -> IntStream.range(0, 40_000)
                    .parallel()
                    .mapToObj(i -> patient.append("s" + i, i, ONE_EVENT)
                            .thenApply(result -> result.equals(new AppendResult.Appended(i, i + 1L)) ? -1L : i))
                    .toList()
                    .stream()
                    .map(CompletableFuture::join)
                    .filter(i -> i >= 0)
                    .toList());
            for (int cuts = 0; cuts < 3; cuts++) {
                client.blocking().append("probe", 0, ONE_EVENT);
                node.cutConnections();
            }

            assertThat(wrong.get()).isEmpty();
        }
    }

    @Test
    void aNodesOwnClientDoesNotNeedItsAdvertisedAddress() throws Exception {
        try (FakeNode node = new FakeNode(() -> SocketsTest::echoExpectedPosition);
                ServerSocket silent = new ServerSocket(0, 0, InetAddress.getLoopbackAddress())) {
            node.advertised = "127.0.0.1:" + silent.getLocalPort();
            try (StreamliftClient client =
                    ClientHooks.connectInside(node.advertised, ClientOptions.of(node.address()))) {
                assertThat(client.append("s", 0, ONE_EVENT).join()).isEqualTo(new AppendResult.Appended(0, 1));
            }
        }
    }

    @Test
    void aRecordIsDescribedOnlyOnceAllItsNodesCanBeNamed() throws Exception {
        var records = new RegistryReply.Records(List.of(new StreamRecord(2, NodeList.of(1), NodeList.of(1, 2))));
        try (FakeNode node = new FakeNode(() -> request -> List.of(new Response.Administered(request.id(), records)));
                StreamliftClient client = StreamliftClient.connect(node.address())) {
            client.view().join();
            assertThatThrownBy(() -> client.withDeadline(Duration.ofMillis(500))
                            .blocking()
                            .describe("s"))
                    .isInstanceOf(StreamliftException.class);

            node.hearsOfAnotherNanos = System.nanoTime() + 300_000_000;

            assertThat(client.blocking().describe("s").nodes()).containsExactly("only", "new");
        }
    }

    @Test
    void anIdleClientKeepsItsConnectionsAlive() throws Exception {
        try (FakeNode node = new FakeNode(() -> SocketsTest::echoExpectedPosition);
                StreamliftClient client = StreamliftClient.connect(node.address())) {
            client.blocking().append("s", 0, ONE_EVENT);

            node.keptAlive.await();
        }
    }

    @Test
    void truncatingBeforeMinusOneIsNotTakenForDeletingEverything() throws Exception {
        try (FakeNode node = new FakeNode(
                        () -> request -> List.of(new Response.Failure(request.id(), ErrorCode.DENIED, "it was sent")));
                StreamliftClient client = StreamliftClient.connect(node.address())) {
            Keeper keeper = client.retention("s");

            assertThatThrownBy(() -> BlockingClient.await(keeper.truncateBefore(-1)))
                    .hasMessageContaining("from 0");
            assertThatThrownBy(() -> BlockingClient.await(keeper.truncateAndLimit(-1, 5, 5)))
                    .hasMessageContaining("from 0");
            assertThatThrownBy(() -> BlockingClient.await(keeper.delete())).hasMessage("it was sent");
        }
    }

    @Test
    void aBatchKeepsItsPlaceAmongTheCallersAppends() throws Exception {
        List<Long> arrived = new CopyOnWriteArrayList<>();
        try (FakeNode node = new FakeNode(() -> request -> {
                    arrived.add(((Request.Append) request).expected());
                    return echoExpectedPosition(request);
                });
                StreamliftClient client = StreamliftClient.connect(node.address())) {
            CompletableFuture<Void> lastIsMade = new CompletableFuture<>();
            List<CompletableFuture<AppendResult>> results = new CopyOnWriteArrayList<>();
            results.add(client.append("s", 0, ONE_EVENT));
            CompletableFuture<Void> batch = client.batch(() -> {
                lastIsMade.join();
                results.add(client.append("s", 1, ONE_EVENT));
                results.add(client.append("s", 2, ONE_EVENT));
            });
            results.add(client.append("s", 3, ONE_EVENT));
            lastIsMade.complete(null);
            batch.get();

            assertThat(results).extracting(CompletableFuture::join).hasOnlyElementsOfType(AppendResult.Appended.class);
            assertThat(arrived).containsExactly(0L, 1L, 2L, 3L);
        }
    }

    @Test
    void theLargestAppendsCrossWhole() throws Exception {
        byte[] data = new byte[Limits.MAX_EVENT_BYTES - 100];
        new Random(1).nextBytes(data);
        List<Event> events = Collections.nCopies(4, Events.binary("", data));
        byte[] encoded = EventBlock.of(events).bytes();
        try (FakeNode node = new FakeNode(() -> request ->
                        Arrays.equals(((Request.Append) request).events().bytes(), encoded)
                                ? echoExpectedPosition(request)
                                : List.of(new Response.WrongPosition(request.id(), 99)));
                StreamliftClient client = StreamliftClient.connect(node.address())) {
            List<CompletableFuture<AppendResult>> results = IntStream.range(0, 8)
                    .mapToObj(i -> client.append("s", 0, events))
                    .toList();

            assertThat(results).extracting(CompletableFuture::join).containsOnly(new AppendResult.Appended(0, 1));
        }
    }

    @Test
    void aCorruptAnswerIsNotBelieved() throws Exception {
        try (FakeNode node = new FakeNode(() -> SocketsTest::echoExpectedPosition);
                StreamliftClient client = StreamliftClient.connect(node.address())) {
            client.blocking().append("s", 0, ONE_EVENT);
            node.corruptNextAnswer();

            assertThat(client.blocking().append("s", 4, ONE_EVENT)).isEqualTo(new AppendResult.Appended(4, 5));
            assertThat(client.counters().get()).containsEntry("broken_connections_total", 1L);
        }
    }

    @Test
    void atItsBoundTheClientRefusesOrWaits() throws Exception {
        try (FakeNode node = new FakeNode(() -> request ->
                        ((Request.Append) request).expected() == 0 ? List.of() : echoExpectedPosition(request));
                StreamliftClient client = StreamliftClient.connect(
                        ClientOptions.of(node.address()).withMaxBytesInFlight(300))) {
            CompletableFuture<AppendResult> stuck =
                    client.withDeadline(Duration.ofSeconds(1)).append("s", 0, ONE_EVENT);

            assertThat(client.append("s", 1, ONE_EVENT).get()).isInstanceOf(AppendResult.Refused.class);
            assertThat(client.blocking().append("s", 1, ONE_EVENT)).isEqualTo(new AppendResult.Appended(1, 2));
            assertThat(stuck.get()).isNotInstanceOf(AppendResult.Appended.class);
        }
    }

    @Test
    void aSlowCursorIsSentOnlyItsWindowAndMissesNothingWhenCutOff() throws Exception {
        AtomicLong highestSent = new AtomicLong();
        try (FakeNode node = new FakeNode(() -> new EndlessStream(highestSent));
                StreamliftClient client = StreamliftClient.connect(
                        ClientOptions.of(node.address()).withSubscriptionWindowBytes(1_000));
                EventCursor cursor = client.blocking().subscribe("s", 0)) {
            long next = 0;
            while (next < 500) {
                assertThat(highestSent.get()).isLessThanOrEqualTo(next + 11);
                for (StoredEvent event : cursor.poll(Duration.ofSeconds(1))) {
                    assertThat(event.position()).isEqualTo(next++);
                    if (next % 100 == 0) {
                        node.cutConnections();
                    }
                }
            }
        }
    }

    @Test
    void aListenerThatThrowsLosesItsSubscriptionAndHarmsNoOther() throws Exception {
        try (FakeNode node = new FakeNode(() -> new EndlessStream(new AtomicLong()));
                StreamliftClient client = StreamliftClient.connect(node.address())) {
            CompletableFuture<StreamliftException> ended = new CompletableFuture<>();
            client.subscribe("s", 0, new SubscriptionListener() {
                @Override
                public void onEvents(EventBatch batch) {
                    client.blocking().read("s", 0, 1);
                }

                @Override
                public void onError(StreamliftException error) {
                    ended.complete(error);
                }
            });

            assertThat(ended.get()).hasMessageContaining("must not wait");
            try (EventCursor other = client.blocking().subscribe("s", 3)) {
                assertThat(other.poll(Duration.ofSeconds(30)).get(0).position()).isEqualTo(3);
            }
        }
    }

    @Test
    void aListenerThatThrowsAnErrorEndsOnlyItsOwnSubscription() throws Exception {
        try (FakeNode node = new FakeNode(() -> new EndlessStream(new AtomicLong()));
                StreamliftClient client = StreamliftClient.connect(node.address())) {
            CompletableFuture<StreamliftException> ended = new CompletableFuture<>();
            client.subscribe("s", 0, new SubscriptionListener() {
                @Override
                public void onEvents(EventBatch batch) {
                    throw new StackOverflowError();
                }

                @Override
                public void onError(StreamliftException error) {
                    ended.complete(error);
                    throw new NoClassDefFoundError();
                }
            });

            assertThat(ended.get()).hasCauseInstanceOf(StackOverflowError.class);
            try (EventCursor other = client.blocking().subscribe("s", 3)) {
                assertThat(other.poll(Duration.ofSeconds(30)).get(0).position()).isEqualTo(3);
            }
        }
    }

    @Test
    void soDoesOneWhoseExceptionCannotBeDescribed() throws Exception {
        class Indescribable extends RuntimeException {
            @Override
            public String getMessage() {
                throw new AssertionError("a message that is built on demand may fail too");
            }
        }
        try (FakeNode node = new FakeNode(() -> new EndlessStream(new AtomicLong()));
                StreamliftClient client = StreamliftClient.connect(node.address())) {
            CompletableFuture<ErrorCode> ended = new CompletableFuture<>();
            client.subscribe("s", 0, new SubscriptionListener() {
                @Override
                public void onEvents(EventBatch batch) {
                    Thread.currentThread().interrupt();
                    throw new Indescribable();
                }

                @Override
                public void onError(StreamliftException error) {
                    ended.complete(error.code());
                    throw new Indescribable();
                }
            });

            assertThat(ended.get(30, TimeUnit.SECONDS)).isEqualTo(ErrorCode.INVALID);
            try (EventCursor other = client.blocking().subscribe("s", 3)) {
                assertThat(other.poll(Duration.ofSeconds(30)).get(0).position()).isEqualTo(3);
            }
            // An interrupted thread would never sleep in its selector again.
            client.batch(() ->
                            assertThat(Thread.currentThread().isInterrupted()).isFalse())
                    .get();
        }
    }

    @Test
    void badRequestsAreAnsweredWithoutANodeAndAClosedClientRefuses() throws Exception {
        StreamliftClient client = StreamliftClient.connect("127.0.0.1:1");
        CompletableFuture<AppendResult> waiting = client.append("s", ONE_EVENT);
        List<Event> huge = List.of(Events.binary("", new byte[Limits.MAX_EVENT_BYTES + 1]));

        assertThat(client.append("a\nb", ONE_EVENT).get())
                .isEqualTo(new AppendResult.Invalid("the stream name must not hold control characters", false));
        assertThat(((AppendResult.Invalid) client.append("s", huge).get()).tooLarge())
                .isTrue();
        assertThat(client.append("s", List.of()).get()).isInstanceOf(AppendResult.Invalid.class);
        assertThatThrownBy(() -> client.blocking().read("s", -5, 1)).isInstanceOf(StreamliftException.class);

        client.close();

        assertThat(waiting.get()).isInstanceOf(AppendResult.Refused.class);
        assertThat(client.append("s", ONE_EVENT).get()).isInstanceOf(AppendResult.Refused.class);
    }

    private static List<Response> echoExpectedPosition(Request request) {
        long expected = ((Request.Append) request).expected();
        return List.of(new Response.Appended(request.id(), expected, expected + 1));
    }

    /** Sends events of 100 bytes, one to a delivery, for as long as it has credit. */
    private static final class EndlessStream implements Function<Request, List<Response>> {
        private static final EventBlock EVENT = EventBlock.of(List.of(Events.binary("", new byte[68])));

        private final AtomicLong highestSent;
        private long next;
        private long creditBytes;

        EndlessStream(AtomicLong highestSent) {
            this.highestSent = highestSent;
        }

        @Override
        public List<Response> apply(Request request) {
            List<Response> responses = new ArrayList<>();
            if (request instanceof Request.Subscribe subscribe) {
                next = subscribe.from();
                creditBytes = subscribe.creditBytes();
                responses.add(new Response.Subscribed(request.id(), next, StreamRecord.NONE));
            } else if (request instanceof Request.Read read) {
                responses.add(new Response.Page(read.id(), read.from(), EVENT));
            } else if (request instanceof Request.Credit credit) {
                creditBytes += credit.bytes();
            }
            while (creditBytes > 0) {
                creditBytes -= EVENT.sizeBytes();
                highestSent.accumulateAndGet(next, Math::max);
                responses.add(new Response.Delivery(request.id(), next++, EVENT));
            }
            return responses;
        }
    }
}
