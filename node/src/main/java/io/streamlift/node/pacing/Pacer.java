package io.streamlift.node.pacing;

import io.streamlift.node.host.Host;
import io.streamlift.node.loop.Turn;
import io.streamlift.node.pacing.FairQueue.Share;
import io.streamlift.node.stats.Stat;
import io.streamlift.node.stats.Stats;
import io.streamlift.protocol.cluster.NodeList;
import io.streamlift.protocol.registry.Fitness;
import io.streamlift.protocol.registry.Job;
import io.streamlift.protocol.stream.StreamName;
import java.util.Comparator;
import java.util.List;
import java.util.function.IntConsumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Admission control for one shard's background work: copying, verifying and freeing copies, and starting moves or other elections.
 * {@link RateController} says how much the shard can bear, {@link Budgets} whether there is room, and this class what goes next.
 *
 * <p>Repairs go before everything else: first those of busy streams, then those of short ones. Of the rest of the budget, very long
 * streams that are being written get most. What they leave is divided between active and idle streams by what each has left. Active ones
 * cost bytes and idle ones cost moves, so the disks and the registry then work at the same time. See journal/active-streams-first.md.
 *
 * <p>Starts are charged one at a time. A batch that overdrew the budget would leave a long copy one grant for each batch, whatever its share.
 */
public final class Pacer {
    /** A start costs the loops about as much as copying this many bytes. Half as much falls on each of the stream's other nodes. */
    public static final int START_COST = 24 << 10;

    /** All that a slow node takes of a wave from each shard. It is more than nothing, so that the wave ends. */
    private static final double TRICKLE = 256 << 10;

    /** What a node grants while it holds its clients back. It is too little to matter, and tells senders that no deadline overrides it. */
    static final double NEXT_TO_NOTHING = 1 << 10;

    /** A wave that has yielded for this long in all is not what overloads the node, and may be the cure. It then goes on at its floor. */
    private static final long MOST_YIELD_MILLIS = 15_000;

    /** Calm earns that time back so many times more slowly. A hot stream's copy must converge on a node whose window is cut again and again. */
    private static final long CALM_PER_YIELD = 10;

    /** A slow node takes this share of its floor for repairs. */
    private static final double SLOW_REPAIR_SHARE = 0.15;

    private static final long PAUSE_MILLIS = 8;
    private static final int STEPS_PER_TURN = 16;

    /** A grant is what the budgets allow in this time. */
    private static final double GRANT_SECONDS = 0.05;

    private static final int LEAST_GRANT = 128 << 10;
    private static final int LARGEST_GRANT = 1 << 20;

    /** A grant leaves back to back, ahead of the appends that follow it. */
    private static final int LARGEST_GRANT_UNDER_LOAD = 256 << 10;

    /** So many starts in a row go to the same nodes, and share their frames and flushes. */
    private static final int STARTS_IN_A_ROW = 32;

    private static final long LONG_BYTES = 1 << 20;

    /** With this many copies waiting, more moves would only wait too. */
    private static final int MANY_COPIES = 32;

    /** Few idle streams are long, so their moves go on beside the copies of active ones. */
    private static final int MANY_COPIES_FOR_IDLE = 4 * MANY_COPIES;

    /** Active streams and long copies get this multiple of their share, since nothing can hurry a long copy that is left for last. */
    private static final double ACTIVE_HASTE = 1.25;

    private static final double LEAST_ACTIVE_WEIGHT = 0.25;
    private static final double MOST_ACTIVE_WEIGHT = 64;

    /** Against that of all other work together. */
    private static final double BUSY_GIANTS_WEIGHT = 4;

    /** A node that takes less than this share of what the shard could send holds up the streams that wait behind its own. */
    private static final double LAGGARD_SHARE = 0.125;

    /**
     * A copy of {@code totalBytes} in all, of which about {@code leftBytes} remain.
     *
     * @param begun rises with the time at which it began
     * @param busy whether its stream is being appended to
     * @param urgent whether it restores a replica
     * @param due whether it has a deadline
     * @param job the one whose {@link RateLimits cap} applies
     */
    public record Copy(
            StreamName stream,
            int node,
            long totalBytes,
            long leftBytes,
            long begun,
            boolean busy,
            boolean urgent,
            boolean due,
            long job) {
        /** Most appends go to such streams, and all that they add during the copy must be copied too. */
        boolean isBusyGiant() {
            return busy && totalBytes >= StreamCosts.GIANT_BYTES;
        }

        private Demand demand() {
            return new Demand(NodeList.of(node), urgent, due, job);
        }
    }

    /** While the shard's queue at the registry is backed up, only repairs begin. See {@code RegistryWindow}. */
    public interface RegistryQueue {
        boolean isBackedUp(boolean hurried);
    }

    sealed interface Step {}

