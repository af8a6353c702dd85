package io.streamlift.client.core;

import static java.util.Objects.requireNonNull;

import io.streamlift.protocol.client.Response;
import io.streamlift.protocol.cluster.ClusterView;
import io.streamlift.protocol.cluster.NodeList;
import io.streamlift.protocol.wire.Hello;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One socket to a node, direct or through a relay. What it reports after it has been closed is ignored. */
final class Connection implements Transport.Inbound {
    /** The node that relays it, or {@link NodeList#NOBODY}. */
    final int relay;

    final NodeClock clock = new NodeClock();
    final Transport.Channel channel;

    private final Transport transport;
    private Transport.@Nullable Inbound listener;
    private int release;

    Connection(Transport transport, ClusterView view, int node, int relay, Transport.Inbound listener) {
        this.transport = transport;
        this.relay = relay;
        this.listener = listener;
        Hello hello = Hello.client(view.cluster(), node);
        String address = requireNonNull(view.node(node)).address();
        channel = isRelayed()
                ? transport.open(requireNonNull(view.node(relay)).address(), hello.withRelayTo(address), this)
                : transport.open(address, hello, this);
    }

    boolean isRelayed() {
        return relay != NodeList.NOBODY;
    }

    /** The newest cluster version that the node knows, once it has answered the greeting. */
    int release() {
        return release;
    }

    void handOverTo(Transport.Inbound next) {
        listener = next;
    }

    void close() {
        listener = null;
        channel.close();
    }

    boolean isClosed() {
        return listener == null;
    }

    @Override
    public void greeted(Hello.Reply reply) {
        if (listener != null) {
            release = reply.release();
            clock.start(transport.nowMillis());
            listener.greeted(reply);
        }
    }

    @Override
    public void received(List<Response> responses) {
        if (listener != null) {
            listener.received(responses);
        }
    }

    @Override
    public void progressed() {
        if (listener != null) {
            listener.progressed();
        }
    }

    @Override
    public void broke(String reason) {
        if (listener != null) {
            listener.broke(reason);
        }
    }
}
