package io.streamlift.node.background;

import static java.util.Objects.requireNonNull;

import io.streamlift.node.background.MoveTask.Route;
import io.streamlift.node.leader.Leaders;
import io.streamlift.node.loop.Countdown;
import io.streamlift.node.replica.Replica;
import io.streamlift.node.stats.Stat;
import io.streamlift.protocol.cluster.NodeList;
import io.streamlift.protocol.cluster.StreamRecord;
import io.streamlift.protocol.registry.Job;
import io.streamlift.protocol.registry.RecordChange;
import io.streamlift.protocol.registry.WorkItem;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Starts the moves of one shard's streams as the pacer and {@link OpenMoves} allow. */
public final class MoveScheduler {
    /** A target is waited for this long, so that a blip does not send streams away from their usual nodes. */
    private static final long SILENT_MILLIS = 5_000;

    /** Which streams go before which, whatever their jobs. */
    public enum Precedence {
        /** Long streams that are being written, the latest to be taken first. */
        FIRST,
        /** Other streams that are being written, in the order in which they were taken. The pacer spreads them among the rest. */
        ACTIVE,
        /** The rest, in that order. */
        USUAL
    }

    /** A job asks for more streams once fewer of its own than this are waiting. Active ones do not count, or they would keep the idle ones out. */
    private static final int HUNGRY_BELOW = 4_096;

    /** Once this many wait for a node that lags, later ones are left for the next pass, and make room for other nodes' streams. */
    private static final int MAX_BEHIND_LAGGARD = 256;

    /** A demoted target takes about three seconds for so many streams. With fewer, it stood idle while its peers were the limit. */
    private static final int STRAGGLERS_BACKLOG = HUNGRY_BELOW / 4;

    private final BackgroundContext shard;
    private final Leaders leaders;
    private final ReplicaGc replicaGc;
    private final Exclusions exclusions;
    private final CapLookup capLookup;
    private final Planner planner;
    private final Map<Route, Queue<MoveTask>> queues = new LinkedHashMap<>();
    private final Set<Route> awaitingPacer = new HashSet<>();
    private final Map<Long, Integer> waitingByJob = new HashMap<>();
    private final Map<Long, Runnable> hungry = new HashMap<>();
    private final OpenMoves open;
    private final Stragglers stragglers;
    private long taken;

    public MoveScheduler(BackgroundContext shard, Leaders leaders, ReplicaGc replicaGc, Exclusions exclusions) {
        this.shard = shard;
        this.leaders = leaders;
        this.replicaGc = replicaGc;
        this.exclusions = exclusions;
        capLookup = new CapLookup(shard);
        planner = new Planner(shard);
        open = new OpenMoves(shard, this::requestStarts);
        stragglers = new Stragglers(shard, this::leaveForNextPass);
    }

    /** Takes streams of a job. {@code done} runs once each has been moved, skipped, or left to carry on by itself. */
    public void take(Job job, List<WorkItem> items, Precedence precedence, Runnable done) {
        Runnable one = Countdown.of(items.size(), done);
        for (WorkItem item : items) {
            taken++;
            long order = switch (precedence) {
                case FIRST -> -taken;
                case ACTIVE -> taken;
                case USUAL -> MoveTask.FIRST_USUAL_ORDER + taken;
            };
            if (job.kind() == Job.Kind.DROP) {
                drop(new MoveTask(item, job, order, 0, one));
            } else {
                boolean isInMemory = precedence != Precedence.USUAL && job.kind() == Job.Kind.WAVE;
                enqueue(new MoveTask(item, job, order, isInMemory ? bytesToCopy(item) : 0, one));
            }
        }
    }

    private long bytesToCopy(WorkItem item) {
        int copies = item.record().isMoving()
                ? 0
                : item.target().count(node -> !item.record().quorum().contains(node));
        return copies * shard.cache.copyBytesIfCached(item.stream());
    }

    /** Runs the task once there is room for more of the job's streams. */
    public void whenHungry(Job job, Runnable ready) {
        if (waitingByJob.getOrDefault(job.id(), 0) < HUNGRY_BELOW) {
            ready.run();
        } else {
            hungry.put(job.id(), ready);
        }
    }

    /** Forgets the job's moves that have not begun. */
    public void cancelWaiting(Job job) {
        shard.pacer.cancelStarts(job.id());
        // A route may have had a turn though nothing waits in it. A repair's turn stands, and finds nothing to start.
        awaitingPacer.removeIf(route -> route.cappedBy() == job.id());
        for (Route route : List.copyOf(queues.keySet())) {
            if (route.urgent() ? job.kind() == Job.Kind.REPAIR : route.cappedBy() == job.id()) {
                release(route);
            }
        }
    }

