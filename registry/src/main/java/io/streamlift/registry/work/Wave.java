package io.streamlift.registry.work;

import io.streamlift.protocol.cluster.NodeList;
import io.streamlift.protocol.cluster.StreamRecord;
import io.streamlift.protocol.feed.FeedSetting;
import io.streamlift.protocol.mirror.Standby;
import io.streamlift.protocol.registry.InternalStreams;
import io.streamlift.protocol.registry.WaveSpec;
import io.streamlift.protocol.registry.WaveStatus.Kind;
import io.streamlift.protocol.registry.WaveStatus.State;
import io.streamlift.protocol.stream.StreamName;
import io.streamlift.protocol.wire.WireReader;
import io.streamlift.protocol.wire.WireWriter;
import io.streamlift.registry.placement.OntoTable;
import io.streamlift.registry.placement.Placement;
import io.streamlift.registry.replay.OldRule;
import io.streamlift.registry.table.FeedTable;
import io.streamlift.registry.table.Globals;
import io.streamlift.registry.table.Meta;
import io.streamlift.registry.table.NameRange;
import io.streamlift.registry.table.NodeTable;
import io.streamlift.registry.table.RecordCounts;
import io.streamlift.registry.table.Row;
import io.streamlift.registry.table.Shape;
import io.streamlift.registry.table.Tables;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * One wave and its counters, which {@link WaveCounter} keeps. A drain has none: the census already says how many records list its node.
 */
public final class Wave {
    /** A wave that began before the third cluster version has no count of its moves. */
    static final long UNCOUNTED = -1;

    final long id;
    final UUID token;
    final Kind kind;

    /** The node of a drain, and otherwise nobody. */
    final int drained;

    final NameRange range;
    final long startedMillis;

    /** The streams counted so far that obey this wave and are short of its goal. */
    final RecordCounts pending;

    /** Those that are short of its goal, but obey a later wave. */
    final RecordCounts overruled;

    /** Those that have its goal's shape. A node of theirs may be retired at any time, and only the shape tells. */
    final RecordCounts reached;

    /** The nodes that were retired while a drain was active. A stream may have been moved to one just before. */
    NodeList retiredMeanwhile = NodeList.EMPTY;

    /** The number of its {@code onto}, or 0 if it has none. Waves that name the same nodes share one, which keeps shapes few. */
    long chosen;

    WaveSpec spec;
    State state = State.RUNNING;
    long selected;
    boolean counted;

    /** How many streams it has itself taken to its goal, or {@link #UNCOUNTED}. A recount leaves this alone. */
    long moved;

    /** Whether its sweep visits only the streams that are on the node by which it selects. */
    boolean sweepsNode;

    @Nullable
    StreamName sweptTo;

    /** How many waves had ended before this one did. */
    long endRank = Long.MAX_VALUE;

    long endedMillis;

    /** When it ended by the registry's own clock, which cannot jump. */
    long endedUptimeMillis;

    long shortAtEnd;
    long lostAtEnd;

    /** Whether new streams get its factor once it has ended by itself. Never so for one that began before the fourth cluster version. */
    boolean setsDefault;

    /** Whether it began at the fifth cluster version or later. What a wave selects must not change while it runs. */
    boolean knowsTheStandby;

    /** It has ended, but moves that it began may still be under way. */
    boolean windingDown;

    private final Set<String> onto;
    private final NodeTable nodes;
    private final Globals globals;
    private final FeedTable feed;

    private final OntoTable ontoTable = new OntoTable(this::allows);

    Wave(long id, UUID token, Kind kind, WaveSpec spec, int drained, long startedMillis, Tables tables) {
        this.id = id;
        this.token = token;
        this.kind = kind;
        this.spec = spec;
        this.drained = drained;
        this.startedMillis = startedMillis;
        range = NameRange.of(spec.selection());
        onto = new HashSet<>(spec.onto());
        nodes = tables.nodes;
        globals = tables.globals;
        feed = tables.feed;
        moved = tables.globals.replays(OldRule.WAVES_KEEP_NO_ACCOUNT) ? UNCOUNTED : 0;
        pending = new RecordCounts(tables.meta, Meta.key(Meta.Kind.WAVE_TALLY, id));
        overruled = new RecordCounts(tables.meta, Meta.key(Meta.Kind.WAVE_OVERRULED, id));
        reached = new RecordCounts(tables.meta, Meta.key(Meta.Kind.WAVE_REACHED, id));
    }

    public long id() {
        return id;
    }

    public Kind kind() {
        return kind;
    }

    public WaveSpec spec() {
        return spec;
    }

    public State state() {
        return state;
    }

    public int drained() {
        return drained;
    }

    public boolean isActive() {
        return state == State.RUNNING || state == State.PAUSED;
    }

    public boolean isWindingDown() {
        return windingDown;
    }

    /**
     * Nodes are matched by name, which an id never changes. So the answer for a row stays the same while nodes come
     * and go, and the counters stay right.
     */
    boolean selects(StreamName stream, Row row) {
        if (row.born() > endRank
                || !range.contains(stream)
                || (feed.owns(stream) && sparesTheFeed())
                || (Standby.owns(stream) && sparesTheStandby())) {
            return false;
        }
        return spec.selection().node() == null
                || row.wave() == id
                || row.overruled().contains(id)
                || (row.changed() <= endRank && listsItsNode(row.record().quorum()));
    }

    boolean sparesTheFeed() {
        return sparesInternal(FeedSetting.PREFIX);
    }

    boolean sparesTheStandby() {
        return knowsTheStandby && sparesInternal(Standby.PREFIX);
    }

