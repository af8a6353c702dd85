package io.streamlift.server.net;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.streamlift.protocol.Limits;
import io.streamlift.server.loop.Sockets;

/** Frames from one loop of a peer. Nothing goes back this way: answers take this node's own links. */
final class PeerConnection extends Connection {
    private final Endpoint node;
    private final int peer;
    private final Intake intake;
    private final Runnable resume = this::updateReading;

    PeerConnection(Channel channel, Endpoint node, int peer, Intake intake) {
        super(channel, Limits.MAX_FRAME_BYTES);
        this.node = node;
        this.peer = peer;
        this.intake = intake;
    }

    @Override
    void onFrame(byte[] payload) {
        node.receive(payload);
        intake.handedOut(payload.length);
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
        node.linkBroke(peer);
    }
}
