package io.streamlift.protocol.registry;

import io.streamlift.protocol.wire.WireReader;
import io.streamlift.protocol.wire.WireWriter;

/**
 * One change in the audit trail.
 *
 * @param number rises by one with each entry
 * @param action a fixed word for the kind of change, such as {@code token.create}
 * @param detail says what was changed, for people
 */
public record AuditEntry(long number, long timeMillis, Actor actor, String action, String detail) {
    public static AuditEntry read(WireReader in) {
        return new AuditEntry(in.varlong(), in.fixed64(), Actor.read(in), in.string(), in.string());
    }

    public void write(WireWriter out) {
        out.varint(number);
        out.fixed64(timeMillis);
        actor.write(out);
        out.string(action);
        out.string(detail);
    }
}
