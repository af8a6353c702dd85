package io.streamlift.server.net;

import io.netty.handler.ssl.SslContext;
import io.streamlift.node.host.ClientLink;
import io.streamlift.protocol.cluster.NodeInfo;
import io.streamlift.protocol.wire.ByteView;
import io.streamlift.protocol.wire.WireWriter;
import io.streamlift.server.loop.Loop;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;

/**
 * The history channel: a second link to each peer, for the sealed history that moves and repairs copy. One thread at each end encodes,
 * checks and decodes its frames, so their bytes hold up neither an event loop nor the appends on the first links. Any thread may call.
 */
public final class HistoryLinks {
    /** What such a link gives as the number of its loop. In every other way it opens like any peer's. */
    static final int LOOP_INDEX = 1 << 20;

    private static final long MEASURE_MILLIS = 5;

    private static final class Backlog {
        final AtomicLong queuedBytes = new AtomicLong();
        volatile long unsentBytes;
        boolean measuring;
    }

    /** That a history link has broken says nothing of the peer. The leader's probes find what was lost. */
    record Tolerant(Endpoint node) implements Endpoint {
        @Override
        public int id() {
            return node.id();
        }

        @Override
        public UUID cluster() {
            return node.cluster();
        }

        @Override
        public long receive(ByteView peerFrame) {
            return node.receive(peerFrame);
        }

        @Override
        public void linkBroke(int peer) {}

        @Override
        public Session connect(ClientLink link) {
            return node.connect(link);
        }
    }

    private final Loop loop;
    private final PeerLinks links;
    private final WireWriter scratch = new WireWriter();
    private final Map<Integer, Backlog> backlogs = new ConcurrentHashMap<>();

    /** The loop must serve no shard. The other arguments are as for {@link PeerLinks}. */
    public HistoryLinks(Loop loop, CompletableFuture<Endpoint> node, Optional<SslContext> tls, long budgetBytes) {
        this.loop = loop;
        links = new PeerLinks(loop, LOOP_INDEX, node.thenApply(Tolerant::new), tls, budgetBytes);
    }

    /** As {@link io.streamlift.node.host.Host#sendHistory}. Callers bound the queue, by {@link #backlogBytes}. */
    public void send(NodeInfo peer, int bytes, Function<WireWriter, ByteView> frame) {
        Backlog backlog = backlogs.computeIfAbsent(peer.id(), _ -> new Backlog());
        backlog.queuedBytes.addAndGet(bytes);
        loop.execute(() -> {
            scratch.clear();
            links.send(peer, frame.apply(scratch));
            measure(peer.id(), backlog);
            backlog.queuedBytes.addAndGet(-bytes);
        });
    }

    public long backlogBytes(int peer) {
        Backlog backlog = backlogs.get(peer);
        return backlog == null ? 0 : backlog.queuedBytes.get() + backlog.unsentBytes;
    }

    private void measure(int peer, Backlog backlog) {
        backlog.unsentBytes = links.backlogBytes(peer);
        if (backlog.unsentBytes > 0 && !backlog.measuring) {
            backlog.measuring = true;
            loop.schedule(MEASURE_MILLIS, () -> {
                backlog.measuring = false;
                measure(peer, backlog);
            });
        }
    }
}
