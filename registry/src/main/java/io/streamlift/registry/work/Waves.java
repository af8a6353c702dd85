package io.streamlift.registry.work;

import io.streamlift.protocol.cluster.NodeList;
import io.streamlift.protocol.cluster.StreamRecord;
import io.streamlift.protocol.registry.FactorDefault;
import io.streamlift.protocol.registry.RegistryReply;
import io.streamlift.protocol.registry.Timeline;
import io.streamlift.protocol.registry.WaveSpec;
import io.streamlift.protocol.registry.WaveStatus.Kind;
import io.streamlift.protocol.registry.WaveStatus.State;
import io.streamlift.protocol.stream.StreamName;
import io.streamlift.registry.replay.OldRule;
import io.streamlift.registry.table.Meta;
import io.streamlift.registry.table.RecordCounts;
import io.streamlift.registry.table.Row;
import io.streamlift.registry.table.Shape;
import io.streamlift.registry.table.Tables;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * All waves, and which of them a stream obeys.
 *
 * <p>Of the upgrades that select a stream, the latest has it, for good: not even its end or cancellation hands the
 * stream back. Drains and rebalances keep each stream's factor, so they run beside upgrades and take nothing from them.
 */
public final class Waves {
    /** Every record change is held against each of these. */
    private static final int MAX_CONTENDERS = 256;

    private static final int MAX_ACTIVE = 64;

    /** The admins of prefixes together have as many again, and each of them this many. */
    private static final int MAX_ACTIVE_OF_DELEGATE = 16;

    private static final int MAX_REMEMBERED = 1000;

    /** Ended waves are forgotten one a tick, and can be started faster. The list of this many fits in one frame. */
    private static final int MAX_KEPT = 1400;

    /** The rest is for the cluster's admin. */
    private static final int MAX_KEPT_FOR_DELEGATES = 1200;

    /** How long after an upgrade has ended a plan for one that it overruled may still be on its way. */
    private static final long STALE_PLAN_MILLIS = 30_000;

    final WaveBacklog backlog;

    private final Tables tables;
    private final WaveCounter counter;
    private final NavigableMap<Long, Wave> all = new TreeMap<>();
    private final Set<Wave> dirty = new LinkedHashSet<>();
    private List<Wave> active = List.of();
    private List<Wave> windingDown = List.of();

    /** The upgrades that have a say, latest first: the oldest that is active or has just ended, and all since. */
    private List<Wave> contenders = List.of();

    /** For each {@link Wave#chosen}, one of the waves that have it. */
    private final Map<Long, Wave> choosers = new HashMap<>();

    public Waves(Tables tables) {
        this.tables = tables;
        backlog = new WaveBacklog(tables, this);
        counter = new WaveCounter(tables, this);
        tables.meta.load(Meta.Kind.WAVE, in -> {
            Wave wave = Wave.read(in, tables);
            all.put(wave.id, wave);
        });
        reindex();
    }

    public Collection<Wave> all() {
        return Collections.unmodifiableCollection(all.values());
    }

    public List<Wave> active() {
        return active;
    }

    /** How far each running wave has come, once it has been counted. */
    public List<Timeline.Progress> progress() {
        return active.stream()
                .filter(wave -> wave.counted && wave.state == State.RUNNING)
                .map(wave -> new Timeline.Progress(wave.id, Math.max(0, wave.selected - backlog.remaining(wave))))
                .toList();
    }

    /** For {@link RegistryReply.Moves}. */
    public Map<Long, Long> moved() {
        Map<Long, Long> byWave = new TreeMap<>();
        all.values().stream()
                .filter(wave -> wave.moved != Wave.UNCOUNTED)
                .forEach(wave -> byWave.put(wave.id, wave.moved));
        return byWave;
    }

    public @Nullable Wave get(long id) {
        return all.get(id);
    }

    /** Whether a drain of the node with this name has begun and not ended, under any of the ids that the name has had. */
    public boolean isDraining(String name) {
        return active().stream()
                .anyMatch(wave -> wave.kind == Kind.DRAIN
                        && name.equals(wave.spec().selection().node()));
    }

    public @Nullable Wave withToken(UUID token) {
        return all.values().stream()
                .filter(wave -> wave.token.equals(token))
                .findAny()
                .orElse(null);
    }

