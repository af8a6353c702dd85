package io.streamlift.registry.state;

import static io.streamlift.registry.command.Rejection.require;

import io.streamlift.protocol.registry.AdminRequest;
import io.streamlift.protocol.registry.AdminRequest.AddMember;
import io.streamlift.protocol.registry.AdminRequest.CancelWave;
import io.streamlift.protocol.registry.AdminRequest.Drain;
import io.streamlift.protocol.registry.AdminRequest.FinalizeVersion;
import io.streamlift.protocol.registry.AdminRequest.Ordered;
import io.streamlift.protocol.registry.AdminRequest.PauseWave;
import io.streamlift.protocol.registry.AdminRequest.Rebalance;
import io.streamlift.protocol.registry.AdminRequest.RemoveMember;
import io.streamlift.protocol.registry.AdminRequest.ResumeWave;
import io.streamlift.protocol.registry.AdminRequest.Retire;
import io.streamlift.protocol.registry.AdminRequest.Sequenced;
import io.streamlift.protocol.registry.AdminRequest.SetDefaultFactor;
import io.streamlift.protocol.registry.AdminRequest.SetGracePeriod;
import io.streamlift.protocol.registry.AdminRequest.SetRetentionDefault;
import io.streamlift.protocol.registry.AdminRequest.SetWaveCap;
import io.streamlift.protocol.registry.AdminRequest.StartWave;
import io.streamlift.protocol.registry.AdminRequest.Undrain;
import io.streamlift.protocol.registry.AdminRequest.VouchForNodes;
import io.streamlift.protocol.registry.RegistryCodec;
import io.streamlift.protocol.registry.RegistryReply;
import io.streamlift.protocol.registry.Ticket;
import io.streamlift.protocol.wire.WireWriter;
import io.streamlift.registry.command.Rejection;
import io.streamlift.registry.replay.OldRule;
import io.streamlift.registry.table.NodeEntry;
import io.streamlift.registry.table.Tables;
import io.streamlift.registry.table.TicketTable;
import java.util.Optional;
import java.util.UUID;
import java.util.function.Function;

/**
 * Applies each admin change once, and never after a later one, however long a copy of it lies in a paused node. Changes
 * are applied only in the order of their tickets. A caller that is still waiting is given a new ticket for one that has
 * been passed, and a stale copy has nobody to use that.
 *
 * <p>The change of a prefix's admin passes only its own tickets, or it could pass each of the operator's before that can be used.
 * It still overrules anyone's earlier change to the same subject.
 */
final class Sequencer {
    /** So that a change whose caller has given up does not land much later, just because no other has been made. */
    private static final long TICKET_MILLIS = 5_000;

    private final Tables tables;
    private final TicketTable tickets;

    Sequencer(Tables tables) {
        this.tables = tables;
        tickets = tables.tickets;
    }

    RegistryReply apply(Ordered request, Function<Sequenced, RegistryReply> execute) {
        Ticket ticket = request.ticket();
        Sequenced change = request.change();
        if (ticket.number() == 0) {
            long number = tickets.issue();
            return new RegistryReply.Ticketed(
                    0,
                    new Ticket(
                            number,
                            number,
                            tables.globals.nowMillis,
                            tables.nodes.all().size()));
        }
        require(
                ticket.first() <= ticket.number() && ticket.number() <= tickets.lastIssued(),
                "this registry never issued the request's ticket");
        UUID digest = digestOf(change);
        TicketTable.Used used = tickets.get(ticket.number(), digest);
        if (used != null) {
            return used.reply();
        }
        long delegate = tables.globals.replays(OldRule.ONE_ORDER_OF_TICKETS) ? 0 : request.delegate();
        if (delegate != 0 && tables.tokens.get(delegate) == null) {
            return new RegistryReply.Unavailable("the request's token has been revoked");
        }
        if (tickets.isForgotten(delegate, ticket.number())) {
            return new RegistryReply.Unavailable("the request is too old to tell whether it has been carried out");
        }
        if (tickets.isPassed(delegate, ticket.number())
                || tables.globals.nowMillis - ticket.issuedMillis() > TICKET_MILLIS) {
            return new RegistryReply.Ticketed(
                    ticket.number(),
                    new Ticket(tickets.issue(), ticket.first(), tables.globals.nowMillis, ticket.lastNodeId()));
        }
        String subject = subjectOf(change);
        RegistryReply reply;
        try {
            require(
                    subject.isEmpty() || isOrderedByVersion(change) || !tickets.isOverruled(subject, ticket.first()),
                    "a later change to " + subject + " was made while this request was on its way");
            requireSameNodes(change, ticket);
            reply = execute.apply(change);
            if (isOrderedByVersion(change)
                    && reply instanceof RegistryReply.RetentionDefaults outcome
                    && outcome.conflict()) {
                subject = "";
            }
        } catch (Rejection rejection) {
            // Remembered too, or a copy could succeed after the caller has been told that nothing changed.
            reply = rejection.reply();
            subject = "";
        }
        if (!(reply instanceof RegistryReply.Unavailable)) {
            tickets.add(delegate, new TicketTable.Used(ticket.number(), ticket.first(), digest, subject, reply));
        }
        return reply;
    }

