package io.streamlift.node.background;

import static java.util.Objects.requireNonNull;

import io.streamlift.node.leader.Leaders;
import io.streamlift.node.loop.Countdown;
import io.streamlift.node.pacing.RateLimits;
import io.streamlift.node.replica.Replica;
import io.streamlift.node.stats.Stat;
import io.streamlift.protocol.cluster.NodeList;
import io.streamlift.protocol.cluster.StreamRecord;
import io.streamlift.protocol.registry.Job;
import io.streamlift.protocol.registry.RecordChange;
import io.streamlift.protocol.registry.WorkItem;
import io.streamlift.protocol.stream.StreamName;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Starts the moves of one shard's streams as the pacer allows, and keeps only a bounded window of them open. */
public final class MoveScheduler {
    private static final int WINDOW = 1024;

    /** A move that takes longer gives up its place, so that giants and stragglers hold up nobody. */
    private static final long PLACE_MILLIS = 5_000;

    /** A target is waited for this long, so that a blip does not send streams away from their usual nodes. */
    private static final long SILENT_MILLIS = 5_000;

    /** A job asks for more streams once fewer of its own than this are waiting. */
    private static final int HUNGRY_BELOW = 4_096;

    /** Once this many wait for a node that lags, later ones are left for the next pass, and make room for other nodes' streams. */
    private static final int MAX_BEHIND_LAGGARD = 256;

    private record Task(WorkItem item, Job job, long order, Runnable done) {
        boolean ahead() {
            return order == 0;
        }

        boolean urgent() {
            return job.kind() == Job.Kind.REPAIR;
        }

        /** A job that finishes a paused wave's moves is given that wave's plans as soon as it is resumed. */
        long wave() {
            return urgent() ? 0 : job.id();
        }

        /** The job whose cap applies. */
        long cappedBy() {
            return urgent() ? RateLimits.EXEMPT : job.id();
        }

        boolean due() {
            return job.millisLeft() > 0;
        }
    }

    /** The streams that wait for the same other nodes. Those that are left for the next pass still take their turn, which bounds a pass's pace. */
    private record Route(NodeList nodes, boolean urgent, boolean due, long cappedBy, boolean leftForLater) {}

    private record Open(Task task, long sinceMillis) {}

    private final BackgroundContext shard;
    private final Leaders leaders;
    private final ReplicaGc replicaGc;
    private final Exclusions exclusions;
    private final CapLookup capLookup;
    private final Planner planner;
    private final Map<Route, ArrayDeque<Task>> queues = new LinkedHashMap<>();
    private final Set<Route> awaitingPacer = new HashSet<>();
    private final Map<Long, Integer> waitingByJob = new HashMap<>();
    private final Map<Long, Runnable> hungry = new HashMap<>();
    private final LinkedHashMap<StreamName, Open> open = new LinkedHashMap<>();
    private long taken;

    public MoveScheduler(BackgroundContext shard, Leaders leaders, ReplicaGc replicaGc, Exclusions exclusions) {
        this.shard = shard;
        this.leaders = leaders;
        this.replicaGc = replicaGc;
        this.exclusions = exclusions;
        capLookup = new CapLookup(shard);
        planner = new Planner(shard);
    }

    /**
     * Takes streams of a job. {@code done} runs once each has been moved, skipped, or left to carry on by itself.
     *
     * @param ahead whether they go before all that are waiting
     */
    public void take(Job job, List<WorkItem> items, boolean ahead, Runnable done) {
        Runnable one = Countdown.of(items.size(), done);
        for (WorkItem item : items) {
            if (job.kind() == Job.Kind.DROP) {
                drop(new Task(item, job, ++taken, one));
            } else {
                enqueue(new Task(item, job, ahead ? 0 : ++taken, one), ahead);
            }
        }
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
        for (Route route : List.copyOf(queues.keySet())) {
            if (route.cappedBy() == job.id()) {
                awaitingPacer.remove(route);
                for (Task task : requireNonNull(queues.remove(route))) {
                    dequeued(task);
                    task.done().run();
                }
            }
        }
    }

    private void enqueue(Task task, boolean ahead) {
        NodeList nodes = task.item().target().filter(node -> node != shard.self() && !task.urgent());
        Route route = new Route(nodes, task.urgent(), task.due(), task.cappedBy(), false);
        ArrayDeque<Task> same = queues.get(route);
        if (!ahead
                && !task.due()
                && same != null
                && same.size() >= MAX_BEHIND_LAGGARD
                && shard.pacer.hasLaggard(nodes)) {
            route = new Route(NodeList.EMPTY, false, false, task.cappedBy(), true);
        }
        ArrayDeque<Task> queue = queues.computeIfAbsent(route, _ -> new ArrayDeque<>());
        if (ahead) {
            queue.addFirst(task);
        } else {
            queue.addLast(task);
        }
        waitingByJob.merge(task.job().id(), 1, Integer::sum);
        requestStart(route);
    }

