package io.streamlift.registry.state;

import static io.streamlift.registry.command.Rejection.require;

import io.streamlift.protocol.Limits;
import io.streamlift.protocol.cluster.NodeInfo;
import io.streamlift.protocol.cluster.NodeList;
import io.streamlift.protocol.cluster.Rank;
import io.streamlift.protocol.cluster.Retention;
import io.streamlift.protocol.cluster.StreamRecord;
import io.streamlift.protocol.cluster.VersionRange;
import io.streamlift.protocol.feed.FeedSetting;
import io.streamlift.protocol.registry.AdminRequest;
import io.streamlift.protocol.registry.AdminRequest.SetRetentionDefault;
import io.streamlift.protocol.registry.DiskWatermark;
import io.streamlift.protocol.registry.Exclusion;
import io.streamlift.protocol.registry.LastExclusion;
import io.streamlift.protocol.registry.NewStream;
import io.streamlift.protocol.registry.RebuildStep;
import io.streamlift.protocol.registry.RegistryReply;
import io.streamlift.protocol.registry.RegistryReply.Done;
import io.streamlift.protocol.registry.WitnessSet;
import io.streamlift.protocol.stream.StreamName;
import io.streamlift.registry.command.Rejection;
import io.streamlift.registry.nodes.NodeLifecycle;
import io.streamlift.registry.placement.Placement;
import io.streamlift.registry.placement.SlotTables;
import io.streamlift.registry.replay.OldRule;
import io.streamlift.registry.table.DropTable;
import io.streamlift.registry.table.NodeEntry;
import io.streamlift.registry.table.NodeTable;
import io.streamlift.registry.table.Row;
import io.streamlift.registry.table.Shape;
import io.streamlift.registry.table.Tables;
import io.streamlift.registry.table.UnverifiedDisk;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Fills an unused registry with what {@code RebuildPlan} has made of the inventories, and then opens it. Every node is left as after a
 * power cut, so it compares all its replicas, and takes back the events that its witnesses hold.
 */
final class RebuildCommands {
    private static final Done DONE = new Done("");

    private final Tables tables;
    private final NodeTable nodes;
    private final NodeLifecycle lifecycle;
    private final RecordChanges changes;

    RebuildCommands(Tables tables, NodeLifecycle lifecycle, RecordChanges changes) {
        this.tables = tables;
        this.lifecycle = lifecycle;
        this.changes = changes;
        nodes = tables.nodes;
    }

    RegistryReply apply(AdminRequest.Rebuild request) {
        if (tables.rebuild.id() == null && request.step() instanceof RebuildStep.Begin begin) {
            require(
                    !tables.globals.replays(OldRule.FOURTH_VERSION_REQUESTS_REFUSED)
                            && nodes.all().isEmpty(),
                    "this registry is in use. A rebuild needs new members, started with --create on empty directories");
            tables.rebuild.begin(
                    request.id(), begin.formerClusters(), begin.feed().id());
            tables.feed.set(begin.feed());
            tables.feed.noteRebuild(begin.formerClusters().size());
        }
        require(tables.rebuild.id() != null, "the registry has no record of this rebuild; run it again");
        require(
                request.id().equals(tables.rebuild.id()),
                "this registry has been given other inventories or options. To begin anew, stop its members, and start them with"
                        + " --create on empty directories");
        if (tables.rebuild.isUnderWay()) {
            take(request.step());
        }
        return DONE;
    }

    RegistryReply lineage() {
        return new RegistryReply.Lineage(tables.rebuild.formerClusters(), tables.restoredPrefixes.all());
    }

    private void take(RebuildStep step) {
        switch (step) {
            case RebuildStep.Begin _ -> {}
            case RebuildStep.Nodes(var batch) -> batch.forEach(this::add);
            case RebuildStep.Streams(var batch) ->
                batch.forEach(saved -> add(saved, LastExclusion.assumed(saved.record(), saved.owedFactor())));
            case RebuildStep.CatchingUp catchingUp -> {
                require(tables.globals.hasFifthVersion(), "this registry is of an earlier release");
                add(catchingUp.stream(), catchingUp.lastExclusion());
                awaitRetiredStayer(catchingUp);
            }
            case RebuildStep.Settings(int defaultFactor, long graceMillis) -> {
                Rejection.requireFactor(defaultFactor, Limits.MAX_FACTOR);
                tables.globals.defaultFactor = defaultFactor;
                tables.globals.graceMillis = graceMillis;
            }
            case RebuildStep.Default(var limits) -> {
                var _ = new RetentionDefaultCommands(tables.retentionDefaults)
                        .set(
                                new SetRetentionDefault(
                                        limits, SetRetentionDefault.Action.SET, SetRetentionDefault.ANY_VERSION),
                                false);
            }
            case RebuildStep.Factor(var wanted) -> {
                Rejection.requireFactor(wanted.factor(), Limits.MAX_FACTOR);
                tables.factorDefaults.set(wanted);
            }
            case RebuildStep.Token(var token) -> {
                var _ = new TokenCommands(tables).restore(token);
            }
            case RebuildStep.RestoredPrefix(String prefix) ->
                require(tables.restoredPrefixes.add(prefix), "there are too many restored prefixes");
            case RebuildStep.Open open -> open(open);
        }
    }