    Optional<RegistryReply> earlierAnswerTo(Ordered request) {
        return Optional.ofNullable(tickets.get(request.ticket().number(), digestOf(request.change())))
                .map(TicketTable.Used::reply);
    }

    /** If another change has passed such a one, it meets a conflict, which tells its caller more. */
    private boolean isOrderedByVersion(Sequenced change) {
        return !tables.globals.replays(OldRule.ONE_ORDER_OF_TICKETS)
                && change instanceof SetRetentionDefault set
                && set.expectedVersion() != SetRetentionDefault.ANY_VERSION;
    }

    private void requireSameNodes(Sequenced change, Ticket ticket) {
        if (change instanceof Retire retire) {
            requireSameNode(retire.node(), ticket);
        } else if (change instanceof Drain drain) {
            requireSameNode(drain.node(), ticket);
        } else if (change instanceof Undrain undrain) {
            requireSameNode(undrain.node(), ticket);
        } else if (change instanceof AdminRequest.SetMaintenance set) {
            requireSameNode(set.node(), ticket);
        }
    }

    private void requireSameNode(String name, Ticket ticket) {
        NodeEntry node = Rejection.requireNode(tables.nodes, name);
        require(
                node.id() <= ticket.lastNodeId(),
                "a new node (id " + node.id() + ") took the name '" + name + "' while this request was on its way");
    }

    private static String subjectOf(Sequenced change) {
        return switch (change) {
            case SetDefaultFactor _ -> "the default factor";
            case AdminRequest.SetFactorDefault set ->
                "the default factor under '" + set.wanted().prefix() + "'";
            case SetGracePeriod _ -> "the grace period";
            case AdminRequest.LimitToken limit -> "the limits of token " + limit.id();
            case AdminRequest.EnableFeed _, AdminRequest.DisableFeed _ -> "the feed";
            case SetRetentionDefault set ->
                "the default for retention under '" + set.wanted().prefix() + "'";
            case PauseWave(long id) -> "wave " + id;
            case ResumeWave(long id) -> "wave " + id;
            case SetWaveCap cap -> "the cap of wave " + cap.id();
            case AddMember(String name) -> "member '" + name + "'";
            case RemoveMember(String name) -> "member '" + name + "'";
            case Drain drain -> "node '" + drain.node() + "'";
            case AdminRequest.SetMaintenance set -> "the maintenance of node '" + set.node() + "'";
            case Undrain undrain -> "node '" + undrain.node() + "'";

            case StartWave _, Rebalance _, CancelWave _, Retire _, VouchForNodes _, FinalizeVersion _ -> "";
        };
    }

    /** A member of the third release does not read whether a wave is for existing streams only, and may have stored the digest. */
    private static UUID digestOf(Sequenced change) {
        WireWriter out = new WireWriter();
        RegistryCodec.writeRequest(
                change instanceof StartWave(UUID token, var spec)
                        ? new StartWave(token, spec.withExistingOnly(false))
                        : change,
                out);
        return UUID.nameUUIDFromBytes(out.toByteArray());
    }
}
