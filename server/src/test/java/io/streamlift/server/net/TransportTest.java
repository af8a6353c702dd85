package io.streamlift.server.net;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.channel.epoll.Epoll;
import io.streamlift.authority.Authority;
import io.streamlift.authority.Holder;
import io.streamlift.gateway.access.Authenticator;
import io.streamlift.node.host.ClientLink;
import io.streamlift.protocol.Limits;
import io.streamlift.protocol.budget.Budget;
import io.streamlift.protocol.budget.HeapPlan;
import io.streamlift.protocol.client.ClientCodec;
import io.streamlift.protocol.client.ErrorCode;
import io.streamlift.protocol.client.Request;
import io.streamlift.protocol.client.Response;
import io.streamlift.protocol.cluster.NodeInfo;
import io.streamlift.protocol.stream.Event;
import io.streamlift.protocol.stream.EventBlock;
import io.streamlift.protocol.tls.Role;
import io.streamlift.protocol.tls.Tls;
import io.streamlift.protocol.wire.ByteView;
import io.streamlift.protocol.wire.Frames;
import io.streamlift.protocol.wire.Hello;
import io.streamlift.server.loop.Loop;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.FutureTask;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;
import javax.net.SocketFactory;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@ParameterizedClass(name = "with TLS: {0}")
@ValueSource(booleans = {false, true})
@Timeout(60)
class TransportTest {
    private static final UUID CLUSTER = UUID.randomUUID();

    private final Loop acceptor = new Loop("acceptor");
    private final List<Loop> loops = List.of(new Loop("loop-0"), new Loop("loop-1"));
    private final Loop senderLoop = new Loop("sender");
    private final Recorder sender = new Recorder(1);
    private final Recorder receiver = new Recorder(2);
    private final HeapPlan heap = new HeapPlan(256 << 20);
    private final @Nullable Tls tls;
    private final NativePort port;
    private final PeerLinks links;
    private final HistoryLinks history;

