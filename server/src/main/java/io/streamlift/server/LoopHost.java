package io.streamlift.server;

import io.streamlift.gateway.access.Authenticator;
import io.streamlift.node.host.Host;
import io.streamlift.node.host.SavedCopies;
import io.streamlift.protocol.cluster.NodeInfo;
import io.streamlift.protocol.registry.RegistryReply;
import io.streamlift.protocol.registry.RegistryRequest;
import io.streamlift.protocol.wire.ByteView;
import io.streamlift.protocol.wire.WireWriter;
import io.streamlift.registry.link.RegistryLink;
import io.streamlift.server.loop.Loop;
import io.streamlift.server.net.HistoryLinks;
import io.streamlift.server.net.PeerLinks;
import java.util.function.Consumer;
import java.util.function.Function;

/** One shard's world, for real. */
record LoopHost(
        Loop loop,
        PeerLinks peers,
        HistoryLinks history,
        RegistryLink registry,
        Authenticator gate,
        SavedCopies savedCopies)
        implements Host {
    @Override
    public void execute(Runnable task) {
        loop.execute(task);
    }

    @Override
    public void schedule(long delayMillis, Runnable task) {
        loop.schedule(delayMillis, task);
    }

    @Override
    public long nanoTime() {
        return System.nanoTime();
    }

    @Override
    public long wallMillis() {
        return System.currentTimeMillis();
    }

    @Override
    public void send(NodeInfo peer, ByteView frame) {
        peers.send(peer, frame);
    }

    @Override
    public void redial(int peer) {
        peers.redial(peer);
    }

    @Override
    public long backlogBytes(int peer) {
        return peers.backlogBytes(peer);
    }

    @Override
    public void sendHistory(NodeInfo peer, int bytes, Function<WireWriter, ByteView> frame) {
        history.send(peer, bytes, frame);
    }

    @Override
    public long historyBacklogBytes(int peer) {
        return history.backlogBytes(peer);
    }

    @Override
    public void favourAppends(boolean favour) {
        loop.setShortOfTime(favour);
    }

    @Override
    public boolean isDiskHanging() {
        return registry.isDiskHanging();
    }

    @Override
    public void ask(RegistryRequest request, Consumer<RegistryReply> reply) {
        var _ = gate.askRegistry(request).thenAccept(answer -> loop.execute(() -> reply.accept(answer)));
    }
}
