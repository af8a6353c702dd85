package io.streamlift.node.shard;

import io.streamlift.node.peer.PeerMessage;
import io.streamlift.node.peer.Sender;
import io.streamlift.node.replica.ShardContext;
import io.streamlift.protocol.registry.WitnessSet;
import io.streamlift.storage.WitnessStatement;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** One shard's part in other nodes' panels: it stores their statements, until it is told to stop. */
public final class WitnessServer {
    private final ShardContext shard;
    private final Map<Integer, Long> closed = new HashMap<>();

    WitnessServer(ShardContext shard) {
        this.shard = shard;
    }

    /** Whatever it has answered, or is yet to, is by now among what storage has witnessed. */
    public void close(List<WitnessSet.Closing> closings) {
        closings.forEach(closing -> closed.merge(closing.node(), closing.version(), Math::max));
    }

    void answer(Sender sender, PeerMessage.Attest question) {
        WitnessStatement statement = question.statement();
        // A start is not told of a retired owner's closing, though this node may have given its last word on it.
        boolean isOpen = question.panel() > closed.getOrDefault(sender.node(), 0L)
                && !shard.membership.view().isRetired(sender.node());
        if (isOpen
                && statement.disk().node() == sender.node()
                && statement.disk().boot() == sender.boot()) {
            shard.storage.witness(
                    statement,
                    serial -> shard.peers.send(
                            sender.node(),
                            new PeerMessage.Attested(
                                    statement.shard(), question.panel(), question.question(), serial)));
            shard.turn.open();
        }
    }
}
