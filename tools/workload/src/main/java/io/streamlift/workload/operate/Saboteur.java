package io.streamlift.workload.operate;

import io.streamlift.client.BlockingClient;
import io.streamlift.client.StreamliftException;
import io.streamlift.local.LocalCluster;
import io.streamlift.local.LocalProcess;
import io.streamlift.protocol.cluster.NodeInfo;
import io.streamlift.protocol.registry.AdminRequest;
import io.streamlift.protocol.registry.RegistryReply;
import io.streamlift.protocol.registry.StreamEntry;
import io.streamlift.protocol.stream.StreamName;
import io.streamlift.workload.format.Fault;
import io.streamlift.workload.measure.Exposure;
import io.streamlift.workload.measure.Factors;
import io.streamlift.workload.report.Recording;
import io.streamlift.workload.report.Words;
import io.streamlift.workload.traffic.RunClock;
import io.streamlift.workload.traffic.Stage;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;

/** Inflicts faults on a local cluster, and undoes them. */
final class Saboteur {
    private static final int LISTING_PAGE = 5_000;
    private static final long RELISTING_NANOS = 10 * RunClock.SECOND;

    private final Stage stage;
    private final Desk desk;
    private final Targets targets;
    private final Consumer<Recording.Happening> log;
    private final Set<Integer> destroyed = ConcurrentHashMap.newKeySet();
    private final Set<String> deadNodes = ConcurrentHashMap.newKeySet();
    private volatile boolean relenting;

    private record Listing(BitSet streams, BitSet hitTwice, BitSet faultTolerant, BitSet led) {}

    Saboteur(Stage stage, Desk desk, Targets targets, Consumer<Recording.Happening> log) {
        this.stage = stage;
        this.desk = desk;
        this.targets = targets;
        this.log = log;
    }

    /** Returns when the fault is over and its victims serve again, or for a fault for good, when the phases are. */
    void inflict(Fault fault, Targets.Wish wish) {
        LocalCluster cluster = desk.ownCluster();
        Targets.Choice choice = targets.take(wish, fault.count());
        List<LocalProcess> victims =
                choice.names().stream().map(cluster::process).toList();
        boolean fitsRegistry = List.of(Fault.Kind.KILL, Fault.Kind.WIPE, Fault.Kind.PAUSE, Fault.Kind.PARTITION)
                .contains(fault.kind());
        if (!fitsRegistry && victims.stream().anyMatch(LocalProcess::isRegistryMember)) {
            targets.release(choice.names());
            throw new IllegalStateException(
                    "a registry member can be killed, wiped, paused or partitioned, and no more");
        }
        List<NodeInfo> nodes = desk.view().nodes().stream()
                .filter(node -> choice.names().contains(node.name()) && node.state() != NodeInfo.State.RETIRED)
                .toList();
        if (fault.kind() == Fault.Kind.WIPE || fault.forGood()) {
            nodes.forEach(node -> destroyed.add(node.id()));
        }
        long start = stage.clock().now();
        Exposure exposure = new Exposure(start);
        stage.recorder().watch(exposure);
        Thread.startVirtualThread(() -> trace(exposure, nodes));
        try {
            begin(
                    fault,
                    cluster,
                    victims,
                    () -> exposure.tookHoldAt(stage.clock().now()));
            desk.display().say(describe(fault, String.join(" and ", choice.names())));
            stage.clock()
                    .await(() -> relenting, fault.forGood() ? Long.MAX_VALUE : start + RunClock.nanos(fault.seconds()));
            if (fault.forGood()) {
                nodes.forEach(node -> deadNodes.add(node.name()));
            } else {
                undo(fault, cluster, victims);
                vouchIfTestimonyIsLost();
                targets.release(choice.names());
                desk.display().say(String.join(" and ", choice.names()) + " back to normal.");
            }
        } finally {
            long end = stage.clock().now();
            exposure.endAt(end);
            boolean killed = fault.kind() == Fault.Kind.KILL;
            log.accept(new Recording.Happening(
                    RunClock.seconds(start),
                    RunClock.seconds(end),
                    fault.kind().label(),
                    true,
                    choice.names(),
                    choice.note() + (killed ? "unflushed writes were not dropped" : ""),
                    exposure.failover(),
                    exposure.deliveryFailover()));
        }
    }

    /** Ends every temporary fault now. */
    void relent() {
        relenting = true;
    }

    /** The store waits for a dead node until the operator says that it will not return, so say it. */
    void retireTheDead() {
        for (String node : deadNodes) {
            try {
                giveUp(node);
            } catch (StreamliftException e) {
                stage.remarks().omit("the retiring of " + node + ": " + e.getMessage());
            }
        }
        vouchIfTestimonyIsLost();
    }

    boolean destroyed(int node) {
        return destroyed.contains(node);
    }