    /** Forgets those of a repair's moves that have not begun and are no longer needed. The others keep their places. */
    public void cancelWaitingRepairs(Predicate<WorkItem> needless) {
        List<MoveTask> cancelled = new ArrayList<>();
        queues.values()
                .forEach(queue ->
                        queue.removeIf(task -> task.urgent() && needless.test(task.item()) && cancelled.add(task)));
        queues.values().removeIf(Queue::isEmpty);
        for (MoveTask task : cancelled) {
            dequeued(task);
            task.done().run();
        }
    }

    /** Takes how many moves this shard may have open, or {@link Job#NO_LIMIT}. */
    public void limitOpenMoves(int forWaves, int forRepair) {
        open.limit(forWaves, forRepair);
    }

    /** The targets that the registry should pass over where it has others as good. */
    public NodeList stragglers() {
        return stragglers.list(node -> waitingFor(node) >= STRAGGLERS_BACKLOG);
    }

    private int waitingFor(int node) {
        return queues.entrySet().stream()
                .filter(queue -> queue.getKey().nodes().contains(node))
                .mapToInt(queue -> queue.getValue().size())
                .sum();
    }

    /** Gives back the streams that wait to go to the node, so that they are given their targets anew. Their routes' turns find nothing to start. */
    private void leaveForNextPass(int node) {
        for (Route route : List.copyOf(queues.keySet())) {
            if (route.nodes().contains(node)) {
                release(route);
            }
        }
    }

    private void release(Route route) {
        for (MoveTask task : requireNonNull(queues.remove(route))) {
            dequeued(task);
            task.done().run();
        }
    }

    private void enqueue(MoveTask task) {
        Route route = task.route(shard.self());
        stragglers.noteTargets(task.newcomers());
        Queue<MoveTask> same = queues.get(route);
        if (!task.ahead()
                && !task.due()
                && !task.urgent()
                && same != null
                && same.size() >= MAX_BEHIND_LAGGARD
                && shard.pacer.hasLaggard(route.nodes())) {
            route = new Route(NodeList.EMPTY, false, false, false, task.cappedBy(), true);
        }
        queues.computeIfAbsent(route, _ -> new PriorityQueue<>(Comparator.comparingLong(MoveTask::order)))
                .add(task);
        if (task.knownBytes() > 0) {
            shard.pacer.streamCosts().addKnown(task.knownBytes());
        }
        if (!task.active()) {
            waitingByJob.merge(task.job().id(), 1, Integer::sum);
        }
        requestStart(route);
    }

    private void dequeued(MoveTask task) {
        if (task.knownBytes() > 0) {
            shard.pacer.streamCosts().removeKnown(task.knownBytes());
        }
        if (task.active()) {
            return;
        }
        Integer waiting =
                waitingByJob.merge(task.job().id(), -1, (count, less) -> count + less == 0 ? null : count + less);
        Runnable ready = waiting == null || waiting < HUNGRY_BELOW
                ? hungry.remove(task.job().id())
                : null;
        if (ready != null) {
            ready.run();
        }
    }

    public void recordChanged(Replica replica) {
        if (replica.record().isMoving()) {
            replica.noteUseByMove();
        }
        MoveTask move = open.taskOf(replica.stream());
        if (move != null
                && !replica.record().isMoving()
                && replica.record().epoch() > move.item().record().epoch()) {
            WorkItem item = move.item();
            boolean aborted = replica.record().quorum().equals(item.record().quorum());
            if (aborted) {
                // Another member may have aborted it, and then nothing has been noted here.
                shard.setbacks.note(item.stream(), replica.record().epoch() - 1, "another of its nodes aborted it");
            } else {
                shard.setbacks.forget(item.stream());
            }
            open.close(move, !aborted);
        }
    }

    public void tick() {
        capLookup.tick();
        planner.tick();
        stragglers.tick(!queues.isEmpty());
        open.tick(queues::containsKey);
        shard.stats.set(Stat.MOVES_OPEN, open.size());
    }

    private void requestStarts() {
        queues.keySet().forEach(this::requestStart);
    }

