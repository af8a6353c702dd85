package io.streamlift.registry.work;

import io.streamlift.protocol.registry.Job;
import io.streamlift.protocol.registry.WaveStatus;
import io.streamlift.registry.replay.OldRule;
import io.streamlift.registry.table.Shape;
import io.streamlift.registry.table.Tables;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Which jobs each node has, worked out from the counts by shape. Not stored, and never more than a second old. */
public final class JobBoard {
    /** Far above any wave's id, which is the id of its job. */
    static final long REPAIR = Long.MAX_VALUE;

    static final long DROP = REPAIR - 1;
    static final long FINISH = REPAIR - 2;
    private static final long HAND_OVER = REPAIR - 3;

    /** Going through this many shapes takes a millisecond or two. With more, the jobs are kept for a time in proportion. */
    private static final int SHAPES_A_TICK = 1_000;

    private static final long MILLIS_A_TICK = 200;
    private static final long MAX_AGE_MILLIS = 1_000;

    /**
     * The moves that may be open in the whole cluster. Together they are what the registry keeps in memory, and beyond that each costs it
     * several times as much. The nodes that have such work get equal shares, so the few senders of a drain are not held back.
     */
    private static final int MOST_OPEN_FOR_WAVES = 150_000;

    private static final int MOST_OPEN_FOR_REPAIR = 50_000;

    /** {@code streams} has each node's share, if the job is a wave or repair. */
    private record Posting(Job job, BitSet nodes, Map<Integer, Long> streams) {
        Posting(Job job, BitSet nodes) {
            this(job, nodes, new HashMap<>());
        }

        void add(int worker, long count) {
            nodes.set(worker);
            streams.merge(worker, count, Long::sum);
        }

        Job jobOf(int node, int mostOpenMoves) {
            return streams.isEmpty()
                    ? job
                    : new Job(
                            job.id(),
                            job.kind(),
                            job.capBytesPerSecond(),
                            job.paced(),
                            streams.getOrDefault(node, 0L),
                            job.millisLeft(),
                            mostOpenMoves);
        }
    }

    private final Tables tables;
    private final Waves waves;
    private @Nullable List<Posting> postings;
    private long postedMillis;
    private int calmTicks;
    private int shareForWaves;
    private int shareForRepair;

    public JobBoard(Tables tables, Waves waves) {
        this.tables = tables;
        this.waves = waves;
    }

    public void invalidate() {
        postings = null;
    }

    /** Ticks come without pause while a wave is being counted, so only the time tells the jobs' age then. */
    public void tick() {
        calmTicks += waves.isCounting() ? 0 : 1;
        if (Math.max(tables.globals.nowMillis - postedMillis, calmTicks * MILLIS_A_TICK)
                >= Math.min(MAX_AGE_MILLIS, tables.census.shapes() / SHAPES_A_TICK * MILLIS_A_TICK)) {
            invalidate();
        }
    }

    /** Most urgent first. */
    public List<Job> jobsOf(int node) {
        if (postings == null) {
            postings = post();
            postedMillis = tables.globals.nowMillis;
            calmTicks = 0;
            shareForWaves = shareOf(MOST_OPEN_FOR_WAVES, postings, Job.Kind.WAVE);
            shareForRepair = shareOf(MOST_OPEN_FOR_REPAIR, postings, Job.Kind.REPAIR);
        }
        return postings.stream()
                .filter(posting -> posting.nodes().get(node))
                .map(posting ->
                        posting.jobOf(node, posting.job().kind() == Job.Kind.REPAIR ? shareForRepair : shareForWaves))
                .toList();
    }

    private int shareOf(int most, List<Posting> all, Job.Kind kind) {
        BitSet workers = new BitSet();
        all.stream().filter(posting -> posting.job().kind() == kind).forEach(posting -> workers.or(posting.nodes()));
        return tables.globals.replays(OldRule.OPEN_MOVES_UNLIMITED)
                ? Job.NO_LIMIT
                : Math.max(1, most / Math.max(1, workers.cardinality()));
    }

    private List<Posting> post() {
        Targets targets = new Targets(tables.nodes, waves);
        List<Wave> running = waves.active().stream()
                .filter(wave -> wave.state == WaveStatus.State.RUNNING)
                .toList();
        Posting repair = standing(REPAIR, Job.Kind.REPAIR);
        Posting drop = standing(DROP, Job.Kind.DROP);
        Map<Long, BitSet> finishing = new TreeMap<>();
        tables.census.forEach((shape, count) -> {
            if (targets.needsRepair(shape)) {
                if (shape.isMoving() || targets.canRepair(shape)) {
                    repair.add(targets.worker(shape.quorum()), count);
                }
            } else if (shape.isMoving() && count > claimed(running, shape, count)) {
                finishing
                        .computeIfAbsent(waves.finisherOf(shape), _ -> new BitSet())
                        .set(targets.worker(shape.quorum()));
            }
        });
        tables.nodes.all().forEach(node -> drop.nodes().set(node.id(), node.toDrop > 0));

        Posting handOver = standing(HAND_OVER, Job.Kind.HAND_OVER);
        tables.nodes.all().forEach(node -> handOver.nodes().set(node.id(), node.isInMaintenance()));

        List<Posting> all = new ArrayList<>(List.of(handOver, repair, drop));
        finishing.forEach((id, workers) -> {
            Wave wave = waves.get(id);
            if (wave == null || wave.state != WaveStatus.State.RUNNING) {
                all.add(new Posting(
                        new Job(id, Job.Kind.FINISH, wave == null ? 0 : wave.spec.capBytesPerSecond(), true), workers));
            }
        });
        for (Wave wave : running) {
            long millisLeft = wave.millisLeft(tables.globals.wallMillis);
            Posting posting = new Posting(
                    new Job(wave.id, Job.Kind.WAVE, wave.spec.capBytesPerSecond(), wave.spec.paced(), 0, millisLeft),
                    finishing.getOrDefault(wave.id, new BitSet()));
            waves.backlog.forEachPending(wave, (shape, count) -> {
                if (shape.isMoving() || targets.canAdvance(wave, shape.quorum())) {
                    posting.add(targets.worker(shape.quorum()), count);
                }
            });
            all.add(posting);
        }
        return all;
    }

    /** How many streams of the shape running waves will see to. */
    private static long claimed(List<Wave> running, Shape shape, long count) {
        long claimed = 0;
        for (Wave wave : running) {
            claimed += shape.lists(wave.drained) ? count : wave.pending.of(shape);
        }
        return claimed;
    }

    private static Posting standing(long id, Job.Kind kind) {
        return new Posting(new Job(id, kind, 0, true), new BitSet());
    }
}