    /** Each kind has its own room, and nothing that the admin of a prefix does takes that of the cluster's admin. */
    public boolean hasRoom(Kind kind, long delegate) {
        if (delegate != 0) {
            return all.size() < MAX_KEPT_FOR_DELEGATES
                    && countActive(wave -> wave.spec.delegate() == delegate) < MAX_ACTIVE_OF_DELEGATE
                    && countActive(wave -> wave.spec.isDelegated()) < MAX_ACTIVE
                    && contenders.size() < MAX_CONTENDERS / 2;
        }
        // A delegate's wave can keep any number of later ones contending. Then only MAX_KEPT bounds them.
        return all.size() < MAX_KEPT
                && countActive(wave -> wave.kind == kind && !wave.spec.isDelegated()) < MAX_ACTIVE
                && (kind != Kind.UPGRADE
                        || contenders.size() < MAX_CONTENDERS
                        || contenders.getLast().spec.isDelegated());
    }

    private long countActive(Predicate<Wave> test) {
        return active.stream().filter(test).count();
    }

    public boolean isCounting() {
        return active.stream().anyMatch(wave -> !wave.counted);
    }

    public Wave start(UUID token, Kind kind, WaveSpec spec, int drained) {
        Wave wave =
                new Wave(++tables.globals.lastWaveId, token, kind, spec, drained, tables.globals.wallMillis, tables);
        wave.knowsTheStandby = tables.globals.hasFifthVersion();
        if (kind == Kind.DRAIN) {
            wave.counted = true;
            wave.selected = backlog.remaining(wave);
        } else if (kind == Kind.UPGRADE) {
            counter.makeWayFor(wave);
        }
        if (!spec.onto().isEmpty()) {
            wave.chosen = all.values().stream()
                    .filter(wave::hasOntoOf)
                    .mapToLong(other -> other.chosen)
                    .findFirst()
                    .orElse(wave.id);
        }
        wave.setsDefault = !tables.globals.replays(OldRule.ONE_DEFAULT_FACTOR) && spec.setsDefault();
        all.put(wave.id, wave);
        dirty.add(wave);
        reindex();
        if (kind == Kind.UPGRADE) {
            counter.begin(wave);
        }
        return wave;
    }

    public void setState(Wave wave, State state) {
        wave.state = state;
        dirty.add(wave);
        if (!wave.isActive()) {
            wave.shortAtEnd = backlog.shortOfGoal(wave);
            wave.lostAtEnd = backlog.shortOfGoal(wave, shape -> tables.nodes.isLost(shape.quorum()));
            wave.windingDown = state == State.CANCELLED || movers().contains(wave.id);
            wave.tallies().forEach(RecordCounts::clear);
            wave.forgetOwnSlots();
            wave.endRank = tables.globals.wavesEnded++;
            wave.endedMillis = tables.globals.wallMillis;
            wave.endedUptimeMillis = tables.globals.nowMillis;
            reindex();
            leaveDefault(wave);
        }
    }

    /**
     * Until now the wave itself has seen to new streams, so one that is cancelled leaves no default behind. Nor does one whose whole prefix a
     * later wave has already given its own.
     */
    private void leaveDefault(Wave wave) {
        String prefix = wave.spec.selection().prefix();
        if (hasLeftDefault(wave)
                && all.tailMap(wave.id, false).values().stream()
                        .noneMatch(later -> hasLeftDefault(later)
                                && prefix.startsWith(later.spec.selection().prefix()))) {
            tables.factorDefaults.setByWave(
                    wave.id, new FactorDefault(prefix, wave.spec.factor(), wave.spec.delegate()));
        }
    }

    private static boolean hasLeftDefault(Wave wave) {
        return wave.setsDefault && (wave.state == State.DONE || wave.state == State.OVERRULED);
    }

    /** A drain that was done is shown as cancelled too, since "done" tells an operator that its node can be removed. */
    public void cancelDrain(Wave drain) {
        if (drain.isActive()) {
            setState(drain, State.CANCELLED);
        } else {
            drain.state = State.CANCELLED;
            dirty.add(drain);
        }
    }

    public void setCap(Wave wave, long bytesPerSecond) {
        wave.spec = wave.spec.withCap(bytesPerSecond);
        dirty.add(wave);
    }

    /** A rebalance's goal is the slot table, so its counters mean nothing once that changes. */
    public void slotsChanged() {
        counter.recount(wave -> wave.kind == Kind.REBALANCE);
    }

    public void retired(int node) {
        for (Wave wave : active) {
            if (wave.kind == Kind.DRAIN) {
                wave.retiredMeanwhile = wave.retiredMeanwhile.union(NodeList.of(node));
                dirty.add(wave);
            }
        }
    }

    /** The id of the upgrade that the stream obeys, or 0. */
    public long ruler(StreamName stream, Row row) {
        for (Wave wave : contenders) {
            if (wave.id <= row.wave()) {
                break;
            }
            if (wave.selects(stream, row)) {
                return wave.id;
            }
        }
        return row.wave();
    }

