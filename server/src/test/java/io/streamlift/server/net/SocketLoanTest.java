package io.streamlift.server.net;

import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.authority.Authority;
import io.streamlift.authority.Holder;
import io.streamlift.gateway.access.Authenticator;
import io.streamlift.node.host.ClientLink;
import io.streamlift.protocol.budget.HeapPlan;
import io.streamlift.protocol.cluster.NodeInfo;
import io.streamlift.protocol.tls.Role;
import io.streamlift.protocol.tls.Tls;
import io.streamlift.protocol.wire.ByteView;
import io.streamlift.protocol.wire.Bytes;
import io.streamlift.server.loop.Loop;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/** Two nodes send each other numbered frames. Each is called through a proxy of its own. */
@ParameterizedClass(name = "with TLS: {0}")
@ValueSource(booleans = {false, true})
@Timeout(60)
class SocketLoanTest {
    private static final UUID CLUSTER = UUID.randomUUID();
    private static final int FRAME_BYTES = 1_000;

    private final List<Side> sides = new ArrayList<>();
    private final @Nullable Tls tls;
    private final Side lender;
    private final Side borrower;

    SocketLoanTest(boolean secured, @TempDir Path certs) throws IOException {
        tls = secured
                ? Tls.load(Authority.create(certs).issue(new Holder(Role.NODE, "node", List.of()), Duration.ofDays(2)))
                : null;
        lender = new Side(1);
        borrower = new Side(2);
    }

    @AfterEach
    void stop() throws IOException {
        for (Side side : sides) {
            side.proxy.close();
            side.loop.close();
        }
    }

    @Test
    void busyPeersComeToShareOneSocket() throws Exception {
        exchangeUntilShared();
        assertAllArriveInOrder();
        assertThat(lender.proxy.returnedBytes).hasValueLessThan(10L * FRAME_BYTES);
    }

    @Test
    void framesOnTheBorrowedSocketWaitForThoseThatAreLateOnTheOwn() throws Exception {
        exchange(5);
        assertAllArriveInOrder();

        // The question gets through, and its answer is held back until frames are stuck behind it.
        borrower.proxy.isStalled = true;
        exchange(300);
        lender.proxy.isStalled = true;
        exchange(20);
        borrower.proxy.isStalled = false;
        exchange(100);
        lender.proxy.isStalled = false;

        exchangeUntilShared();
        assertAllArriveInOrder();
    }

    @Test
    void aLenderThatCannotBeCalledHearsNothingMore() throws Exception {
        exchangeUntilShared();
        lender.proxy.isStalled = true;
        exchange(400);
        int sentByThen = borrower.sent;
        exchange(300);
        assertThat(lender.received).hasSizeLessThan(sentByThen);

        lender.proxy.isStalled = false;
        assertAllArriveInOrder();
    }

    @Test
    void redialingFreesALenderThatWaitsForAMark() throws Exception {
        exchangeUntilShared();
        lender.proxy.isStalled = true;
        exchange(400);

        borrower.loop.execute(() -> borrower.links.redial(lender.id));
        while (borrower.breaks.get() == 0) {
            Thread.sleep(5);
        }
        lender.proxy.isStalled = false;

        exchangeUntilShared();
        awaitArrival(borrower, lender);
        awaitArrival(lender, borrower);
        assertThat(lender.breaks).hasPositiveValue();
    }

    @Test
    void aSecondProcessWithTheLendersIdIsNotGivenTheFrames() throws Exception {
        Side original = new Side(1);
        for (int round = 0; round < 1_000; round++) {
            original.send(borrower);
            borrower.send(lender);
            Thread.sleep(1);
        }
        awaitArrival(borrower, lender);
        assertThat(original.received).isEmpty();
    }

    @Test
    void aLentSocketThatHasFallenIdleIsClosedWithNoAlarm() throws Exception {
        exchangeUntilShared();
        Thread.sleep(Duration.ofNanos(SocketLoan.QUIET_NANOS).plusMillis(500));
        lender.loop.execute(() -> {
            lender.links.closeIdle(0);
            lender.links.closeIdle(0);
        });
        while (borrower.port.connections() > 0) {
            Thread.sleep(10);
        }

        exchangeUntilShared();
        assertAllArriveInOrder();
    }

