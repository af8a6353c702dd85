package io.streamlift.client.nio;

import static java.util.Objects.requireNonNull;

import io.streamlift.client.core.Transport;
import io.streamlift.protocol.Limits;
import io.streamlift.protocol.client.ClientCodec;
import io.streamlift.protocol.client.Request;
import io.streamlift.protocol.net.Dialer;
import io.streamlift.protocol.wire.FrameReader;
import io.streamlift.protocol.wire.Frames;
import io.streamlift.protocol.wire.Hello;
import io.streamlift.protocol.wire.MalformedException;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.SelectionKey;
import java.nio.channels.SocketChannel;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import javax.net.ssl.SSLException;
import jdk.net.ExtendedSocketOptions;
import org.jspecify.annotations.Nullable;

/** One connection: the greeting, then frames each way. Any trouble at all breaks it, and the core takes it from there. */
final class Socket implements Transport.Channel {
    /** One node's flood of deliveries must leave time for the others. */
    private static final int READS_PER_TURN = 4;

    private final Sockets shared;
    private final Hello hello;
    private final Transport.Inbound inbound;
    private final FrameReader frames = new FrameReader();
    private final Queue<ByteBuffer> backlog = new ArrayDeque<>();
    private final @Nullable TlsLayer tls;
    private long backlogBytes;
    private @Nullable CompletableFuture<SocketChannel> dialling;
    private @Nullable SocketChannel channel;
    private boolean greeted;
    private boolean closed;

    Socket(Sockets shared, Hello hello, Transport.Inbound inbound) {
        this.shared = shared;
        this.hello = hello;
        this.inbound = inbound;
        tls = shared.tls == null ? null : new TlsLayer(shared.tls, this::write, this::takeFrames);
    }

    void dial(String address) {
        dialling = Dialer.dial(address, shared.loop, resolved -> PendingSocket.connect(resolved, shared.selector));
        var unused = dialling.whenComplete((connected, failure) -> {
            if (failure == null) {
                greet(connected);
            } else {
                breakSoon(failure);
            }
        });
    }

    @Override
    public void send(List<Request> requests) {
        try {
            if (tls == null) {
                write(shared.encode(requests));
            } else {
                tls.send(shared.encode(requests));
            }
        } catch (IOException e) {
            breakSoon(e);
        }
    }

    @Override
    public long unwrittenBytes() {
        return backlogBytes;
    }

    @Override
    public void close() {
        closed = true;
        backlog.clear();
        if (dialling != null) {
            dialling.cancel(false);
        }
        if (channel != null) {
            Sockets.close(channel);
        }
    }

    /** See {@link Limits#KEEP_ALIVE_MILLIS}. */
    void keepAlive() {
        if (!greeted || closed || !backlog.isEmpty()) {
            return;
        }
        ByteBuffer empty = ByteBuffer.wrap(Frames.wrap(new byte[0]));
        try {
            if (tls == null) {
                write(empty);
            } else {
                tls.send(empty);
            }
        } catch (IOException e) {
            breakSoon(e);
        }
    }

    void ready() {
        try {
            if (!closed && key().isReadable()) {
                read();
            }
            if (!closed && key().isWritable()) {
                writeBacklog();
            }
        } catch (SSLException e) {
            breakNow(new IOException("TLS failed: " + e.getMessage(), e));
        } catch (IOException | MalformedException e) {
            breakNow(e);
        }
    }

    /** For when the core may be on the stack. */
    private void breakSoon(Throwable cause) {
        if (!closed) {
            shared.loop.execute(() -> breakNow(cause));
        }
    }

    private void breakNow(Throwable cause) {
        if (!closed) {
            close();
            inbound.broke(Objects.requireNonNullElse(cause.getMessage(), cause.toString()));
        }
    }

    private void greet(SocketChannel connected) {
        channel = connected;
        key().interestOps(SelectionKey.OP_READ).attach(this);
        ByteBuffer greeting = ByteBuffer.wrap(Frames.wrap(hello.encode()));
        try {
            if (tls == null) {
                write(greeting);
            } else {
                tls.begin(greeting);
            }
        } catch (IOException e) {
            breakSoon(e);
        }
    }

    private void read() throws IOException {
        ByteBuffer input = shared.input;
        delayAck();
        for (int i = 0; i < READS_PER_TURN && !closed; i++) {
            input.clear();
            if (tls != null) {
                tls.resume(input);
            }
            int count = requireNonNull(channel).read(input);
            if (count < 0) {
                throw new EOFException("the connection was closed");
            }
            input.flip();
            if (tls == null) {
                takeFrames(input);
            } else {
                inbound.progressed();
                tls.receive(input);
            }
            if (input.limit() < input.capacity()) {
                return;
            }
        }
    }

    /**
     * Linux acknowledges each small segment as soon as it is read, unless replies usually follow. Delaying that saves a quarter
     * of the packets that a client sends. The kernel forgets the setting, so it is repeated. See journal/rehearsal.md.
     */
    private void delayAck() throws IOException {
        SocketChannel open = requireNonNull(channel);
        if (open.supportedOptions().contains(ExtendedSocketOptions.TCP_QUICKACK)) {
            open.setOption(ExtendedSocketOptions.TCP_QUICKACK, false);
        }
    }

    private void takeFrames(ByteBuffer input) {
        while (input.hasRemaining() && !closed) {
            take(frames.next(input, greeted ? Limits.MAX_FRAME_BYTES : Hello.MAX_BYTES));
        }
    }

    private void take(byte @Nullable [] payload) {
        if (payload == null) {
            inbound.progressed();
        } else if (greeted) {
            inbound.received(ClientCodec.decodeResponses(payload));
        } else {
            greeted = true;
            inbound.greeted(Hello.Reply.decode(payload));
        }
    }

    /** Writes what the socket takes, and keeps a copy of the rest. */
    private void write(ByteBuffer bytes) throws IOException {
        if (closed || (backlog.isEmpty() && writeAll(bytes))) {
            return;
        }
        backlogBytes += bytes.remaining();
        if (backlogBytes > shared.maxBacklogBytes) {
            throw new IOException("the node is not taking what it is sent");
        }
        backlog.add(ByteBuffer.allocate(bytes.remaining()).put(bytes).flip());
        key().interestOps(SelectionKey.OP_READ | SelectionKey.OP_WRITE);
    }

    private void writeBacklog() throws IOException {
        // Room in a socket that was full means that the other side has read.
        inbound.progressed();
        for (ByteBuffer first = backlog.peek(); first != null; first = backlog.peek()) {
            if (!writeAll(first)) {
                return;
            }
            backlogBytes -= backlog.remove().capacity();
        }
        key().interestOps(SelectionKey.OP_READ);
    }

    /** In pieces, because the JDK copies all that it is offered, however little of it the socket then takes. */
    private boolean writeAll(ByteBuffer bytes) throws IOException {
        while (bytes.hasRemaining()) {
            int offered = Math.min(bytes.remaining(), Sockets.BUFFER_BYTES);
            int written = requireNonNull(channel).write(bytes.slice(bytes.position(), offered));
            bytes.position(bytes.position() + written);
            if (written < offered) {
                return false;
            }
        }
        return true;
    }

    private SelectionKey key() {
        return requireNonNull(channel).keyFor(shared.selector);
    }
}
