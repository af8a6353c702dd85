package io.streamlift.kurrent.grpc;

import static java.util.Objects.requireNonNull;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.codec.http2.DefaultHttp2PingFrame;
import io.netty.handler.codec.http2.Http2PingFrame;
import java.util.LinkedHashMap;

/**
 * Waits for all that a caller had queued on a connection to arrive. That takes two pings, one after the other, since a
 * caller may put the answer to the first ahead of its queue. One ping is out at a time, for all calls together.
 */
final class RoundTrips extends ChannelInboundHandlerAdapter {
    private record Waiter(long ping, Runnable task) {}

    private final LinkedHashMap<Channel, Waiter> waiters = new LinkedHashMap<>();
    private long sent;
    private long answered;

    /** The task is dropped if the stream closes first. */
    static void await(Channel stream, Runnable task) {
        RoundTrips trips = stream.parent().pipeline().get(RoundTrips.class);
        if (trips != null) {
            trips.waiters.put(stream, new Waiter(trips.sent + 2, task));
            var _ = stream.closeFuture().addListener(_ -> trips.waiters.remove(stream));
            trips.pingIfWanted(stream.parent());
        }
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object frame) {
        if (frame instanceof Http2PingFrame ping && ping.ack() && ping.content() == sent) {
            answered = sent;
            while (!waiters.isEmpty() && waiters.firstEntry().getValue().ping() <= answered) {
                requireNonNull(waiters.pollFirstEntry()).getValue().task().run();
            }
            pingIfWanted(context.channel());
        }
        context.fireChannelRead(frame);
    }

    private void pingIfWanted(Channel connection) {
        if (answered == sent && !waiters.isEmpty()) {
            var _ = connection.writeAndFlush(new DefaultHttp2PingFrame(++sent));
        }
    }
}