    private void add(RebuildStep.Node saved) {
        NodeInfo info = saved.info();
        if (nodes.exists(info.id())) {
            return;
        }
        require(info.id() == nodes.all().size() + 1, "nodes must come in the order of their ids");
        NodeEntry node = nodes.add(saved.token(), info.name());
        nodes.setInfo(
                new NodeInfo(info.id(), info.name(), info.zone(), info.address(), info.http(), NodeInfo.State.DOWN));
        // Not this build's own, or a member of a later release would replay the rebuild with another result.
        node.versions = VersionRange.ofBuild(tables.globals.clusterVersion);
        node.boot = saved.boot();
        node.witnessedBoot = saved.boot();
        node.witnessedPosition = saved.durablePosition();
        tables.rebuild.putInventory(new DiskWatermark(info.id(), saved.boot(), saved.position()));
        node.vouchedSinceBoot = saved.boot() + 1;
        node.clockReport = saved.clock();
        node.clockReportedMillis = tables.globals.nowMillis;
        node.downMillis = tables.globals.nowMillis;
        node.panel = new WitnessSet(1, saved.holders());
        DiskWatermark found = saved.unverified();
        if (found != null) {
            node.disk.unverified = new UnverifiedDisk(found.boot(), 0, UnverifiedDisk.NO_TESTIMONY, found);
        }
        if (info.state() == NodeInfo.State.RETIRED) {
            lifecycle.retire(info.id());
            // Its witnesses are not known, so nothing can show that a directory is its last.
            node.disk.witnessesKeepEvents = false;
        }
    }

    private void add(RebuildStep.Stream saved, LastExclusion last) {
        StreamName stream = saved.name();
        StreamRecord record = saved.record();
        if (tables.records.current(stream).record().exists()) {
            return;
        }
        require(
                record.exists()
                        && isQuorum(record.quorum())
                        && (!record.isMoving() || isQuorum(record.next()))
                        && saved.owedFactor() <= Limits.MAX_FACTOR
                        && saved.leftOn()
                                .all(id -> nodes.exists(id)
                                        && !nodes.get(id).isRetired()
                                        && !record.quorum().contains(id))
                        && isDistinct(saved.leftOn()),
                "no registry would have that record of stream '" + stream + "'");
        Row row = new Row(record, 0, 0, 0, List.of(), 0, 0, saved.leftOn(), 0, 0, null, false)
                .withOwedFactor(saved.owedFactor());
        if (tables.globals.hasFifthVersion()) {
            row = row.withLastExclusion(last);
        }
        tables.records.replace(stream, Row.NONE, row);
        tables.census.add(Shape.of(row), 1);
        for (int i = 0; i < saved.leftOn().size(); i++) {
            int node = saved.leftOn().get(i);
            // Where the stream went on is not known any more, so all of such a copy is saved.
            Exclusion exclusion =
                    saved.excluded().contains(node) ? new Exclusion(record.epoch(), Rank.LOWEST, Rank.LOWEST) : null;
            tables.drops.add(
                    node,
                    stream,
                    record,
                    new DropTable.Note(record.epoch(), tables.globals.nowMillis, false, exclusion));
        }
        if (saved.metadata() != null) {
            tables.metadata.put(stream, saved.metadata(), record.epoch());
        } else if (!record.retention().deleted() && !record.retention().hasLimitsOf(Retention.EVERYTHING)) {
            tables.metadata.noteLimitsAlone(stream, record);
        }
    }

    private void awaitRetiredStayer(RebuildStep.CatchingUp step) {
        NodeList stranded = step.strandedWithout(id -> nodes.get(id).isRetired());
        step.stream().record().quorum().stream()
                .mapToObj(nodes::get)
                .filter(member -> member.isRetired() && !stranded.all(member.unvouched::contains))
                .forEach(member -> nodes.setUnvouched(member.id(), member.unvouched.union(stranded)));
    }

    private boolean isQuorum(NodeList members) {
        return !members.isEmpty()
                && members.size() <= Limits.MAX_FACTOR
                && members.all(nodes::exists)
                && isDistinct(members);
    }

    private static boolean isDistinct(NodeList members) {
        return members.all(id -> members.count(other -> other == id) == 1);
    }

    private void open(RebuildStep.Open open) {
        require(
                tables.census.total() == open.streams(),
                "the registry has " + tables.census.total() + " of " + open.streams()
                        + " streams; run the rebuild again");
        require(
                nodes.countLasting() > 0
                        && nodes.all().stream()
                                .allMatch(node -> node.panel.members().all(nodes::exists))
                        && open.slots().size() == StreamName.SLOTS
                        && open.slots().stream().allMatch(row -> row.isEmpty() || isQuorum(row)),
                "the rebuild names nodes that the registry lacks; run it again");
        dealSlots(open.slots());
        FeedSetting feed = tables.feed.setting();
        Retention retention = new Retention(0, open.feedKeepMillis(), Retention.UNLIMITED, false);
        var _ = changes.create(IntStream.range(0, feed.partitions())
                .mapToObj(
                        index -> new NewStream(feed.partition(index), InternalStreamGrowth.factorIn(tables), retention))
                .toList());
        // The cluster's new id has fenced the retired, so no recovery and no revocation need wait for them.
        nodes.all().stream()
                .filter(NodeEntry::isRetired)
                .forEach(node -> nodes.edit(node.id()).knownViewVersion = tables.globals.viewVersion);
        tables.rebuild.end();
    }

    /** A slot that has streams goes to where they are, and the others even out the shares. */
    private void dealSlots(List<NodeList> usual) {
        Placement all = nodes.placement(_ -> true);
        List<NodeList> kept = usual.stream()
                .map(row -> row.filter(id -> !nodes.get(id).isRetired()))
                .toList();
        List<NodeList> even = SlotTables.spread(kept, all);
        List<NodeList> dealt = IntStream.range(0, kept.size())
                .mapToObj(slot -> kept.get(slot).isEmpty() ? even.get(slot) : kept.get(slot))
                .toList();
        var _ = nodes.setSlots(SlotTables.fill(dealt, all));
    }
}
