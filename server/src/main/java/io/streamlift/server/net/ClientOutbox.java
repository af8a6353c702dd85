package io.streamlift.server.net;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.streamlift.protocol.budget.Budget;
import io.streamlift.protocol.wire.ByteView;
import io.streamlift.server.loop.Loop;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;

/** The frames that one client has yet to be sent, in the order given. Any shard adds them, and the connection's loop writes them. */
final class ClientOutbox {
    /** What a connection may leave unsent without being charged, so that ordinary traffic never takes the budget's lock. */
    static final int ALLOWANCE_BYTES = DirectWriter.MAX_BYTES;

    private sealed interface Unsent {}

    /** Within the allowance. It is on the heap only until the loop's next write, where such frames share a packet. */
    private static final class Small implements Unsent {
        final byte[] frame;

        Small(byte[] frame) {
            this.frame = frame;
        }
    }

    private record Charged(ByteBuf frame) implements Unsent {}

    private final Channel channel;
    private final Loop loop;
    private final DeliveryQueue deliveries;
    private final Budget.Share held;
    private final Runnable drained;
    private final DirectWriter direct;
    private final Queue<Unsent> queue = new ConcurrentLinkedQueue<>();
    private final AtomicLong unsentBytes = new AtomicLong();
    private final AtomicBoolean isWriteDue = new AtomicBoolean();
    private final AtomicBoolean isInDeliveryQueue = new AtomicBoolean();
    private final Runnable write = this::write;
    private final Runnable deliver = this::deliver;

    /** {@code drained} runs on the loop whenever the socket has taken some of what was queued. */
    ClientOutbox(Channel channel, Loop loop, DeliveryQueue deliveries, Budget.Share held, Runnable drained) {
        this.channel = channel;
        this.loop = loop;
        this.deliveries = deliveries;
        this.held = held;
        this.drained = drained;
        direct = new DirectWriter(channel);
    }

    long unsentBytes() {
        return unsentBytes.get();
    }

    /**
     * Sends or queues a frame, and says whether there was memory for it. It is charged before it is copied, so that no turn's answers can
     * outgrow the budget. One of the two methods that begin a write must follow.
     */
    boolean add(ByteView frame, boolean mayWait) {
        if (!mayWait && sendAtOnce(frame)) {
            return true;
        }
        if (unsentBytes.addAndGet(frame.length()) <= ALLOWANCE_BYTES) {
            queue.add(new Small(frame.copy()));
        } else if (held.hold(frame.length())) {
            queue.add(new Charged(directCopy(frame, 0)));
        } else {
            return false;
        }
        return true;
    }

    /** Has what is queued written in this turn, or from another loop in the next. */
    void writeSoon() {
        if (queue.isEmpty()) {
            return;
        }
        if (loop.isCurrent()) {
            write();
        } else if (isWriteDue.compareAndSet(false, true)) {
            loop.execute(write);
        }
    }

    /** Leaves what is queued to the {@link DeliveryQueue}, unless it is much. A more urgent frame takes it along. */
    void writeInSpareTime() {
        if (unsentBytes.get() > ALLOWANCE_BYTES) {
            writeSoon();
        } else if (isInDeliveryQueue.compareAndSet(false, true)) {
            if (loop.isCurrent()) {
                deliveries.add(deliver);
            } else {
                loop.execute(() -> deliveries.add(deliver));
            }
        }
    }

    /** If the socket takes only a part, no other loop's frame comes before the rest. */
    private boolean sendAtOnce(ByteView frame) {
        int sent = loop.isCurrent() && unsentBytes.get() == 0 ? direct.offer(frame) : 0;
        if (sent > 0 && sent < frame.length()) {
            unsentBytes.addAndGet(frame.length() - sent);
            writeToChannel(directCopy(frame, sent), false);
        }
        return sent > 0;
    }

    private void deliver() {
        isInDeliveryQueue.set(false);
        write();
        if (unsentBytes.get() > 0) {
            // The turn has flushed its channels already.
            channel.flush();
        }
    }

    private void write() {
        isWriteDue.set(false);
        List<byte[]> small = new ArrayList<>(2);
        for (Unsent next = queue.poll(); next != null; next = queue.poll()) {
            switch (next) {
                case Small each -> small.add(each.frame);
                case Charged(ByteBuf frame) -> {
                    writeTogether(small);
                    writeToChannel(frame, true);
                }
            }
        }
        writeTogether(small);
    }

    /** Empties the list. */
    private void writeTogether(List<byte[]> frames) {
        int sent = frames.isEmpty() ? 0 : direct.offer(frames);
        int skipped = 0;
        for (byte[] frame : frames) {
            if (sent - skipped < frame.length) {
                writeToChannel(directCopy(ByteView.of(frame), Math.max(0, sent - skipped)), false);
            }
            skipped += frame.length;
        }
        frames.clear();
        if (sent > 0) {
            sent(sent, false);
        }
    }

    private ByteBuf directCopy(ByteView frame, int from) {
        int length = frame.length() - from;
        return channel.alloc().directBuffer(length).writeBytes(frame.array(), from, length);
    }

    private void writeToChannel(ByteBuf frame, boolean charged) {
        int bytes = frame.readableBytes();
        var _ = channel.write(frame).addListener(_ -> sent(bytes, charged));
        loop.flushSoon(channel);
    }

    private void sent(int bytes, boolean charged) {
        if (charged) {
            held.release(bytes);
        }
        unsentBytes.addAndGet(-bytes);
        drained.run();
    }
}
