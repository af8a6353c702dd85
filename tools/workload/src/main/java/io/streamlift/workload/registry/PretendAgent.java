package io.streamlift.workload.registry;

import static java.util.Objects.requireNonNull;

import io.streamlift.protocol.cluster.ClusterView;
import io.streamlift.protocol.cluster.NodeInfo;
import io.streamlift.protocol.cluster.NodeList;
import io.streamlift.protocol.cluster.ViewChange;
import io.streamlift.protocol.registry.Activity;
import io.streamlift.protocol.registry.ClockReport;
import io.streamlift.protocol.registry.DiskWatermark;
import io.streamlift.protocol.registry.Fitness;
import io.streamlift.protocol.registry.Job;
import io.streamlift.protocol.registry.NodeHealth;
import io.streamlift.protocol.registry.NodeRequest;
import io.streamlift.protocol.registry.RegistryReply;
import io.streamlift.protocol.registry.RegistryReply.Booted;
import io.streamlift.protocol.registry.RegistryReply.Pulse;
import io.streamlift.protocol.registry.Traffic;
import io.streamlift.protocol.registry.WitnessSet;
import io.streamlift.protocol.stream.StreamName;
import io.streamlift.protocol.wire.WireWriter;
import java.util.BitSet;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CancellationException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** What a node sends whether or not it has work: boots, heartbeats with its witnesses' affairs in them, and reports of its clock. */
final class PretendAgent {
    static final long HEARTBEAT_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
    private static final long READY_POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

    /** After a farewell, for every node to hear of it. After a crash, for the registry to notice it first. */
    private static final long STOPPED_NANOS = TimeUnit.SECONDS.toNanos(1);

    private static final long CRASHED_NANOS = TimeUnit.SECONDS.toNanos(6);

    /** As many buckets as a busy node reports. */
    private static final Activity ACTIVITY = new Activity(
            500,
            IntStream.range(40, 60)
                    .mapToObj(index -> new Activity.Bucket(index, 40))
                    .toList(),
            0,
            0);

    /** A witness file that has not been lost, and has nothing against anybody. */
    private static final List<DiskWatermark> WITNESSED = List.of(new DiskWatermark(NodeList.NOBODY, 0, 0));

    private final PretendLink link;
    private final String name;
    private final String zone;
    private final Ledger ledger;
    private final UUID token = UUID.randomUUID();
    private final AtomicLong journalPosition = new AtomicLong();
    private final AtomicLong sequence = new AtomicLong();
    private final int id;
    private final Traffic traffic;
    private @Nullable UUID cluster;
    private Thread beating;
    private volatile int boot;
    private volatile List<Job> jobs = List.of();
    private volatile long viewVersion;
    private volatile long heartbeatMillis;
    private volatile long registryPosition;
    private volatile long panelVersion;
    private volatile List<WitnessSet.Testimony> testimonies = List.of();

    /** A real node looks for those that the registry names, and then reports and shuns them. */
    private volatile NodeList down = NodeList.EMPTY;

    private final BitSet listedDown = new BitSet();

    /** Only one node keeps its view, since thousands of them would not fit. */
    private volatile @Nullable ClusterView followed;

    PretendAgent(PretendLink link, String name, String zone, Ledger ledger) {
        this.link = link;
        this.name = name;
        this.zone = zone;
        this.ledger = ledger;
        int node = boot();
        id = node;
        traffic = Traffic.of(
                1_800,
                IntStream.range(0, 8)
                        .mapToObj(rank -> new Traffic.Hot((node * 8 + rank) % StreamName.SLOTS, 20 - rank)));
        beating = link.start(this::beat);
    }

    int id() {
        return id;
    }

    String name() {
        return name;
    }

    /** The round trip of the last one. */
    long heartbeatMillis() {
        return heartbeatMillis;
    }

    List<Job> jobs() {
        return jobs;
    }

    /** This node's disk, after one more write. */
    DiskWatermark flush() {
        return new DiskWatermark(id, boot, journalPosition.addAndGet(4_096));
    }

    /** What a promotion says of a node's disk. No node restarts after the first one, so the position can be any that rises. */
    DiskWatermark diskOf(int node) {
        return new DiskWatermark(node, requireNonNull(ledger.boots.get(node)), journalPosition.get());
    }

    /** Returns once the registry has committed a heartbeat, which waits behind no other work. */
    void awaitCommit() {
        link.insist(heartbeat(0, viewVersion, false), Pulse.class);
    }

    /** Returns the whole view, and from then on applies each difference to it. */
    ClusterView follow() {
        stopBeating();
        ClusterView view = wholeView();
        followed = view;
        viewVersion = view.version();
        note(view.nodes());
        beating = link.start(this::beat);
        return view;
    }

