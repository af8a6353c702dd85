package io.streamlift.server.net;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.streamlift.protocol.Limits;
import io.streamlift.protocol.wire.MalformedException;
import io.streamlift.server.loop.Sockets;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Queue;

/** Frames from one loop of a peer. Nothing goes back this way: answers take this node's own links. */
final class PeerConnection extends Connection {
    /** The last frame on a link that is closed only because it is idle. Every other frame is longer. */
    static final byte[] GOODBYE = {'b', 'y', 'e'};

    private final Endpoint node;
    private final int peer;
    private final Intake intake;
    private final Runnable resume = this::resume;

    /** What was left of a read when the intake filled. One read can hold hundreds of megabytes of compressed history. */
    private final Queue<byte[]> unexpanded = new ArrayDeque<>(0);

    private boolean carriesCompressed;
    private boolean saidGoodbye;

    PeerConnection(Channel channel, Endpoint node, int peer, Intake intake) {
        super(channel, Limits.MAX_FRAME_BYTES);
        this.node = node;
        this.peer = peer;
        this.intake = intake;
    }

    @Override
    void onFrame(byte[] payload) {
        if (Arrays.equals(payload, GOODBYE)) {
            saidGoodbye = true;
            return;
        }
        if (carriesCompressed && (intake.isFull() || !unexpanded.isEmpty())) {
            unexpanded.add(payload);
        } else {
            handOut(payload);
        }
    }

    private void handOut(byte[] payload) {
        long expandedBytes = node.receive(payload);
        carriesCompressed |= expandedBytes > 0;
        intake.handedOut(Math.max(payload.length, expandedBytes));
    }

    private void resume() {
        try {
            while (!unexpanded.isEmpty() && !intake.isFull()) {
                handOut(unexpanded.remove());
            }
            updateReading();
        } catch (MalformedException bad) {
            onMalformed(String.valueOf(bad.getMessage()));
        }
    }

    @Override
    void afterRead() {
        Sockets.delayAcknowledgements(channel);
        updateReading();
    }

    private void updateReading() {
        channel.config().setAutoRead(intake.hasRoom(resume));
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        if (!saidGoodbye) {
            // The peer sends them again on its next link, and a link that keeps breaking would leave more behind each
            // time.
            unexpanded.clear();
            node.linkBroke(peer);
        }
    }
}
