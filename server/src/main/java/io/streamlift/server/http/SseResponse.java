package io.streamlift.server.http;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import io.netty.handler.codec.http.DefaultHttpContent;
import io.netty.handler.codec.http.DefaultHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import io.streamlift.client.StreamliftClient;
import io.streamlift.gateway.access.Caller;
import io.streamlift.gateway.access.Denial;
import io.streamlift.gateway.sharing.SharedBatch;
import io.streamlift.gateway.sharing.TailReader;
import io.streamlift.protocol.budget.Budget;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * An answer of server-sent events, which lasts for as long as its reader stays. Any thread may queue messages. They leave in order, and
 * those that gather during one write leave together in the next. Until the socket has taken them, events count against the memory
 * for tails, and other messages against the port's. An answer that is evicted from either is closed.
 */
final class SseResponse {
    private static final Duration TAIL_DEADLINE = Duration.ofSeconds(10);

    /** Keeps proxies from closing a quiet tail, and shows when the reader has gone. */
    private static final int KEEP_ALIVE_SECONDS = 15;

    /** Events are made into text only for the next write, since small ones take five times the room then. */
    private static final int WRITE_BYTES = 32 << 10;

    /** Roughly what the heap spends on a queued message beside its content. */
    private static final int MESSAGE_OVERHEAD_BYTES = 128;

    private sealed interface Message {}

    private record Text(byte[] bytes, boolean last) implements Message {}

    private record Events(@Nullable Supplier<byte[]> heading, SharedBatch batch, SseText.Format format)
            implements Message {}

    final TailReader reader;

    private final Channel channel;
    private final Connection connection;
    private final Traffic traffic;
    private final Budget.Share slot;
    private final Budget.Share backlog;
    private final Queue<Message> queue = new ConcurrentLinkedQueue<>();

    /** Whether a write is under way, or has been scheduled. */
    private final AtomicBoolean writing = new AtomicBoolean();

    private Runnable unwatch = () -> {};
    private boolean begun;
    private @Nullable DirectChunks direct;

