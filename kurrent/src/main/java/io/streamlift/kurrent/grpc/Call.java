package io.streamlift.kurrent.grpc;

import com.google.protobuf.MessageLite;
import io.netty.channel.Channel;
import io.netty.handler.codec.http2.DefaultHttp2HeadersFrame;
import io.netty.handler.codec.http2.Http2Error;
import io.netty.handler.codec.http2.Http2Headers;
import io.netty.handler.codec.http2.Http2StreamChannelOption;
import io.streamlift.gateway.CutOff;
import io.streamlift.gateway.InputWatch;
import io.streamlift.gateway.Requester;
import io.streamlift.protocol.budget.Budget;
import java.net.SocketAddress;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledExecutorService;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One call, as the method that serves it sees it. Once it has ended, whatever is sent to it is dropped. */
public final class Call {
    /** Netty's objects for a write that waits. Like all bytes of gRPC they are counted twice, which covers the 900 that were measured. */
    private static final int WRITE_OVERHEAD_BYTES = 512;

    /** The headers that an ordinary call keeps fit in this, and are paid for by the limit on calls. */
    private static final int FREE_HEADER_BYTES = 256;

    private static final String CUT_OFF = "this node is cut off from most of its cluster";

    private final Channel stream;

    /** All that is kept of the headers, which as objects would take a third of the call's heap. */
    private final String path;

    private final String timeout;
    private final String authorization;
    private final boolean isFromRustClient;
    private final Shares shares;
    private final Outbox outbox;
    private Runnable onProgress = () -> {};
    private Budget.@Nullable Share pinned;
    private long pinnedBytes;
    private boolean needsTrailers;
    private boolean opened;
    private boolean hasSentData;
    private volatile boolean ended;

    /** Changes that have been begun, and whose outcome the caller has not been sent. */
    private int changesInDoubt;

    /** The waits for the cluster that are under way. Whatever they wait for keeps the call on the heap. */
    private int waits;

    private Runnable afterWaits = () -> {};

    private boolean beganAChange;
    private final InputWatch watch;
    private final long begunNanos;
    private long arrivedNanos;

    /** What a call is charged for: its connection, its place among the node's calls, and its bytes. */
    record Shares(Budget.Share connection, Budget.Share slot, Budget.Share memory) {}

    Call(Channel stream, Http2Headers headers, Shares shares) {
        this.stream = stream;
        path = headers.get(":path", "").toString();
        timeout = headers.get("grpc-timeout", "").toString();
        authorization = headers.get("authorization", "").toString();
        isFromRustClient = RustClient.sent(headers, stream.parent());
        this.shares = shares;
        outbox = new Outbox(stream, this::progressed);
        watch = InputWatch.of(stream.parent());
        noteInput();
        begunNanos = arrivedNanos;
        hold(Math.max(0, path.length() + timeout.length() + authorization.length() - FREE_HEADER_BYTES));
    }

    public SocketAddress remoteAddress() {
        return stream.remoteAddress();
    }

    /** {@code /service/method}. */
    public String path() {
        return path;
    }

    /** Empty if the caller did not send it. */
    public String authorization() {
        return authorization;
    }

    /** How long the caller said that it would wait, when the call began. */
    public Optional<Duration> timeout() {
        return Optional.of(timeout).filter(value -> !value.isEmpty()).map(Headers::timeout);
    }

    /** When the call's headers reached this machine, by {@link System#nanoTime}. */
    public long begunNanos() {
        return begunNanos;
    }

    /** When the first byte of the message that is being handed on did. */
    public long arrivedNanos() {
        return arrivedNanos;
    }

    /** For handing on a message that was kept for a while. */
    public void setArrivedNanos(long nanos) {
        arrivedNanos = nanos;
    }

    void noteInput() {
        arrivedNanos = watch.arrivedNanos();
    }

    /** Whoever waits for a change in this call, which began to arrive at that time. */
    public Requester requester(long changeBegunNanos) {
        return Requester.on(
                stream.parent(),
                watch,
                changeBegunNanos,
                arrivedNanos,
                () -> ended || stream.closeFuture().isDone());
    }

    /** Charges the call and its connection to the identity that the function gives for the caller's address. */
    public void identify(Function<SocketAddress, Object> identityOf) {
        Object identity = identityOf.apply(stream.remoteAddress());
        shares.connection().identify(identity);
        shares.slot().identify(identity);
        shares.memory().identify(identity);
        AnonymousPacer.of(stream.parent()).ifPresent(AnonymousPacer::exempt);
    }

