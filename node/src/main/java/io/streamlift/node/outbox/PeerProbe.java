package io.streamlift.node.outbox;

import io.streamlift.node.loop.Turn;
import io.streamlift.protocol.cluster.NodeList;
import io.streamlift.protocol.registry.RegistryReply.Probe;

/** Finds which of the peers that the registry asks about answer this shard now, before a restart or a retirement. */
public final class PeerProbe {
    private final PeerTable table;
    private final Turn turn;
    private Probe probe = Probe.NONE;
    private long probedMillis;

    PeerProbe(PeerTable table, Turn turn) {
        this.table = table;
        this.turn = turn;
    }

    /** Starts pinging the probe's peers, even if the shard has no dealings with them just now. */
    public void begin(Probe newer) {
        if (newer.number() > probe.number()) {
            probe = newer;
            probedMillis = turn.nowMillis();
            newer.peers().stream().forEach(table::watched);
        }
    }

    public long number() {
        return probe.number();
    }

    /** The peers of the last probe that have answered a ping sent after it began. */
    public NodeList reached() {
        return probe.peers().filter(node -> table.get(node).echoedMillis > probedMillis);
    }
}
