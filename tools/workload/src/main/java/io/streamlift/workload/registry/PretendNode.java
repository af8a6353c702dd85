package io.streamlift.workload.registry;

import static java.util.Objects.requireNonNull;

import io.streamlift.protocol.cluster.ClusterView;
import io.streamlift.protocol.cluster.NodeList;
import io.streamlift.protocol.cluster.StreamRecord;
import io.streamlift.protocol.registry.Activity;
import io.streamlift.protocol.registry.DiskWatermark;
import io.streamlift.protocol.registry.Job;
import io.streamlift.protocol.registry.NodeHealth;
import io.streamlift.protocol.registry.NodeRequest;
import io.streamlift.protocol.registry.RecordChange;
import io.streamlift.protocol.registry.RegistryReply;
import io.streamlift.protocol.registry.RegistryReply.Booted;
import io.streamlift.protocol.registry.RegistryReply.Pulse;
import io.streamlift.protocol.registry.RegistryReply.Records;
import io.streamlift.protocol.registry.RegistryReply.Work;
import io.streamlift.protocol.registry.RegistryRequest;
import io.streamlift.protocol.registry.Traffic;
import io.streamlift.protocol.registry.WorkItem;
import io.streamlift.protocol.stream.StreamName;
import io.streamlift.registry.link.RegistryLink;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;

/** One node as the registry sees it: heartbeats, lookups, and the plans and promotions of its wave jobs. It copies nothing. */
final class PretendNode implements AutoCloseable {
    private static final long HEARTBEAT_MILLIS = 500;
    private static final long RETRY_MILLIS = 50;
    private static final int PAGE = 512;

    /** A real node sends up to 512 changes at once, when it has as many. Smaller batches cost the registry more. */
    private static final int BATCH = 100;

    private static final int STREAMS_A_LOOKUP = 4;

    /** As many buckets as a busy node reports. */
    private static final Activity ACTIVITY = new Activity(
            (int) HEARTBEAT_MILLIS,
            IntStream.range(40, 60)
                    .mapToObj(index -> new Activity.Bucket(index, 40))
                    .toList(),
            0,
            0);

    private final RegistryLink link;
    private final Ledger ledger;
    private final AtomicLong journalPosition = new AtomicLong();
    private final List<Thread> threads = new CopyOnWriteArrayList<>();
    private final int id;
    private final int boot;
    private volatile List<Job> jobs = List.of();
    private volatile long viewVersion;
    private volatile boolean working;

    /** Joins the cluster, and beats from then on. */
    PretendNode(RegistryLink link, String name, String zone, Ledger ledger) {
        this.ledger = ledger;
        this.link = link;
        Booted booted = insist(
                new NodeRequest.Boot(
                        UUID.randomUUID(), UUID.randomUUID(), null, name, zone, name + ":1", "", 0, 0, false, 0, false),
                Booted.class);
        id = booted.node();
        boot = booted.boot();
        viewVersion = booted.view().version();
        start(this::beat);
    }

    int id() {
        return id;
    }

    /** The last nodes to join have their slots once any change has been asked for. */
    ClusterView currentView() {
        create(List.of());
        return requireNonNull(insist(heartbeat(0, 0, 0), Pulse.class).view());
    }

    /** Whether it is in the middle of a job. */
    boolean isWorking() {
        return working;
    }

