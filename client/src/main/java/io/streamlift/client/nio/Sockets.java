package io.streamlift.client.nio;

import io.streamlift.client.core.Transport;
import io.streamlift.protocol.Limits;
import io.streamlift.protocol.client.ClientCodec;
import io.streamlift.protocol.client.Request;
import io.streamlift.protocol.net.Addresses;
import io.streamlift.protocol.wire.Hello;
import io.streamlift.protocol.wire.WireWriter;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.nio.channels.SocketChannel;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;

/** The real {@link Transport}, and what the sockets of one loop share. */
final class Sockets implements Transport {
    static final int BUFFER_BYTES = 256 << 10;

    final Selector selector;
    final Executor loop;
    final long maxBacklogBytes;
    final TlsLayer.@Nullable Shared tls;
    final ByteBuffer input = ByteBuffer.allocateDirect(BUFFER_BYTES);

    private final String token;
    private final Map<String, String> localAddresses;
    private final long originNanos = System.nanoTime();
    private long keptAliveMillis;
    private WireWriter output = new WireWriter(BUFFER_BYTES);

    Sockets(
            Selector selector,
            Executor loop,
            long maxBacklogBytes,
            @Nullable SSLContext tls,
            String token,
            Map<String, String> localAddresses) {
        this.tls = tls == null ? null : new TlsLayer.Shared(tls);
        this.token = token;
        this.localAddresses = localAddresses;
        Addresses.shortenJvmCache();
        this.selector = selector;
        this.loop = loop;
        this.maxBacklogBytes = maxBacklogBytes;
    }

    @Override
    public long nowMillis() {
        return (System.nanoTime() - originNanos) / 1_000_000;
    }

    @Override
    public Channel open(String address, Hello hello, Inbound inbound) {
        // Only a client inside a node has local addresses.
        Hello greeting = (localAddresses.isEmpty() ? hello : hello.asOwnClient()).withToken(token);
        Socket socket = new Socket(this, greeting, inbound);
        socket.dial(localAddresses.getOrDefault(address, address));
        return socket;
    }

    static void close(SocketChannel channel) {
        try {
            channel.close();
        } catch (IOException e) {
            System.getLogger(Sockets.class.getName()).log(System.Logger.Level.DEBUG, "a socket did not close", e);
        }
    }

    void keepAliveIfDue() {
        long now = nowMillis();
        if (now - keptAliveMillis >= Limits.KEEP_ALIVE_MILLIS) {
            keptAliveMillis = now;
            for (SelectionKey key : selector.keys()) {
                if (key.attachment() instanceof Socket socket) {
                    socket.keepAlive();
                }
            }
        }
    }

    /** The requests as frames, valid until the next call. */
    ByteBuffer encode(List<Request> requests) {
        if (output.array().length > 16 * BUFFER_BYTES) {
            output = new WireWriter(BUFFER_BYTES);
        }
        output.clear();
        ClientCodec.writeRequestFrames(requests, output);
        return ByteBuffer.wrap(output.array(), 0, output.size());
    }
}