    /** Where an answer goes. */
    record Connection(Channel channel, HttpVersion version, Budget.Share slot, Traffic traffic) {
        /** That of an answer whose length is not known. */
        HttpResponse streamingHead(String contentType) {
            HttpResponse head = new DefaultHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.OK);
            head.headers()
                    .set(HttpHeaderNames.CONTENT_TYPE, contentType)
                    .set(HttpHeaderNames.CACHE_CONTROL, HttpHeaderValues.NO_STORE)
                    // Otherwise nginx holds events back until they fill a buffer.
                    .set("x-accel-buffering", "no");
            if (version.equals(HttpVersion.HTTP_1_0)) {
                // It has no chunks: the body ends when the connection does.
                head.headers().set(HttpHeaderNames.CONNECTION, HttpHeaderValues.CLOSE);
            } else {
                head.headers().set(HttpHeaderNames.TRANSFER_ENCODING, HttpHeaderValues.CHUNKED);
            }
            return head;
        }
    }

    SseResponse(Connection connection, StreamliftClient client, Caller caller, int maxBacklogBytes) {
        channel = connection.channel;
        this.connection = connection;
        traffic = connection.traffic;
        slot = connection.slot;
        // Closed behind the opening, whose id a tail from the end needs in order to resume.
        backlog = traffic.memory.open(() -> HttpPort.disconnect(channel)).identifyAs(slot);
        reader = traffic.sharedTails.newReader(
                client,
                TAIL_DEADLINE,
                caller.identity(channel.remoteAddress()),
                maxBacklogBytes,
                () -> HttpPort.disconnect(channel));
    }

    /** The connection's thread. */
    Executor thread() {
        return channel.eventLoop();
    }

    /** Ends the answer if the caller loses its access, and runs the action when it has ended in any way. */
    void watch(Caller caller, Runnable ended) {
        Runnable forget = caller.onLostAccess(denial -> thread().execute(() -> denied(denial)));
        ChannelFutureListener closed = _ -> {
            reader.stop();
            ended.run();
            backlog.close();
            forget.run();
        };
        var _ = channel.closeFuture().addListener(closed);
        unwatch = () -> {
            forget.run();
            reader.stop();
            backlog.close();
            var _ = channel.closeFuture().removeListener(closed);
        };
    }

    /** Leaves the connection to another answer. Nothing may have been sent. */
    void abandon() {
        unwatch.run();
    }

    /** The first message is preceded by the status. */
    void send(byte[] text) {
        enqueue(new Text(text, false));
    }

    void send(SharedBatch batch, SseText.Format format) {
        send(null, batch, format);
    }

    /** The heading is a message that comes just before the events. Like theirs, its text is made only for the write. */
    void send(@Nullable Supplier<byte[]> heading, SharedBatch batch, SseText.Format format) {
        enqueue(new Events(heading, batch, format));
    }

    void endWith(byte[] text) {
        enqueue(new Text(text, true));
    }

    private void enqueue(Message message) {
        // The budget has one lock for the whole port.
        if (message instanceof Events ? !backlog.isClosed() : backlog.hold(heldBytes(message))) {
            queue.add(message);
            if (writing.compareAndSet(false, true)) {
                thread().execute(this::write);
            }
        }
    }

    private void write() {
        // Null until the status has left.
        DirectChunks chunks = direct;
        if (!begun) {
            begin();
        }
        List<Message> messages = new ArrayList<>(1);
        List<byte[]> parts = new ArrayList<>(1);
        int textBytes = 0;
        long queuedBytes = 0;
        boolean last = false;
        for (Message next; !last && textBytes < WRITE_BYTES && (next = queue.poll()) != null; ) {
            if (next instanceof Events events && events.heading != null) {
                parts.add(events.heading.get());
                textBytes += parts.getLast().length;
            }
            byte[] text = switch (next) {
                case Text(byte[] bytes, boolean _) -> bytes;
                case Events events -> events.batch.encoded(events.format, events.format::encode);
            };
            last = next instanceof Text whole && whole.last;
            messages.add(next);
            parts.add(text);
            textBytes += text.length;
            queuedBytes += heldBytes(next);
        }
        long held = queuedBytes;
        // Only events hold nothing. The comments go through the pipeline, whose timer thus sees the connection in use.
        if (chunks != null && held == 0 && textBytes > 0 && textBytes <= DirectChunks.MAX_BYTES) {
            ChannelFuture rest = chunks.write(parts, textBytes);
            if (rest == null) {
                written(messages, 0);
            } else {
                afterWrite(rest, () -> written(messages, 0));
            }
            return;
        }
        Runnable finish = () -> {
            var _ = channel.writeAndFlush(LastHttpContent.EMPTY_LAST_CONTENT).addListener(ChannelFutureListener.CLOSE);
        };
        writeInSlices(
                Unpooled.wrappedBuffer(parts.toArray(byte[][]::new)), last ? finish : () -> written(messages, held));
    }

    /** The socket copies what it is given, so the readers of a large event would otherwise each have their own. */
    private void writeInSlices(ByteBuf text, Runnable then) {
        ByteBuf slice = text.readRetainedSlice(Math.min(WRITE_BYTES, text.readableBytes()));
        afterWrite(
                channel.writeAndFlush(new DefaultHttpContent(slice)),
                text.isReadable() ? () -> thread().execute(() -> writeInSlices(text, then)) : then);
    }

    private void afterWrite(ChannelFuture write, Runnable then) {
        var _ = write.addListener(done -> {
            reader.progressed();
            if (done.isSuccess()) {
                then.run();
            } else {
                var _ = channel.close();
            }
        });
    }

    private void written(List<Message> messages, long heldBytes) {
        if (heldBytes > 0) {
            backlog.release(heldBytes);
        }
        slot.touch();
        for (Message message : messages) {
            if (message instanceof Events events) {
                reader.taken(events.batch);
            }
        }
        writing.set(false);
        if (!queue.isEmpty() && writing.compareAndSet(false, true)) {
            thread().execute(this::write);
        }
    }

    private static int heldBytes(Message message) {
        return message instanceof Text text ? MESSAGE_OVERHEAD_BYTES + text.bytes.length : 0;
    }

    private void begin() {
        begun = true;
        HttpResponse head = connection.streamingHead(SseText.CONTENT_TYPE);
        if (!connection.version.equals(HttpVersion.HTTP_1_0)) {
            direct = DirectChunks.of(channel);
        }
        var _ = channel.write(head);
        var keepAlive = channel.eventLoop()
                .scheduleWithFixedDelay(
                        () -> send(SseText.KEEP_ALIVE), KEEP_ALIVE_SECONDS, KEEP_ALIVE_SECONDS, TimeUnit.SECONDS);
        traffic.answered(false);
        var _ = channel.closeFuture().addListener(_ -> keepAlive.cancel(false));
    }

    /**
     * Closes without waiting for the reason to be written, which a reader that has stopped could put off for ever. A reader whose
     * token may still be good is sent no error, so that it reconnects.
     */
    private void denied(Denial denial) {
        if (begun && denial.kind() != Denial.Kind.UNSURE) {
            var _ = channel.write(
                    new DefaultHttpContent(Unpooled.wrappedBuffer(SseText.error(ApiException.of(denial)))));
            var _ = channel.writeAndFlush(LastHttpContent.EMPTY_LAST_CONTENT);
        }
        var _ = channel.close();
    }
}