    /** The call's thread. Others may use only this method, {@link #identify} and {@link #hold}. */
    public ScheduledExecutorService thread() {
        return stream.eventLoop();
    }

    /** For an answer of which any first part could pass for the whole. The caller then fails if the answer breaks off. */
    public void requireTrailers() {
        needsTrailers = isFromRustClient;
    }

    /** Runs {@code sent} once the socket has taken the messages, which is when the caller has room; or never. */
    public void send(List<? extends MessageLite> messages, Runnable sent) {
        if (!hasEnded()) {
            sendFramed(frame(messages), sent);
        }
    }

    /** The messages as they travel, for {@link #sendFramed} on any number of calls. */
    public static byte[] frame(List<? extends MessageLite> messages) {
        int bytes = messages.stream()
                .mapToInt(message -> Deframer.PREFIX_BYTES + message.getSerializedSize())
                .sum();
        ByteBuffer framed = ByteBuffer.allocate(bytes);
        messages.forEach(message ->
                framed.put((byte) 0).putInt(message.getSerializedSize()).put(message.toByteArray()));
        return framed.array();
    }

    public void sendFramed(byte[] framed, Runnable sent) {
        sendFramed(framed, WRITE_OVERHEAD_BYTES + framed.length, sent);
    }

    /** Sends bytes that several calls share, and that the method has therefore counted elsewhere. */
    public void sendShared(byte[] framed, Runnable sent) {
        sendFramed(framed, 0, sent);
    }

    private void sendFramed(byte[] framed, int bytes, Runnable sent) {
        if (hasEnded()) {
            return;
        }
        if (!opened) {
            opened = true;
            var _ = stream.write(new DefaultHttp2HeadersFrame(
                    needsTrailers ? RustClient.openingThatNeedsTrailers() : Headers.opening()));
        }
        if (bytes > 0 && !hold(bytes)) {
            return;
        }
        outbox.send(framed, write -> {
            shares.memory().release(bytes);
            if (write.isSuccess()) {
                // Later, because this is inside a flush, and what it runs may send.
                thread().execute(sent);
            }
        });
    }

    /** Runs the action each time that the socket has taken some of what was sent. */
    public void onProgress(Runnable action) {
        onProgress = action;
    }

    /** Equal for the calls of one connection. */
    public Object connection() {
        return stream.parent();
    }

    /** When its connection was last busy with any call's events. Any thread may ask. */
    public long connectionBusyNanos() {
        OutputWatch output = stream.parent().pipeline().get(OutputWatch.class);
        return output == null ? begunNanos : output.busyNanos();
    }

    private void progressed() {
        hasSentData = true;
        shares.connection().touch();
        shares.slot().touch();
        shares.memory().touch();
        onProgress.run();
    }