    /** Whether the differences have come to the present version, and complains if they gave another view than the registry's. */
    boolean hasFollowedRightly() {
        ClusterView whole = wholeView();
        ClusterView own = requireNonNull(followed);
        if (own.version() == whole.version() && !own.equals(whole)) {
            ledger.complain("the differences up to view " + own.version() + " do not add up to that view");
        }
        return own.version() == whole.version();
    }

    /** Returns once the registry calls the node ready again. */
    void restart(boolean cleanly) {
        stopBeating();
        if (cleanly) {
            link.insist(heartbeat(sequence.incrementAndGet(), viewVersion, true), Pulse.class);
        }
        PretendLink.pause(cleanly ? STOPPED_NANOS : CRASHED_NANOS);
        boot();
        beating = link.start(this::beat);
        while (!(link.insist(new NodeRequest.CheckReady(id), RegistryReply.class) instanceof RegistryReply.Done)) {
            PretendLink.pause(READY_POLL_NANOS);
        }
    }

    private int boot() {
        link.insist(new NodeRequest.GetVersion(), RegistryReply.Version.class);
        link.insist(new NodeRequest.GetClock(NodeList.NOBODY, token), RegistryReply.LastClock.class);
        Booted booted = link.insist(
                new NodeRequest.Boot(
                        token,
                        UUID.randomUUID(),
                        cluster,
                        name,
                        zone,
                        name + ":1",
                        "",
                        boot,
                        journalPosition.get(),
                        false,
                        registryPosition,
                        false,
                        false,
                        WITNESSED,
                        NodeList.EMPTY),
                Booted.class);
        cluster = booted.view().cluster();
        boot = booted.boot();
        ledger.boots.put(booted.node(), boot);
        sequence.set(0);
        viewVersion = booted.view().version();
        note(booted.view().nodes());
        panelVersion = booted.panel().version();
        down = NodeList.EMPTY;

        return booted.node();
    }

    private ClusterView wholeView() {
        ViewChange whole =
                requireNonNull(link.insist(heartbeat(0, 0, false), Pulse.class).view());
        return whole.applyTo(new ClusterView(requireNonNull(cluster), 0, List.of(), List.of()));
    }

    private void stopBeating() {
        beating.interrupt();
        try {
            beating.join();
        } catch (InterruptedException e) {
            throw new CancellationException();
        }
    }

    private void beat() {
        PretendLink.pause(ThreadLocalRandom.current().nextLong(HEARTBEAT_NANOS));
        while (true) {
            long began = System.nanoTime();
            long wallMillis = System.currentTimeMillis();
            link.send(new NodeRequest.ReportClock(
                    id, new ClockReport(boot, 0, wallMillis, wallMillis, false, List.of()), 0, began / 1_000_000));
            Pulse pulse = link.insist(heartbeat(sequence.incrementAndGet(), viewVersion, false), Pulse.class);
            long took = System.nanoTime() - began;
            ledger.heartbeatMicros.recordValue(took / 1_000);
            heartbeatMillis = TimeUnit.NANOSECONDS.toMillis(took);
            take(pulse);
            PretendLink.pause(HEARTBEAT_NANOS - took);
        }
    }

    private void take(Pulse pulse) {
        if (pulse.registryPosition() < registryPosition) {
            ledger.complain(
                    "the registry's position fell from " + registryPosition + " to " + pulse.registryPosition());
        }
        registryPosition = pulse.registryPosition();
        jobs = pulse.jobs();
        down = pulse.sought().filter(listedDown::get);
        panelVersion = pulse.panel().version();
        testimonies = pulse.inquiries().stream()
                .map(closing -> closing.testimonyFrom(WITNESSED, NodeList.EMPTY))
                .toList();
        ViewChange change = pulse.view();
        if (change != null) {
            take(change);
        }
    }

    private void take(ViewChange change) {
        if (change.since() > viewVersion || change.version() <= viewVersion) {
            ledger.complain("a node with view " + viewVersion + " was sent " + change);
        }
        if (ledger.countsViews) {
            WireWriter bytes = new WireWriter();
            change.write(bytes);
            ledger.viewBytes.add(bytes.size());
            ledger.viewChanges.add(change.version() - viewVersion);
        }
        viewVersion = change.version();
        note(change.nodes());

        ClusterView view = followed;
        if (view != null) {
            followed = change.applyTo(view);
        }
    }

    private void note(List<NodeInfo> nodes) {
        nodes.forEach(node -> listedDown.set(node.id(), node.state() == NodeInfo.State.DOWN));
    }

    private NodeRequest.Heartbeat heartbeat(long number, long knownView, boolean farewell) {
        NodeList none = NodeList.EMPTY;
        return new NodeRequest.Heartbeat(
                flush(),
                number,
                down,
                farewell,
                true,
                new NodeHealth(true, none, 0, none, none, down, Fitness.FIT, false, false, 0, none),
                knownView,
                registryPosition,
                10L << 30,
                90L << 30,
                traffic,
                ACTIVITY,
                panelVersion,
                testimonies);
    }
}
