package io.streamlift.server.net;

import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.handler.ssl.SslContext;
import io.streamlift.protocol.wire.Frames;
import io.streamlift.protocol.wire.Hello;
import io.streamlift.protocol.wire.WireWriter;
import io.streamlift.registry.wire.Channels;
import io.streamlift.server.loop.Loop;
import io.streamlift.server.loop.Sockets;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * The way from one loop to one peer. It is idle, then dialling (after a pause, if the last attempt failed), then open;
 * any failure drops what was waiting, tells the core, and makes it idle again. Frames follow the greeting without
 * waiting for its reply, since a process that is not the peer refuses and reads no further.
 */
final class PeerLink {
    private static final int CONNECT_MILLIS = 2000;
    private static final long FIRST_PAUSE_MILLIS = 10;

    /** Short, since a restarted peer cannot be proven until it is reached. */
    private static final long LONGEST_PAUSE_MILLIS = 250;

    /** So high that it is never reached, and the distance to it measures the backlog. */
    private static final int HIGH_WATER_BYTES = 1 << 30;

    /** For the arithmetic of a TLS handshake, which should not hold up appends. */
    private static final Executor OFF_LOOP = Thread::startVirtualThread;

    private final Loop loop;
    private final int loopIndex;
    private final CompletableFuture<Endpoint> node;
    private final Optional<SslContext> tls;
    private final int peer;
    private String address = "";
    private @Nullable Attempt attempt;
    private long pauseMillis;
    private boolean used;

    PeerLink(Loop loop, int loopIndex, CompletableFuture<Endpoint> node, Optional<SslContext> tls, int peer) {
        this.tls = tls;
        this.loop = loop;
        this.loopIndex = loopIndex;
        this.node = node;
        this.peer = peer;
    }

    void send(String currentAddress, byte[] frame) {
        if (!currentAddress.equals(address)) {
            reset();
            address = currentAddress;
        }
        if (attempt == null) {
            attempt = new Attempt();
            loop.schedule(pauseMillis, attempt::dialOnceServing);
        }
        attempt.send(frame);
        used = true;
    }

    /** Whether nothing has been sent since the last call, and nothing waits. */
    boolean takeIdle() {
        boolean idle = !used && backlogBytes() == 0;
        used = false;
        return idle;
    }

    /** Closes the connection, and neither end takes the other for down. */
    void hangUp() {
        if (attempt != null) {
            attempt.hangUp();
        }
    }

    long backlogBytes() {
        return attempt == null ? 0 : attempt.backlogBytes();
    }

    void reset() {
        if (attempt != null) {
            attempt.fail();
        }
    }

    /** One connection, from the wish for it to its end. */
    private final class Attempt {
        private final List<byte[]> waiting = new ArrayList<>();
        private long waitingBytes;
        private @Nullable Channel open;
        private @Nullable DirectWriter direct;
        private boolean ended;

        void send(byte[] frame) {
            if (open == null) {
                waiting.add(frame);
                waitingBytes += frame.length;
            } else {
                write(open, frame);
            }
        }

        long backlogBytes() {
            return open == null ? waitingBytes : Math.max(0, HIGH_WATER_BYTES + 1L - open.bytesBeforeUnwritable());
        }

        void dialOnceServing() {
            var _ = node.thenRunAsync(this::dial, loop);
        }

        void hangUp() {
            ended = true;
            attempt = null;
            if (open != null) {
                write(open, PeerConnection.GOODBYE);
                var _ = open.writeAndFlush(Unpooled.EMPTY_BUFFER).addListener(ChannelFutureListener.CLOSE);
            }
        }

        void fail() {
            if (ended) {
                return;
            }
            ended = true;
            attempt = null;
            pauseMillis = Math.clamp(2 * pauseMillis, FIRST_PAUSE_MILLIS, LONGEST_PAUSE_MILLIS);
            if (open != null) {
                var _ = open.close();
            }
            // Later, since this may be inside the core's own call to send.
            loop.execute(() -> {
                if (node.isDone()) {
                    node.join().linkBroke(peer);
                }
            });
        }

        private void dial() {
            if (ended) {
                return;
            }
            CompletableFuture<Channel> dialling = Channels.dial(loop.eventLoop(), Sockets.connection(), address);
            loop.schedule(CONNECT_MILLIS, () -> dialling.cancel(false));
            var _ = dialling.whenComplete((channel, failure) -> {
                if (failure == null) {
                    connected(channel);
                } else {
                    fail();
                }
            });
        }

        private void connected(Channel channel) {
            if (ended) {
                var _ = channel.close();
                return;
            }
            channel.config().setWriteBufferWaterMark(new WriteBufferWaterMark(0, HIGH_WATER_BYTES));
            Sockets.failWhenStuck(channel);
            tls.ifPresent(context -> channel.pipeline().addLast(context.newHandler(channel.alloc(), OFF_LOOP)));
            channel.pipeline().addLast(new Replies(channel));
            open = channel;
            direct = new DirectWriter(channel);
            Endpoint self = node.join();
            write(channel, Hello.peer(self.cluster(), self.id(), peer).encode());
            WireWriter index = new WireWriter();
            index.varint(loopIndex);
            write(channel, index.toByteArray());
            waiting.forEach(frame -> write(channel, frame));
            waiting.clear();
            var _ = channel.closeFuture().addListener(_ -> fail());
        }

        private void write(Channel channel, byte[] frame) {
            long header = Frames.header(frame, 0, frame.length);
            int bytes = Frames.HEADER_BYTES + frame.length;
            int sent = requireNonNull(direct).offer(header, frame);
            if (sent < bytes) {
                ByteBuf whole =
                        channel.alloc().directBuffer(bytes).writeLong(header).writeBytes(frame);
                var _ = channel.write(whole.skipBytes(sent), channel.voidPromise());
                loop.flushSoon(channel);
            }
        }
    }

    /** All that ever comes back is the reply to the greeting. */
    private final class Replies extends Connection {
        Replies(Channel channel) {
            super(channel, Hello.MAX_BYTES);
        }

        @Override
        void onFrame(byte[] payload) {
            if (Hello.Reply.decode(payload).accepted()) {
                pauseMillis = 0;
            } else {
                var _ = channel.close();
            }
        }
    }
}