    /** Resets the call, as a full budget does. Any thread may call it. */
    public void evict() {
        shares.memory().evict();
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

    /** Every error but "unknown" says that the call had no effect, so while a change is in doubt there is no other. */
    public void fail(CallException failure) {
        noteFailure(failure);
        end(changesInDoubt > 0 ? unknown(String.valueOf(failure.getMessage())) : failure);
    }

    /** For a failure that is sent as a message. See {@link CutOffWatch}. */
    public void noteFailure(CallException failure) {
        if (failure.isUnserved()) {
            CutOffWatch.of(stream.parent()).sendAwayIfCutOff(this, stream.parent());
        }
    }

    /** Ends the call as a broken connection would, which leaves its changes in doubt. */
    void sendAway() {
        String doubt = beganAChange ? "; the outcome of a change is unknown, so repeat the very same request" : "";
        end(new CallException(Status.UNAVAILABLE, CUT_OFF + doubt));
    }

    /** Notes that an append was stored, or a subscription has opened. See {@link CutOffWatch}. */
    public void noteServed() {
        CutOffWatch.of(stream.parent()).noteServed();
    }

    /** Gives a question that succeeds only if this node can still serve the call. See {@link CutOffWatch}. */
    public void probeWith(Supplier<CompletableFuture<?>> question) {
        whenGone(CutOffWatch.of(stream.parent()).addProbe(this, question));
    }

    /** Notes that the call waits for the cluster, until the result is run on the call's thread. See {@link CutOffWatch}. */
    public Runnable beginWait() {
        waits++;
        Runnable watched = CutOffWatch.of(stream.parent()).beginWait(this);
        return new Runnable() {
            private boolean isOver;

            @Override
            public void run() {
                if (!isOver) {
                    isOver = true;
                    watched.run();
                    waits--;
                    afterWaits(afterWaits);
                }
            }
        };
    }

    /** Runs the action once, as soon as the call waits for nothing. */
    void afterWaits(Runnable action) {
        afterWaits = waits == 0 ? () -> {} : action;
        if (waits == 0) {
            action.run();
        }
    }

    /** For a call by which a client chooses its node. Throws if it had better try another. */
    public void requireGoodChoice() {
        if (CutOff.of(stream.parent()).turnsAwayDiscovery(remoteAddress())) {
            throw new CallException(Status.UNAVAILABLE, CUT_OFF);
        }
    }

    public void changeBegun() {
        changesInDoubt++;
        beganAChange = true;
    }

    /** Its outcome must be sent before the call's thread does anything else. */
    public void changeEnded() {
        changesInDoubt--;
    }

    /**
     * Prepares for the reset that evicts the call, and returns its code. The reset drops the answers that are unsent, so
     * a call that ever began a change is told "unknown", or "cancelled" if that is stuck behind them.
     */
    Http2Error evicted() {
        if (!beganAChange) {
            return Http2Error.ENHANCE_YOUR_CALM;
        }
        if (!ended) {
            ended = true;
            outbox.writeAll();
            var _ = stream.writeAndFlush(
                    new DefaultHttp2HeadersFrame(Headers.closing(opened, evictionFailure()), true));
        }
        return Http2Error.CANCEL;
    }

    /** Whether the caller may have the answer's headers, and nothing after them. */
    boolean hasSentOnlyHeaders() {
        return opened && !hasSentData;
    }

    /** What the reset that evicts the call stands for. */
    CallException evictionFailure() {
        String reason = "the node was at its limit, and evicted the call";
        return beganAChange ? unknown(reason) : new CallException(Status.RESOURCE_EXHAUSTED, reason);
    }

    private static CallException unknown(String reason) {
        return new CallException(
                Status.DEADLINE_EXCEEDED, "the outcome is unknown; repeat the very same request: " + reason);
    }

    public boolean hasEnded() {
        return ended || shares.memory().isClosed() || shares.slot().isClosed() || !stream.isActive();
    }

    /** Runs the action unless the caller had already decided to cancel. Some end their side as usual just before they do. */
    public void unlessCancelled(Runnable action) {
        RoundTrips.await(stream, () -> {
            try {
                if (!hasEnded()) {
                    action.run();
                }
            } catch (RuntimeException e) {
                fail(CallException.of(e));
            }
        });
    }

    /** Runs the action when both sides have ended the call, or either has broken it off. */
    public void whenGone(Runnable action) {
        var _ = stream.closeFuture().addListener(_ -> action.run());
    }

    /** While it is off, the caller is granted no more window. What it sends within the last is still handed on. */
    public void setReading(boolean on) {
        // Not by turning reads off. Netty would queue the frames, where nothing charges them or notes their age.
        stream.config().setOption(Http2StreamChannelOption.AUTO_STREAM_FLOW_CONTROL, on || ended);
    }

    /** Counts bytes that the method keeps for this call against the node's budget. False if that ends the call. */
    public boolean hold(long bytes) {
        return shares.memory().hold(bytes);
    }

    /**
     * Exempts so many of the bytes that it holds from eviction, as far as the budget allows. They wait for the node and not for the
     * caller, so they must not cost it its call. Returns whether that worked, and {@code nextBytes} more would be allowed too.
     */
    public boolean pin(long bytes, long nextBytes) {
        if (pinned == null) {
            pinned = shares.memory().openForPinning();
            whenGone(pinned::close);
        }
        long more = bytes - pinnedBytes;
        if (more > 0 && pinned.mayPin(more)) {
            shares.memory().release(more);
            if (pinned.pin(more)) {
                pinnedBytes = bytes;
            } else {
                hold(more);
            }
        }
        return pinnedBytes >= bytes && pinned.mayPin(nextBytes);
    }

    public void release(long bytes) {
        long unpinned = Math.min(bytes, pinnedBytes);
        if (unpinned > 0 && pinned != null) {
            pinnedBytes -= unpinned;
            pinned.release(unpinned);
        }
        shares.memory().release(bytes - unpinned);
    }

    private void end(@Nullable CallException failure) {
        if (!hasEnded()) {
            ended = true;
            outbox.writeAll();
            var _ = stream.writeAndFlush(new DefaultHttp2HeadersFrame(Headers.closing(opened, failure), true));
            setReading(true);
        }
    }
}
