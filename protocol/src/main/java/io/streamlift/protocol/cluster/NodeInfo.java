package io.streamlift.protocol.cluster;

import io.streamlift.protocol.wire.WireReader;
import io.streamlift.protocol.wire.WireWriter;

/**
 * One node as the registry knows it.
 *
 * @param name the operator's name for the machine; a new id takes it over when a disk is replaced
 * @param address {@code host:port} of the native protocol, for clients and peers
 * @param http the URL of its HTTP API
 */
public record NodeInfo(int id, String name, String zone, String address, String http, State state) {
    /** A node's standing with the registry. */
    public enum State {
        UP,
        /** Its heartbeats have stopped. It is given no new work, and after a grace period its streams are repaired. */
        DOWN,
        /** Gone for good: the id never runs again, and nobody waits for it. */
        RETIRED
    }

    /** Any other address, whether a name or a number, can be given to another machine while this node's runs on. */
    public boolean hasLoopbackAddress() {
        return address.matches("(localhost|127(\\.[0-9]+){3}|\\[[0:]+:1]):[0-9]+");
    }

    public static NodeInfo read(WireReader in) {
        return new NodeInfo(in.varint(), in.string(), in.string(), in.string(), in.string(), in.oneOf(State.values()));
    }

    public void write(WireWriter out) {
        out.varint(id);
        out.string(name);
        out.string(zone);
        out.string(address);
        out.string(http);
        out.u8(state.ordinal());
    }
}