    private static void begin(Fault fault, LocalCluster cluster, List<LocalProcess> victims, Runnable tookHold) {
        switch (fault.kind()) {
            case KILL -> cluster.kill(victims, tookHold);
            case WIPE -> {
                cluster.kill(victims, tookHold);
                victims.forEach(LocalProcess::wipe);
            }
            case PAUSE -> victims.forEach(LocalProcess::pause);
            case PARTITION -> victims.forEach(cluster.faults()::partition);
            case CUT_REGISTRY -> victims.forEach(cluster.faults()::cutFromRegistry);
            case SLOW_DISK -> victims.forEach(victim -> cluster.faults().slowDisk(victim, fault.diskMibPerSecond()));
        }
        tookHold.run();
    }

    private void undo(Fault fault, LocalCluster cluster, List<LocalProcess> victims) {
        switch (fault.kind()) {
            case KILL -> cluster.start(victims);
            case WIPE -> startEmpty(cluster, victims);
            case PAUSE -> victims.forEach(LocalProcess::resume);
            case PARTITION, CUT_REGISTRY, SLOW_DISK -> victims.forEach(cluster.faults()::heal);
        }
    }

    /** A disk whose word a crashed peer still needs is not replaced unasked. It is gone, so say what its operator would have to. */
    private void startEmpty(LocalCluster cluster, List<LocalProcess> victims) {
        try {
            cluster.start(victims);
        } catch (IllegalStateException e) {
            String reason = String.valueOf(e.getMessage());
            LocalProcess refused = victims.stream()
                    .filter(victim ->
                            reason.startsWith(victim.name() + " exited") && reason.contains("that one is needed"))
                    .findFirst()
                    .orElseThrow(() -> e);
            desk.display().say("Retiring " + refused.name() + ", whose lost disk a crashed peer was waiting for.");
            giveUp(refused.name());
            cluster.start(victims);
        }
    }

    /** A destroyed disk may have been the witness that a killed node needs. No fault here restores a disk, so the word is true. */
    private void vouchIfTestimonyIsLost() {
        try {
            if (!destroyed.isEmpty()
                    && BlockingClient.await(desk.client().admin().status()).nodes().stream()
                            .anyMatch(node -> node.info().state() == NodeInfo.State.UP
                                    && node.lacksWitnesses()
                                    && !node.proven())) {
                desk.display().say("Vouching for the disks, since a witness has been destroyed.");
                BlockingClient.await(
                        desk.client().admin().send(new AdminRequest.VouchForNodes(), RegistryReply.Done.class));
            }
        } catch (StreamliftException e) {
            desk.display().say("Could not see whether a vouch is needed: " + e.getMessage());
        }
    }

    private void giveUp(String node) {
        BlockingClient.await(
                desk.client().admin().send(new AdminRequest.Retire(node, true, true), RegistryReply.Done.class));
    }

    private static String describe(Fault fault, String who) {
        String what = switch (fault.kind()) {
            case KILL -> "Killed " + who;
            case WIPE -> "Killed " + who + " and deleted its disk";
            case PAUSE -> "Paused " + who;
            case PARTITION -> "Cut " + who + " off from the cluster";
            case CUT_REGISTRY -> "Cut " + who + " off from the registry";
            case SLOW_DISK -> "Slowed the disk of " + who;
        };
        return what + (fault.forGood() ? ", for good." : ", for " + Words.seconds(fault.seconds()) + ".");
    }

    /** Asks the registry whose quorums the victims are in, and again now and then, as a wave may add to them. */
    private void trace(Exposure exposure, List<NodeInfo> nodes) {
        try {
            do {
                Listing listing = new Listing(new BitSet(), new BitSet(), new BitSet(), new BitSet());
                nodes.forEach(node -> list(node.id(), listing));
                if (!exposure.isKnown()) {
                    exposure.setLed(listing.led);
                }
                exposure.setHitTwice(listing.hitTwice);
                exposure.addFaultTolerant(listing.faultTolerant, stage.clock().now());
                exposure.include(listing.streams);
            } while (!stage.clock().await(exposure::hasEnded, stage.clock().now() + RELISTING_NANOS));
        } catch (RuntimeException e) {
            if (!exposure.isKnown()) {
                stage.remarks().omit("the listing of a faulted node's streams: " + e.getMessage());
                exposure.include(new BitSet());
            }
        }
    }

    private void list(int node, Listing listing) {
        StreamName after = null;
        do {
            AdminRequest request = new AdminRequest.ListStreamsOn(node, after, LISTING_PAGE);
            RegistryReply.Streams page = desk.ask(request, RegistryReply.Streams.class);
            for (StreamEntry entry : page.streams()) {
                int stream = stage.population().indexOf(entry.stream());
                if (stream >= 0) {
                    boolean tolerant = entry.record().factor() >= Factors.FAULT_TOLERANT;
                    listing.hitTwice.set(stream, listing.streams.get(stream));
                    listing.streams.set(stream);
                    listing.faultTolerant.set(stream, tolerant);
                    if (tolerant && entry.record().quorum().get(0) == node) {
                        listing.led.set(stream);
                    }
                }
            }
            after = page.resumeAfter();
        } while (after != null);
    }
}