    /** For {@link Row#overruled}. */
    public List<Long> overruledByNode(StreamName stream, Row row, long ruler) {
        List<Long> ids = new ArrayList<>(0);
        for (Wave wave : active) {
            if (wave.id < ruler
                    && wave.kind == Kind.UPGRADE
                    && wave.spec.selection().node() != null
                    && wave.selects(stream, row)) {
                ids.add(wave.id);
            }
        }
        return ids;
    }

    /**
     * The quorum for a stream that is being created: the usual one, or where a running upgrade would move it from there.
     * Otherwise a steady flow of new streams would keep that wave from ever having none left.
     */
    public NodeList quorumOfNew(StreamName stream, NodeList usual) {
        Row row = new Row(new StreamRecord(1, usual, NodeList.EMPTY), tables.globals.wavesEnded, 0);
        Wave wave = all.get(ruler(stream, row));
        if (wave == null || wave.state != State.RUNNING || !wave.isShort(stream, row.record())) {
            return usual;
        }
        NodeList goal = new Targets(tables.nodes, this).forWave(wave, stream, usual);
        return goal.isEmpty()
                        || (!tables.globals.replays(OldRule.NEW_STREAMS_MAY_WAIT) && tables.nodes.awaitsTestimony(goal))
                ? usual
                : goal;
    }

    /** The row with all that upgrades decide of it brought up to date. */
    public Row withDecisions(StreamName stream, Row row) {
        return withChoice(stream, withOwedFactor(stream, row));
    }

    /**
     * An upgrade's factor replaces the one that the stream is owed, but only once the stream has that factor or the upgrade has ended by
     * itself. Until then it may be cancelled, and must leave the stream at its old factor or its new one.
     */
    private Row withOwedFactor(StreamName stream, Row row) {
        Wave ruler = row.owedFactor() == 0 ? null : all.get(ruler(stream, row));
        if (ruler == null || !contenders.contains(ruler) || ruler.state == State.CANCELLED) {
            return row;
        }
        boolean isOpen = tables.globals.hasFifthVersion()
                && ruler.isActive()
                && ruler.spec.factor() != row.record().factor();
        return isOpen ? row : row.withOwedFactor(ruler.spec.factor());
    }

    /** Replaces a row whose record stays as it is, with all that upgrades decide of it brought up to date. Returns the new row. */
    public Row amend(StreamName stream, Row before, Row wanted) {
        Row after = withDecisions(stream, wanted);
        if (after.chosen() != before.chosen() || after.owedFactor() != before.owedFactor()) {
            // What is assumed of an exclusion from before the fifth version goes by the owed factor.
            after = tables.globals.hasFifthVersion() ? after.withLastExclusion(before.lastExclusion()) : after;
            tables.records.amend(stream, after);
            tables.census.add(Shape.of(before), -1);
            tables.census.add(Shape.of(after), 1);
            changed(stream, before, after);
        }
        return after;
    }

    /**
     * The row with its {@link Row#chosen} brought up to date. The active upgrade that has the stream decides. Without one, the
     * last decision holds for as long as the stream stays on those nodes. It also holds while that upgrade has yet to move the stream,
     * or repair would copy it first.
     */
    private Row withChoice(StreamName stream, Row row) {
        if (choosers.isEmpty() && row.chosen() == 0) {
            return row;
        }
        Wave ruler = all.get(ruler(stream, row));
        NodeList quorum = row.record().quorum();
        long last = choiceFor(row.chosen(), quorum);
        if (ruler != null
                && ruler.isActive()
                && (last == 0
                        || tables.globals.replays(OldRule.WAVES_KEEP_NO_ACCOUNT)
                        || !ruler.isShort(stream, row.record()))) {
            return row.withChosen(choiceFor(ruler.chosen, quorum));
        }
        return row.withChosen(last);
    }

    /** That {@link Wave#chosen} if it is why two of the quorum share a zone, and otherwise 0. */
    long choiceFor(long chosen, NodeList quorum) {
        Wave chooser = chooser(chosen);
        return chooser != null && quorum.all(chooser::allows) && Zones.sharesAZone(tables.nodes, quorum) ? chosen : 0;
    }

    /** A wave whose {@code onto} has this number, or null if none is remembered. */
    @Nullable
    Wave chooser(long chosen) {
        return choosers.get(chosen);
    }

    /** Whether a plan would change the factor to another than the stream's latest upgrade asked for, and is no repair of what it is owed. */
    public boolean overrules(StreamName stream, Row row, NodeList next) {
        int factor = row.record().factor();
        if (next.size() == factor
                || (tables.globals.hasFifthVersion() && next.size() > factor && next.size() <= row.owedFactor())) {
            return false;
        }
        Wave wave = all.get(ruler(stream, row));
        return wave != null && wave.spec.factor() != next.size() && contenders.contains(wave);
    }

