package io.streamlift.server.net;

import io.netty.channel.ChannelFutureListener;
import io.streamlift.protocol.wire.ByteView;
import io.streamlift.server.net.LinkSignal.Kind;
import org.jspecify.annotations.Nullable;

/**
 * Lets a busy link send on the socket that its peer has dialled, so that TCP's acknowledgements travel with data and need no packets of
 * their own. Those are over a quarter of the packets between nodes. See journal/packets-and-flushes.md. Only the link's loop may call.
 *
 * <p>The link keeps its own socket, and frames still arrive only while both sockets work. Otherwise a node that can call but cannot be
 * called would be up for some peers and down for others. So the borrower sends marks on its own socket, and tells the lender on the
 * borrowed one to read no further until they have come. The first mark also keeps the frames in order as they change sockets.
 *
 * <pre>
 * own --busy--> asking --the answer, on a socket of this loop--> borrowing --quiet--> own
 * </pre>
 *
 * The answer to a question on the link's own socket can only come from the process that the link is meant for.
 */
final class SocketLoan {
    /** Between marks. A socket that has failed stops the frames within two of these. */
    static final long PERIOD_NANOS = 100_000_000;

    /** With fewer frames in a period, the marks would cost about what is saved. */
    static final int BUSY_FRAMES = 10;

    /** Well before the lender may close its socket as idle, and long after it has read the last frame. */
    static final long QUIET_NANOS = 5_000_000_000L;

    /** A peer with another number of loops may be unable to answer. */
    private static final long ASK_AGAIN_NANOS = 2_000_000_000L;

    private final FrameWriter own;
    private final boolean mayBorrow;
    private final ChannelFutureListener onLoss;

    /** The last socket that was lent, also after the loan has ended. */
    private @Nullable FrameWriter lent;

    private boolean isBorrowing;
    private long sentNanos;
    private long periodBeganNanos;
    private int framesInPeriod;
    private long askedNanos;
    private long markNanos;

    /** {@code fail} runs if a socket closes while it is borrowed, since frames may then have been lost. */
    SocketLoan(FrameWriter own, boolean mayBorrow, Runnable fail, long nowNanos) {
        this.own = own;
        this.mayBorrow = mayBorrow;
        onLoss = _ -> {
            if (isBorrowing && System.nanoTime() - sentNanos <= QUIET_NANOS) {
                fail.run();
            }
            isBorrowing = false;
            lent = null;
        };
        sentNanos = nowNanos;
        periodBeganNanos = nowNanos;
        askedNanos = nowNanos - ASK_AGAIN_NANOS;
    }

    void write(ByteView frame, long nowNanos) {
        isBorrowing &= nowNanos - sentNanos <= QUIET_NANOS;
        sentNanos = nowNanos;
        if (nowNanos - periodBeganNanos >= PERIOD_NANOS) {
            periodBeganNanos = nowNanos;
            framesInPeriod = 0;
        }
        if (isBorrowing && lent != null) {
            if (nowNanos - markNanos >= PERIOD_NANOS) {
                // The last mark has had time to arrive, so a sound link never waits.
                lent.write(new LinkSignal(Kind.AWAIT, markNanos).encode());
                mark(nowNanos);
            }
            lent.write(frame);
            return;
        }
        own.write(frame);
        if (++framesInPeriod == BUSY_FRAMES && nowNanos - askedNanos >= ASK_AGAIN_NANOS && mayBorrow) {
            askedNanos = nowNanos;
            own.write(new LinkSignal(Kind.ASK, nowNanos).encode());
        }
    }

    /** Whether that is the answer to its last question, and still of use. */
    boolean isAnsweredBy(LinkSignal answer, long nowNanos) {
        return !isBorrowing && answer.number() == askedNanos && nowNanos - askedNanos < QUIET_NANOS;
    }

    void borrow(FrameWriter socket, long nowNanos) {
        forget();
        lent = socket;
        isBorrowing = true;
        mark(nowNanos);
        socket.write(new LinkSignal(Kind.AWAIT, nowNanos).encode());
        var _ = socket.channel.closeFuture().addListener(onLoss);
    }

    long backlogBytes() {
        return own.backlogBytes() + (lent == null ? 0 : lent.backlogBytes());
    }

    /** The link has failed, so the lender may be waiting for a mark that will not come. */
    void breakOff() {
        FrameWriter socket = lent;
        forget();
        if (socket != null) {
            var _ = socket.channel.close();
        }
    }

    /** Ends the loan, and leaves the lender's socket open. */
    void forget() {
        if (lent != null) {
            var _ = lent.channel.closeFuture().removeListener(onLoss);
        }
        lent = null;
        isBorrowing = false;
    }

    private void mark(long nowNanos) {
        markNanos = nowNanos;
        own.write(new LinkSignal(Kind.MARK, nowNanos).encode());
    }
}
