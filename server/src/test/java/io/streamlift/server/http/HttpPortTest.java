package io.streamlift.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.Channel;
import io.streamlift.protocol.budget.Budget;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class HttpPortTest {
    private static final int BUDGET = 8;

    @Test
    void acceptsNoMoreWhileTooManyConnectionsAreYetToBeClosed() throws Exception {
        BlockingQueue<Channel> accepted = new LinkedBlockingQueue<>();
        List<Socket> sockets = new ArrayList<>();
        try (HttpPort port = new HttpPort(
                new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
                Optional.empty(),
                1,
                new Budget(BUDGET),
                (pipeline, slot) -> {
                    // As one that has been evicted, and whose thread has not got round to closing it.
                    slot.close();
                    accepted.add(pipeline.channel());
                })) {
            List<Channel> open = new ArrayList<>();
            for (int i = 0; i <= BUDGET; i++) {
                sockets.add(connect(port));
                open.add(accepted.take());
            }

            sockets.add(connect(port));

            assertThat(accepted.poll(300, TimeUnit.MILLISECONDS)).isNull();
            open.getFirst().close().sync();
            assertThat(accepted.take().isOpen()).isTrue();
        } finally {
            for (Socket socket : sockets) {
                socket.close();
            }
        }
    }

    private static Socket connect(HttpPort port) throws IOException {
        return new Socket(port.address().getAddress(), port.address().getPort());
    }
}
