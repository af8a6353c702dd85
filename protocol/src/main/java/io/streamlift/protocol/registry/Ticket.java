package io.streamlift.protocol.registry;

import io.streamlift.protocol.wire.WireReader;
import io.streamlift.protocol.wire.WireWriter;

/**
 * The place of one admin change among all the others, as the registry gave it out. It is a fencing token: once a change
 * of the same caller or of the cluster's admin has been applied with a higher number, no copy of this one can be. See {@link AdminRequest.Ordered}.
 *
 * @param first the number of the first ticket that the same call was given, which tells which of two calls began later
 * @param issuedMillis by the registry's own clock
 * @param lastNodeId the highest id when the first ticket was given; a node's name means the id that bore it then
 */
public record Ticket(long number, long first, long issuedMillis, int lastNodeId) {
    public static final Ticket NONE = new Ticket(0, 0, 0, 0);

    static Ticket read(WireReader in) {
        return new Ticket(in.varlong(), in.varlong(), in.varlong(), in.varint());
    }

    void write(WireWriter out) {
        out.varint(number);
        out.varint(first);
        out.varint(issuedMillis);
        out.varint(lastNodeId);
    }
}
