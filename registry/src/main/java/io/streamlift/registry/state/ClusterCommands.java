package io.streamlift.registry.state;

import static io.streamlift.registry.command.Rejection.require;

import io.streamlift.protocol.registry.AdminRequest;
import io.streamlift.protocol.registry.AdminRequest.Retire;
import io.streamlift.protocol.registry.AdminRequest.SetMaintenance;
import io.streamlift.protocol.registry.FactorDefault;
import io.streamlift.protocol.registry.GoodBackup;
import io.streamlift.protocol.registry.RegistryReply;
import io.streamlift.protocol.registry.RegistryReply.Done;
import io.streamlift.registry.command.Rejection;
import io.streamlift.registry.nodes.NodeLifecycle;
import io.streamlift.registry.nodes.RetirementCheck;
import io.streamlift.registry.nodes.SoleCopies;
import io.streamlift.registry.replay.OldRule;
import io.streamlift.registry.table.NodeEntry;
import io.streamlift.registry.table.NodeTable;
import io.streamlift.registry.table.Tables;
import java.util.List;
import java.util.Set;

/** An operator's commands about settings and nodes, checked and carried out. */
final class ClusterCommands {
    private static final int MAX_INVITED = 16;
    private static final int MAX_BACKUP_PARTS = 256;

    private final Tables tables;
    private final NodeTable nodes;
    private final NodeLifecycle lifecycle;
    private final RetirementCheck departures;

    ClusterCommands(Tables tables, NodeLifecycle lifecycle) {
        this.tables = tables;
        this.lifecycle = lifecycle;
        nodes = tables.nodes;
        departures = new RetirementCheck(tables);
    }

    Done setDefaultFactor(int factor) {
        Rejection.requireFactor(factor, Math.max(1, nodes.countLasting()));
        tables.factorDefaults.set(new FactorDefault("", factor, 0));
        tables.globals.hasSetDefaultFactor = tables.globals.hasFifthVersion();
        return new Done("new streams start at factor " + factor);
    }

    Done setGracePeriod(long millis) {
        require(millis >= 0, "the grace period cannot be negative");
        tables.globals.graceMillis = millis;
        tables.globals.hasSetGrace = tables.globals.hasFifthVersion();
        return new Done("a node's streams are repaired once it has been down for " + millis + " ms");
    }

    /** The machine that made it may have a clock that is ahead, and would then hide that later backups have failed. */
    Done noteBackup(AdminRequest.ReportBackup report) {
        GoodBackup backup = report.backup();
        require(
                !tables.globals.replays(OldRule.FOURTH_VERSION_REQUESTS_REFUSED),
                "backups are noted only after 'cluster finalize'");
        require(
                report.part() >= 1 && report.part() <= report.parts() && report.parts() <= MAX_BACKUP_PARTS,
                "no backup has such a part");
        TokenCommands.requirePrefix(backup.prefix());
        long begunMillis = Math.min(backup.begunMillis(), tables.globals.wallMillis);
        tables.backups.add(
                new GoodBackup(backup.kind(), backup.prefix(), begunMillis),
                report.part(),
                report.parts(),
                prefixes -> tables.globals.hasFifthVersion() ? tables.tokens.grantCrowding(prefixes) : "");
        return new Done("");
    }

    Done setMaintenance(SetMaintenance request) {
        require(
                !nodes.replays(OldRule.FOURTH_VERSION_REQUESTS_REFUSED),
                "a node can be put into maintenance only after 'cluster finalize'");
        require(
                request.millis() >= 0 && request.millis() <= SetMaintenance.MAX_MILLIS,
                "maintenance lasts a day at most");
        NodeEntry node = Rejection.requireUnretiredNode(nodes, request.node());
        nodes.setMaintenanceUntil(node.id(), request.millis() == 0 ? 0 : tables.globals.nowMillis + request.millis());
        return new Done(
                request.millis() == 0
                        ? "Node '" + node.name() + "' is out of maintenance."
                        : "Node '" + node.name()
                                + "' is in maintenance. It hands over its leads, and its streams are not repaired while it is away.");
    }

    /** All attempts of one call have the same first ticket. */
    RegistryReply retire(Retire request, long firstTicket) {
        NodeEntry node = Rejection.requireNode(nodes, request.node());
        String retired = "node '" + node.name() + "' is retired; its files are untouched";
        require(request.force() || !request.acceptDataLoss(), "only a retirement by force can accept a loss of data");
        if (node.isRetired()) {
            if (request.acceptDataLoss()) {
                requireNothingWaitsFor(node);
            }
            return new Done(retired);
        }
        String asker = "ticket " + firstTicket;
        SoleCopies dependents = new SoleCopies(tables, node, departures.probeFor(node, asker), request.force());
        if (!request.force()) {
            departures.requireNoRefusedPeer(node);
            requireHarmless(node, dependents);
        }
        // One who accepts any loss at all needs no exact count.
        if ((dependents.pending
                        || dependents.witnessPending
                        || (!request.force() && (dependents.unfenced > 0 || !dependents.spareWitnessOf.isEmpty())))
                && !(request.acceptDataLoss() && request.maxStreams() == Long.MAX_VALUE)) {
            departures.await(node, asker);
            return new RegistryReply.Unavailable("the peers of node '" + node.name()
                    + "' have yet to report whether they need it to vouch for them");
        }
        if (dependents.total() > request.maxStreams()) {
            return new RegistryReply.AtStake(dependents.total(), dependents.describe());
        }
        if (!request.acceptDataLoss()) {
            nodes.setUnvouched(node.id(), dependents.unvouched());
            node.disk.vouchCanStandIn = !tables.globals.replays(OldRule.VOUCHES_BY_ATTEMPT);
            departures.part(node, dependents.partners());
        }
        lifecycle.retire(node.id());
        return new Done(retired + consequences(dependents, request.acceptDataLoss()));
    }