    private record Grant(Copy copy, Supplier<Copy> latest, IntConsumer granted) implements Step {}

    private record Task(Cost cost, Runnable work) implements Step {}

    public final RateController pace;
    public final RateLimits caps;

    private final Host host;
    private final Turn turn;
    private final Stats stats;
    private final NodeLoad load;
    private final RegistryQueue registry;
    private final Budgets budgets;
    private final WavePace waves = new WavePace();
    private final LongCopies longCopies = new LongCopies();

    private final FairQueue repairs = new FairQueue();
    private final Share busyRepairs = repairs.add(128);
    private final Share shortRepairs = repairs.add(8);
    private final Share longRepairs = repairs.add(1);

    private final FairQueue others = new FairQueue();
    private final Share busyGiants = others.add(BUSY_GIANTS_WEIGHT);
    private final Share longWork = others.add(1);
    private final Share activeStarts = others.add(1);
    private final Share shortWork = others.add(1);

    private long sequence;
    private double spent;
    private boolean overloaded;
    private long yieldedMillis;
    private int stepsInTurn;
    private boolean scheduled;

    public Pacer(Host host, Turn turn, Stats stats, NodeLoad load, RegistryQueue registry) {
        this.host = host;
        this.turn = turn;
        this.stats = stats;
        this.load = load;
        this.registry = registry;
        pace = new RateController(stats);
        budgets = new Budgets(host.nanoTime());
        caps = budgets.caps;
    }

    /**
     * Grants the copy some bytes when there is budget, and charges them. Each copy asks again when it has used them, and goes to the back.
     * But of the long copies to one node, those of busy streams go first, and then the oldest. That node then spills much of a few
     * streams, in tables that its merges need not write again. See journal/long-copies.md.
     */
    public void admitCopy(Supplier<Copy> latest, IntConsumer granted) {
        Copy copy = latest.get();
        Share share = shareOf(copy);
        boolean isLong = share.equals(longWork) || share.equals(longRepairs);
        long rank = !isLong ? Long.MAX_VALUE : copy.busy() ? 0 : copy.begun();
        if (share.equals(longWork) || share.equals(busyGiants)) {
            longCopies.waits(copy);
        }
        share.begun.add(copy.demand(), ++sequence, rank, new Grant(copy, latest, granted));
        schedule();
    }

    /** Runs a step that reads that many bytes of history back. */
    public void admitRead(long bytes, boolean urgent, Runnable step) {
        (urgent ? longRepairs : longWork)
                .begun.add(Demand.local(urgent), ++sequence, new Task(Cost.ofRead((double) bytes), step));
        schedule();
    }

    /**
     * Runs a step that sets off elections for one stream on those other nodes. Of those with budget, the lowest order goes first.
     * Steps for the same nodes follow it, also those that it adds itself.
     */
    public void admitStart(NodeList nodes, boolean due, long job, long order, Runnable step) {
        shortWork.starts.add(new Demand(nodes, false, due, job), order, new Task(Cost.START, step));
        schedule();
    }

    /** The same for a stream that is being written, whose move will copy that many bytes. Such steps are spread among the others by those. */
    public void admitActiveStart(NodeList nodes, boolean due, long job, long order, long bytes, Runnable step) {
        Runnable counted = () -> {
            activeStarts.spent((double) bytes);
            step.run();
        };
        activeStarts.starts.add(new Demand(nodes, false, due, job), order, new Task(Cost.START, counted));
        schedule();
    }

    /** The same for a step that restores a replica, and so goes ahead of waves. */
    public void admitUrgentStart(Runnable step) {
        shortRepairs.starts.add(Demand.local(true), 0, new Task(Cost.START, step));
        schedule();
    }

    /** The same for a step that sees to a replica which is behind or in doubt. */
    public void admitSettling(Runnable step) {
        shortRepairs.starts.add(Demand.local(true), 0, new Task(Cost.SETTLE, step));
        schedule();
    }

    /** The same for a step that frees a copy. */
    public void admitCleanUp(long order, Runnable step) {
        shortWork.starts.add(Demand.local(false), order, new Task(Cost.CLEAN_UP, step));
        schedule();
    }

    /** Forgets the starts that wait for that job. */
    public void cancelStarts(long job) {
        shortWork.starts.clear(demand -> demand.job() == job);
        activeStarts.starts.clear(demand -> demand.job() == job);
    }

    public int waitingStarts() {
        return shortWork.starts.size() + activeStarts.starts.size() + shortRepairs.starts.size();
    }

    /** Charges bytes that the copy sent without a grant, or with a negative number, gives back what it did not use. */
    public void charge(Copy copy, long bytes) {
        Share share = shareOf(copy);
        Cost cost = Cost.ofCopy((double) bytes);
        if (share.equals(shortWork)) {
            // Short copies follow their starts, which have had their turns. Those of active streams must not use up the
            // idle ones' turns.
            charge(copy.demand(), cost);
        } else {
            charge(share, copy.demand(), cost);
        }
    }

