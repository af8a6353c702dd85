package io.streamlift.workload.registry;

import io.streamlift.protocol.cluster.NodeList;
import io.streamlift.protocol.cluster.StreamRecord;
import io.streamlift.protocol.registry.Job;
import io.streamlift.protocol.registry.NodeRequest;
import io.streamlift.protocol.registry.RecordChange;
import io.streamlift.protocol.registry.RegistryReply.Records;
import io.streamlift.protocol.registry.RegistryReply.Work;
import io.streamlift.protocol.registry.RegistryWindow;
import io.streamlift.protocol.registry.WorkItem;
import io.streamlift.protocol.stream.StreamName;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * One pretend node's pass over a job. Like a loop of a real node, it has one request under way, with the promotions that are due and as
 * many new plans as its {@link RegistryWindow} allows. It takes those target by target, from the thousands of streams that it has waiting. Its copies take no time.
 */
final class PretendMover {
    private static final int PAGE = 512;
    private static final int HUNGRY_BELOW = 4_096;
    private static final int STARTS_IN_A_ROW = 32;
    private static final long FULL_PAUSE_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

    private final PretendLink link;
    private final PretendAgent agent;
    private final Ledger ledger;
    private final Job job;
    private final RegistryWindow window = new RegistryWindow();
    /** By target. The first has its turn. */
    private final LinkedHashMap<NodeList, Queue<WorkItem>> routes = new LinkedHashMap<>();

    private int waiting;
    private int startsInARow;
    private final List<RecordChange> due = new ArrayList<>();

    PretendMover(PretendLink link, PretendAgent agent, Ledger ledger, Job job) {
        this.link = link;
        this.agent = agent;
        this.ledger = ledger;
        this.job = job;
    }

    /** Takes the busy streams first, and then the rest by name. */
    void run(List<StreamName> busy) {
        for (int from = 0; from < busy.size() && isListed(); from += PAGE) {
            var _ = fetch(null, busy.subList(from, Math.min(busy.size(), from + PAGE)));
            workDownTo(HUNGRY_BELOW);
        }
        finish();
        StreamName after = null;
        do {
            after = fetch(after, List.of());
            workDownTo(HUNGRY_BELOW);
        } while (after != null && isListed());
        finish();
    }

    /** Returns where the next page begins, or null at the end. */
    private @Nullable StreamName fetch(@Nullable StreamName after, List<StreamName> only) {
        Work page = link.insist(
                new NodeRequest.FindWork(
                        agent.id(), job.id(), after, PAGE, NodeList.EMPTY, only, false, NodeList.EMPTY),
                Work.class);
        page.items()
                .forEach(item -> routes.computeIfAbsent(item.target(), _ -> new ArrayDeque<>())
                        .add(item));
        waiting += page.items().size();
        return page.resumeAfter();
    }

    private void workDownTo(int left) {
        while (waiting > left && isListed()) {
            plan();
            send();
        }
    }

    private void finish() {
        workDownTo(0);
        while (!due.isEmpty()) {
            send();
        }
        routes.clear();
        waiting = 0;
    }

    /** Its count of the streams that are left changes with every heartbeat. */
    private boolean isListed() {
        return agent.jobs().stream().anyMatch(other -> other.id() == job.id() && other.kind() == job.kind());
    }

    private void plan() {
        window.heartbeatAnswered(agent.heartbeatMillis(), ledger.boots.size());
        while (waiting > 0 && !window.isFull(false, nowMillis())) {
            WorkItem item = nextItem();
            int confirmed = ledger.epochOf(Ledger.indexOf(item.stream()));
            ledger.expect(item.stream(), agent.id(), item.record(), confirmed, Ledger.CREATED);
            add(new RecordChange.Plan(item.stream(), Ledger.CREATED, item.target(), job.id()));
        }
    }

    private WorkItem nextItem() {
        Map.Entry<NodeList, Queue<WorkItem>> route = routes.firstEntry();
        WorkItem item = route.getValue().remove();
        waiting--;
        if (route.getValue().isEmpty()) {
            routes.remove(route.getKey());
        } else if (++startsInARow % STARTS_IN_A_ROW == 0) {
            routes.putLast(route.getKey(), route.getValue());
        }
        return item;
    }

    private void add(RecordChange step) {
        window.stepBegan(nowMillis());
        due.add(step);
    }

    private void send() {
        if (due.isEmpty()) {
            PretendLink.pause(FULL_PAUSE_NANOS);
            return;
        }
        List<RecordChange> steps = List.copyOf(due);
        due.clear();
        long sentMillis = nowMillis();
        List<StreamRecord> records = link.insist(new NodeRequest.Change(agent.flush(), steps), Records.class)
                .records();
        window.answeredAfter(nowMillis() - sentMillis);
        for (int i = 0; i < steps.size(); i++) {
            window.stepEnded();
            take(steps.get(i), records.get(i));
        }
    }

    private void take(RecordChange step, StreamRecord record) {
        if (!(step instanceof RecordChange.Plan)) {
            ledger.confirm(step.stream(), agent.id(), record, Ledger.PROMOTED);
        } else if (record.isMoving() || !ledger.stoppedWaves.contains(job.id())) {
            ledger.confirm(step.stream(), agent.id(), record, Ledger.PLANNED);
            add(new RecordChange.Promote(
                    step.stream(),
                    Ledger.PLANNED,
                    record.next().stream().mapToObj(agent::diskOf).toList()));
        }
    }

    private static long nowMillis() {
        return TimeUnit.NANOSECONDS.toMillis(System.nanoTime());
    }
}