    private void requestStart(Route route) {
        Queue<MoveTask> queue = queues.get(route);
        if (queue == null || !open.hasRoom(route) || !awaitingPacer.add(route)) {
            return;
        }
        if (route.urgent()) {
            shard.pacer.admitUrgentStart(() -> startNext(route));
        } else if (route.active()) {
            MoveTask next = queue.element();
            shard.pacer.admitActiveStart(
                    route.nodes(),
                    route.due(),
                    route.cappedBy(),
                    next.order(),
                    next.knownBytes(),
                    () -> startNext(route));
        } else {
            shard.pacer.admitStart(
                    route.nodes(),
                    route.due(),
                    route.cappedBy(),
                    Math.max(0, queue.element().order()),
                    () -> startNext(route));
        }
    }

    private void startNext(Route route) {
        awaitingPacer.remove(route);
        Queue<MoveTask> queue = queues.get(route);
        if (queue == null) {
            return;
        }
        MoveTask task = queue.remove();
        if (queue.isEmpty()) {
            queues.remove(route);
        }
        dequeued(task);
        if (route.leftForLater()) {
            task.done().run();
        } else {
            start(task, route);
        }
        if (queues.isEmpty() || task.ahead() || !open.hasRoom(route)) {
            planner.flush();
        }
        requestStart(route);
    }

    private void start(MoveTask task, Route route) {
        WorkItem item = task.item();
        boolean plans = !item.record().isMoving() && !item.target().isEmpty();
        if (plans && task.urgent() && item.target().size() < item.record().factor()) {
            shard.cache.with(item.stream(), replica -> {
                shard.replicas.learn(replica, item.record());
                exclusions.begin(replica);
                task.done().run();
            });
        } else if (plans && task.urgent() && item.target().equals(item.record().quorum())) {
            shard.cache.with(item.stream(), replica -> {
                shard.replicas.learn(replica, item.record());
                exclusions.reportMark(replica, task.done());
            });
        } else if ((plans && !mayPlan(item)) || !open.open(task, route)) {
            task.done().run();
        } else if (item.target().isEmpty()) {
            drive(task, item.record());
        } else if (item.record().isMoving()) {
            shard.cache.with(item.stream(), replica -> {
                if (shard.soleMember.mustAskSyncNodes(replica)) {
                    drive(task, item.record());
                } else {
                    retreat(task);
                }
            });
        } else {
            planner.add(item, task.wave(), record -> drive(task, record));
        }
    }

    private boolean mayPlan(WorkItem item) {
        if (shard.setbacks.isResting(item.stream())
                || !item.target().all(node -> shard.membership.view().node(node) != null)) {
            return false;
        }
        if (item.target().all(shard.peers::answersInTime)) {
            return true;
        }
        // The registry may well hear from a node that this one cannot reach, and would offer it for ever.
        NodeList silent = item.target().filter(node -> !shard.peers.isAlive(node));
        shard.setbacks.avoid(silent.filter(node -> !shard.peers.isLatelyLost(node, SILENT_MILLIS)));
        silent.stream().forEach(shard.peers.relays::neededForMove);
        return false;
    }

    /** Gives up a move whose sync nodes have run out of room. */
    private void retreat(MoveTask task) {
        WorkItem item = task.item();
        NodeList full = item.record().next().filter(node -> !item.target().contains(node));
        // Dropping this copy may give them room enough to be chosen again.
        shard.setbacks.avoid(full);
        shard.setbacks.note(item.stream(), item.record().epoch(), shard.membership.names(full) + " ran out of room");
        shard.stats.count(Stat.MOVES_ABORTED);
        shard.registryClient.change(
                new RecordChange.Abort(item.stream(), item.record().epoch()), record -> drive(task, record));
    }

    private void drive(MoveTask task, @Nullable StreamRecord record) {
        if (record == null) {
            open.close(task, false);
            return;
        }
        shard.cache.with(task.item().stream(), replica -> {
            replica.setMoveHasDeadline(task.due());
            if (!task.item().record().isMoving()
                    && record.next().equals(task.item().target())) {
                replica.setMoveJob(record.epoch(), task.cappedBy());
                if (task.job().kind() == Job.Kind.WAVE && task.knownBytes() == 0) {
                    shard.pacer
                            .streamCosts()
                            .sample(
                                    replica.state().copyBytes(),
                                    task.newcomers().size());
                }
            }
            shard.replicas.learn(replica, record);
            leaders.attend(replica, false);
            if (!replica.record().isMoving()) {
                open.close(task, false);
            }
        });
    }

    /** It counts as waiting until it is done, so that the job asks the quorums no faster than they answer. */
    private void drop(MoveTask task) {
        waitingByJob.merge(task.job().id(), 1, Integer::sum);
        shard.pacer.admitCleanUp(
                task.order(),
                () -> replicaGc.take(task.item(), () -> {
                    dequeued(task);
                    task.done().run();
                }));
    }
}
