package io.streamlift.kurrent.grpc;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBufUtil;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.http2.Http2DataFrame;
import java.io.ByteArrayOutputStream;
import java.nio.channels.ClosedChannelException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.SplittableRandom;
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

    /** Messages of any size are sent while the socket takes writes at random, and the call then ends. */
    @Test
    void messagesLeaveWholeAndInOrderWithOneWriteAtATime() {
        for (long seed = 1; seed <= 300; seed++) {
            SplittableRandom random = new SplittableRandom(seed);
            ByteArrayOutputStream wanted = new ByteArrayOutputStream();
            ByteArrayOutputStream left = new ByteArrayOutputStream();
            Queue<Runnable> writes = new ArrayDeque<>();
            var stream = new EmbeddedChannel(new ChannelOutboundHandlerAdapter() {
                @Override
                public void write(ChannelHandlerContext context, Object frame, ChannelPromise promise) {
                    writes.add(() -> {
                        left.writeBytes(ByteBufUtil.getBytes(((Http2DataFrame) frame).content()));
                        promise.trySuccess();
                    });
                }
            });
            Outbox outbox = new Outbox(stream, () -> {});
            List<Integer> ends = new ArrayList<>();
            List<Integer> heard = new ArrayList<>();
            for (int step = 0; step < 60; step++) {
                if (random.nextBoolean()) {
                    byte[] message = new byte[random.nextInt(random.nextInt(5) == 0 ? 100_000 : 100)];
                    random.nextBytes(message);
                    wanted.writeBytes(message);
                    int end = wanted.size();
                    ends.add(end);
                    outbox.send(message, _ -> heard.add(left.size() >= end ? end : -1));
                } else if (random.nextBoolean() && !writes.isEmpty()) {
                    writes.remove().run();
                } else {
                    stream.runPendingTasks();
                }
                assertThat(writes).as("seed %d", seed).hasSizeLessThanOrEqualTo(1);
            }
            outbox.writeAll();
            writes.forEach(Runnable::run);
            stream.runPendingTasks();

            assertThat(left.toByteArray()).as("seed %d", seed).isEqualTo(wanted.toByteArray());
            assertThat(heard).as("seed %d", seed).isEqualTo(ends);
        }
    }
}