    /** One lost disk must not end the feed or forbid a promotion, so only a wave that names internal streams takes them below their factor. */
    private boolean sparesInternal(String prefix) {
        return kind == Kind.UPGRADE
                && spec.factor() < InternalStreams.FACTOR
                && !spec.selection().prefix().startsWith(prefix);
    }

    /** Whether the quorum has the node by which the wave selects. */
    boolean listsItsNode(NodeList quorum) {
        String node = spec.selection().node();
        return quorum.first(member -> nodes.get(member).name().equals(node)) != NodeList.NOBODY;
    }

    /** As {@link #isShort}, for an upgrade, whose goal does not depend on the stream. */
    boolean isShortOfUpgrade(Shape shape) {
        return !isUpgraded(shape.quorum()) || (shape.isMoving() && !isUpgraded(shape.next()));
    }

    /** A move away from the goal counts too, or the wave could end just before it is undone. */
    boolean isShort(StreamName stream, StreamRecord record) {
        return !isGoal(stream, record.quorum()) || (record.isMoving() && !isGoal(stream, record.next()));
    }

    public boolean allows(int node) {
        return onto.isEmpty() || onto.contains(nodes.get(node).name());
    }

    boolean hasOntoOf(Wave other) {
        return onto.equals(other.onto);
    }

    /** The nodes of {@code onto}, as they are now. */
    Placement pool() {
        return ontoTable.pool(nodes.placement());
    }

    /** A wave that selects by node has one sender, whose streams must be spread over all the nodes of {@code onto}. */
    NodeList usualOnto(int slot) {
        boolean bySender = !globals.replays(OldRule.ONTO_IGNORES_SENDERS)
                && spec.selection().node() == null;
        return ontoTable.rows(nodes.placement(), nodes.slots(), bySender).get(slot);
    }

    /**
     * The time within which nodes should move what is left, or 0 if there is no deadline. It leaves a fifth in hand. The last streams
     * are then given a small part of that fifth, and a wave which was paused past its deadline enough not to flood the cluster.
     * Below the fifth cluster version both get the latter.
     */
    long millisLeft(long wallMillis) {
        long whole = spec.finishInMillis();
        long untilDeadline = startedMillis + whole - wallMillis;
        long least = Math.ceilDiv(whole, untilDeadline > 0 && globals.hasFifthVersion() ? 60 : 20);
        return whole == 0 ? 0 : Math.clamp(untilDeadline - Math.ceilDiv(whole, 5), least, whole);
    }

    /** Whether the sweep has yet to come to the stream, and will find it if its row stays as it is. */
    boolean awaitsSweep(StreamName stream, Row row) {
        return !counted
                && (sweptTo == null || stream.compareTo(sweptTo) > 0)
                && (!sweepsNode || listsItsNode(row.record().quorum()));
    }

    List<RecordCounts> tallies() {
        return List.of(pending, overruled, reached);
    }

    void forgetOwnSlots() {
        ontoTable.forget();
    }

    private boolean isUpgraded(NodeList quorum) {
        return quorum.size() == spec.factor() && quorum.all(this::allows);
    }

    private boolean isGoal(StreamName stream, NodeList quorum) {
        return switch (kind) {
            case UPGRADE -> isUpgraded(quorum);
            case DRAIN -> !quorum.contains(drained);
            case REBALANCE -> {
                NodeList usual = Targets.usualQuorum(nodes.slot(stream.slot()), quorum.size());
                yield usual.isEmpty() || (usual.get(0) == quorum.get(0) && usual.all(quorum::contains));
            }
        };
    }

    static Wave read(WireReader in, Tables tables) {
        Wave wave = new Wave(
                in.varlong(), in.uuid(), in.oneOf(Kind.values()), WaveSpec.read(in), in.varint(), in.fixed64(), tables);
        wave.state = in.oneOf(State.values());
        wave.selected = in.varlong();
        wave.counted = in.bool();
        wave.sweptTo = in.bool() ? StreamName.read(in) : null;
        wave.endRank = in.varlong();
        wave.endedMillis = in.fixed64();
        wave.endedUptimeMillis = in.varlong();
        wave.shortAtEnd = in.varlong();
        wave.lostAtEnd = in.varlong();
        wave.windingDown = in.bool();
        wave.retiredMeanwhile = NodeList.read(in);
        wave.chosen = in.varlong();
        // A row of the first release ends here.
        wave.sweepsNode = in.hasMore() && in.bool();
        wave.moved = in.hasMore() ? in.fixed64() : UNCOUNTED;
        wave.setsDefault = in.hasMore() && in.bool();
        wave.knowsTheStandby = in.hasMore() && in.bool();
        return wave;
    }

    void write(WireWriter out) {
        out.varint(id);
        out.uuid(token);
        out.u8(kind.ordinal());
        spec.write(out);
        out.varint(drained);
        out.fixed64(startedMillis);
        out.u8(state.ordinal());
        out.varint(selected);
        out.bool(counted);
        out.bool(sweptTo != null);
        if (sweptTo != null) {
            sweptTo.write(out);
        }
        out.varint(endRank);
        out.fixed64(endedMillis);
        out.varint(endedUptimeMillis);
        out.varint(shortAtEnd);
        out.varint(lostAtEnd);
        out.bool(windingDown);
        retiredMeanwhile.write(out);
        out.varint(chosen);
        out.bool(sweepsNode);
        if (moved != UNCOUNTED) {
            out.fixed64(moved);
        }
        if (setsDefault || knowsTheStandby) {
            out.bool(setsDefault);
        }
        if (knowsTheStandby) {
            out.bool(true);
        }
    }
}