    /** Begins to look up streams that exist, half of them freshly, and to do the jobs that it is given. */
    void serve(ClusterView view, double lookupsPerSecond) {
        start(() -> lookUp(view, lookupsPerSecond));
        start(this::work);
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

    /** Asks until the registry answers, as a node does. */
    <R extends RegistryReply> R insist(RegistryRequest request, Class<R> expected) {
        RegistryReply reply = ask(request);
        while (reply instanceof RegistryReply.Unavailable) {
            pause(TimeUnit.MILLISECONDS.toNanos(RETRY_MILLIS));
            reply = ask(request);
        }
        if (!expected.isInstance(reply)) {
            throw new IllegalStateException("the registry answered " + reply);
        }
        return expected.cast(reply);
    }

    /** Returns once the registry has committed a heartbeat, which waits behind no other work. */
    void awaitCommit() {
        insist(heartbeat(0, viewVersion, 0), Pulse.class);
    }

    private RegistryReply ask(RegistryRequest request) {
        return link.ask(request).join();
    }

    private void beat() {
        long position = 0;
        pause(ThreadLocalRandom.current().nextLong(TimeUnit.MILLISECONDS.toNanos(HEARTBEAT_MILLIS)));
        for (long sequence = 1; ; sequence++) {
            long began = System.nanoTime();
            Pulse pulse = insist(heartbeat(sequence, viewVersion, position), Pulse.class);
            long took = System.nanoTime() - began;
            ledger.heartbeatMicros.recordValue(took / 1_000);
            if (pulse.registryPosition() < position) {
                ledger.complain("the registry's position fell from " + position + " to " + pulse.registryPosition());
            }
            position = pulse.registryPosition();
            jobs = pulse.jobs();
            viewVersion = pulse.view() == null ? viewVersion : pulse.view().version();
            pause(TimeUnit.MILLISECONDS.toNanos(HEARTBEAT_MILLIS) - took);
        }
    }

    private NodeRequest.Heartbeat heartbeat(long sequence, long knownView, long position) {
        Traffic traffic =
                Traffic.of(1_800, IntStream.range(0, 8).mapToObj(rank -> new Traffic.Hot(id() * 8 + rank, 20 - rank)));
        return new NodeRequest.Heartbeat(
                disk(id()),
                sequence,
                NodeList.EMPTY,
                false,
                true,
                NodeHealth.FINE,
                knownView,
                position,
                10L << 30,
                90L << 30,
                traffic,
                ACTIVITY);
    }

    /** On a fixed schedule, and timed from it, so that a slow answer hides none of the waiting behind it. */
    private void lookUp(ClusterView view, double perSecond) {
        SplittableRandom random = new SplittableRandom(id());
        long gap = (long) (STREAMS_A_LOOKUP * 1e9 / perSecond);
        for (long due = System.nanoTime() + random.nextLong(gap); ; due += gap) {
            pause(due - System.nanoTime());
            verify(view, random.ints(STREAMS_A_LOOKUP, 0, ledger.records()).toArray(), random.nextBoolean());
            ledger.lookupMicros.recordValue((System.nanoTime() - due) / 1_000);
            ledger.lookups.add(STREAMS_A_LOOKUP);
        }
    }

    private void work() {
        while (true) {
            for (Job job : jobs) {
                working = true;
                StreamName after = null;
                do {
                    Work page =
                            insist(new NodeRequest.FindWork(id(), job.id(), after, PAGE, NodeList.EMPTY), Work.class);
                    for (int from = 0; from < page.items().size() && jobs.contains(job); from += BATCH) {
                        move(page.items().subList(from, Math.min(page.items().size(), from + BATCH)));
                    }
                    after = page.resumeAfter();
                } while (after != null && jobs.contains(job));
                working = false;
            }
            pause(TimeUnit.MILLISECONDS.toNanos(300));
        }
    }

    private void move(List<WorkItem> items) {
        for (WorkItem item : items) {
            ledger.expect(
                    item.stream(), id(), item.record(), ledger.epochOf(Ledger.indexOf(item.stream())), Ledger.CREATED);
        }
        change(
                items.stream()
                        .<RecordChange>map(item -> new RecordChange.Plan(item.stream(), Ledger.CREATED, item.target()))
                        .toList(),
                Ledger.PLANNED);
        change(
                items.stream()
                        .<RecordChange>map(item -> new RecordChange.Promote(
                                item.stream(),
                                Ledger.PLANNED,
                                item.target().stream().mapToObj(this::disk).toList()))
                        .toList(),
                Ledger.PROMOTED);
    }

    private void change(List<RecordChange> changes, int epoch) {
        journalPosition.addAndGet(4_096);
        List<StreamRecord> records = insist(new NodeRequest.Change(disk(id()), changes), Records.class)
                .records();
        for (int i = 0; i < changes.size(); i++) {
            ledger.expect(changes.get(i).stream(), id(), records.get(i), epoch, epoch);
            ledger.confirm(changes.get(i).stream(), epoch);
        }
    }

    /** Every pretend node is in its first boot. */
    private DiskWatermark disk(int node) {
        return new DiskWatermark(node, boot, journalPosition.get());
    }

    private void start(Runnable forEver) {
        threads.add(Thread.ofVirtual().start(() -> {
            try {
                forEver.run();
            } catch (CancellationException closed) {
                // The trial is over.
            } catch (RuntimeException e) {
                ledger.complain("node " + id() + " stopped: " + e);
            }
        }));
    }

    private static void pause(long nanos) {
        try {
            Thread.sleep(Duration.ofNanos(Math.max(0, nanos)));
        } catch (InterruptedException e) {
            throw new CancellationException();
        }
    }

    @Override
    public void close() {
        threads.forEach(Thread::interrupt);
        link.close();
    }
}
