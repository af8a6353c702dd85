package io.streamlift.server.net;

import io.netty.channel.Channel;
import io.netty.handler.ssl.SslContext;
import io.streamlift.protocol.cluster.NodeInfo;
import io.streamlift.protocol.wire.ByteView;
import io.streamlift.server.loop.Loop;
import java.util.HashMap;
import java.util.Iterator;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** One loop's links to its peers, each made when first used, and closed when idle if there are many. Only that loop may call. */
public final class PeerLinks {
    /** More than the core lets build up for a peer that is keeping pace, and room for the largest frame. */
    private static final long LINK_LIMIT_BYTES = 48 << 20;

    /** A link with less waiting than this is never the one that is cut. */
    private static final long ALLOWANCE_BYTES = 2 << 20;

    /** So many stay open however idle, so that a quiet stream's next append waits for no handshake. */
    private static final int KEPT_LINKS = 16;

    private static final long IDLE_MILLIS = 15_000;

    private final Loop loop;
    private final int loopIndex;
    private final CompletableFuture<Endpoint> node;
    private final long budgetBytes;
    private final Optional<SslContext> tls;
    private final Map<Integer, PeerLink> links = new HashMap<>();

    /**
     * Makes no connection yet.
     *
     * @param node completes when the node knows who it is; frames wait until then
     * @param budgetBytes the most that may wait on all these links together
     */
    public PeerLinks(
            Loop loop, int loopIndex, CompletableFuture<Endpoint> node, Optional<SslContext> tls, long budgetBytes) {
        this.tls = tls;
        this.loop = loop;
        this.loopIndex = loopIndex;
        this.node = node;
        this.budgetBytes = budgetBytes;
        loop.repeat(IDLE_MILLIS, () -> closeIdle(KEPT_LINKS));
    }

    /** Over the limits, the link is broken rather than the frame quietly lost, so that both ends hear of it. */
    public void send(NodeInfo peer, ByteView frame) {
        PeerLink link = links.get(peer.id());
        if (link == null) {
            link = new PeerLink(loop, loopIndex, node, tls, peer.id());
            links.put(peer.id(), link);
        }
        long backlog = link.backlogBytes();
        if (backlog > LINK_LIMIT_BYTES || (backlog > ALLOWANCE_BYTES && totalBacklogBytes() > budgetBytes)) {
            link.reset();
        }
        loop.counters.peerFrames.increment();
        link.send(peer.address(), frame);
    }

    /** Breaks the link, and with it any socket that it has borrowed. */
    public void redial(int peer) {
        PeerLink link = links.get(peer);
        if (link != null) {
            link.reset();
        }
    }

    public long backlogBytes(int peer) {
        PeerLink link = links.get(peer);
        return link == null ? 0 : link.backlogBytes();
    }

    void signalled(int peer, LinkSignal signal, Channel from, Intake intake) {
        PeerLink link = links.get(peer);
        if (link != null) {
            link.signalled(signal, from, intake);
        }
    }

    /** Closes links that have not been used since the last call, until only so many are left. */
    void closeIdle(int kept) {
        for (Iterator<PeerLink> each = links.values().iterator(); each.hasNext(); ) {
            PeerLink link = each.next();
            if (link.takeIdle() && links.size() > kept) {
                link.hangUp();
                each.remove();
            }
        }
    }

    private long totalBacklogBytes() {
        return links.values().stream().mapToLong(PeerLink::backlogBytes).sum();
    }
}
