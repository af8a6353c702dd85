package io.streamlift.protocol.net;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.net.ConnectException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class DialerTest {
    private static final Duration PATIENCE = Duration.ofSeconds(20);
    private static final InetAddress REFUSES = address(1);
    private static final InetAddress SILENT = address(2);
    private static final InetAddress ACCEPTS = address(3);

    private final ExecutorService loop = Executors.newSingleThreadExecutor();
    private final BlockingQueue<CompletableFuture<InetAddress>> hanging = new LinkedBlockingQueue<>();
    private volatile CompletableFuture<List<InetAddress>> lookup = new CompletableFuture<>();

    @AfterEach
    void stop() {
        loop.shutdownNow();
    }

    @Test
    void everyAddressOfANameIsTried() {
        lookup.complete(List.of(REFUSES, SILENT, ACCEPTS));
        List<CompletableFuture<InetAddress>> dials =
                Stream.generate(this::dial).limit(30).toList();
        assertThat(dials)
                .allSatisfy(dial -> assertThat(dial).succeedsWithin(PATIENCE).isEqualTo(ACCEPTS));
        assertThat(hanging).isNotEmpty().allSatisfy(this::awaitCancelled);
    }

    @Test
    void aNameThatMovesIsFollowedWhileItsOldAddressIsSilent() throws InterruptedException {
        lookup.complete(List.of(SILENT));
        CompletableFuture<InetAddress> dial = dial();
        CompletableFuture<InetAddress> old = hanging.take();
        lookup = CompletableFuture.completedFuture(List.of(ACCEPTS));
        assertThat(dial).succeedsWithin(PATIENCE).isEqualTo(ACCEPTS);
        awaitCancelled(old);
    }

    @Test
    void theLoopRunsOnDuringALookup() {
        CompletableFuture<InetAddress> dial = dial();
        loop.execute(() -> lookup.complete(List.of(ACCEPTS)));
        assertThat(dial).succeedsWithin(PATIENCE).isEqualTo(ACCEPTS);
    }

    @Test
    void itFailsOnceEveryAddressHas() {
        lookup.complete(List.of(REFUSES));
        assertThatThrownBy(() -> dial().get(20, TimeUnit.SECONDS)).hasCauseInstanceOf(ConnectException.class);
    }

    @Test
    void anUnknownNameFails() {
        lookup.completeExceptionally(new UnknownHostException("node"));
        assertThatThrownBy(() -> dial().get(20, TimeUnit.SECONDS)).hasCauseInstanceOf(UnknownHostException.class);
    }

    @Test
    void givingUpClosesTheSockets() throws InterruptedException {
        lookup.complete(List.of(SILENT));
        CompletableFuture<InetAddress> dial = dial();
        CompletableFuture<InetAddress> socket = hanging.take();
        loop.execute(() -> dial.cancel(false));
        awaitCancelled(socket);
    }

    private void awaitCancelled(CompletableFuture<InetAddress> socket) {
        assertThat(socket.handle((connected, failure) -> socket.isCancelled()))
                .succeedsWithin(PATIENCE)
                .isEqualTo(true);
    }

    private CompletableFuture<InetAddress> dial() {
        return CompletableFuture.supplyAsync(
                        () -> List.of(Dialer.dial("node:7400", loop, this::connect, host -> lookup)), loop)
                .join()
                .get(0);
    }

    private CompletableFuture<InetAddress> connect(InetSocketAddress to) {
        CompletableFuture<InetAddress> socket = new CompletableFuture<>();
        if (to.getAddress().equals(ACCEPTS)) {
            socket.complete(ACCEPTS);
        } else if (to.getAddress().equals(REFUSES)) {
            socket.completeExceptionally(new ConnectException("refused"));
        } else {
            hanging.add(socket);
        }
        return socket;
    }

    private static InetAddress address(int last) {
        return Addresses.resolve("127.0.0." + last + ":1").getAddress();
    }
}
