package io.streamlift.kurrent.grpc;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerAdapter;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.http2.DefaultHttp2GoAwayFrame;
import io.netty.handler.codec.http2.Http2Error;
import io.netty.handler.codec.http2.Http2FrameCodec;
import io.streamlift.gateway.CutOff;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/**
 * While the node is {@link CutOff}, it ends the calls that go unserved with UNAVAILABLE, on which clients look for another node.
 * A GOAWAY tells proxies the same, and so does a connection that was not in use. The calls that are served go on.
 *
 * <p>A caller that has come back and is served in part may have nowhere better to go, so it is made to look only now and then.
 */
final class CutOffWatch extends ChannelHandlerAdapter {
    /** A wait that spans two checks has outlasted a promotion or a failover. */
    static final long CHECK_MILLIS = 2_000;

    /** Five minutes. */
    private static final int CHECKS_WHILE_SERVED = 150;

    /** Many subscriptions cause no larger burst than this. */
    private static final int PROBES_AT_ONCE = 256;

    /** A wait for the cluster. It is ended by running it, which may be done more than once. */
    private final class Wait implements Runnable {
        final Call call;
        final long checksBefore = checks;

        Wait(Call call) {
            this.call = call;
        }

        @Override
        public void run() {
            waits.remove(this);
        }
    }

    /** For each open subscription, a question to its stream. A subscription is as silent without a leader as without events. */
    private final Map<Call, Supplier<CompletableFuture<?>>> probes = new LinkedHashMap<>();

    private final Set<Wait> waits = new LinkedHashSet<>();
    private boolean wasCutOff;
    private boolean openedWhileCutOff;
    private boolean servedSinceCheck;
    private boolean toldToGo;
    private int openProbes;

    /** The check after which a call was first served while the node was cut off. */
    private long servedSince = Long.MAX_VALUE;

    private long checks;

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

    /** Returns what ends the wait. */
    Runnable beginWait(Call call) {
        Wait wait = new Wait(call);
        waits.add(wait);
        return wait;
    }

    /** Returns what removes the probe. */
    Runnable addProbe(Call call, Supplier<CompletableFuture<?>> probe) {
        probes.put(call, probe);
        return () -> probes.remove(call);
    }

    void noteServed() {
        servedSinceCheck = true;
        if (openedWhileCutOff) {
            servedSince = Math.min(servedSince, checks);
        }
    }

    /** Ends a call that has gone unserved, if another node may do better. */
    void sendAwayIfCutOff(Call call, Channel connection) {
        if (sendsAway(connection) && !call.hasEnded()) {
            tellToGo(connection);
            call.sendAway();
        }
    }

    private boolean sendsAway(Channel connection) {
        CutOff cutOff = CutOff.of(connection);
        boolean spared = openedWhileCutOff
                && cutOff.mayBeBestChoice()
                && servedSince <= checks
                && checks - servedSince < CHECKS_WHILE_SERVED;
        return cutOff.holds() && !spared;
    }

    /** The calls that are on their way are still served. */
    private void tellToGo(Channel connection) {
        if (!toldToGo) {
            toldToGo = true;
            var _ = connection.writeAndFlush(
                    new DefaultHttp2GoAwayFrame(Http2Error.NO_ERROR).setExtraStreamIds(Integer.MAX_VALUE));
        }
    }

    private void check(Channel connection) {
        boolean cutOff = CutOff.of(connection).holds();
        Http2FrameCodec codec = connection.pipeline().get(Http2FrameCodec.class);
        if (toldToGo && codec != null && codec.connection().numActiveStreams() == 0) {
            GrpcServer.disconnect(connection);
        } else if (cutOff && !wasCutOff && !servedSinceCheck && probes.isEmpty()) {
            tellToGo(connection);
        }
        if (sendsAway(connection)) {
            List.copyOf(waits).stream()
                    .filter(wait -> wait.checksBefore < checks)
                    .forEach(wait -> sendAwayIfCutOff(wait.call, connection));
            if (openProbes == 0) {
                Iterator<Call> left = List.copyOf(probes.keySet()).iterator();
                for (int i = 0; i < PROBES_AT_ONCE; i++) {
                    probeNext(connection, left);
                }
            }
        }
        openedWhileCutOff &= cutOff;
        servedSinceCheck = false;
        wasCutOff = cutOff;
        checks++;
    }

    private void probeNext(Channel connection, Iterator<Call> left) {
        while (left.hasNext() && sendsAway(connection)) {
            Call call = left.next();
            Supplier<CompletableFuture<?>> probe = probes.get(call);
            if (probe != null) {
                Runnable endWait = beginWait(call);
                openProbes++;
                var _ = probe.get()
                        .whenCompleteAsync(
                                (_, failure) -> {
                                    endWait.run();
                                    openProbes--;
                                    if (failure != null) {
                                        sendAwayIfCutOff(call, connection);
                                    }
                                    probeNext(connection, left);
                                },
                                connection.eventLoop());
                return;
            }
        }
    }
}