    /** Whether one of the nodes takes work much more slowly than this shard could send it. */
    public boolean hasLaggard(NodeList nodes) {
        return budgets.grantsLessThan(LAGGARD_SHARE, nodes);
    }

    /** Takes the operators' limits: the jobs that caps apply to, each of which is shared among that many shards. */
    public void limit(List<Job> jobs, int shards, boolean byFeedback) {
        budgets.refill(host.nanoTime());
        caps.set(jobs, shards);
        budgets.setPaced(byFeedback);
    }

    public RepairFloor repairFloor() {
        return budgets.repairFloor;
    }

    public StreamCosts streamCosts() {
        return waves.costs;
    }

    public void expect(WaveOutlook latest) {
        waves.expect(latest);
    }

    /** The rate at which each peer is told that it may send. */
    public long grantedRate() {
        return (long) (isYielding() ? NEXT_TO_NOTHING : isThrottled() ? Math.min(TRICKLE, pace.rate()) : pace.rate());
    }

    /** Whether a wave's copy is denied the bytes that its stream's appends would earn it, which no budget limits. */
    public boolean withholdsAllowance() {
        return isYielding() || (budgets.isPaced() && pace.isUnderLoad() && waves.easedShare() < 1);
    }

    /** Whether the node holds its clients back, so that only repairs may copy history. */
    private boolean isYielding() {
        return overloaded && yieldedMillis < MOST_YIELD_MILLIS;
    }

    /** The rate at which each peer may send repairs, whatever the strain. */
    public long grantedRepairRate() {
        return (long) (pace.repairRate() * (isSlow() ? SLOW_REPAIR_SHARE : 1));
    }

    public void heardFrom(int node, long grantedRate, long repairRate, boolean slow) {
        budgets.granted(node, (double) grantedRate, (double) repairRate, slow);
    }

    public void tick(long elapsedMillis, boolean storageIsBehind) {
        if (pace.tick(elapsedMillis, spent, storageIsBehind)) {
            stats.count(Stat.PACER_CUTS);
        }
        spent = 0;
        if (scheduled) {
            stats.add(holdup(), elapsedMillis);
        }
        WavePace.Rates rates = waves.rates(longCopies.left(host.nanoTime()), pace.hasWideMargin());
        longWork.weight = Math.clamp(ACTIVE_HASTE * rates.activeToIdle(), LEAST_ACTIVE_WEIGHT, MOST_ACTIVE_WEIGHT);
        activeStarts.weight = longWork.weight;
        busyGiants.weight = BUSY_GIANTS_WEIGHT * (longWork.weight + shortWork.weight);
        overloaded = load.holdsClientsBack() && budgets.isPaced();
        yieldedMillis = Math.clamp(
                yieldedMillis + (overloaded ? elapsedMillis : -elapsedMillis / CALM_PER_YIELD), 0, MOST_YIELD_MILLIS);
        pace.setOwnFloor(rates.floor());
        pace.setAim(rates.aim());
        double ownRate = (overloaded ? rates.floor() : pace.ownRate()) * (pace.isUnderLoad() ? waves.easedShare() : 1);
        host.favourAppends(pace.isUnderLoad() && waves.isUnderWay());
        // A deadline overrides feedback, but nothing is gained by flooding a node that is slow or overloaded.
        budgets.setRates(
                isYielding() ? NEXT_TO_NOTHING : isSlow() ? 2 * TRICKLE : ownRate, isThrottled() ? 0 : rates.due());
        stats.set(Stat.COPY_BUDGET_BYTES_PER_SECOND, (long) budgets.totalRate());
    }

    /** Forgets what it has learnt of the load, after a failure. The work that waits keeps its place. */
    public void reset() {
        spent = 0;
        pace.reset();
        waves.expect(WaveOutlook.NONE);
    }

    /** Follows each tick. */
    public void reviewCapped() {
        List.of(busyGiants, longWork, shortWork).forEach(this::reviewCapped);
    }

    /** What the waiting work was held by when it was last offered a turn. */
    private Stat holdup() {
        if (!budgets.hasOwnRoom()) {
            return Stat.HELD_BY_OWN_PACE_MILLIS;
        }
        return registry.isBackedUp(budgets.isHurried()) ? Stat.HELD_BY_REGISTRY_MILLIS : Stat.HELD_BY_TARGETS_MILLIS;
    }

