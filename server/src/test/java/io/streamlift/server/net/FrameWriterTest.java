package io.streamlift.server.net;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.Channel;
import io.streamlift.registry.wire.Channels;
import io.streamlift.server.loop.Loop;
import io.streamlift.server.loop.Sockets;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class FrameWriterTest {
    @Test
    void aChannelThatHasJustClosedTakesAFrameWithoutAnException() throws Exception {
        Loop loop = new Loop("loop");
        try (ServerSocket peer = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            String address = "127.0.0.1:" + peer.getLocalPort();
            CompletableFuture<Channel> written = CompletableFuture.completedFuture(address)
                    .thenComposeAsync(to -> Channels.dial(loop.eventLoop(), Sockets.connection(), to), loop)
                    .thenApplyAsync(
                            channel -> {
                                var _ = channel.close();
                                new FrameWriter(channel, loop).write(new byte[100]);
                                return channel;
                            },
                            loop);

            assertThat(written.get().isOpen()).isFalse();
        } finally {
            loop.close();
        }
    }
}
