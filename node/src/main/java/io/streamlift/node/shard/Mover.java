package io.streamlift.node.shard;

import io.streamlift.node.leader.Leaders;
import io.streamlift.node.replica.Replica;
import io.streamlift.node.replica.ShardContext;
import io.streamlift.node.stats.Stat;
import io.streamlift.protocol.cluster.NodeList;
import io.streamlift.protocol.cluster.StreamRecord;
import io.streamlift.protocol.registry.Job;
import io.streamlift.protocol.registry.RecordChange;
import io.streamlift.protocol.registry.WorkItem;
import io.streamlift.protocol.stream.StreamName;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Starts the moves of one shard's streams as the pacer allows, and keeps only a bounded window of them open. */
public final class Mover {
    private static final int WINDOW = 1024;

    /** A move that takes longer gives up its place, so that giants and stragglers hold up nobody. */
    private static final long PLACE_MILLIS = 5_000;

    /** A target is waited for this long, so that a blip does not send streams away from their usual nodes. */
    private static final long SILENT_MILLIS = 5_000;

    private record Task(WorkItem item, boolean urgent, Runnable done) {}

    private record Open(Task task, long sinceMillis) {}

    private final ShardContext shard;
    private final Leaders leaders;
    private final ArrayDeque<Task> queue = new ArrayDeque<>();
    private final LinkedHashMap<StreamName, Open> open = new LinkedHashMap<>();
    private boolean awaitingPacer;

    Mover(ShardContext shard, Leaders leaders) {
        this.shard = shard;
        this.leaders = leaders;
    }

    /** Takes streams of a job. {@code done} runs once each has been moved, skipped, or left to carry on by itself. */
    public void take(Job.Kind kind, List<WorkItem> items, Runnable done) {
        Runnable one = Countdown.of(items.size(), done);
        for (WorkItem item : items) {
            switch (kind) {
                case DROP -> drop(item, one);
                case REPAIR -> queue.addFirst(new Task(item, true, one));
                case FINISH, WAVE -> queue.add(new Task(item, false, one));
            }
        }
        requestStart();
    }

    /** Forgets the moves of waves that have not begun. Any that is still wanted comes again in the next pass. */
    public void cancelWaiting() {
        List<Task> cancelled = queue.stream().filter(task -> !task.urgent()).toList();
        queue.removeIf(task -> !task.urgent());
        cancelled.forEach(task -> task.done().run());
    }

    void recordChanged(Replica replica) {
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

    void tick() {
        long openedBefore = shard.nowMillis() - PLACE_MILLIS;
        while (!open.isEmpty() && open.firstEntry().getValue().sinceMillis() < openedBefore) {
            close(open.firstEntry().getValue().task());
        }
        shard.stats.set(Stat.MOVES_OPEN, open.size());
    }

    private void requestStart() {
        if (!awaitingPacer && !queue.isEmpty() && open.size() < WINDOW) {
            awaitingPacer = true;
            shard.pacer.admitStart(this::startNext, queue.element().urgent());
        }
    }

    private void startNext() {
        awaitingPacer = false;
        Task task = queue.poll();
        if (task != null) {

            start(task);
            requestStart();
        }
    }

    private void start(Task task) {
        WorkItem item = task.item();
        boolean plans = !item.record().isMoving() && !item.target().isEmpty();
        if ((plans && !mayPlan(item, task.urgent()))
                || open.putIfAbsent(item.stream(), new Open(task, shard.nowMillis())) != null) {
            task.done().run();
        } else if (item.target().isEmpty()) {
            drive(task, item.record());
        } else if (item.record().isMoving()) {
            retreat(task);
        } else {
            shard.stats.count(Stat.MOVES_PLANNED);
            shard.registrar.change(
                    new RecordChange.Plan(item.stream(), item.record().epoch(), item.target()),
                    record -> drive(task, record));
        }
    }

    private boolean mayPlan(WorkItem item, boolean urgent) {
        if (shard.setbacks.isResting(item.stream())
                || !item.target().all(node -> shard.membership.view().node(node) != null)) {
            return false;
        }
        if (item.target().all(shard.peers::isAlive)) {
            return urgent || item.target().all(node -> node == shard.self() || shard.pacer.mayMoveOnto(node));
        }
        // The registry may well hear from a node that this one cannot reach, and would offer it for ever.
        NodeList silent = item.target().filter(node -> !shard.peers.isAlive(node));
        shard.setbacks.avoid(silent.filter(node -> !shard.peers.isLatelyLost(node, SILENT_MILLIS)));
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
        shard.registrar.change(
                new RecordChange.Abort(item.stream(), item.record().epoch()), record -> drive(task, record));
    }

    private void drive(Task task, @Nullable StreamRecord record) {
        if (record == null) {
            close(task);
            return;
        }
        shard.cache.with(task.item().stream(), replica -> {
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
            requestStart();
        }
    }

    private void drop(WorkItem item, Runnable done) {
        shard.cache.with(item.stream(), replica -> {
            shard.replicas.learn(replica, item.record());
            RecordChange dropped =
                    new RecordChange.Dropped(item.stream(), item.record().epoch());
            shard.replicas.afterDurable(replica, () -> shard.registrar.change(dropped, _ -> done.run()));
        });
    }
}