    private void dequeued(Task task) {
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
        Open move = open.isEmpty() ? null : open.get(replica.stream());
        if (move != null
                && !replica.record().isMoving()
                && replica.record().epoch() > move.task().item().record().epoch()) {
            WorkItem item = move.task().item();
            if (replica.record().quorum().equals(item.record().quorum())) {
                // Another member may have aborted it, and then nothing has been noted here.
                shard.setbacks.note(item.stream(), replica.record().epoch() - 1, "another of its nodes aborted it");
            } else {
                shard.setbacks.forget(item.stream());
            }
            close(move.task());
        }
    }

    public void tick() {
        capLookup.tick();
        planner.tick();
        long openedBefore = shard.nowMillis() - PLACE_MILLIS;
        while (!open.isEmpty() && open.firstEntry().getValue().sinceMillis() < openedBefore) {
            close(open.firstEntry().getValue().task());
        }
        shard.stats.set(Stat.MOVES_OPEN, open.size());
    }

    private void requestStart(Route route) {
        ArrayDeque<Task> queue = queues.get(route);
        if (queue == null || open.size() >= WINDOW || !awaitingPacer.add(route)) {
            return;
        }
        if (route.urgent()) {
            shard.pacer.admitUrgentStart(() -> startNext(route));
        } else {
            shard.pacer.admitStart(
                    route.nodes(),
                    route.due(),
                    route.cappedBy(),
                    queue.element().order(),
                    () -> startNext(route));
        }
    }

    private void startNext(Route route) {
        awaitingPacer.remove(route);
        ArrayDeque<Task> queue = queues.get(route);
        if (queue == null) {
            return;
        }
        Task task = queue.remove();
        if (queue.isEmpty()) {
            queues.remove(route);
        }
        dequeued(task);
        if (route.leftForLater()) {
            task.done().run();
        } else {
            start(task);
        }
        if (queues.isEmpty() || task.ahead()) {
            planner.flush();
        }
        requestStart(route);
    }

    private void start(Task task) {
        WorkItem item = task.item();
        boolean plans = !item.record().isMoving() && !item.target().isEmpty();
        if (plans && task.urgent() && item.target().size() < item.record().factor()) {
            shard.cache.with(item.stream(), replica -> {
                shard.replicas.learn(replica, item.record());
                exclusions.begin(replica);
                task.done().run();
            });
        } else if ((plans && !mayPlan(item))
                || open.putIfAbsent(item.stream(), new Open(task, shard.nowMillis())) != null) {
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
        if (item.target().all(shard.peers::isAlive)) {
            return true;
        }
        // The registry may well hear from a node that this one cannot reach, and would offer it for ever.
        NodeList silent = item.target().filter(node -> !shard.peers.isAlive(node));
        shard.setbacks.avoid(silent.filter(node -> !shard.peers.isLatelyLost(node, SILENT_MILLIS)));
        silent.stream().forEach(shard.peers.relays::neededForMove);
        return false;
    }

    /** Gives up a move whose sync nodes have run out of room. */
    private void retreat(Task task) {
        WorkItem item = task.item();
        NodeList full = item.record().next().filter(node -> !item.target().contains(node));
        // Dropping this copy may give them room enough to be chosen again.
        shard.setbacks.avoid(full);
        shard.setbacks.note(item.stream(), item.record().epoch(), shard.membership.names(full) + " ran out of room");
        shard.stats.count(Stat.MOVES_ABORTED);
        shard.registryClient.change(
                new RecordChange.Abort(item.stream(), item.record().epoch()), record -> drive(task, record));
    }

    private void drive(Task task, @Nullable StreamRecord record) {
        if (record == null) {
            close(task);
            return;
        }
        shard.cache.with(task.item().stream(), replica -> {
            replica.setMoveHasDeadline(task.due());
            if (!task.item().record().isMoving()
                    && record.next().equals(task.item().target())) {
                replica.setMoveJob(record.epoch(), task.cappedBy());
            }
            shard.replicas.learn(replica, record);
            leaders.attend(replica, false);
            if (!replica.record().isMoving()) {
                close(task);
            }
        });
    }

    private void close(Task task) {
        Open move = open.get(task.item().stream());
        if (move != null && move.task().equals(task)) {
            open.remove(task.item().stream());
            task.done().run();
            if (open.size() == WINDOW - 1) {
                queues.keySet().forEach(this::requestStart);
            }
        }
    }

    /** It counts as waiting until it is done, so that the job asks the quorums no faster than they answer. */
    private void drop(Task task) {
        waitingByJob.merge(task.job().id(), 1, Integer::sum);
        shard.pacer.admitCleanUp(
                task.order(),
                () -> replicaGc.take(task.item(), () -> {
                    dequeued(task);
                    task.done().run();
                }));
    }
}
