package io.streamlift.registry.nodes;

import io.streamlift.protocol.cluster.NodeList;
import io.streamlift.protocol.registry.DiskStanding;
import io.streamlift.protocol.registry.DiskWatermark;
import io.streamlift.protocol.registry.NodeRequest.Boot;
import io.streamlift.protocol.registry.NodeRequest.Heartbeat;
import io.streamlift.protocol.registry.WitnessSet;
import io.streamlift.registry.replay.OldRule;
import io.streamlift.registry.replay.releases.FirstReleaseWitnesses;
import io.streamlift.registry.replay.releases.SecondReleaseVouch;
import io.streamlift.registry.table.DiskEvidence;
import io.streamlift.registry.table.NodeEntry;
import io.streamlift.registry.table.NodeTable;
import io.streamlift.registry.table.OwedTestimony;
import io.streamlift.registry.table.Shape;
import io.streamlift.registry.table.Tables;
import io.streamlift.registry.table.UnverifiedDisk;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.UUID;
import java.util.function.IntPredicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Decides how far a node may trust the disk that it starts on (P5).
 *
 * <p><b>The rule for old disks.</b> Nothing on a disk shows that it is an old copy. So a disk counts for a stream only once those who
 * could know what it has forgotten have been heard, or the operator has vouched for it. Silence is never taken for their word, whether
 * they are down, are retired or have lost their files. Only what depends on the missing word waits.
 *
 * <pre>
 *   for                        who could know                                   where
 *   the whole node             the registry, by heartbeats and farewells        {@link #whyOld}
 *   its streams at factor 1    enough of its witnesses                          the rest of this class
 *   its replicated streams     their other members, or its machine's memory     RejoinCheck and Membership, in node
 *   a member of the registry   every other voter, or its machine's memory       MemberRejoin
 * </pre>
 *
 * A start closes the node's panel. A member testifies only once it witnesses no more, so a process that the start displaces can
 * acknowledge nothing afterwards. A member that holds events counts against the disk at once, and for it only when the node, which
 * has booted meanwhile, has taken them back.
 *
 * <pre>
 *   panel closed -> enough testify -> admitted, with a new panel
 *                -> too few do -> booted unverified -> enough testify, or the operator vouches -> admitted
 * admitted by a vouch -> the missing witnesses testify when they return
 *   from any of them: a witness names a later position -> old: the process stops, and the disk never starts again under that id
 *   booted unverified, and has reported no write -> a longer copy starts -> that one is verified in its place
 * </pre>
 *
 * {@link Testimonies} says whose word is enough. Modelled in testing/spec/model/witnesses.pml.
 */
final class DiskVerification {
    /** Witnesses that run testify within a second. Waiting for them keeps an old disk from being given a boot at all. */
    private static final long TESTIMONY_PATIENCE_MILLIS = 2_000;

    /** A vouch stands in for witnesses that are silent. One that runs gets this long to hand its events back. */
    private static final long HAND_BACK_PATIENCE_MILLIS = 5_000;

    private final Tables tables;
    private final NodeTable nodes;
    private final WitnessAssignment panels;
    private final Testimonies testimonies;
    private final ThirdVersionVouches thirdVersionVouches;

    /** Every node whose panel is closed or that is owed testimony, and perhaps others, so that a heartbeat need not look at them all. */
    private final BitSet closed = new BitSet();

    /** Rises whenever a node may have come to be owed a last word. */
    private long closedAsOf;

    DiskVerification(Tables tables) {
        this.tables = tables;
        nodes = tables.nodes;
        panels = new WitnessAssignment(tables);
        testimonies = new Testimonies(nodes);
        thirdVersionVouches = new ThirdVersionVouches(tables);
        closed.set(1, nodes.all().size() + 1);
    }

    static DiskStanding standingOf(NodeEntry node) {
        if (node.awaitsTestimony()) {
            return DiskStanding.AWAITS_WITNESSES;
        }
        return node.disk.vouchedBoot == node.boot ? DiskStanding.VOUCHED : DiskStanding.ADMITTED;
    }

    /**
     * A comparison stays owed while some stream could elect a leader with this node's vote and the absent one still a member. After
     * that it could show nothing that matters.
     */
    DiskStanding standingAfter(Heartbeat beat) {
        int id = beat.disk().node();
        DiskStanding standing = standingOf(nodes.get(id));
        NodeList owed = beat.health().uncompared();
        return standing == DiskStanding.VOUCHED
                        && !tables.globals.replays(OldRule.NO_EXCLUSIONS)
                        && !owed.isEmpty()
                        && tables.census.sum(shape -> mayGoOnWithoutAPeer(shape, id) && owed.count(shape::lists) > 0)
                                == 0
                ? DiskStanding.RELEASED
                : standing;
    }

    /** A quorum of two does nothing without both, and a sync node is promoted only once it has caught up in its present boot. */
    private static boolean mayGoOnWithoutAPeer(Shape shape, int member) {
        return shape.quorum().contains(member) && shape.quorum().size() != 2;
    }

    /** What shows that the disk which asks to start is old, or null if nothing does. */
    @Nullable
    String whyOld(NodeEntry node, Boot boot) {
        DiskWatermark disk = diskOf(node, boot);
        UnverifiedDisk unverified = node.disk.unverified;
        int reachedBoot = bootToReach(node, disk);
        boolean superseded = disk.boot() > reachedBoot && disk.boot() <= node.disk.supersededBoot;
        if (disk.boot() < reachedBoot || disk.position() < node.witnessedPosition || superseded) {
            return describeOld(node, disk, node.witnessedBoot, node.witnessedPosition)
                    + (unverified == null && !superseded
                            ? ""
                            : ". Another copy of it has run since; keep both for `streamlift stream recover`");
        }
        return whyOld(node, unverified == null ? null : unverified.startedOn(disk));
    }

    /**
     * The boots of an unverified copy do not count against a longer disk, as long as its journal has not been reported to grow. The
     * longer one then has all that was ever reported, and differs from any crashed disk only in its boot number.
     */
    private int bootToReach(NodeEntry node, DiskWatermark disk) {
        UnverifiedDisk copy = node.disk.unverified;
        return !tables.globals.replays(OldRule.COPIES_DISPLACE_ORIGINALS)
                        && copy != null
                        && copy.isSupersededBy(disk)
                        && node.witnessedPosition == copy.found().position()
                ? copy.found().boot()
                : node.witnessedBoot;
    }

    /** What has shown, since the node booted, that its disk is old, or null if nothing has. */
    static @Nullable String whyOld(NodeEntry node) {
        return whyOld(node, node.disk.unverified);
    }

    private static @Nullable String whyOld(NodeEntry node, @Nullable UnverifiedDisk unverified) {
        if (unverified == null && node.disk.owed.isEmpty()) {
            return null;
        }
        return Stream.concat(
                        Stream.ofNullable(unverified), node.disk.owed.stream().map(OwedTestimony::disk))
                .filter(UnverifiedDisk::isOld)
                .findFirst()
                .map(disk -> describeOld(node, disk.found(), disk.witnessedBoot(), disk.testifiedPosition()))
                .orElse(null);
    }

    private static boolean isProven(NodeEntry node) {
        return node.compared && node.health.isProven();
    }

    /** Notes a request to start, whatever its answer will be. */
    void asked(NodeEntry node, Boot boot) {
        if (tables.globals.replays(OldRule.ADMITTED_AT_BOOT)) {
            return;
        }
        DiskEvidence disk = nodes.edit(node.id()).disk;
        if (!disk.asker.equals(processOf(boot))) {
            disk.asker = processOf(boot);
            disk.askerVouched = false;
            disk.firstAskedMillis = tables.globals.nowMillis;
        }
        disk.lastAskedMillis = tables.globals.nowMillis;
        if (tables.globals.replays(OldRule.TESTIMONY_STANDS)) {
            noteLostFile(node, boot);
        }
    }

    private void noteLostFile(NodeEntry node, Boot boot) {
        if (boot.lastBoot() > 0 && boot.witnessed().isEmpty()) {
            nodes.edit(node.id()).disk.witnessFileLostPosition = tables.globals.position;
        }
    }

    private UUID processOf(Boot boot) {
        return tables.globals.replays(OldRule.VOUCHES_BY_ATTEMPT) ? boot.attempt() : boot.process();
    }

    /** The last boot is being given out again. A process that takes it over from one that never began takes over no vouch. */
    void repeating(NodeEntry node, Boot boot) {
        if (!tables.globals.replays(OldRule.VOUCHES_BY_ATTEMPT)
                && !node.process().equals(boot.process())) {
            nodes.edit(node.id()).bootedMillis = tables.globals.nowMillis;
            node.disk.bootedProcess = boot.process();
            node.disk.vouchedBoot = 0;
        }
    }

    /**
     * Takes the testimony of a node that is about to boot, and closes its own panel. Says whom the boot should wait a moment for, or is
     * null if for nobody.
     */
    @Nullable
    String obstacle(NodeEntry node, Boot boot, boolean whole) {
        if (!tables.globals.replays(OldRule.TESTIMONY_STANDS)) {
            noteLostFile(node, boot);
            nodes.edit(node.id()).disk.restartPosition = tables.globals.position;
            // This disk may know more than the one that it testified from.
            if (!boot.witnessed().isEmpty() || !testimonies.isCredible(node)) {
                withdrawTestimony(node.id());
            }
        }
        // It witnesses nothing until its boot has told it of every closing.
        inquiriesOf(node.id())
                .forEach(closing -> take(node.id(), closing.testimonyFrom(boot.witnessed(), boot.holdsEventsOf())));
        if (!needsTestimony(node)) {
            return null;
        }
        if (!node.isPanelClosed()) {
            nodes.edit(node.id()).closedPanel = node.panel.version();
            node.testified = NodeList.EMPTY;
            node.disk.holders = NodeList.EMPTY;
            node.disk.closedMillis = tables.globals.replays(OldRule.ADMITTED_AT_BOOT) ? 0 : tables.globals.nowMillis;
            closed.set(node.id());
        }
        NodeList unheard = testimonies.unheard(node);
        if (!whole && mayDisplaceAServingOriginal(node, boot, unheard)) {
            return "node '" + node.name() + "' may still be serving at " + node.info.address()
                    + ", with witnesses that are silent too. Start those, or if that process has ended, run `streamlift cluster vouch`";
        }
        NodeList awaited = unheard.filter(id -> isWorthWaitingFor(nodes.get(id), node, whole));
        return awaited.isEmpty()
                ? null
                : "node '" + node.name()
                        + "' has streams at factor 1, and its witnesses are about to say whether this disk has all their events";
    }

    /** Were a copy booted beside such an original, each disk would come to have what the other lacks, and both would count as old. */
    private boolean mayDisplaceAServingOriginal(NodeEntry node, Boot boot, NodeList unheard) {
        return !tables.globals.replays(OldRule.COPIES_DISPLACE_ORIGINALS)
                && !boot.address().equals(node.info.address())
                && !node.awaitsTestimony()
                && !node.disk.askerVouched
                && Stream.of(node.panel, node.formerPanel)
                        .anyMatch(panel -> panel.members()
                                        .count(id ->
                                                unheard.contains(id) && Testimonies.canTestify(nodes.get(id), node))
                                >= panel.needed());
    }

    /** To be called once the boot is issued. */
    void booted(NodeEntry node) {
        if (tables.globals.replays(OldRule.ADMITTED_AT_BOOT)) {
            admit(node);
        }
    }

    /** To be called just before the node's next boot is issued. */
    void booting(NodeEntry node, Boot boot, boolean whole) {
        if (!whole && !isConfirmedWithoutReboots(node)) {
            node.vouchedSinceBoot = node.boot + 1;
        }
        DiskEvidence disk = node.disk;
        if (!tables.globals.replays(OldRule.VOUCHES_BY_ATTEMPT)) {
            disk.bootedProcess = boot.process();
        }
        // A farewell shows that this disk has all that the one had which was vouched for.
        boolean keepsVouch = !tables.globals.replays(OldRule.VOUCH_ENDS_AT_A_STOP)
                && whole
                && node.farewell
                && disk.vouchedBoot == node.boot
                && !isProven(node);
        if (disk.askerVouched || keepsVouch) {
            disk.askerVouched = false;
            disk.vouchedBoot = node.boot + 1;
        }
        DiskWatermark found = diskOf(node, boot);
        if (!tables.globals.replays(OldRule.VOUCHES_BY_ATTEMPT)
                && (disk.unproven == null || isProven(node) || found.boot() <= disk.unproven.boot())) {
            disk.unproven = found;
        }
        if (disk.unverified != null && disk.unverified.isSupersededBy(found)) {
            node.witnessedBoot = found.boot();
            disk.supersededBoot = node.boot;
        }
        if (disk.vouchedBoot == node.boot + 1 && !node.bootedCompared) {
            thirdVersionVouches.note(disk, tables.globals.nowMillis);
        }
        if (tables.globals.replays(OldRule.ADMITTED_AT_BOOT)) {
            return;
        }
        if (!needsTestimony(node)) {
            admit(node);
            return;
        }
        disk.unverified = disk.unverified == null
                ? new UnverifiedDisk(node.boot, node.reportedPosition, UnverifiedDisk.NO_TESTIMONY, found)
                : disk.unverified.startedOn(found);
        if (isVerified(node, node.boot + 1)) {
            admit(node);
        } else {
            node.witnessedBoot = found.boot();
        }
    }

    /** Takes the latest heartbeat of a node whose disk is not known to be old. */
    void heard(Heartbeat beat) {
        NodeEntry node = nodes.edit(beat.disk().node());
        if (!tables.globals.replays(OldRule.TESTIMONY_STANDS) && node.isPanelClosed() && !node.awaitsTestimony()) {
            // A process that asked to take this one's place has testified in its name.
            withdrawTestimony(node.id());
        }
        beat.testimonies().forEach(testimony -> take(node.id(), testimony));
        if (!node.awaitsTestimony()) {
            panels.heard(node, beat.panelVersion());
        } else if (isVerified(node, node.boot)) {
            admit(node);
        }
    }

    /**
     * Takes the operator's word for the disk of every process that had asked to start before that time, and so had read its disk by
     * then. It covers only those that are running or starting, and returns their nodes.
     */
    List<NodeEntry> vouch(long beforeMillis) {
        if (tables.globals.replays(OldRule.VOUCHES_BY_ATTEMPT)) {
            return SecondReleaseVouch.apply(tables, beforeMillis, this::isStarting);
        }
        List<NodeEntry> covered = new ArrayList<>();
        for (NodeEntry node : nodes.all()) {
            DiskEvidence disk = nodes.edit(node.id()).disk;
            boolean askerRuns = disk.asker.equals(node.process());
            boolean bootedBefore =
                    node.bootedMillis < beforeMillis || (askerRuns && disk.firstAskedMillis < beforeMillis);
            if (bootedBefore && node.mayBeRunning(tables.globals.nowMillis)) {
                disk.vouchedBoot = node.boot;
                if (!isProven(node)) {
                    thirdVersionVouches.note(disk, node.bootedMillis);
                }
            }
            disk.askerVouched |= isStarting(node) && disk.firstAskedMillis < beforeMillis;
            if ((isStarting(node) && disk.askerVouched)
                    || (node.mayBeRunning(tables.globals.nowMillis) && disk.vouchedBoot == node.boot)) {
                covered.add(node);
            }
        }
        return covered;
    }

    /** The closed panels that wait for this member. */
    List<WitnessSet.Closing> inquiriesOf(int member) {
        List<WitnessSet.Closing> inquiries = new ArrayList<>();
        if (closedAsOf != tables.globals.viewVersion + tables.globals.clusterVersion) {
            closedAsOf = tables.globals.viewVersion + tables.globals.clusterVersion;
            closed.set(1, nodes.all().size() + 1);
        }
        for (int id = closed.nextSetBit(0); id >= 0; id = closed.nextSetBit(id + 1)) {
            NodeEntry node = nodes.get(id);
            NodeList owing = Testimonies.owingLastWord(nodes, node);
            if (!owing.isEmpty()) {
                if (owing.contains(member)) {
                    inquiries.add(new WitnessSet.Closing(id, node.panel.version()));
                }
                continue;
            }
            if ((!node.isPanelClosed() && node.disk.owed.isEmpty()) || node.isRetired()) {
                closed.clear(id);
                continue;
            }
            if (node.isPanelClosed() && node.isWitnessedBy(member) && !node.testified.contains(member)) {
                inquiries.add(new WitnessSet.Closing(id, node.closedPanel));
            }
            for (OwedTestimony owed : node.disk.owed) {
                if (owed.witnesses().contains(member)) {
                    inquiries.add(new WitnessSet.Closing(id, owed.panelVersion()));
                }
            }
        }
        return inquiries;
    }

    /** Every closing so far, since a member forgets them when it restarts. */
    List<WitnessSet.Closing> closings() {
        return nodes.all().stream()
                .filter(node -> node.closedPanel > 0 && !node.isRetired())
                .map(node -> new WitnessSet.Closing(node.id(), node.closedPanel))
                .toList();
    }

    /** Whether the owner's disk, should it have crashed, could not be verified without the member, while these others are away too. */
    static boolean hingesOn(NodeTable nodes, NodeEntry owner, int member, IntPredicate away) {
        IntPredicate unheard = id -> (id == member || !Testimonies.canTestify(nodes.get(id), owner) || away.test(id))
                && !(owner.isPanelClosed() && owner.testified.contains(id));
        return (!owner.farewell || owner.awaitsTestimony())
                && !owner.isRetired()
                && unheard.test(member)
                && Stream.of(owner.panel, owner.formerPanel)
                        .anyMatch(panel -> panel.members().contains(member)
                                && panel.members()
                                                .count(unheard.or(id -> Testimonies.hasRestarted(nodes.get(id), owner)))
                                        >= panel.needed());
    }

    /** A farewell tells the registry where the journal ends, but does not settle a doubt from before that boot. */
    private boolean needsTestimony(NodeEntry node) {
        return node.awaitsTestimony()
                || (node.boot > 0
                        && !node.farewell
                        && tables.census.sum(shape -> shape.quorum().equals(NodeList.of(node.id()))) > 0);
    }

    private boolean isVerified(NodeEntry node, int boot) {
        return testimonies.suffice(node)
                || (node.disk.vouchedBoot == boot
                        && node.disk.holders.count(id -> isHandingBack(nodes.get(id), node, boot)) == 0);
    }

    private boolean isHandingBack(NodeEntry witness, NodeEntry owner, int boot) {
        long now = tables.globals.nowMillis;
        long ownerBootedMillis = boot > owner.boot ? now : owner.bootedMillis;
        long witnessBootedMillis = isStarting(witness) ? witness.disk.firstAskedMillis : witness.bootedMillis;
        return (witness.mayBeRunning(now) || isStarting(witness))
                && now - Math.max(ownerBootedMillis, witnessBootedMillis) < HAND_BACK_PATIENCE_MILLIS;
    }

    private void admit(NodeEntry node) {
        UnverifiedDisk disk = node.disk.unverified;
        if (!tables.globals.replays(OldRule.TESTIMONY_STANDS) && disk != null && !testimonies.suffice(node)) {
            OwedTestimony owed = new OwedTestimony(node.closedPanel, testimonies.uncounted(node), disk);
            setOwed(nodes, node, Stream.concat(node.disk.owed.stream(), Stream.of(owed)));
        }
        node.disk.unverified = null;
        panels.renew(node);
    }

    /** Keeps those that have shown the disk to be old, or still can. */
    static void setOwed(NodeTable nodes, NodeEntry node, Stream<OwedTestimony> owed) {
        nodes.edit(node.id()).disk.owed = owed.filter(each -> each.disk().isOld()
                        || !each.witnesses().all(id -> nodes.get(id).isRetired()))
                .toList();
    }

    /** Has every closed panel ask the member again. What it has said against a disk stands. */
    private void withdrawTestimony(int member) {
        for (int id = closed.nextSetBit(0); id >= 0; id = closed.nextSetBit(id + 1)) {
            NodeEntry owner = nodes.get(id);
            if (owner.isPanelClosed() && !owner.isRetired() && owner.testified.contains(member)) {
                nodes.edit(id).testified = owner.testified.filter(other -> other != member);
            }
        }
    }

    private boolean isWorthWaitingFor(NodeEntry witness, NodeEntry owner, boolean whole) {
        long now = tables.globals.nowMillis;
        if (tables.globals.replays(OldRule.ADMITTED_AT_BOOT)) {
            return FirstReleaseWitnesses.waitedFor(witness, whole, now);
        }
        return now - owner.disk.closedMillis < TESTIMONY_PATIENCE_MILLIS
                && Testimonies.canTestify(witness, owner)
                && (witness.mayBeRunning(now) || isStarting(witness));
    }

    private boolean isStarting(NodeEntry node) {
        return node.disk.lastAskedMillis > node.bootedMillis
                && !node.disk.asker.equals(node.process())
                && tables.globals.nowMillis - node.disk.lastAskedMillis < NodeEntry.SILENCE_MILLIS;
    }

    /**
     * Whether enough members have testified whose machines have run on since the node last reported its journal to the registry.
     * The word of any other is only as good as its disk, which may be old too.
     */
    private boolean isConfirmedWithoutReboots(NodeEntry node) {
        IntPredicate doubtful =
                id -> !testimonies.heard(node).contains(id) || nodes.get(id).rebootPosition > node.reportedPosition;
        return node.isPanelClosed()
                && Stream.of(node.panel, node.formerPanel)
                        .allMatch(panel -> panel.members().count(doubtful) < panel.needed());
    }

    /** What a member knows always counts against the disk. It counts for the disk only if the member can have forgotten nothing. */
    private void take(int member, WitnessSet.Testimony testimony) {
        DiskWatermark disk = testimony.disk();
        if (!nodes.exists(disk.node())) {
            return;
        }
        NodeEntry node = nodes.get(disk.node());
        if (Testimonies.owingLastWord(nodes, node).contains(member) && testimony.version() == node.panel.version()) {
            nodes.edit(node.id()).testified = node.testified.union(NodeList.of(member));
            if (disk.boot() == node.boot) {
                node.witnessedPosition = Math.max(node.witnessedPosition, disk.position());
            }
        }
        if (node.disk.isOwedTestimonyBy(member)) {
            setOwed(nodes, node, node.disk.owed.stream().map(owed -> owed.with(member, testimony)));
        }
        if (!node.isPanelClosed() || testimony.version() != node.closedPanel || !node.isWitnessedBy(member)) {
            return;
        }
        DiskEvidence evidence = nodes.edit(node.id()).disk;
        // Events from before the last admitted boot are settled, and the disk need not be long enough for them.
        boolean isSettled = !tables.globals.replays(OldRule.TESTIMONY_STANDS)
                && evidence.unverified != null
                && disk.boot() < evidence.unverified.witnessedBoot();
        boolean mustHandBack = testimony.holdsEvents() && !isSettled;
        evidence.holders = mustHandBack
                ? evidence.holders.union(NodeList.of(member))
                : evidence.holders.filter(id -> id != member);
        if (Testimonies.canTestify(nodes.get(member), node) && !mustHandBack) {
            node.testified = node.testified.union(NodeList.of(member));
        }
        if (evidence.unverified != null) {
            evidence.unverified = evidence.unverified.withTestimony(disk);
        } else if (disk.boot() == node.boot) {
            // A displaced process of an earlier boot may have gone on writing, and nobody was told of that.
            node.witnessedBoot = disk.boot();
            node.witnessedPosition = Math.max(node.witnessedPosition, disk.position());
        }
    }

    private static DiskWatermark diskOf(NodeEntry node, Boot boot) {
        return new DiskWatermark(node.id(), boot.lastBoot(), boot.position());
    }

    private static String describeOld(NodeEntry node, DiskWatermark disk, int reachedBoot, long reachedPosition) {
        return "the disk of node '" + node.name() + "' is old: it ends at boot " + disk.boot() + ", position "
                + disk.position() + ", but had reached boot " + reachedBoot + ", position " + reachedPosition;
    }
}