    @Test
    void whateverStallsOrBreaksNoFrameIsLostUnannouncedAndTheLinksRecover() throws Exception {
        SplittableRandom random = new SplittableRandom(1);
        for (int round = 0; round < 16; round++) {
            exchangeUntilShared();
            awaitArrival(borrower, lender);
            awaitArrival(lender, borrower);
            sides.forEach(Side::startCounting);

            StallingProxy proxy = (random.nextBoolean() ? lender : borrower).proxy;
            boolean cuts = random.nextBoolean();
            proxy.isStalled = true;
            exchange(random.nextInt(400));
            if (cuts) {
                proxy.cut();
            }
            proxy.isStalled = false;
            exchangeUntilShared();

            if (cuts) {
                assertThat(lender.breaks).hasPositiveValue();
                assertThat(borrower.breaks).hasPositiveValue();
            } else {
                assertAllArriveInOrder();
            }
        }
    }

    private void exchange(int rounds) throws InterruptedException {
        for (int round = 0; round < rounds; round++) {
            lender.send(borrower);
            borrower.send(lender);
            Thread.sleep(1);
        }
    }

    /** Until what the borrower sends now goes back through the lender's call. */
    private void exchangeUntilShared() throws InterruptedException {
        long returned;
        do {
            returned = borrower.proxy.returnedBytes.get();
            exchange(50);
        } while (Math.abs(borrower.proxy.returnedBytes.get() - returned - 50 * FRAME_BYTES) > 10 * FRAME_BYTES);
    }

    private void assertAllArriveInOrder() throws InterruptedException {
        assertArriveInOrder(borrower, lender);
        assertArriveInOrder(lender, borrower);
    }

    private static void assertArriveInOrder(Side from, Side to) throws InterruptedException {
        awaitArrival(from, to);
        assertThat(List.copyOf(to.received))
                .isEqualTo(IntStream.range(from.countedFrom, from.sent).boxed().toList());
        assertThat(to.breaks).hasValue(0);
    }

    private static void awaitArrival(Side from, Side to) throws InterruptedException {
        while (!to.received.contains(from.sent - 1)) {
            Thread.sleep(5);
        }
    }

    private final class Side implements Endpoint {
        final Loop loop = new Loop("loop");
        final Queue<Integer> received = new ConcurrentLinkedQueue<>();
        final AtomicInteger breaks = new AtomicInteger();
        final NativePort port;
        final StallingProxy proxy;
        final PeerLinks links;
        int sent;
        int countedFrom;
        private final int id;

        Side(int id) throws IOException {
            this.id = id;
            Authenticator gate = new Authenticator(tls, _ -> new CompletableFuture<>());
            var address = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
            port = new NativePort(address, gate, loop, List.of(loop), new HeapPlan(256 << 20));
            links = new PeerLinks(loop, 0, CompletableFuture.completedFuture(this), gate.peerTls(), 64 << 20);
            port.shareSockets(loop, links);
            port.serve(this);
            proxy = new StallingProxy(port.address().getPort());
            sides.add(this);
        }

        void send(Side to) {
            byte[] frame = new byte[FRAME_BYTES];
            Bytes.putInt(frame, 0, sent++);
            var peer = new NodeInfo(to.id, "peer", "zone", "localhost:" + to.proxy.port(), "", NodeInfo.State.UP);
            loop.execute(() -> links.send(peer, ByteView.of(frame)));
        }

        void startCounting() {
            received.clear();
            breaks.set(0);
            countedFrom = sent;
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
            received.add(Bytes.getInt(peerFrame.array(), 0));
            return 0;
        }

        @Override
        public void linkBroke(int peer) {
            breaks.incrementAndGet();
        }

        @Override
        public Session connect(ClientLink link) {
            throw new AssertionError("no client calls");
        }
    }
}
