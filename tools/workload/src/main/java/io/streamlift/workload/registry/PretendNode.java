package io.streamlift.workload.registry;

import io.streamlift.protocol.cluster.ClusterView;
import io.streamlift.protocol.cluster.NodeList;
import io.streamlift.protocol.cluster.StreamRecord;
import io.streamlift.protocol.registry.Job;
import io.streamlift.protocol.registry.NodeRequest;
import io.streamlift.protocol.registry.RecordChange;
import io.streamlift.protocol.registry.RegistryReply;
import io.streamlift.protocol.registry.RegistryReply.Records;
import io.streamlift.protocol.registry.RegistryReply.Work;
import io.streamlift.protocol.registry.RegistryRequest;
import io.streamlift.protocol.registry.WorkItem;
import io.streamlift.protocol.stream.StreamName;
import io.streamlift.registry.link.RegistryLink;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;

/** One node as the registry sees it: its {@link PretendAgent}, lookups, and the plans and promotions of its wave jobs. It copies nothing. */
final class PretendNode implements AutoCloseable {
    private static final int PAGE = 512;

    /** As many moves as a real node starts together. Smaller batches cost the registry more. */
    private static final int BATCH = 64;

    private static final int STREAMS_A_LOOKUP = 4;

    private final PretendLink link;
    private final PretendAgent agent;
    private final Ledger ledger;
    private volatile boolean working;

    /** Joins the cluster, and beats from then on. */
    PretendNode(RegistryLink registry, String name, String zone, Ledger ledger) {
        this.ledger = ledger;
        link = new PretendLink(registry, name, ledger);
        agent = new PretendAgent(link, name, zone, ledger);
    }

    int id() {
        return agent.id();
    }

    PretendAgent agent() {
        return agent;
    }

    /** Whether it is in the middle of a job. */
    boolean isWorking() {
        return working;
    }

    /** Begins to look up streams that exist, half of them freshly, and to do the jobs that it is given. */
    void serve(ClusterView view, double lookupsPerSecond) {
        link.start(() -> lookUp(view, lookupsPerSecond));
        link.start(this::work);
    }

    void create(List<StreamName> streams) {
        change(streams.stream().<RecordChange>map(RecordChange.Create::new).toList(), Ledger.CREATED);
    }

    void verify(ClusterView view, int[] indexes, boolean fresh) {
        List<StreamName> streams = Arrays.stream(indexes).mapToObj(Ledger::name).toList();
        int[] least = Arrays.stream(indexes)
                .map(index -> fresh ? ledger.epochOf(index) : Ledger.CREATED)
                .toArray();
        List<StreamRecord> records =
                insist(new NodeRequest.Lookup(streams, fresh), Records.class).records();
        for (int i = 0; i < indexes.length; i++) {
            StreamName stream = streams.get(i);
            ledger.expect(stream, view.slotOf(stream).get(0), records.get(i), least[i], ledger.epochOf(indexes[i]) + 1);
        }
    }

    <R extends RegistryReply> R insist(RegistryRequest request, Class<R> expected) {
        return link.insist(request, expected);
    }

    /** On a fixed schedule, and timed from it, so that a slow answer hides none of the waiting behind it. */
    private void lookUp(ClusterView view, double perSecond) {
        SplittableRandom random = new SplittableRandom(id());
        long gap = (long) (STREAMS_A_LOOKUP * 1e9 / perSecond);
        for (long due = System.nanoTime() + random.nextLong(gap); ; due += gap) {
            PretendLink.pause(due - System.nanoTime());
            boolean fresh = random.nextBoolean();
            verify(view, random.ints(STREAMS_A_LOOKUP, 0, ledger.records()).toArray(), fresh);
            (fresh ? ledger.freshLookupMicros : ledger.lookupMicros).recordValue((System.nanoTime() - due) / 1_000);
            ledger.lookups.add(STREAMS_A_LOOKUP);
        }
    }

    private void work() {
        while (true) {
            for (Job job : agent.jobs()) {
                working = true;
                StreamName after = null;
                do {
                    Work page =
                            insist(new NodeRequest.FindWork(id(), job.id(), after, PAGE, NodeList.EMPTY), Work.class);
                    for (int from = 0; from < page.items().size() && isListed(job); from += BATCH) {
                        move(
                                job,
                                page.items().subList(from, Math.min(page.items().size(), from + BATCH)));
                    }
                    after = page.resumeAfter();
                } while (after != null && isListed(job));
                working = false;
            }
            PretendLink.pause(TimeUnit.MILLISECONDS.toNanos(300));
        }
    }

    /** Its count of the streams that are left changes with every heartbeat. */
    private boolean isListed(Job job) {
        return agent.jobs().stream().anyMatch(other -> other.id() == job.id() && other.kind() == job.kind());
    }

    private void move(Job job, List<WorkItem> items) {
        for (WorkItem item : items) {
            ledger.expect(
                    item.stream(), id(), item.record(), ledger.epochOf(Ledger.indexOf(item.stream())), Ledger.CREATED);
        }
        List<StreamRecord> planned = change(items.stream()
                .<RecordChange>map(
                        item -> new RecordChange.Plan(item.stream(), Ledger.CREATED, item.target(), job.id()))
                .toList());
        List<RecordChange> promotions = new ArrayList<>();
        for (int i = 0; i < items.size(); i++) {
            WorkItem item = items.get(i);
            if (planned.get(i).isMoving() || !ledger.stoppedWaves.contains(job.id())) {
                confirm(item.stream(), planned.get(i), Ledger.PLANNED);
                promotions.add(new RecordChange.Promote(
                        item.stream(),
                        Ledger.PLANNED,
                        item.target().stream().mapToObj(agent::diskOf).toList()));
            }
        }
        change(promotions, Ledger.PROMOTED);
    }

    private void change(List<RecordChange> changes, int epoch) {
        List<StreamRecord> records = change(changes);
        for (int i = 0; i < changes.size(); i++) {
            confirm(changes.get(i).stream(), records.get(i), epoch);
        }
    }

    private List<StreamRecord> change(List<RecordChange> changes) {
        return insist(new NodeRequest.Change(agent.flush(), changes), Records.class)
                .records();
    }

    private void confirm(StreamName stream, StreamRecord record, int epoch) {
        ledger.expect(stream, id(), record, epoch, epoch);
        ledger.confirm(stream, epoch);
    }

    @Override
    public void close() {
        link.close();
    }
}
