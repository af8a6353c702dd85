package io.streamlift.kurrent.grpc;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerAdapter;
import io.netty.channel.ChannelHandlerContext;
import java.util.Objects;
import java.util.concurrent.TimeUnit;

/**
 * Closes a connection when its node becomes {@link CutOff}, and from then on if a call on it goes unserved. Every client and proxy
 * then looks for another node, as if this one had died. No status could say as much, and also that a change is in doubt.
 *
 * <p>A caller that has come back and is served in part may have nowhere better to go, so it is made to look only now and then.
 */
final class CutOffWatch extends ChannelHandlerAdapter {
    /** A wait that spans two checks has outlasted a promotion or a failover. */
    static final long CHECK_MILLIS = 2_000;

    /** Five minutes. */
    private static final int CHECKS_WHILE_SERVED = 150;

    private boolean wasCutOff;

    /** The check after which a call was first served while the node was cut off. */
    private long servedSince = Long.MAX_VALUE;

    private boolean failed;
    private long checks;

    /** The waits for the cluster that are under way, and began since the last check or before it. */
    private int newWaits;

    private int oldWaits;

    /** A connection that has closed has lost its handlers. */
    static CutOffWatch of(Channel connection) {
        return Objects.requireNonNullElseGet(connection.pipeline().get(CutOffWatch.class), CutOffWatch::new);
    }

    @Override
    public void handlerAdded(ChannelHandlerContext context) {
        Channel connection = context.channel();
        wasCutOff = CutOff.of(connection).holds();
        var timer = context.executor()
                .scheduleWithFixedDelay(() -> check(connection), CHECK_MILLIS, CHECK_MILLIS, TimeUnit.MILLISECONDS);
        var _ = connection.closeFuture().addListener(_ -> timer.cancel(false));
    }

    /** Returns what ends the wait, which may be run more than once. */
    Runnable beginWait() {
        newWaits++;
        return new Runnable() {
            private final long checksBefore = checks;
            private boolean ended;

            @Override
            public void run() {
                if (!ended && checks == checksBefore) {
                    newWaits--;
                } else if (!ended) {
                    oldWaits--;
                }
                ended = true;
            }
        };
    }

    void note(CallException failure) {
        failed |= failure.isUnserved();
    }

    void noteServed() {
        if (wasCutOff) {
            servedSince = Math.min(servedSince, checks);
        }
    }

    private void check(Channel connection) {
        boolean cutOff = CutOff.of(connection).holds();
        boolean spared = CutOff.of(connection).mayBeBestChoice()
                && servedSince <= checks
                && checks - servedSince < CHECKS_WHILE_SERVED;
        if (cutOff && (!wasCutOff || (!spared && (failed || oldWaits > 0)))) {
            GrpcServer.disconnect(connection);
        }
        wasCutOff = cutOff;
        failed = false;
        oldWaits += newWaits;
        newWaits = 0;
        checks++;
    }
}
