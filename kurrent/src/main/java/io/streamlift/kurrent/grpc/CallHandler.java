package io.streamlift.kurrent.grpc;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.InvalidProtocolBufferException;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http2.DefaultHttp2Headers;
import io.netty.handler.codec.http2.DefaultHttp2HeadersFrame;
import io.netty.handler.codec.http2.Http2DataFrame;
import io.netty.handler.codec.http2.Http2Error;
import io.netty.handler.codec.http2.Http2Headers;
import io.netty.handler.codec.http2.Http2HeadersFrame;
import io.netty.handler.codec.http2.Http2StreamFrame;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Turns one HTTP/2 stream into a call. What the caller sends after the call has ended is read and dropped. */
final class CallHandler extends SimpleChannelInboundHandler<Http2StreamFrame> {
    private final Channel stream;
    private final Function<Call, Receiver> methods;
    private final Call.Shares shares;
    private final Runnable freed;
    private final Deframer deframer;
    private boolean begun;
    private @Nullable Call call;
    private @Nullable Receiver receiver;

    /** {@code freed} is run when the call has gone, and nothing keeps it on the heap. */
    CallHandler(Channel stream, Function<Call, Receiver> methods, Call.Shares shares, Runnable freed) {
        this.freed = freed;
        this.stream = stream;
        this.methods = methods;
        this.shares = shares;
        this.deframer = new Deframer(shares.memory());
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, Http2StreamFrame frame) {
        try {
            if (frame instanceof Http2HeadersFrame head) {
                if (!begun) {
                    begin(head.headers());
                }
                endOfFrame(head.isEndStream());
            } else if (frame instanceof Http2DataFrame data) {
                take(data.content());
                endOfFrame(data.isEndStream());
            }
        } catch (RuntimeException | InvalidProtocolBufferException e) {
            requireNonNull(call).fail(CallException.of(e));
            endOfFrame(false);
        }
    }

    @Override
    public void handlerRemoved(ChannelHandlerContext context) {
        shares.memory().close();
        if (call == null) {
            freed.run();
        } else {
            call.afterWaits(freed);
        }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable brokenStream) {
        var _ = stream.close();
    }

    /** See {@link Call#evicted}. */
    Http2Error evicted() {
        return call == null ? Http2Error.ENHANCE_YOUR_CALM : call.evicted();
    }

    /** The stock Node.js client takes headers that arrive together with a reset for an empty answer, unless these come between. */
    @Nullable
    Http2Headers trailersBeforeReset() {
        return call != null && call.hasSentOnlyHeaders() ? Headers.closing(true, call.evictionFailure()) : null;
    }

    private void begin(Http2Headers headers) {
        begun = true;
        if (headers.get("content-type", "").toString().startsWith(Headers.CONTENT_TYPE)) {
            call = new Call(stream, headers, shares);
            receiver = methods.apply(call);
        } else {
            // Only gRPC is served over HTTP/2, and a plain client would take the 200 of a failed call for success.
            var _ = stream.writeAndFlush(new DefaultHttp2HeadersFrame(new DefaultHttp2Headers().status("415"), true));
        }
    }

    private void take(ByteBuf bytes) throws InvalidProtocolBufferException {
        while (bytes.isReadable() && receiver != null && !requireNonNull(call).hasEnded()) {
            if (!deframer.isInMessage()) {
                call.noteInput();
            }
            deframer.take(bytes, receiver);
        }
    }

    private void endOfFrame(boolean last) {
        if (receiver == null || requireNonNull(call).hasEnded()) {
            receiver = null;
            deframer.reset();
        } else if (last && deframer.isInMessage()) {
            throw new CallException(Status.INVALID_ARGUMENT, "the call ended in the middle of a message");
        } else if (last) {
            receiver.sentAll();
        }
    }
}
