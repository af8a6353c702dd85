package io.streamlift.gateway;

import io.netty.channel.Channel;
import io.netty.util.AttributeKey;
import io.streamlift.protocol.cluster.Reach;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.util.Objects;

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

    private final Discoveries discoveries = new Discoveries();
    private volatile boolean cutOff;
    private volatile Reach reach = Reach.ENOUGH;
    private int checks;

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

    /** Whether to send on a client that is choosing a node. One that keeps coming back has found no other, and is let in. */
    public boolean turnsAwayDiscovery(SocketAddress from) {
        return cutOff
                && discoveries.turnsAway(
                        from instanceof InetSocketAddress remote ? remote.getAddress() : from, System.nanoTime());
    }
}
