package io.streamlift.server.net;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import io.netty.channel.embedded.EmbeddedChannel;
import io.streamlift.protocol.budget.Budget;
import io.streamlift.protocol.client.Response;
import io.streamlift.protocol.stream.EventBlock;
import io.streamlift.protocol.wire.ByteView;
import io.streamlift.server.loop.Loop;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** The loop is never given the queue of deliveries, so what is left to that stays unsent. */
class ClientOutboxTest {
    private static final Response EVENTS = new Response.Delivery(1, 0, EventBlock.EMPTY);
    private static final Response ACKNOWLEDGEMENT = new Response.Appended(2, 0, 1);

    private final Loop loop = new Loop("loop");
    private final List<Integer> written = new ArrayList<>();
    private final EmbeddedChannel channel = new EmbeddedChannel(new ChannelOutboundHandlerAdapter() {
        @Override
        public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
            ByteBuf frame = (ByteBuf) message;
            written.add((int) frame.getByte(0));
            frame.release();
        }

        @Override
        public void flush(ChannelHandlerContext context) {}
    });
    private final ClientOutbox outbox = new ClientOutbox(
            channel, loop, new DeliveryQueue(loop, System::nanoTime), new Budget(1 << 20).open(() -> {}), () -> {});

    @AfterEach
    void closeLoop() {
        loop.close();
    }

    @Test
    void onlyDeliveriesMayWait() {
        assertThat(ClientConnection.areAllDeliveries(List.of(EVENTS, EVENTS))).isTrue();
        assertThat(ClientConnection.areAllDeliveries(List.of(EVENTS, ACKNOWLEDGEMENT)))
                .isFalse();
        assertThat(ClientConnection.areAllDeliveries(List.of(ACKNOWLEDGEMENT, EVENTS)))
                .isFalse();
    }

    @Test
    void anAcknowledgementIsNeverHeldBackWithDeliveriesButTakesThemAlong() {
        assertThat(writtenAfter(() -> {
                    outbox.add(frame(1), true);
                    outbox.writeInSpareTime();
                }))
                .isEmpty();

        assertThat(writtenAfter(() -> {
                    outbox.add(frame(2), false);
                    outbox.writeSoon();
                }))
                .containsExactly(1, 2);
    }

    private List<Integer> writtenAfter(Runnable step) {
        return CompletableFuture.supplyAsync(
                        () -> {
                            step.run();
                            return List.copyOf(written);
                        },
                        loop)
                .join();
    }

    private static ByteView frame(int number) {
        return ByteView.of(new byte[] {(byte) number});
    }
}