    TransportTest(boolean secured, @TempDir Path certs) {
        tls = secured
                ? Tls.load(Authority.create(certs).issue(new Holder(Role.NODE, "node", List.of()), Duration.ofDays(2)))
                : null;
        Authenticator gate = new Authenticator(tls, _ -> new CompletableFuture<>());
        port = new NativePort(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), gate, acceptor, loops, heap);
        links = new PeerLinks(senderLoop, 1, CompletableFuture.completedFuture(sender), gate.peerTls(), 64 << 20);
        history = new HistoryLinks(senderLoop, CompletableFuture.completedFuture(sender), gate.peerTls(), 64 << 20);
    }

    @AfterEach
    void closeLoops() {
        List.of(acceptor, loops.get(0), loops.get(1), senderLoop).forEach(Loop::close);
    }

    @Test
    void framesOfAnySizeArriveInOrderOnTheLoopOfTheSameNumber() throws Exception {
        port.serve(receiver);
        List<byte[]> frames = IntStream.of(0, 1, 70_000, 5, Limits.MAX_FRAME_BYTES, 400_000)
                .mapToObj(TransportTest::noise)
                .toList();
        senderLoop.execute(() -> frames.forEach(frame -> links.send(peer(2), ByteView.of(frame))));
        for (byte[] frame : frames) {
            assertThat(Arrays.equals(receiver.frames.take(), frame)).isTrue();
        }
        assertThat(receiver.lastThread).startsWith("loop-1");
    }

    @Test
    void anIdleLinkIsClosedWithNoAlarmAndOpenedAgainWhenNeeded() throws Exception {
        port.serve(receiver);
        for (int size = 10; size < 13; size++) {
            byte[] frame = noise(size);
            senderLoop.execute(() -> links.send(peer(2), ByteView.of(frame)));
            assertThat(receiver.frames.take()).hasSize(size);
            assertThat(channelsAfter(() -> links.closeIdle(0))).as("just used").isOne();
            assertThat(channelsAfter(() -> links.closeIdle(1)))
                    .as("among the few that are kept")
                    .isOne();
            senderLoop.execute(() -> links.closeIdle(0));
            while (channelsAfter(() -> {}) > 0) {
                Thread.sleep(10);
            }
        }

        senderLoop.execute(() -> links.send(peer(2), ByteView.of(noise(20))));
        assertThat(receiver.frames.take()).hasSize(20);
        assertThat(sender.broken).isEmpty();
        assertThat(receiver.broken).isEmpty();
    }

    /** The connections that the receiver holds once the sender has run that. */
    private long channelsAfter(Runnable task) {
        CompletableFuture.runAsync(task, senderLoop).join();
        return port.connections();
    }

    @Test
    void historyIsReadOffTheShardsLoopsAndItsEndSaysNothingOfThePeer() throws Exception {
        Loop reader = new Loop("history");
        port.readHistoryOn(reader);
        port.serve(receiver);
        history.send(peer(7), 10, _ -> ByteView.of(noise(10)));
        for (int size : new int[] {300_000, 20}) {
            history.send(peer(2), size, _ -> ByteView.of(noise(size)));
        }

        assertThat(receiver.frames.take()).hasSize(300_000);
        assertThat(receiver.frames.take()).hasSize(20);
        assertThat(receiver.lastThread).startsWith("history");
        while (history.backlogBytes(2) + history.backlogBytes(7) > 0) {
            Thread.sleep(10);
        }

        reader.close();
        senderLoop.execute(() -> links.send(peer(8), ByteView.of(noise(10))));
        assertThat(sender.broken.take()).isEqualTo(8);
        assertThat(sender.broken).isEmpty();
        assertThat(receiver.broken).isEmpty();
    }

    @Test
    void compressedHistoryIsExpandedNoFasterThanTheLoopsTakeIt() throws Exception {
        Loop reader = new Loop("history");
        port.readHistoryOn(reader);
        port.serve(receiver);
        receiver.expandedBytes = 1 << 20;
        CountDownLatch release = new CountDownLatch(1);
        loops.get(1).execute(() -> awaitQuietly(release));
        try {
            IntStream.range(10, 110).forEach(size -> history.send(peer(2), size, _ -> ByteView.of(noise(size))));
            assertThat(receiver.frames.take()).hasSize(10);
            Thread.sleep(500);
            assertThat(receiver.frames)
                    .as("megabytes more, while a loop is busy")
                    .hasSizeLessThan(5);

            release.countDown();
            for (int size = 11; size < 110; size++) {
                assertThat(receiver.frames.take()).hasSize(size);
            }
        } finally {
            release.countDown();
            reader.close();
        }
    }

    @Test
    void historyThatWaitsToBeExpandedGoesWithItsBrokenLink() {
        EmbeddedChannel channel = new EmbeddedChannel();
        Queue<Runnable> busyLoop = new ArrayDeque<>();
        Intake intake = new Intake(busyLoop::add, List.of(busyLoop::add), () -> 0, 1 << 20, 1 << 20);
        receiver.expandedBytes = 1 << 20;
        PeerConnection connection = new PeerConnection(channel, receiver, 1, intake, null);
        channel.pipeline().addLast(connection);
        IntStream.range(10, 20).forEach(size -> connection.onFrame(ByteView.of(noise(size))));
        connection.afterRead();

        channel.finishAndReleaseAll();
        while (!busyLoop.isEmpty()) {
            busyLoop.remove().run();
        }

        assertThat(receiver.broken).containsExactly(1);
        assertThat(receiver.frames).hasSize(1);
    }

    @Test
    void smallFramesThatOverfillAPeersSocketArriveWholeAndInOrder() throws Exception {
        port.serve(receiver);
        senderLoop.execute(() -> links.send(peer(2), ByteView.of(noise(1))));
        assertThat(receiver.frames.take()).hasSize(1);
        CountDownLatch release = new CountDownLatch(1);
        loops.get(1).execute(() -> awaitQuietly(release));
        List<byte[]> frames =
                IntStream.range(8_000, 10_000).mapToObj(TransportTest::noise).toList();
        CompletableFuture.runAsync(() -> frames.forEach(frame -> links.send(peer(2), ByteView.of(frame))), senderLoop)
                .join();
        release.countDown();
        for (byte[] frame : frames) {
            assertThat(Arrays.equals(receiver.frames.take(), frame)).isTrue();
        }
    }

    @Test
    void framesArriveAsTheyWereLentThoughTheirArrayIsUsedAgain() throws Exception {
        port.serve(receiver);
        List<Integer> sizes = List.of(20, 3_000, 20_000, 300_000);
        // First they wait for the connection, and then it is open.
        for (int round = 0; round < 2; round++) {
            senderLoop.execute(() -> sizes.forEach(size -> {
                byte[] lent = Arrays.copyOf(noise(size), size + 1);
                links.send(peer(2), new ByteView(lent, size));
                Arrays.fill(lent, (byte) 0);
            }));
            for (int size : sizes) {
                assertThat(Arrays.equals(receiver.frames.take(), noise(size))).isTrue();
            }
        }
    }

    /** Deliveries wait for spare time, and other answers do not. The client often stalls, so its socket takes frames in part. */
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void eachLoopsDeliveriesAndAnswersArriveWholeAndInOrder(long seed) throws Exception {
        port.serve(receiver);
        int each = 3_000;
        try (Socket client = greet()) {
            ClientLink link = receiver.clients.take();
            for (int index = 0; index < loops.size(); index++) {
                sendAtRandom(loops.get(index), link, index + 1, 0, each, new SplittableRandom(2 * seed + index));
            }
            SplittableRandom stalls = new SplittableRandom(seed);
            long[] next = new long[loops.size()];
            for (int i = 0; i < loops.size() * each; i++) {
                Thread.sleep(stalls.nextInt(500) == 0 ? 30 : 0);
                byte[] frame = readFrame(client);
                switch (ClientCodec.decodeResponses(frame).getFirst()) {
                    case Response.Delivery(long id, long position, EventBlock events) -> {
                        assertThat(position).isEqualTo(next[(int) id - 1]++);
                        byte[] data = events.toEvents(0).getFirst().event().data();
                        assertThat(Arrays.equals(data, noise(data.length))).isTrue();
                    }
                    case Response.Appended(long id, long position, long _) ->
                        assertThat(position).isEqualTo(next[(int) id - 1]++);
                    case Response other -> throw new AssertionError(other);
                }
            }
        }
    }

    private static void sendAtRandom(
            Loop loop, ClientLink link, long id, long position, long end, SplittableRandom random) {
        Runnable send = () -> {
            byte[] data = noise(random.nextInt(20) == 0 ? random.nextInt(40_000) : random.nextInt(4_000));
            EventBlock events =
                    EventBlock.of(List.of(new Event(new UUID(id, position), "e", new byte[0], data, false)));
            boolean delivers = position == end - 1 || random.nextInt(8) > 0;
            link.send(List.of(
                    delivers
                            ? new Response.Delivery(id, position, events)
                            : new Response.Appended(id, position, position + 1)));
            if (position + 1 < end) {
                sendAtRandom(loop, link, id, position + 1, end, random);
            }
        };
        if (random.nextInt(30) == 0) {
            loop.schedule(1, send);
        } else {
            loop.execute(send);
        }
    }

    @Test
    void smallAnswersFromTwoLoopsThatOverfillAClientsSocketArriveWholeAndInOrder() throws Exception {
        port.serve(receiver);
        try (Socket client = greet()) {
            ClientLink link = receiver.clients.take();
            String text = "x".repeat(9_001);
            int each = 1_000;
            // The connection's own loop is first, so that it is the one to fill the socket.
            for (int loop : List.of(1, 0)) {
                Runnable answer = () -> IntStream.range(loop * each, (loop + 1) * each)
                        .forEach(id -> link.send(List.of(new Response.Failure(id, ErrorCode.REFUSED, text))));
                CompletableFuture.runAsync(answer, loops.get(loop)).join();
            }
            for (int i = 0; i < 2 * each; i++) {
                assertThat(ClientCodec.decodeResponses(readFrame(client)))
                        .containsExactly(new Response.Failure((i + each) % (2 * each), ErrorCode.REFUSED, text));
            }
        }
    }

    @Test
    void aFrameNeverReachesAnotherNodeAtTheSameAddress() throws Exception {
        port.serve(receiver);
        senderLoop.execute(() -> links.send(peer(7), ByteView.of(noise(10))));
        assertThat(sender.broken.take()).isEqualTo(7);
        senderLoop.execute(() -> links.send(peer(2), ByteView.of(noise(20))));
        assertThat(receiver.frames.take()).hasSize(20);
    }

    @Test
    void aLinkThatWasRefusedWorksOnceThePeerServesAndReportsItsEnd() throws Exception {
        senderLoop.execute(() -> links.send(peer(2), ByteView.of(noise(10))));
        assertThat(sender.broken.take()).isEqualTo(2);
        port.serve(receiver);
        senderLoop.execute(() -> links.send(peer(2), ByteView.of(noise(20))));
        assertThat(receiver.frames.take()).hasSize(20);
        loops.get(1).close();
        assertThat(sender.broken.take()).isEqualTo(2);
    }

    @Test
    void aLoopThatIsBehindStopsTheReadingOfOthersAndTheBacklogStaysBounded() throws Exception {
        port.serve(receiver);
        CountDownLatch release = new CountDownLatch(1);
        loops.get(0).execute(() -> awaitQuietly(release));
        byte[] frame = noise(1 << 20);
        for (int sent = 0; sender.broken.isEmpty(); sent++) {
            assertThat(sent).as("MiB sent without the link breaking").isLessThan(200);
            CompletableFuture.runAsync(() -> links.send(peer(2), ByteView.of(frame)), senderLoop)
                    .join();
        }
        assertThat(receiver.frames.size()).isLessThan(16);
        release.countDown();
    }

    @Test
    void aClientThatTakesNoAnswersBecomesUnwritableAndIsAtLastDisconnected() throws Exception {
        port.serve(receiver);
        try (Socket client = greet()) {
            ClientLink link = receiver.clients.take();
            List<Response> answer = List.of(new Response.Failure(1, ErrorCode.REFUSED, "x".repeat(1 << 20)));
            int sent = 0;
            for (; link.isWritable(); sent++) {
                link.send(answer);
            }
            for (; sent < 200; sent++) {
                link.send(answer);
            }
            receiver.sessionClosed.await();
            assertThat(client.getInputStream().readAllBytes().length).isLessThan(64 << 20);
        }
        while (port.clientBytesHeld() != 0) {
            Thread.sleep(10);
        }
    }

    @Test
    void pagesThatFindNoRoomAreRefusedAndTheirClientStays() throws Exception {
        Budget sets = heap.tailsInSets();
        for (int set = 0; set < 120; set++) {
            sets.open(() -> {}).pin(1 << 20);
        }

        List<Response> answers = answersToABurstOfPages(60);

        assertThat(answers.subList(60, answers.size())).as("the small ones").allMatch(Response.Page.class::isInstance);
        assertThat(answers.subList(0, 60))
                .anyMatch(Response.Page.class::isInstance)
                .filteredOn(Response.Failure.class::isInstance)
                .extracting("code")
                .containsOnly(ErrorCode.REFUSED);
    }

    @Test
    void noneIsRefusedWhileThereIsRoom() throws Exception {
        assertThat(answersToABurstOfPages(40)).allMatch(Response.Page.class::isInstance);
    }

    /** That many large pages, and then a thousand small ones. */
    private List<Response> answersToABurstOfPages(int pages) throws Exception {
        port.serve(receiver);
        EventBlock events = EventBlock.of(List.of(new Event(CLUSTER, "", new byte[0], new byte[500_000], false)));
        EventBlock small = EventBlock.of(List.of(new Event(CLUSTER, "", new byte[0], new byte[1_000], false)));
        int all = pages + 1_000;
        List<Response> answers = new ArrayList<>();
        try (Socket client = greet()) {
            receiver.clients
                    .take()
                    .send(IntStream.range(0, all)
                            .<Response>mapToObj(id -> new Response.Page(id + 1, 0, id < pages ? events : small))
                            .toList());
            while (answers.size() < all) {
                answers.addAll(ClientCodec.decodeResponses(readFrame(client)));
            }
        }
        return answers;
    }

    @Test
    void aClientHearsFromTheNodeWhileItsFrameArrivesSlowly() throws Exception {
        port.serve(receiver);
        byte[] frame = Frames.wrap(new byte[1 << 20]);
        try (Socket client = greet()) {
            FutureTask<byte[]> heard = new FutureTask<>(() -> readFrame(client));
            Thread.ofPlatform().start(heard);
            for (int part = 0; part < 500 && !heard.isDone(); part++) {
                client.getOutputStream().write(frame, part * 1_000, 1_000);
                Thread.sleep(20);
            }

            assertThat(heard).isDone();
            assertThat(ClientCodec.decodeResponses(heard.get())).singleElement().isInstanceOf(Response.Clock.class);
        }
    }

    @Test
    void aFrameThatIsStillArrivingOutlastsNewerOnesThatHaveStalled() throws Exception {
        port.serve(receiver);
        byte[] frame = Frames.wrap(new byte[Limits.MAX_FRAME_BYTES]);
        int start = (5 << 20) + Frames.HEADER_BYTES + 1; // Its last byte makes the node allocate the whole frame.
        long charge = Limits.MAX_FRAME_BYTES - (4 << 10);
        try (Socket steady = greet();
                Socket first = greet();
                Socket second = greet();
                Socket third = greet();
                Socket newcomer = greet()) {
            steady.getOutputStream().write(frame, 0, 100);
            // Not a sample: the count is read without its lock, and dips while a share is moved to the back of the
            // queue.
            long early = (320 << 10) - (4 << 10);
            awaitHeld(bytes -> bytes == early);
            for (Socket stalled : List.of(first, second, third)) {
                stalled.getOutputStream().write(frame, 0, start);
            }
            awaitHeld(bytes -> bytes == early + 3 * charge);
            steady.getOutputStream().write(frame, 100, start - 100);
            awaitHeld(bytes -> bytes == 4 * charge);

            newcomer.getOutputStream().write(frame, 0, 100);
            receiver.sessionClosed.await();

            steady.getOutputStream().write(frame, start, frame.length - start);
            List<Response> answers;
            do {
                answers = ClientCodec.decodeResponses(readFrame(steady));
                assertThat(answers).isNotEmpty();
            } while (answers.getFirst() instanceof Response.Clock);
        }
    }

    @Test
    void onlyAFewRequestsForTheViewAreServedAtATime() throws Exception {
        port.serve(receiver);
        try (Socket client = greet()) {
            client.getOutputStream()
                    .write(Frames.wrap(ClientCodec.encodeRequests(IntStream.rangeClosed(1, 1_000)
                            .<Request>mapToObj(Request.FetchView::new)
                            .toList())));

            assertThat(receiver.batches.take()).hasSize(16);
            assertThat(ClientCodec.decodeResponses(readFrame(client))).hasSize(984);
        }
    }

    @Test
    void aCorruptFrameIsExplainedAndEndsTheSession() throws Exception {
        port.serve(receiver);
        try (Socket client = greet()) {
            byte[] frame = Frames.wrap(ClientCodec.encodeRequests(List.of(new Request.Ping(1))));
            frame[frame.length - 1] ^= 1;
            client.getOutputStream().write(frame);
            assertThat(ClientCodec.decodeResponses(readFrame(client)).toString())
                    .contains("checksum");
            assertThat(client.getInputStream().read()).isEqualTo(-1);
            receiver.sessionClosed.await();
        }
    }

    @Test
    void aClientIsNotAcceptedUntilItsLoopHasRoom() throws Exception {
        port.serve(receiver);
        CountDownLatch release = new CountDownLatch(1);
        try (Socket busy = greet();
                Socket _ = greet()) {
            fillIntake(busy, release);
            // Clients take the loops in turn, so the third shares the first's.
            try (Socket late = sayHello()) {
                late.setSoTimeout(500);
                assertThatThrownBy(() -> readFrame(late)).isInstanceOf(SocketTimeoutException.class);
                release.countDown();
                late.setSoTimeout(0);
                assertThat(Hello.Reply.decode(readFrame(late)).accepted()).isTrue();
            }
        } finally {
            release.countDown();
        }
    }

    @Test
    void aFrameIsNotDecodedUntilItsLoopHasRoom() throws Exception {
        port.serve(receiver);
        CountDownLatch release = new CountDownLatch(1);
        // Clients take the loops in turn, so the third shares the first's.
        try (Socket busy = greet();
                Socket _ = greet();
                Socket other = greet()) {
            CompletableFuture.runAsync(() -> {}, loops.get(1)).join();
            fillIntake(busy, release);

            other.getOutputStream().write(pings(100));
            awaitHeld(bytes -> bytes > 0 || !receiver.batches.isEmpty());
            assertThat(receiver.batches).isEmpty();

            release.countDown();
            assertThat(receiver.batches.take()).hasSize(100);
            awaitHeld(bytes -> bytes == 0);
        } finally {
            release.countDown();
        }
    }

    @Test
    void aNodeThatIsBehindDoesNotServeAClientThatHasLeft() throws Exception {
        assumeTrue(Epoll.isAvailable());
        port.serve(receiver);
        CountDownLatch release = new CountDownLatch(1);
        try {
            try (Socket client = greet()) {
                fillIntake(client, release);
                client.getOutputStream().write(pings(1));
            }
            receiver.sessionClosed.await();
            assertThat(receiver.batches).isEmpty();
        } finally {
            release.countDown();
        }
    }

    /** The first client is read by loop 1, whose intake cannot empty while loop 0 stands still. */
    private void fillIntake(Socket firstClient, CountDownLatch release) throws Exception {
        loops.get(0).execute(() -> awaitQuietly(release));
        firstClient.getOutputStream().write(pings(5_000));
        assertThat(receiver.batches.take()).hasSize(5_000);
        CompletableFuture.runAsync(() -> {}, loops.get(1)).join();
    }

    private void awaitHeld(LongPredicate wanted) throws InterruptedException {
        while (!wanted.test(port.clientBytesHeld())) {
            Thread.sleep(10);
        }
    }

    private static byte[] pings(int count) {
        return Frames.wrap(ClientCodec.encodeRequests(IntStream.rangeClosed(1, count)
                .<Request>mapToObj(Request.Ping::new)
                .toList()));
    }

    private Socket greet() throws IOException {
        Socket client = sayHello();
        assertThat(Hello.Reply.decode(readFrame(client)).accepted()).isTrue();
        return client;
    }

    private Socket sayHello() throws IOException {
        SocketFactory sockets = tls == null
                ? SocketFactory.getDefault()
                : tls.context(Role.NODE).getSocketFactory();
        Socket client =
                sockets.createSocket(port.address().getAddress(), port.address().getPort());
        client.getOutputStream().write(Frames.wrap(Hello.client(CLUSTER, 2).encode()));
        return client;
    }

    private NodeInfo peer(int id) {
        return new NodeInfo(id, "peer", "zone", "localhost:" + port.address().getPort(), "", NodeInfo.State.UP);
    }

    private static byte[] readFrame(Socket socket) throws IOException {
        DataInputStream in = new DataInputStream(socket.getInputStream());
        return in.readNBytes((int) (in.readLong() >>> Integer.SIZE));
    }

    private static byte[] noise(int length) {
        byte[] bytes = new byte[length];
        new SplittableRandom(length).nextBytes(bytes);
        return bytes;
    }

    private static void awaitQuietly(CountDownLatch latch) {
        try {
            var _ = latch.await(30, TimeUnit.SECONDS);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    private static final class Recorder implements Endpoint {
        final BlockingQueue<byte[]> frames = new LinkedBlockingQueue<>();
        final BlockingQueue<Integer> broken = new LinkedBlockingQueue<>();
        final BlockingQueue<ClientLink> clients = new LinkedBlockingQueue<>();
        final BlockingQueue<List<Request>> batches = new LinkedBlockingQueue<>();
        final CountDownLatch sessionClosed = new CountDownLatch(1);
        volatile String lastThread = "";
        volatile long expandedBytes;
        private final int id;

        Recorder(int id) {
            this.id = id;
        }

        @Override
        public int id() {
            return id;
        }

        @Override
        public UUID cluster() {
            return CLUSTER;
        }

        @Override
        public long receive(ByteView peerFrame) {
            lastThread = Thread.currentThread().getName();
            frames.add(peerFrame.copy());
            return expandedBytes;
        }

        @Override
        public void linkBroke(int peer) {
            broken.add(peer);
        }

        @Override
        public Session connect(ClientLink link) {
            clients.add(link);
            return new Session((batch, _) -> batches.add(batch), sessionClosed::countDown);
        }
    }
}
