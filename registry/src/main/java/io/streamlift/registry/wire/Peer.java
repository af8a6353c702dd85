package io.streamlift.registry.wire;

import io.streamlift.protocol.registry.RequestLimits;
import io.streamlift.protocol.wire.MalformedException;
import io.streamlift.protocol.wire.WireReader;
import io.streamlift.protocol.wire.WireWriter;
import java.util.UUID;

/**
 * One membership of the registry. A member keeps its id across restarts, and gets a new one when it joins again.
 *
 * @param id its Raft id: the name, then {@code @} and a random number
 */
public record Peer(String id, String address) {
    public static Peer fresh(String name, String address) {
        return new Peer(name + "@" + Long.toHexString(UUID.randomUUID().getLeastSignificantBits()), address);
    }

    public String name() {
        return id.substring(0, Math.max(0, id.indexOf('@')));
    }

    static Peer read(WireReader in) {
        Peer peer = new Peer(in.string(), in.string());
        // A member that joins is written to the log, as part of the Raft configuration.
        if (Math.max(peer.id.length(), peer.address.length()) > RequestLimits.MAX_LABEL_CHARS) {
            throw new MalformedException("a registry member's id or address is too long");
        }
        return peer;
    }

    void write(WireWriter out) {
        out.string(id);
        out.string(address);
    }
}
