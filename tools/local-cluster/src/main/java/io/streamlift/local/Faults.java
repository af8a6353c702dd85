package io.streamlift.local;

import java.nio.file.Path;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/**
 * Network, disk and clock faults, for a cluster made {@link ClusterOptions#withFaults with faults}. Each process watches a file
 * that says what it must lose, so a fault takes hold within about 20 ms and lasts through restarts. Frames vanish
 * silently, as on a dead link, and clients still reach every node.
 */
public final class Faults {
    static final String FILE = "faults";
    private static final String EVERY_NODE = "*";

    private final Path dir;
    private final Supplier<List<LocalProcess>> processes;
    private final Set<Cut> cuts = new LinkedHashSet<>();
    private final Set<String> unheardByRegistry = new HashSet<>();
    private final Set<String> deafToRegistry = new HashSet<>();
    private final Map<String, Double> diskMibPerSecond = new HashMap<>();
    private final Map<String, Long> clockOffsetMillis = new HashMap<>();

    private long raftDelayMillis;

    private record Cut(String from, String to) {}

    Faults(Path dir, Supplier<List<LocalProcess>> processes) {
        this.dir = dir;
        this.processes = processes;
    }

    /** Cuts a node or a registry member off from every other node and member. */
    public synchronized void partition(LocalProcess node) {
        cutFromNodes(node);
        cutFromRegistry(node);
    }

    /** Cuts the node off from every other node, present or future, both ways. */
    public synchronized void cutFromNodes(LocalProcess node) {
        cuts.add(new Cut(node.name(), EVERY_NODE));
        cuts.add(new Cut(EVERY_NODE, node.name()));
        publish();
    }

    /** Loses what one node sends to another, and not what comes back. */
    public synchronized void cutOneWay(LocalProcess from, LocalProcess to) {
        cuts.add(new Cut(from.name(), to.name()));
        publish();
    }

    public synchronized void cutFromRegistry(LocalProcess node) {
        unheardByRegistry.add(node.name());
        cutRegistryReplies(node);
    }

    /** The registry goes on applying the node's requests, but the node never learns the outcome. */
    public synchronized void cutRegistryReplies(LocalProcess node) {
        deafToRegistry.add(node.name());
        publish();
    }

    /** Caps the node's disk reads, and its writes, each at this rate. */
    public synchronized void slowDisk(LocalProcess node, double mibPerSecond) {
        diskMibPerSecond.put(node.name(), mibPerSecond);
        publish();
    }

    /** Steps the node's time of day to so far from the true time. Its monotonic clock is not affected. */
    public synchronized void setClockOffset(LocalProcess node, long millis) {
        clockOffsetMillis.put(node.name(), millis);
        publish();
    }

    /** Adds so much to the round trip between any two members of the registry. No healing ends it, but a delay of 0 does. */
    public synchronized void delayRaft(long millis) {
        raftDelayMillis = millis;
        publish();
    }

    /** Ends every fault that was aimed at this node. */
    public synchronized void heal(LocalProcess node) {
        cuts.removeIf(cut -> cut.from.equals(node.name()) || cut.to.equals(node.name()));
        unheardByRegistry.remove(node.name());
        deafToRegistry.remove(node.name());
        diskMibPerSecond.remove(node.name());
        clockOffsetMillis.remove(node.name());
        publish();
    }

    public synchronized void healAll() {
        processes.get().forEach(this::heal);
    }

    synchronized void publish() {
        for (LocalProcess node : processes.get()) {
            String name = node.name();
            String unreachable = cuts.stream()
                    .filter(cut -> cut.from.equals(name) || cut.from.equals(EVERY_NODE))
                    .map(Cut::to)
                    .collect(Collectors.joining(","));
            FileTrees.replace(
                    dir.resolve(name).resolve(FILE),
                    "drop-frames-to=" + unreachable
                            + "\ndrop-registry-requests=" + unheardByRegistry.contains(name)
                            + "\ndrop-registry-replies=" + deafToRegistry.contains(name)
                            + "\ndisk-mib-per-second=" + diskMibPerSecond.getOrDefault(name, 0.0)
                            + "\nclock-offset-millis=" + clockOffsetMillis.getOrDefault(name, 0L)
                            + "\nraft-delay-millis=" + raftDelayMillis + "\n");
        }
    }
}
