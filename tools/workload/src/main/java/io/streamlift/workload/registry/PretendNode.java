package io.streamlift.workload.registry;

import io.streamlift.protocol.cluster.ClusterView;
import io.streamlift.protocol.cluster.StreamRecord;
import io.streamlift.protocol.registry.Job;
import io.streamlift.protocol.registry.NodeRequest;
import io.streamlift.protocol.registry.RecordChange;
import io.streamlift.protocol.registry.RegistryReply;
import io.streamlift.protocol.registry.RegistryReply.Records;
import io.streamlift.protocol.registry.RegistryRequest;
import io.streamlift.protocol.stream.StreamName;
import io.streamlift.registry.link.RegistryLink;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;

/** One node as the registry sees it: its {@link PretendAgent}, lookups, and a {@link PretendMover} for each pass over a job. */
final class PretendNode implements AutoCloseable {
    private static final int STREAMS_A_LOOKUP = 4;

    private final PretendLink link;
    private final PretendAgent agent;
    private final Ledger ledger;

    /** The streams that it moves first, in an order that has nothing to do with their names. Complete before it serves. */
    private final List<StreamName> busy = new ArrayList<>();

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

    void addBusy(StreamName stream) {
        busy.add(stream);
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
        List<RecordChange> changes =
                streams.stream().<RecordChange>map(RecordChange.Create::new).toList();
        List<StreamRecord> records = insist(new NodeRequest.Change(agent.flush(), changes), Records.class)
                .records();
        for (int i = 0; i < streams.size(); i++) {
            ledger.confirm(streams.get(i), id(), records.get(i), Ledger.CREATED);
        }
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
                new PretendMover(link, agent, ledger, job).run(busy);
                working = false;
            }
            PretendLink.pause(TimeUnit.MILLISECONDS.toNanos(300));
        }
    }

    @Override
    public void close() {
        link.close();
    }
}
