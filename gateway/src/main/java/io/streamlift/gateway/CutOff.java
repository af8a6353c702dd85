package io.streamlift.gateway;

import io.netty.channel.Channel;
import io.netty.util.AttributeKey;
import io.streamlift.protocol.cluster.Reach;
import java.util.Objects;
import java.util.concurrent.TimeUnit;

/**
 * Whether this node is cut off from most of its cluster, so that its callers would fare better elsewhere. The rest may be dead instead,
 * so the node goes on serving what it can, and sends away those whom it fails. Any thread may use this.
 */
public final class CutOff {
    /** On a connection. One that lacks it is taken to be to a node that is never cut off. */
    public static final AttributeKey<CutOff> KEY = AttributeKey.valueOf("cut-off");

    /** How often {@link #observe} is to be called. */
    public static final long CHECK_MILLIS = 500;

    /** A node that has just been paused has heard from nobody either. */
    private static final int CHECKS_IN_A_ROW = 4;

    /** Stock clients go through their seeds at least this often before they give up. */
    private static final int DISCOVERY_ROUNDS = 3;

    /** A round takes five seconds for each seed that is silent. */
    private static final long ROUND_NANOS = TimeUnit.SECONDS.toNanos(60);

    private volatile boolean cutOff;
    private volatile Reach reach = Reach.ENOUGH;
    private int checks;
    private int discoveries;
    private long discoveryNanos = System.nanoTime();

    public static CutOff of(Channel connection) {
        return Objects.requireNonNullElseGet(connection.attr(KEY).get(), CutOff::new);
    }

    public synchronized void observe(Reach reach) {
        this.reach = reach;
        checks = reach != Reach.ENOUGH ? Math.min(checks + 1, CHECKS_IN_A_ROW) : 0;
        cutOff = checks == CHECKS_IN_A_ROW;
    }

    public boolean holds() {
        return cutOff;
    }

    /** Whether this node and its peers may be all that is left. */
    public boolean mayBeBestChoice() {
        return reach == Reach.MINORITY;
    }

    /** Whether to send on a client that is choosing a node. One that keeps coming back has found no other, and is let in if this one may serve anything. */
    public synchronized boolean turnsAwayDiscovery() {
        if (!cutOff || reach == Reach.NOBODY) {
            return cutOff;
        }
        long nowNanos = System.nanoTime();
        discoveries = nowNanos - discoveryNanos < ROUND_NANOS ? discoveries % DISCOVERY_ROUNDS + 1 : 1;
        discoveryNanos = nowNanos;
        return discoveries < DISCOVERY_ROUNDS;
    }
}
