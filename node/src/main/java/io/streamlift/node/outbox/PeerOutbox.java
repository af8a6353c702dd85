package io.streamlift.node.outbox;

import static java.util.Objects.requireNonNull;

import io.streamlift.node.host.Host;
import io.streamlift.node.loop.Turn;
import io.streamlift.node.peer.Entry;
import io.streamlift.node.peer.FlightCodec;
import io.streamlift.node.peer.PeerFrame;
import io.streamlift.node.peer.PeerMessage;
import io.streamlift.node.peer.Sender;
import io.streamlift.node.peer.StreamMessage;
import io.streamlift.protocol.cluster.NodeInfo;
import io.streamlift.protocol.cluster.NodeList;
import io.streamlift.protocol.wire.ByteView;
import io.streamlift.protocol.wire.WireWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** Gathers the messages of one turn into a frame for each peer. */
final class PeerOutbox {
    private static final int FRAME_BYTES = 512 << 10;
    private static final long CONGESTED_BYTES = 8 << 20;

    /** The messages for one peer that have yet to be sent. */
    static final class Pending {
        private final int peer;

        /** Nobody, if they take the direct link. */
        private final int relay;

        private WireWriter frame = new WireWriter();

        /** The frame's flight, from its first entry on. */
        private Flights.@Nullable Sent flight;

        private @Nullable FlightCodec codec;

        Pending(int peer, int relay) {
            this.peer = peer;
            this.relay = relay;
        }
    }

    private final Host host;
    private final Membership membership;
    private final Flights flights;
    private final Turn turn;
    private final IntFunction<Sender> self;
    private final List<Pending> unflushed = new ArrayList<>();
    private boolean closed;

    PeerOutbox(Host host, Flights flights, Membership membership, Turn turn, IntFunction<Sender> self) {
        this.host = host;
        this.membership = membership;
        this.flights = flights;
        this.turn = turn;
        this.self = self;
    }

    void add(Pending pending, PeerMessage message) {
        open(pending);
        PeerFrame.add(message, pending.frame);
        flushIfFull(pending);
    }

    void add(Pending pending, Entry entry, Receipt receipt) {
        open(pending);
        if (pending.flight == null) {
            pending.flight = flights.begin(pending.peer);
            pending.codec = FlightCodec.begin(pending.flight.flight, pending.frame);
        }
        requireNonNull(pending.codec).add(entry, pending.frame);
        flights.add(pending.flight, receipt);
        flushIfFull(pending);
    }

    /** Sends the message in a frame that needs a packet of full size. */
    void addPadded(Pending pending, PeerMessage message) {
        open(pending);
        PeerFrame.pad(pending.frame);
        add(pending, message);
    }

    /** Sends the message now, in a frame of its own. */
    void sendAlone(int node, PeerMessage message) {
        sendThrough(NodeList.NOBODY, node, message);
    }

    void sendThrough(int relay, int node, PeerMessage message) {
        Pending alone = new Pending(node, relay);
        PeerFrame.add(message, alone.frame);
        flush(alone);
    }

    private void open(Pending pending) {
        if (pending.frame.size() == 0) {
            unflushed.add(pending);
            turn.open();
        }
    }

    private void flushIfFull(Pending pending) {
        if (pending.frame.size() > FRAME_BYTES) {
            flush(pending);
            pending.frame = new WireWriter();
        }
    }

    /** The frame is encoded on another thread, which is safe since nothing in a message ever changes. */
    void sendHistory(int node, StreamMessage message, int bytes) {
        NodeInfo peer = reachable(node);
        if (peer != null) {
            Sender sender = self.apply(node);
            host.sendHistory(peer, bytes, scratch -> {
                PeerFrame.add(message, scratch);
                return PeerFrame.finish(sender, scratch);
            });
        }
    }

    boolean isHistoryCongested(int peer) {
        return host.historyBacklogBytes(peer) > CONGESTED_BYTES;
    }

    /** Leaves a link alone that is still sending, or a large frame might never cross a narrow one. TCP gives up on one that is stuck. */
    void redial(int peer) {
        if (host.backlogBytes(peer) == 0) {
            host.redial(peer);
        }
    }

    boolean isCongested(int peer) {
        return host.backlogBytes(peer) > CONGESTED_BYTES;
    }

    void close() {
        flush();
        closed = true;
    }

    void flush() {
        for (Pending pending : unflushed) {
            flush(pending);
        }
        unflushed.clear();
        flights.forgetOld();
    }

    private void flush(Pending pending) {
        NodeInfo peer = reachable(pending.peer);
        if (pending.frame.size() > 0 && peer != null) {
            ByteView frame = PeerFrame.finish(self.apply(pending.peer), pending.frame);
            if (pending.relay == NodeList.NOBODY) {
                host.send(peer, frame);
            } else {
                sendAlone(pending.relay, new PeerMessage.Relayed(pending.peer, frame.copy()));
            }
        }
        pending.frame.clear();
        pending.flight = null;
    }

    private @Nullable NodeInfo reachable(int node) {
        NodeInfo peer = membership.view().node(node);
        return peer != null && peer.state() != NodeInfo.State.RETIRED && !closed ? peer : null;
    }
}
