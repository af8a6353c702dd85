package io.streamlift.server.http;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.handler.codec.http.DefaultHttpContent;
import io.netty.handler.codec.http.DefaultLastHttpContent;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpUtil;
import io.streamlift.protocol.budget.Budget;
import java.io.ByteArrayOutputStream;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;

/** An answer with one line of JSON for each part of a request. Each leaves when it is ready, together with those that have gathered. */
final class LinesResponse {
    private static final String CONTENT_TYPE = "application/x-ndjson";

    private final SseResponse.Connection connection;
    private final Channel channel;
    private final Reply.Lines lines;
    private final ChannelFutureListener ended;
    private final Budget.Share unsent;
    private final Queue<Integer> ready = new ConcurrentLinkedQueue<>();
    private final AtomicBoolean scheduled = new AtomicBoolean();
    private int written;

    /** {@code ended} hears of the last write, which comes only once every part is done, also if the connection has closed. */
    LinesResponse(SseResponse.Connection connection, Reply.Lines lines, ChannelFutureListener ended) {
        this.connection = connection;
        this.lines = lines;
        this.ended = ended;
        channel = connection.channel();
        unsent = connection
                .traffic()
                .memory
                .open(() -> HttpPort.disconnect(channel))
                .identifyAs(connection.slot());
    }

    /** On the connection's thread. The status leaves with the first line. */
    void start(boolean keepAlive) {
        HttpResponse head = connection.streamingHead(CONTENT_TYPE);
        HttpUtil.setKeepAlive(head.headers(), connection.version(), keepAlive);
        var _ = channel.write(head);
        connection.traffic().answered(false);
        for (int i = 0; i < lines.parts().size(); i++) {
            int index = i;
            var _ = lines.parts().get(index).whenComplete((_, _) -> {
                ready.add(index);
                if (scheduled.compareAndSet(false, true)) {
                    channel.eventLoop().execute(this::write);
                }
            });
        }
    }

    private void write() {
        scheduled.set(false);
        ByteArrayOutputStream text = new ByteArrayOutputStream();
        for (Integer index = ready.poll(); index != null; index = ready.poll()) {
            text.writeBytes(lineOf(index));
            text.write('\n');
            written++;
        }
        if (text.size() == 0) {
            return;
        }
        unsent.hold(text.size());
        ByteBuf bytes = Unpooled.wrappedBuffer(text.toByteArray());
        if (written < lines.parts().size()) {
            var _ = channel.writeAndFlush(new DefaultHttpContent(bytes));
        } else {
            var _ = channel.writeAndFlush(new DefaultLastHttpContent(bytes))
                    .addListener(_ -> unsent.close())
                    .addListener(ended);
        }
    }

    private byte[] lineOf(int index) {
        return Json.object(out -> {
            out.writeNumberProperty("index", index);
            lines.parts()
                    .get(index)
                    .exceptionally(_ -> ApiException.internal()::writeFields)
                    .join()
                    .accept(out);
        });
    }
}
