package io.streamlift.kurrent.grpc;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerAdapter;
import io.netty.channel.ChannelHandlerContext;
import io.streamlift.gateway.CutOff;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/**
 * Closes a connection when its node becomes {@link CutOff}, unless it is in use and wholly served, and later if a call on it goes unserved.
 * Every client and proxy then looks for another node, as if this one had died. No status could say as much, and also that a change is in doubt.
 *
 * <p>A caller that has come back and is served in part may have nowhere better to go, so it is made to look only now and then.
 */
final class CutOffWatch extends ChannelHandlerAdapter {
    /** A wait that spans two checks has outlasted a promotion or a failover. */
    static final long CHECK_MILLIS = 2_000;

    /** Five minutes. */
    private static final int CHECKS_WHILE_SERVED = 150;

    /** For each open subscription, a question to its stream. A subscription is as silent without a leader as without events. */
    private final Set<Supplier<CompletableFuture<?>>> probes = new LinkedHashSet<>();

    private boolean wasCutOff;
    private boolean openedWhileCutOff;
    private boolean servedSinceCheck;
    private boolean probing;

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
        openedWhileCutOff = wasCutOff;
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

    /** Returns what removes the probe. */
    Runnable addProbe(Supplier<CompletableFuture<?>> probe) {
        probes.add(probe);
        return () -> probes.remove(probe);
    }

    void noteServed() {
        servedSinceCheck = true;
        if (openedWhileCutOff) {
            servedSince = Math.min(servedSince, checks);
        }
    }

    private void check(Channel connection) {
        boolean cutOff = CutOff.of(connection).holds();
        boolean spared = openedWhileCutOff
                && CutOff.of(connection).mayBeBestChoice()
                && servedSince <= checks
                && checks - servedSince < CHECKS_WHILE_SERVED;
        boolean idle = !servedSinceCheck && probes.isEmpty();
        if (cutOff && ((!wasCutOff && idle) || (!spared && (failed || oldWaits > 0)))) {
            GrpcServer.disconnect(connection);
        } else if (cutOff && !spared && !probing) {
            probeInTurn(connection, List.copyOf(probes).iterator());
        }
        openedWhileCutOff &= cutOff;
        servedSinceCheck = false;
        wasCutOff = cutOff;
        failed = false;
        oldWaits += newWaits;
        newWaits = 0;
        checks++;
    }

    /** One at a time, so that many subscriptions cause no burst. */
    private void probeInTurn(Channel connection, Iterator<Supplier<CompletableFuture<?>>> left) {
        probing =
                left.hasNext() && connection.isActive() && CutOff.of(connection).holds();
        if (probing) {
            Runnable endWait = beginWait();
            var probe = left.next();
            var _ = probe.get()
                    .whenCompleteAsync(
                            (_, failure) -> {
                                endWait.run();
                                failed |= failure != null && probes.contains(probe);
                                probeInTurn(connection, left);
                            },
                            connection.eventLoop());
        }
    }
}
