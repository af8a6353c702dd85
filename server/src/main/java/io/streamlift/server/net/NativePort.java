package io.streamlift.server.net;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.handler.ssl.SslContext;
import io.streamlift.gateway.access.Authenticator;
import io.streamlift.protocol.budget.Budget;
import io.streamlift.protocol.budget.HeapPlan;
import io.streamlift.registry.wire.Descriptors;
import io.streamlift.server.loop.Arrivals;
import io.streamlift.server.loop.Loop;
import io.streamlift.server.loop.Sockets;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** The one port that clients and peers connect to. It turns everyone away until it is given a node to serve. */
public final class NativePort {
    /** A turn reads at most this many times this much from one socket, so that a busy one delays the rest little. */
    private static final int READS_PER_TURN = 2;

    private static final int READ_BYTES = 256 << 10;

    /** What may wait for the loops. Clients get less, since what peers send finishes work that has been begun. */
    private static final int FROM_PEERS_BYTES = 4 << 20;

    private final List<Loop> loops;
    private final List<Lane> lanes;
    private final Budget memory;
    private final Authenticator gate;
    private final Optional<SslContext> tls;
    private final Budget connections;
    private final Channel listener;
    private final Map<Loop, PeerLinks> linksByLoop = new ConcurrentHashMap<>();
    private volatile @Nullable Endpoint node;
    private volatile @Nullable Relays relays;
    private volatile @Nullable Lane historyLane;
    private int nextClientLane;

    /** One loop's share of the port. Clients have an intake of their own, so that they cannot crowd out replication. */
    record Lane(Loop loop, Intake fromClients, Intake fromPeers, DeliveryQueue deliveries) {}

    /** Binds at once. */
    public NativePort(InetSocketAddress address, Authenticator gate, Loop acceptor, List<Loop> loops, HeapPlan heap) {
        this.gate = gate;
        tls = gate.nativeTls();
        this.loops = loops;
        lanes = loops.stream().map(this::laneOn).toList();
        memory = heap.nativeBytes();
        connections = heap.nativeConnections(Descriptors.forNativePort());
        ChannelFuture bound = new ServerBootstrap()
                .group(acceptor.eventLoop())
                .channel(Sockets.listener())
                .option(ChannelOption.SO_REUSEADDR, true)
                .handler(new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel listening) {
                        listening.pipeline().addLast(new Arrivals(), new Descriptors(connections.capacity()));
                    }
                })
                .childOption(ChannelOption.TCP_NODELAY, true)
                .childOption(ChannelOption.SO_KEEPALIVE, true)
                .childHandler(new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel channel) {
                        accept(channel);
                    }
                })
                .bind(address)
                .awaitUninterruptibly();
        if (!bound.isSuccess()) {
            throw new IllegalStateException(
                    "cannot listen on " + address.getHostString() + ":" + address.getPort() + ": "
                            + bound.cause().getMessage(),
                    bound.cause());
        }
        listener = bound.channel();
    }

    public void serve(Endpoint serving) {
        node = serving;
    }

    /** Until this is called, the port relays no connection. */
    public void relayWith(Relays relaying) {
        relays = relaying;
    }

    /** Until this is called, peers' {@link HistoryLinks} are read on a shard's loop. */
    public void readHistoryOn(Loop loop) {
        historyLane = laneOn(loop);
    }

    /** Lets the links of that loop share sockets with the peers that it reads. */
    public void shareSockets(Loop loop, PeerLinks links) {
        linksByLoop.put(loop, links);
    }

    public InetSocketAddress address() {
        return (InetSocketAddress) listener.localAddress();
    }

    public long connections() {
        return connections.used();
    }

    public long clientBytesHeld() {
        return memory.used();
    }

    @Nullable
    Endpoint node() {
        return node;
    }

    @Nullable
    Relays relays() {
        return relays;
    }

    Authenticator gate() {
        return gate;
    }

    Budget memory() {
        return memory;
    }

    Lane laneForPeer(int callingLoop) {
        Lane history = historyLane;
        return callingLoop == HistoryLinks.LOOP_INDEX && history != null
                ? history
                : lanes.get(callingLoop % lanes.size());
    }

    @Nullable
    PeerLinks linksOf(Lane lane) {
        return linksByLoop.get(lane.loop());
    }

    private Lane laneOn(Loop loop) {
        DeliveryQueue deliveries = new DeliveryQueue(loop, System::nanoTime);
        loop.doInSpareTime(deliveries);
        return new Lane(
                loop,
                Intake.fromClients(loop, loops, System::nanoTime),
                new Intake(loop, loops, System::nanoTime, FROM_PEERS_BYTES, FROM_PEERS_BYTES),
                deliveries);
    }

    Lane laneForClient() {
        nextClientLane = (nextClientLane + 1) % lanes.size();
        return lanes.get(nextClientLane);
    }

    static void limitReads(Channel channel) {
        channel.config()
                .setRecvByteBufAllocator(new AdaptiveRecvByteBufAllocator(4 << 10, 4 << 10, READ_BYTES)
                        .maxMessagesPerRead(READS_PER_TURN));
    }

    private void accept(Channel channel) {
        limitReads(channel);
        tls.ifPresent(context -> channel.pipeline().addLast(new TlsOpening(context)));
        channel.pipeline().addLast(new Handshake(this, channel, connections));
    }
}
