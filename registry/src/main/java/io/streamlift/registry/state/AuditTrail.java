package io.streamlift.registry.state;

import static io.streamlift.registry.command.Rejection.require;

import io.streamlift.protocol.registry.Actor;
import io.streamlift.protocol.registry.AdminRequest;
import io.streamlift.protocol.registry.AuditNote;
import io.streamlift.protocol.registry.NodeRequest;
import io.streamlift.protocol.registry.RegistryReply;
import io.streamlift.protocol.stream.StreamName;
import io.streamlift.registry.replay.OldRule;
import io.streamlift.registry.table.AuditTable.Section;
import io.streamlift.registry.table.Tables;
import java.util.OptionalLong;
import java.util.function.Supplier;

/**
 * Records each administrative change in the command that makes it, so that neither is ever kept without the other. Erasures and deletions
 * are made by a stream's leader, and the node that admitted their caller reports them.
 */
record AuditTrail(Tables tables) {
    /** Makes the change, and records it unless it is refused or only repeats one. */
    RegistryReply record(Actor actor, long delegate, AdminRequest change, Supplier<RegistryReply> make) {
        OptionalLong before = versionOfSubject(change);
        RegistryReply reply = make.get();
        if (!tables.globals.replays(OldRule.NO_AUDIT_TRAIL)
                && isSuccess(reply)
                && (before.isEmpty() || !before.equals(versionOfSubject(change)))) {
            add(
                    sectionOf(change, delegate),
                    tables.globals.wallMillis,
                    actor,
                    AuditText.of(change, reply, tables.globals.hasFifthVersion()));
        }
        return reply;
    }

    RegistryReply add(NodeRequest.AddAuditNotes request) {
        require(!tables.globals.replays(OldRule.NO_AUDIT_TRAIL), "the audit trail begins with 'cluster finalize'");
        require(tables.nodes.exists(request.node()), "there is no node " + request.node());
        if (tables.audit.takeBatch(
                request.node(), request.process(), request.batch(), tables.globals.hasFifthVersion())) {
            for (AuditNote note : request.notes()) {
                add(
                        note.erased() == 0 ? Section.DELETIONS : Section.ERASURES,
                        note.timeMillis(),
                        note.actor(),
                        AuditText.of(note));
            }
        }
        return new RegistryReply.Done("");
    }

    RegistryReply list(AdminRequest.ListAudit request) {
        int limit = request.limit();
        require(
                limit >= 1 && limit <= AdminRequest.ListAudit.MAX_LIMIT,
                "the limit must be from 1 to " + AdminRequest.ListAudit.MAX_LIMIT);
        require(request.after() >= AdminRequest.ListAudit.LATEST, "an entry's number cannot be negative");
        long last = tables.audit.lastNumber();
        long after = request.after() == AdminRequest.ListAudit.LATEST ? last - limit : request.after();
        return new RegistryReply.Audit(tables.audit.after(after, limit), last);
    }

    private void add(Section section, long timeMillis, Actor actor, AuditText text) {
        tables.audit.add(section, timeMillis, actor, text.action(), text.detail());
    }

    /** For a change with no ticket, a number that stays as it is if the request is a repeat. */
    private OptionalLong versionOfSubject(AdminRequest change) {
        return switch (change) {
            case AdminRequest.CreateToken _, AdminRequest.RestoreToken _, AdminRequest.RevokeToken _ ->
                OptionalLong.of(tables.tokens.version());
            case AdminRequest.Recover recover -> epochOf(recover.stream());
            case AdminRequest.ConfirmReset confirm -> epochOf(confirm.stream());
            case AdminRequest.Rebuild _ -> OptionalLong.of(tables.rebuild.isUnderWay() ? 1 : 0);
            default -> OptionalLong.empty();
        };
    }

    private OptionalLong epochOf(StreamName stream) {
        return OptionalLong.of(tables.records.current(stream).record().epoch());
    }

    private static boolean isSuccess(RegistryReply reply) {
        return switch (reply) {
            case RegistryReply.Done _,
                    RegistryReply.Wave _,
                    RegistryReply.Tokens _,
                    RegistryReply.Records _,
                    RegistryReply.Feed _ -> true;
            case RegistryReply.RetentionDefaults outcome -> !outcome.conflict();
            default -> false;
        };
    }

    private static Section sectionOf(AdminRequest change, long delegate) {
        return switch (change) {
            case AdminRequest.Recover _, AdminRequest.ConfirmReset _ -> Section.RECOVERIES;
            case AdminRequest.NoteRestore _, AdminRequest.MarkRestored _, AdminRequest.MarkSalvage _ ->
                Section.PREFIXES;
            default -> delegate == 0 ? Section.CLUSTER : Section.PREFIXES;
        };
    }
}
