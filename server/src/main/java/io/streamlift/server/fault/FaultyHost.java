package io.streamlift.server.fault;

import io.streamlift.node.host.Host;
import io.streamlift.node.host.SavedCopies;
import io.streamlift.protocol.cluster.NodeInfo;
import io.streamlift.protocol.registry.RegistryReply;
import io.streamlift.protocol.registry.RegistryRequest;
import io.streamlift.protocol.wire.ByteView;
import io.streamlift.protocol.wire.WireWriter;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;

/** Loses messages silently, as a dead link does: no connection closes, and the registry's answer only times out. */
record FaultyHost(Host host, FaultSwitch faults) implements Host {
    private static final long TIMEOUT_MILLIS = 3000;

    @Override
    public void send(NodeInfo peer, ByteView frame) {
        if (reaches(peer)) {
            host.send(peer, frame);
        }
    }

    @Override
    public void sendHistory(NodeInfo peer, int bytes, Function<WireWriter, ByteView> frame) {
        if (reaches(peer)) {
            host.sendHistory(peer, bytes, frame);
        }
    }

    @Override
    public long historyBacklogBytes(int peer) {
        return host.historyBacklogBytes(peer);
    }

    @Override
    public void ask(RegistryRequest request, Consumer<RegistryReply> reply) {
        if (faults.inForce().dropRequests()) {
            timeOut(reply);
            return;
        }
        host.ask(request, answer -> {
            if (faults.inForce().dropReplies() && !(answer instanceof RegistryReply.Unavailable)) {
                timeOut(reply);
            } else {
                reply.accept(answer);
            }
        });
    }

    @Override
    public void execute(Runnable task) {
        host.execute(task);
    }

    @Override
    public void schedule(long delayMillis, Runnable task) {
        host.schedule(delayMillis, task);
    }

    @Override
    public long nanoTime() {
        return host.nanoTime();
    }

    @Override
    public long wallMillis() {
        return host.wallMillis() + faults.inForce().clockOffsetMillis();
    }

    @Override
    public void redial(int peer) {
        host.redial(peer);
    }

    @Override
    public long backlogBytes(int peer) {
        return host.backlogBytes(peer);
    }

    @Override
    public void favourAppends(boolean favour) {
        host.favourAppends(favour);
    }

    @Override
    public boolean isDiskHanging() {
        return host.isDiskHanging();
    }

    @Override
    public SavedCopies savedCopies() {
        return host.savedCopies();
    }

    @Override
    public boolean allowsDemotion() {
        return !faults.inForce().noDemotion();
    }

    private boolean reaches(NodeInfo peer) {
        Set<String> unreachable = faults.inForce().dropFramesTo();
        return !unreachable.contains(peer.name()) && !unreachable.contains("*");
    }

    private void timeOut(Consumer<RegistryReply> reply) {
        host.schedule(
                TIMEOUT_MILLIS, () -> reply.accept(new RegistryReply.Unavailable("cut off by an injected fault")));
    }
}
