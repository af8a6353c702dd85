package io.streamlift.protocol.registry;

import io.streamlift.protocol.wire.MalformedException;
import io.streamlift.protocol.wire.WireReader;

/** The messages of the audit trail, from 116. */
final class AuditCodec {
    private AuditCodec() {}

    /** {@code inner} lacks these, so that a message cannot nest without bound. */
    static void addTo(Union<RegistryRequest> codec, Union<RegistryRequest> inner) {
        codec.add(
                116,
                AdminRequest.Attributed.class,
                in -> new AdminRequest.Attributed(Actor.read(in), readChange(inner, in)),
                (attributed, out) -> {
                    attributed.actor().write(out);
                    inner.write(attributed.request(), out);
                });
        codec.add(
                117,
                AdminRequest.ListAudit.class,
                in -> new AdminRequest.ListAudit(in.fixed64(), in.fixed32()),
                (list, out) -> {
                    out.fixed64(list.after());
                    out.fixed32(list.limit());
                });
        codec.add(
                118,
                NodeRequest.AddAuditNotes.class,
                in -> new NodeRequest.AddAuditNotes(in.varint(), in.fixed64(), in.varlong(), in.list(AuditNote::read)),
                (add, out) -> {
                    out.varint(add.node());
                    out.fixed64(add.process());
                    out.varint(add.batch());
                    out.list(add.notes(), AuditNote::write);
                });
    }

    static void addRepliesTo(Union<RegistryReply> codec) {
        codec.add(
                117,
                RegistryReply.Audit.class,
                in -> new RegistryReply.Audit(in.list(AuditEntry::read), in.varlong()),
                (audit, out) -> {
                    out.list(audit.entries(), AuditEntry::write);
                    out.varint(audit.lastNumber());
                });
    }

    private static AdminRequest readChange(Union<RegistryRequest> inner, WireReader in) {
        if (inner.read(in) instanceof AdminRequest request && request.isAudited()) {
            return request;
        }
        throw new MalformedException("that request names no caller");
    }
}