    /** The streams whose copies wait because their caps are not known, and then, if wanted, those whose caps are used up. */
    public List<StreamName> heldByCaps(boolean usedUpToo, int most) {
        return Stream.of(busyGiants, longWork, shortWork)
                .flatMap(share -> share.begun.steps())
                .flatMap(step -> step instanceof Grant grant ? Stream.of(grant.copy()) : Stream.empty())
                .filter(copy -> usedUpToo ? !caps.isOpen(copy.job()) : !caps.isKnown(copy.job()))
                .sorted(Comparator.comparing(copy -> caps.isKnown(copy.job())))
                .map(Copy::stream)
                .distinct()
                .limit(most)
                .toList();
    }

    /** A copy may wait for its cap for hours. Meanwhile it may become a repair, or be claimed by another job. */
    private void reviewCapped(Share share) {
        for (Step step : share.begun.remove(this::hasLeftItsCap)) {
            Grant grant = (Grant) step;
            longCopies.remove(grant.copy());
            admitCopy(grant.latest(), grant.granted());
        }
    }

    private boolean hasLeftItsCap(Step step) {
        return step instanceof Grant(Copy copy, Supplier<Copy> latest, var _)
                && !caps.isOpen(copy.job())
                && latest.get().demand().job() != copy.job();
    }

    private Share shareOf(Copy copy) {
        boolean isLong = copy.totalBytes() >= LONG_BYTES;
        if (copy.urgent()) {
            return copy.busy() ? busyRepairs : isLong ? longRepairs : shortRepairs;
        }
        return copy.isBusyGiant() ? busyGiants : isLong ? longWork : shortWork;
    }

    private void schedule() {
        if (!scheduled) {
            scheduled = true;
            turn.defer(this::drain);
        }
    }

    private void drain() {
        budgets.refill(host.nanoTime());
        for (stepsInTurn = 0; stepsInTurn < STEPS_PER_TURN; ) {
            if (!runNext()) {
                scheduled = waitingStarts() + repairs.begun() + others.begun() > 0;
                if (scheduled) {
                    host.schedule(PAUSE_MILLIS, this::drain);
                }
                return;
            }
        }
        host.execute(this::drain);
    }

    private boolean runNext() {
        return repairs.serve(share -> resume(share) || (repairs.begun() < MANY_COPIES && start(share)))
                || others.serve(this::takeTurn);
    }

    /** Short copies that have begun go before any start, so that moves are opened no faster than they can be finished. */
    private boolean takeTurn(Share share) {
        boolean isActive = share.equals(activeStarts);
        return resume(isActive ? shortWork : share)
                || (mayStart(isActive ? MANY_COPIES : MANY_COPIES_FOR_IDLE) && start(share));
    }

    private boolean mayStart(int mostLongCopies) {
        return (longWork.begun.size() < mostLongCopies || longWork.begun.next(budgets::hasRoom) == null)
                && !registry.isBackedUp(budgets.isHurried());
    }

    private boolean resume(Share share) {
        Demand demand = share.begun.next(budgets::hasRoom);
        return demand != null && run(share, demand, share.begun.poll(demand));
    }

    private boolean start(Share share) {
        Demand demand = share.lastStarted;
        if (demand == null
                || share.startsInARow >= STARTS_IN_A_ROW
                || !share.starts.has(demand)
                || !budgets.hasRoom(demand)) {
            demand = share.starts.next(budgets::hasRoom);
            if (demand == null) {
                return false;
            }
            share.lastStarted = demand;
            share.startsInARow = 0;
        }
        share.startsInARow++;
        return run(share, demand, share.starts.poll(demand));
    }

    private boolean run(Share share, Demand demand, @Nullable Step step) {
        switch (step) {
            case null -> {
                return false;
            }
            case Task(Cost cost, Runnable work) -> {
                charge(share, demand, cost);
                work.run();
            }
            case Grant(Copy copy, var _, IntConsumer granted) -> {
                double allowed = GRANT_SECONDS * budgets.timesPerSecond(demand, Cost.ofCopy(1));
                int bytes =
                        (int) Math.min(copy.leftBytes(), Math.clamp((long) allowed, LEAST_GRANT, largestGrant(copy)));
                charge(copy, bytes);
                longCopies.granted(copy, bytes, host.nanoTime());
                granted.accept(bytes);
            }
        }
        stepsInTurn++;
        return true;
    }

    private void charge(Share share, Demand demand, Cost cost) {
        share.spent(demand.urgent() ? cost.repair() : cost.own());
        charge(demand, cost);
    }

    private void charge(Demand demand, Cost cost) {
        budgets.charge(demand, cost);
        spent += cost.own();
        waves.spent(demand.job() == RateLimits.EXEMPT ? 0 : cost.own());
    }

    private int largestGrant(Copy copy) {
        return copy.urgent() || budgets.isHurried() || !pace.isUnderLoad() ? LARGEST_GRANT : LARGEST_GRANT_UNDER_LOAD;
    }

    private boolean isThrottled() {
        return isSlow() || overloaded;
    }

    private boolean isSlow() {
        return load.fitness() == Fitness.SLOW;
    }
}