    /**
     * Only a vouch lifts the wait for a retired disk, and only before any recovery. It is all that stops the old members of a stream which has since been recovered
     * elsewhere, and which they could otherwise fork.
     */
    private void requireNothingWaitsFor(NodeEntry node) {
        String unchanged = "node '" + node.name()
                + "' is retired already, without --accept-data-loss, and that cannot be changed. ";
        long waiting = tables.census.sum(shape -> shape.quorum().contains(node.id())
                && shape.quorum().count(node.unvouched::contains) > 0
                && nodes.needsRetiredDisk(shape.quorum()));
        require(
                waiting == 0,
                unchanged + waiting + " streams wait for its disk. If that is gone, `streamlift stream recover --all"
                        + " --accept-data-loss` lets them go on with what their other nodes hold");
        List<String> parting = nodes.all().stream()
                .filter(peer -> !peer.isRetired() && peer.parting.contains(node.id()))
                .map(NodeEntry::name)
                .toList();
        require(
                parting.isEmpty(),
                unchanged + String.join(", ", parting)
                        + " have yet to report that they do not need its disk. If they do,"
                        + " the streams that they shared with it will wait for `streamlift stream recover`");
    }

    private static String consequences(SoleCopies dependents, boolean acceptDataLoss) {
        long goingOn = dependents.unasked + (acceptDataLoss ? dependents.unproven : 0);
        long waiting = dependents.stranded + (acceptDataLoss ? 0 : dependents.unproven);
        long lost = dependents.total() - goingOn - waiting - dependents.witnessed - dependents.unconfirmed;
        return (lost == 0
                        ? ""
                        : ". " + lost + " of its streams are lost; keep its disk for `streamlift stream recover`")
                + (waiting == 0
                        ? ""
                        : ". " + waiting
                                + " of its streams wait for `streamlift stream recover`; keep its disk for that")
                + (goingOn == 0
                        ? ""
                        : ". " + goingOn + " streams go on without its word, and may lack acknowledged events")
                + (dependents.witnessed == 0
                        ? ""
                        : ". " + dependents.witnessed
                                + " streams at factor 1 have lost its testimony, and wait for `streamlift cluster vouch`")
                + (dependents.unconfirmed == 0
                        ? ""
                        : ". It may have the best copy of " + dependents.unconfirmed
                                + " streams that had left it; keep its disk until they have been read in full")
                + (dependents.vouchedAway == 0
                        ? ""
                        : ". " + dependents.vouchedAway
                                + " streams go on without it after a vouch. If that was false, its disk has"
                                + " the only copy of acknowledged events; keep it for `streamlift backup salvage`");
    }

    private void requireHarmless(NodeEntry node, SoleCopies dependents) {
        long held = tables.census.sum(shape -> shape.lists(node.id()));
        require(
                !node.isUp() || held == 0,
                "node '" + node.name() + "' is up and holds " + held + " streams; drain it first, or retire it by force"
                        + (dependents.total() == 0 ? "" : ". " + dependents.describe()));
        require(
                dependents.unfenced == 0 || !dependents.isReached(),
                "node '" + node.name() + "' is cut off from the registry, but still answers its peers, and holds "
                        + held + " streams; stop it first, or retire it by force");
        require(
                dependents.unconfirmed == 0 || dependents.total() > dependents.unconfirmed,
                dependents.describe() + ". Let it run beside those nodes until it has freed them, which takes about a"
                        + " minute, or retire it by force");
        require(
                dependents.total() == 0,
                dependents.describe() + ". Bring it back and drain it, or retire it by force"
                        + (dependents.unproven == 0
                                ? ""
                                : ": the " + dependents.unproven
                                        + " then wait until they are recovered. If its disk is gone,"
                                        + " --force --accept-data-loss lets the " + dependents.unproven
                                        + " go on with what their other nodes hold")
                        + (dependents.witnessed + dependents.unasked + dependents.unproven == dependents.catchingUp
                                ? ""
                                : ". If no disk has been restored from a copy, first run `streamlift cluster vouch`: no running node then needs its word")
                        + (dependents.unasked == 0
                                ? ""
                                : ". With --force alone, " + dependents.unasked
                                        + " at factor 1 go on without its word, and may lack acknowledged events"));
        List<String> owners = dependents.spareWitnessOf.stream()
                .filter(owner -> !SoleCopies.replacesWitnesses(owner))
                .map(NodeEntry::name)
                .toList();
        require(
                owners.isEmpty(),
                "node '" + node.name() + "' is a witness of " + String.join(", ", owners)
                        + ", whose disks have yet to be verified after a crash. Start those nodes and their witnesses first,"
                        + " or retire it by force. Their streams at factor 1 then wait for `streamlift cluster vouch` if another"
                        + " witness restarts before they are verified");
    }

    Done invite(String name) {
        require(MemberNames.isValid(name), MemberNames.RULE);
        Set<String> invited = tables.globals.invitedMembers;
        require(
                invited.contains(name) || invited.size() < MAX_INVITED,
                "too many members have been added; remove some first");
        invited.add(name);
        return new Done("registry member '" + name + "' may join; start it on an empty data directory");
    }

    Done uninvite(String name) {
        tables.globals.invitedMembers.remove(name);
        return new Done("'" + name + "' is not a registry member any more; stop it");
    }
}
