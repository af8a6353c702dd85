package io.streamlift.client.nio;

import io.streamlift.client.core.Transport;
import io.streamlift.protocol.Limits;
import io.streamlift.protocol.client.ClientCodec;
import io.streamlift.protocol.client.Request;
import io.streamlift.protocol.wire.Hello;
import io.streamlift.protocol.wire.WireWriter;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.nio.ByteBuffer;
import java.nio.channels.Selector;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;

/** The real {@link Transport}, and what the sockets of one loop share. */
final class Sockets implements Transport {
    static final int BUFFER_BYTES = 256 << 10;

    /** Looking up a name can block for seconds, which must not stall the connections that work. */
    private static final Executor RESOLVER = Executors.newCachedThreadPool(task -> {
        Thread thread = new Thread(task, "streamlift-resolver");
        thread.setDaemon(true);
        return thread;
    });

    final Selector selector;
    final Executor loop;
    final long maxBacklogBytes;
    final TlsLayer.@Nullable Shared tls;
    final ByteBuffer input = ByteBuffer.allocateDirect(BUFFER_BYTES);

    private final String token;
    private final long originNanos = System.nanoTime();
    private long keptAliveMillis;
    private WireWriter output = new WireWriter(BUFFER_BYTES);

    Sockets(Selector selector, Executor loop, long maxBacklogBytes, @Nullable SSLContext tls, String token) {
        this.tls = tls == null ? null : new TlsLayer.Shared(tls);
        this.token = token;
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
        Socket socket = new Socket(this, hello.withToken(token), inbound);
        RESOLVER.execute(() -> {
            try {
                InetSocketAddress unresolved = Addresses.parse(address);
                InetAddress host = InetAddress.getByName(unresolved.getHostString());
                loop.execute(() -> socket.connect(new InetSocketAddress(host, unresolved.getPort())));
            } catch (UnknownHostException | IllegalArgumentException e) {
                socket.breakSoon(e);
            }
        });
        return socket;
    }

    void keepAliveIfDue() {
        long now = nowMillis();
        if (now - keptAliveMillis >= Limits.KEEP_ALIVE_MILLIS) {
            keptAliveMillis = now;
            selector.keys().forEach(key -> ((Socket) key.attachment()).keepAlive());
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