    /** Nodes queue their work, so a plan may come any time after its wave was paused, cancelled or overruled. */
    public boolean wantsMoved(long id, StreamName stream, Row row) {
        Wave wave = all.get(id);
        return wave != null && wave.state == State.RUNNING && isPending(wave, stream, row);
    }

    /** Keeps the counters right. {@code before} is {@link Row#NONE} for a new stream. */
    public void changed(StreamName stream, Row before, Row after) {
        counter.changed(stream, before, after);
    }

    /** Has the wave stored when the command ends. */
    void touch(Wave wave) {
        dirty.add(wave);
    }

    /** Sweeps a little further, and ends the waves that have nothing left but lost streams. */
    public void tick() {
        counter.tick();
        // The latest first, since an earlier one may wait for it.
        for (Wave wave : List.copyOf(active).reversed()) {
            if (wave.counted && !backlog.hasAnyAlive(wave) && backlog.awaitingRepair(wave) == 0) {
                if (!wave.overruled.any(backlog::isAlive)) {
                    setState(wave, State.DONE);
                } else if (active.stream().noneMatch(later -> backlog.mayFinish(later, wave))) {
                    setState(wave, State.OVERRULED);
                }
            }
        }
        endWindingDown();
        dismissOldestContender();
        forgetOldest();
    }

    public void save() {
        for (Wave wave : dirty) {
            tables.meta.put(Meta.key(Meta.Kind.WAVE, wave.id), wave::write);
            wave.tallies().forEach(RecordCounts::save);
        }
        dirty.clear();
    }

    /** The job that finishes a move which no running wave wants: that of the wave which began it, so that its cap still holds. */
    long finisherOf(Shape shape) {
        Wave wave = all.get(shape.mover());
        return wave != null && (wave.isActive() || wave.windingDown) ? wave.id : JobBoard.FINISH;
    }

    boolean isPending(Wave wave, StreamName stream, Row row) {
        if (wave.kind == Kind.UPGRADE) {
            return wave.selects(stream, row) && wave.isShort(stream, row.record()) && ruler(stream, row) == wave.id;
        }
        return wave.isShort(stream, row.record());
    }

    private void reindex() {
        choosers.clear();
        all.values().stream().filter(wave -> wave.chosen != 0).forEach(wave -> choosers.put(wave.chosen, wave));
        active = all.values().stream().filter(Wave::isActive).toList();
        windingDown = all.values().stream().filter(Wave::isWindingDown).toList();
        contenders = all.tailMap(tables.globals.oldestContender).values().stream()
                .filter(wave -> wave.kind == Kind.UPGRADE)
                .toList()
                .reversed();
    }

    private void endWindingDown() {
        List<Wave> due = windingDown.stream()
                .filter(wave -> tables.globals.nowMillis - wave.endedUptimeMillis >= STALE_PLAN_MILLIS)
                .toList();
        if (due.isEmpty()) {
            return;
        }
        Set<Long> movers = movers();
        for (Wave wave : due) {
            if (!movers.contains(wave.id)) {
                wave.windingDown = false;
                dirty.add(wave);
                reindex();
            }
        }
    }

    /** The waves that began the moves under way. */
    private Set<Long> movers() {
        Set<Long> movers = new HashSet<>();
        tables.census.forEach((shape, _) -> {
            if (isUnderWay(shape)) {
                movers.add(shape.mover());
            }
        });
        return movers;
    }

    private boolean isUnderWay(Shape shape) {
        return shape.isMoving() && !tables.nodes.needsRecovery(shape.quorum());
    }

    private void dismissOldestContender() {
        Wave oldest = contenders.isEmpty() ? null : contenders.getLast();
        if (oldest != null
                && !oldest.isActive()
                && tables.globals.nowMillis - oldest.endedUptimeMillis >= STALE_PLAN_MILLIS) {
            tables.globals.oldestContender = oldest.id + 1;
            reindex();
        }
    }

    private void forgetOldest() {
        if (all.size() > MAX_REMEMBERED) {
            all.values().stream()
                    .filter(wave -> !wave.isActive() && !wave.windingDown && !contenders.contains(wave))
                    .findFirst()
                    .ifPresent(wave -> {
                        all.remove(wave.id);
                        dirty.remove(wave);
                        reindex();
                        tables.meta.delete(Meta.key(Meta.Kind.WAVE, wave.id));
                    });
        }
    }
}
