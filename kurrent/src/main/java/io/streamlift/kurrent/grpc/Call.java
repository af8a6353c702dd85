package io.streamlift.kurrent.grpc;

import com.google.protobuf.MessageLite;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.handler.codec.http2.DefaultHttp2DataFrame;
import io.netty.handler.codec.http2.DefaultHttp2HeadersFrame;
import io.netty.handler.codec.http2.Http2Headers;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ScheduledExecutorService;
import org.jspecify.annotations.Nullable;

/** One call, as the method that serves it sees it. Once it has ended, whatever is sent to it is dropped. */
public final class Call {
    private final Channel stream;
    private final Http2Headers headers;
    private final Memory.Account account;
    private boolean opened;
    private boolean ended;
    private boolean reading = true;

    Call(Channel stream, Http2Headers headers, Memory.Account account) {
        this.stream = stream;
        this.headers = headers;
        this.account = account;
    }

    /** {@code /service/method}. */
    public String path() {
        return header(":path");
    }

    /** Empty if the caller did not send it. */
    public String header(String name) {
        return headers.get(name, "").toString();
    }

    /** How long the caller said that it would wait, when the call began. */
    public Optional<Duration> timeout() {
        return Optional.of(header("grpc-timeout"))
                .filter(value -> !value.isEmpty())
                .map(Headers::timeout);
    }

    /** The call's thread. Others may use only this method and {@link #hold}. */
    public ScheduledExecutorService thread() {
        return stream.eventLoop();
    }

    /** Runs {@code sent} once the socket has taken the messages, which is when the caller has room; or never. */
    public void send(List<? extends MessageLite> messages, Runnable sent) {
        if (hasEnded()) {
            return;
        }
        if (!opened) {
            opened = true;
            var _ = stream.write(new DefaultHttp2HeadersFrame(Headers.opening()));
        }
        int bytes = messages.stream()
                .mapToInt(message -> Deframer.PREFIX_BYTES + message.getSerializedSize())
                .sum();
        ByteBuffer framed = ByteBuffer.allocate(bytes);
        messages.forEach(message ->
                framed.put((byte) 0).putInt(message.getSerializedSize()).put(message.toByteArray()));
        account.hold(bytes);
        var _ = stream.writeAndFlush(new DefaultHttp2DataFrame(Unpooled.wrappedBuffer(framed.array())))
                .addListener(write -> {
                    account.release(bytes);
                    if (write.isSuccess()) {
                        // Later, because this is inside a flush, and what it runs may send.
                        thread().execute(sent);
                    }
                });
    }

    public void send(MessageLite message) {
        send(List.of(message), () -> {});
    }

    /** Ends the call well, with a last message. */
    public void finish(MessageLite message) {
        send(message);
        finish();
    }

    public void finish() {
        end(null);
    }

    public void fail(CallException failure) {
        end(failure);
    }

    public boolean hasEnded() {
        return ended || account.isClosed() || !stream.isActive();
    }

    /** Runs the action when both sides have ended the call, or either has broken it off. */
    public void whenGone(Runnable action) {
        var _ = stream.closeFuture().addListener(_ -> action.run());
    }

    /** While it is off, the caller is held back. Messages that have arrived are still handed on. */
    public void setReading(boolean on) {
        reading = on || ended;
        if (!reading) {
            stream.config().setAutoRead(false);
        } else if (!stream.config().isAutoRead()) {
            // Later, because Netty hands on what it has queued at once, and so inside whatever is calling this.
            thread().execute(() -> stream.config().setAutoRead(reading));
        }
    }

    /** Counts bytes that the method keeps for this call against the node's bound. */
    public void hold(long bytes) {
        account.hold(bytes);
    }

    public void release(long bytes) {
        account.release(bytes);
    }

    private void end(@Nullable CallException failure) {
        if (!hasEnded()) {
            ended = true;
            var _ = stream.writeAndFlush(new DefaultHttp2HeadersFrame(Headers.closing(opened, failure), true));
            setReading(true);
        }
    }
}
