package io.streamlift.node.pacing;

import static java.util.Objects.requireNonNull;

import io.streamlift.node.host.Host;
import io.streamlift.node.loop.Turn;
import io.streamlift.node.stats.Stat;
import io.streamlift.node.stats.Stats;
import io.streamlift.protocol.cluster.NodeList;
import io.streamlift.protocol.registry.Fitness;
import io.streamlift.protocol.registry.Job;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Admission control for one shard's background work: copying, and starting moves or other elections. Work needs room in the
 * shard's own budget, which its {@link RateController} sets, and in one for each node that it goes to, which that node sets.
 *
 * <p>Costs are in bytes. A start costs the loops about as much as copying {@link #START_COST}, for an empty stream as for a full one.
 * Work is admitted in small batches, with clients' requests between them. Appends notice a large batch, and they notice a
 * trickle too, since every stream then pays for its own wake-ups, packets and flushes.
 */
public final class Pacer {
    /** Half as much falls on each of the stream's other nodes. */
    public static final int START_COST = 24 << 10;

    private static final double UNPACED = 1L << 40;

    /** So that an operator's cap holds back a wave of empty streams too. */
    private static final int START_BYTES = 4 << 10;

    /** All that a slow node takes of a wave from each shard. It is more than nothing, so that the wave ends. */
    private static final double TRICKLE = 256 << 10;

    /** Restoring a copy gets this much whatever the strain, since the next fault would stop its stream. */
    private static final double URGENT_FLOOR = 16 << 20;

    /** Starts, and copies to a slow node, get this many times less of it. Both are what a node that has just returned suffers from. */
    private static final int URGENT_SURCHARGE = 4;

    private static final long BATCH_MILLIS = 8;
    private static final int STEPS_PER_TURN = 16;

    /** Copies of this size or more get half of the budget. With many of them waiting, they get all of it. */
    private static final long LONG_BYTES = 1 << 20;

    private static final int MANY_LONG_COPIES = 32;

    private static final int LEAST_GRANT = 128 << 10;
    private static final int LARGEST_GRANT = 1 << 20;
    private static final double GRANT_SECONDS = 0.05;

    /** A node that takes less than this share of what the shard could send holds up the streams that wait behind its own. */
    private static final double LAGGARD_SHARE = 0.125;

    private enum Kind {
        URGENT,
        LONG,
        SHORT
    }

    /** A copy of {@code totalBytes} in all, of which about {@code leftBytes} remain. Urgent ones restore a replica, and due ones have a deadline.
     * The job is the one whose {@link RateLimits cap} applies. */
    public record Copy(int node, long totalBytes, long leftBytes, boolean urgent, boolean due, long job) {
        private Kind kind() {
            return urgent ? Kind.URGENT : totalBytes >= LONG_BYTES ? Kind.LONG : Kind.SHORT;
        }
    }

    private record Grant(Copy copy, Supplier<Copy> latest, IntConsumer step) {}

    private record Start(long order, Runnable step) {}

    private record Route(NodeList nodes, boolean due, long job) {}

    /** The budget for one other node, and the copies that wait for it. */
    private static final class Lane {
        final TokenBucket budget = new TokenBucket();
        final Map<Kind, ArrayDeque<Grant>> copies = new EnumMap<>(Kind.class);
        double rate = RateController.FIRST;
        boolean slow;

        ArrayDeque<Grant> copies(Kind kind) {
            return copies.computeIfAbsent(kind, _ -> new ArrayDeque<>());
        }
    }

    public final RateController pace = new RateController();
    public final RateLimits caps = new RateLimits();

    private final Host host;
    private final Turn turn;
    private final Stats stats;
    private final NodeLoad load;
    private final DeadlineRate deadline = new DeadlineRate();
    private final TokenBucket own = new TokenBucket();
    private final TokenBucket deadlineFloor = new TokenBucket();
    private final TokenBucket urgentFloor = new TokenBucket();

    /** The one that was served longest ago is first. */
    private final LinkedHashMap<Integer, Lane> lanes = new LinkedHashMap<>();

    private final Map<Route, ArrayDeque<Start>> starts = new LinkedHashMap<>();
    private final ArrayDeque<Runnable> urgentStarts = new ArrayDeque<>();
    private final int[] waitingCopies = new int[Kind.values().length];

    private int waitingStarts;
    private boolean paced = true;
    private double deadlineRate;
    private double spent;

    /** What long copies have had more than the rest, lately. */
    private double longLead;

    private long refilledNanos;
    private boolean scheduled;

    public Pacer(Host host, Turn turn, Stats stats, NodeLoad load) {
        this.host = host;
        this.turn = turn;
        this.stats = stats;
        this.load = load;
        this.refilledNanos = host.nanoTime();
    }

    /** Grants the copy some bytes when there is budget, and charges them. Each copy asks again when it has used them, and goes to the back. */
    public void admitCopy(Supplier<Copy> copy, IntConsumer granted) {
        enqueue(new Grant(copy.get(), copy, granted));
    }

    private void enqueue(Grant grant) {
        lane(grant.copy().node()).copies(grant.copy().kind()).add(grant);
        waitingCopies[grant.copy().kind().ordinal()]++;
        schedule();
    }

    /** Runs a step that sets off elections for one stream on those other nodes. Of those with budget, the lowest order goes first.
     * Only one that is {@code due} may draw on a deadline's floor. */
    public void admitStart(NodeList nodes, boolean due, long job, long order, Runnable step) {
        starts.computeIfAbsent(new Route(nodes, due, job), _ -> new ArrayDeque<>())
                .add(new Start(order, step));
        waitingStarts++;
        schedule();
    }

    /** The same for a step that restores a replica, and so goes ahead of waves. */
    public void admitUrgentStart(Runnable step) {
        urgentStarts.add(step);
        schedule();
    }

    public int waitingStarts() {
        return waitingStarts + urgentStarts.size();
    }

    /** Charges bytes that the copy sent without a grant, or with a negative number, gives back what it did not use. */
    public void charge(Copy copy, long bytes) {
        Lane lane = lane(copy.node());
        lane.budget.spend((double) bytes);
        spend((double) bytes, copy.kind() == Kind.LONG);
        if (copy.urgent()) {
            urgentFloor.spend((double) bytes * (lane.slow ? URGENT_SURCHARGE : 1));
            return;
        }
        caps.spend(copy.job(), (double) bytes);
        if (copy.due()) {
            deadlineFloor.spend((double) bytes);
            deadline.spent(copy.totalBytes() < DeadlineRate.GIANT_BYTES ? (double) bytes : 0);
        }
    }

    /** Whether one of the nodes takes work much more slowly than this shard could send it. */
    public boolean hasLaggard(NodeList nodes) {
        return paced && !nodes.all(node -> rateOf(lane(node)) >= LAGGARD_SHARE * ownRate() / 2);
    }

    /** Takes the operators' limits: the jobs that caps apply to, each of which is shared among that many shards. */
    public void limit(List<Job> jobs, int shards, boolean byFeedback) {
        refill();
        caps.set(jobs, shards);
        paced = byFeedback;
    }

    /** Takes what the operator's deadlines ask of this shard, and the time to the nearest, which is 0 if there is none. */
    public void finishIn(double streamsPerSecond, long millis) {
        deadline.set(streamsPerSecond, millis);
    }

    /** The rate that peers are told they may each send at. */
    public long grantedRate() {
        return (long) (isSlow() ? TRICKLE : pace.rate());
    }

    public void heardFrom(int node, long grantedRate, boolean slow) {
        Lane lane = lane(node);
        lane.rate = (double) grantedRate;
        lane.slow = slow;
    }

    public void tick(long elapsedMillis) {
        if (pace.tick(elapsedMillis, spent)) {
            stats.count(Stat.PACER_CUTS);
        }
        spent = 0;
        deadlineRate = deadline.rate(giantBytesLeft());
        double rate = Math.max(ownRate(), deadlineRate);
        stats.set(Stat.COPY_BUDGET_BYTES_PER_SECOND, (long) Math.min(rate, caps.totalRate()));
        if (caps.isAnySet()) {
            reviewCapped();
        }
    }

    /** A copy may wait for its cap for hours. Meanwhile it may become a repair, or be claimed by another job. */
    private void reviewCapped() {
        List<Grant> changed = new ArrayList<>();
        for (Lane lane : lanes.values()) {
            for (Kind kind : List.of(Kind.LONG, Kind.SHORT)) {
                for (Iterator<Grant> each = lane.copies(kind).iterator(); each.hasNext(); ) {
                    Grant grant = each.next();
                    Copy now = caps.isOpen(grant.copy().job())
                            ? grant.copy()
                            : grant.latest().get();
                    if (now.urgent() || now.job() != grant.copy().job()) {
                        each.remove();
                        waitingCopies[kind.ordinal()]--;
                        changed.add(new Grant(now, grant.latest(), grant.step()));
                    }
                }
            }
        }
        changed.forEach(this::enqueue);
    }

    private double giantBytesLeft() {
        return waitingCopies[Kind.LONG.ordinal()] == 0
                ? 0
                : lanes.values().stream()
                        .flatMap(lane -> lane.copies(Kind.LONG).stream())
                        .map(Grant::copy)
                        .filter(copy -> copy.due() && copy.totalBytes() >= DeadlineRate.GIANT_BYTES)
                        .mapToDouble(Copy::leftBytes)
                        .sum();
    }

    private void schedule() {
        if (!scheduled) {
            scheduled = true;
            turn.defer(this::drain);
        }
    }

    private void drain() {
        refill();
        for (int steps = 0; steps < STEPS_PER_TURN; steps++) {
            if (!runNext()) {
                scheduled = waitingStarts() > 0 || Arrays.stream(waitingCopies).sum() > 0;
                if (scheduled) {
                    host.schedule(BATCH_MILLIS, this::drain);
                }
                return;
            }
        }
        host.execute(this::drain);
    }

    private void refill() {
        long elapsedNanos = host.nanoTime() - refilledNanos;
        refilledNanos += elapsedNanos;
        own.refill(ownRate(), elapsedNanos);
        caps.refill(elapsedNanos);
        deadlineFloor.refill(deadlineRate, elapsedNanos);
        urgentFloor.refill(URGENT_FLOOR, elapsedNanos);
        lanes.values().forEach(lane -> lane.budget.refill(rateOf(lane), elapsedNanos));
    }

    /** Copies that have begun go ahead of starts, so moves are never opened faster than they can be finished. */
    private boolean runNext() {
        boolean longFirst = longLead <= 0 || waitingCopies[Kind.LONG.ordinal()] >= MANY_LONG_COPIES;
        return runUrgentStart()
                || runCopy(Kind.URGENT)
                || (longFirst && runCopy(Kind.LONG))
                || runCopy(Kind.SHORT)
                || runStart()
                || runCopy(Kind.LONG);
    }

    private boolean runUrgentStart() {
        if (urgentStarts.isEmpty()
                || waitingCopies[Kind.URGENT.ordinal()] >= MANY_LONG_COPIES
                || !(own.isOpen() || urgentFloor.isOpen())) {
            return false;
        }
        spend(START_COST, false);
        urgentFloor.spend(URGENT_SURCHARGE * START_COST);
        urgentStarts.remove().run();
        return true;
    }

    private boolean runCopy(Kind kind) {
        if (waitingCopies[kind.ordinal()] == 0) {
            return false;
        }
        for (Lane lane : lanes.values()) {
            Grant grant = takeCopy(lane, kind);
            if (grant != null) {
                waitingCopies[kind.ordinal()]--;
                lanes.putLast(grant.copy().node(), lane);
                double rate = Math.min(
                        Math.max(Math.min(ownRate(), rateOf(lane)), grant.copy().due() ? deadlineRate : 0),
                        caps.rateOf(
                                kind == Kind.URGENT
                                        ? RateLimits.EXEMPT
                                        : grant.copy().job()));
                int bytes = (int) Math.min(
                        (double) grant.copy().leftBytes(),
                        Math.clamp(rate * GRANT_SECONDS, LEAST_GRANT, LARGEST_GRANT));
                charge(grant.copy(), bytes);
                grant.step().accept(bytes);
                return true;
            }
        }
        return false;
    }

    private @Nullable Grant takeCopy(Lane lane, Kind kind) {
        ArrayDeque<Grant> waiting = lane.copies(kind);
        boolean roomForAll = hasRoom(lane, false) || (kind == Kind.URGENT && urgentFloor.isOpen());
        if (roomForAll || hasRoom(lane, true)) {
            for (Iterator<Grant> each = waiting.iterator(); each.hasNext(); ) {
                Grant grant = each.next();
                Copy copy = grant.copy();
                if ((roomForAll || copy.due()) && (copy.urgent() || caps.isOpen(copy.job()))) {
                    each.remove();
                    return grant;
                }
            }
        }
        return null;
    }

    private boolean runStart() {
        if (!own.isOpen() && !isBehindDeadline()) {
            return false;
        }
        Route best = null;
        long bestOrder = Long.MAX_VALUE;
        for (Map.Entry<Route, ArrayDeque<Start>> each : starts.entrySet()) {
            Route route = each.getKey();
            long order = each.getValue().element().order();
            if (order < bestOrder
                    && caps.isOpen(route.job())
                    && (own.isOpen() || route.due())
                    && route.nodes().all(node -> hasRoom(lane(node), route.due()))) {
                best = route;
                bestOrder = order;
            }
        }
        if (best == null) {
            return false;
        }
        ArrayDeque<Start> queue = requireNonNull(starts.get(best));
        Start start = queue.remove();
        if (queue.isEmpty()) {
            starts.remove(best);
        }
        waitingStarts--;
        best.nodes().stream().forEach(node -> lane(node).budget.spend(START_COST / 2.0));
        spend(START_COST, false);
        caps.spend(best.job(), START_BYTES);
        if (best.due()) {
            deadlineFloor.spend(START_COST);
            deadline.started();
            deadline.spent(START_COST);
        }
        start.step().run();
        return true;
    }

    private boolean hasRoom(Lane lane, boolean due) {
        return (own.isOpen() && lane.budget.isOpen()) || (due && isBehindDeadline() && !lane.slow);
    }

    /** A deadline overrides feedback, but nothing is gained by flooding a node that is slow. */
    private boolean isBehindDeadline() {
        return deadlineRate > 0 && deadlineFloor.isOpen() && !isSlow();
    }

    private void spend(double cost, boolean isLong) {
        own.spend(cost);
        spent += cost;
        longLead = Math.clamp(longLead + (isLong ? cost : -cost), -2.0 * LARGEST_GRANT, 2.0 * LARGEST_GRANT);
    }

    private Lane lane(int node) {
        return lanes.computeIfAbsent(node, _ -> new Lane());
    }

    private boolean isSlow() {
        return load.fitness() == Fitness.SLOW;
    }

    /** Most streams go to two nodes. */
    private double ownRate() {
        return paced ? 2 * (isSlow() ? TRICKLE : Math.max(RateController.FLOOR, pace.rate())) : UNPACED;
    }

    private double rateOf(Lane lane) {
        return paced ? lane.rate : UNPACED;
    }
}
