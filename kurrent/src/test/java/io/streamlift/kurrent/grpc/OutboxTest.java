package io.streamlift.kurrent.grpc;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import io.netty.channel.embedded.EmbeddedChannel;
import java.nio.channels.ClosedChannelException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class OutboxTest {
    @Test
    void aFailedSliceLetsGoOfEveryUnsentMessageAtOnce() {
        List<ChannelPromise> slices = new ArrayList<>();
        List<Boolean> outcomes = new ArrayList<>();
        var stalled = new EmbeddedChannel(new ChannelOutboundHandlerAdapter() {
            @Override
            public void write(ChannelHandlerContext context, Object frame, ChannelPromise promise) {
                slices.add(promise);
            }
        });
        Outbox outbox = new Outbox(stalled, () -> {});
        outbox.send(new byte[1 << 20], write -> outcomes.add(write.isSuccess()));
        outbox.send(new byte[1 << 20], write -> outcomes.add(write.isSuccess()));

        slices.getFirst().tryFailure(new ClosedChannelException());

        assertThat(outcomes).containsExactly(false, false);
        assertThat(slices).hasSize(1);
    }
}
