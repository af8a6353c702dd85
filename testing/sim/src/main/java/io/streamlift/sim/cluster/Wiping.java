package io.streamlift.sim.cluster;

import static java.util.Objects.requireNonNull;

import io.streamlift.protocol.client.Request;
import io.streamlift.protocol.client.Response;
import io.streamlift.sim.check.Erasing;
import io.streamlift.sim.world.Violation;
import io.streamlift.storage.DamagedException;
import io.streamlift.storage.sealed.StoredBytes;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;

/** P11's other half: once a node says that a wipe covers some moment, none of its files has an event that was erased or deleted by then. */
public final class Wiping {
    private static final Duration ASK_EVERY = Duration.ofSeconds(2);

    /** Two rounds, each with all its patience, and the time for which ids keep deleted events. */
    private static final Duration LIMIT = Duration.ofMinutes(15);

    static final String AGE_OF_PASS = "wipe_pass_seconds";

    private final SimulatedCluster cluster;
    private final SimNode node;
    private final Life life;
    private final long askedNanos;
    private final Map<SimStream, Map<Long, String>> gone = new LinkedHashMap<>();
    private String progress = "it does not answer";
    private boolean done;

    private Wiping(SimNode node) {
        this.cluster = node.cluster;
        this.node = node;
        life = requireNonNull(node.life());
        askedNanos = node.clock.nanoTime();
        cluster.streams()
                .forEach(stream -> gone.put(stream, stream.history().erasing().goneMarks()));
    }

    /** Asks the node for a wipe until it has made one or its process ends, and does not wait. */
    public static void begin(SimNode node) {
        if (node.isServing()) {
            new Wiping(node).askSoon();
        }
    }

    /** The cluster must have been healed. Every node must complete a wipe, unless a stream is lost or a disk has been harmed. */
    public static void require(SimulatedCluster cluster) {
        List<Wiping> all = cluster.nodes().stream()
                .filter(SimNode::isServing)
                .map(Wiping::new)
                .toList();
        all.forEach(Wiping::askSoon);
        boolean owed = cluster.allStreams().stream()
                .noneMatch(stream -> stream.needsRecovery() || cluster.excuses().mayBeUnreadable(stream));
        long deadline = cluster.world().nowNanos() + (owed ? LIMIT : Duration.ofSeconds(40)).toNanos();
        while (cluster.world().nowNanos() < deadline && !all.stream().allMatch(Wiping::isOver)) {
            cluster.runFor(ASK_EVERY);
        }
        for (Wiping each : all) {
            if (owed && !each.isOver()) {
                throw new Violation("P11", each.node + " has completed no wipe in " + LIMIT + ": " + each.progress);
            }
        }
    }

    /** The cluster must have been healed. Every wipe that is under way must end, complete or not, and with no step left unanswered. */
    public static void requireEnded(SimulatedCluster cluster) {
        long deadline = cluster.world().nowNanos() + LIMIT.toNanos();
        for (SimNode node : cluster.nodes()) {
            for (long before = 0, age; (age = node.stats().getOrDefault(AGE_OF_PASS, 0L)) > before; before = age) {
                if (cluster.world().nowNanos() > deadline) {
                    throw new Violation("progress", node + " has a wipe that has not ended in " + age + " s");
                }
                cluster.runFor(ASK_EVERY);
            }
        }
        new Convergence(cluster).requirePassesEnd();
    }

    /** The marks that the node's files hold, each with one place where it is. */
    public static Map<Long, String> marksOn(SimNode node) {
        Map<Long, String> found = new TreeMap<>();
        StoredBytes.forEach(
                node.disk().files().copy(), (place, bytes) -> Erasing.findMarks(bytes, mark -> found.put(mark, place)));
        return found;
    }

    /** Whether any of the node's files has those eight bytes. */
    public static boolean holds(SimNode node, long value) {
        boolean[] found = {false};
        StoredBytes.forEach(
                node.disk().files().copy(),
                (_, bytes) -> found[0] |= IntStream.rangeClosed(0, bytes.length - Long.BYTES)
                        .anyMatch(at -> ByteBuffer.wrap(bytes).getLong(at) == value));
        return found[0];
    }

    private boolean isOver() {
        return done || !life.equals(node.life());
    }

    /** Not at once, since an age in whole milliseconds could not show that a wipe began after that very moment. */
    private void askSoon() {
        cluster.world().after(Duration.ofMillis(20), this::ask);
    }

    private void ask() {
        if (!isOver()) {
            node.door().connect(this::take).accept(List.of(new Request.AskWiped(1, elapsedMillis())));
            cluster.world().after(ASK_EVERY, this::ask);
        }
    }

    private void take(Response answer) {
        Response.Wiped wiped = (Response.Wiped) answer;
        progress = wiped.progress();
        if (!done && wiped.ageMillis() < elapsedMillis()) {
            done = true;
            search();
        }
    }

    private long elapsedMillis() {
        return (node.clock.nanoTime() - askedNanos) / 1_000_000;
    }

    private void search() {
        Map<Long, String> found;
        try {
            found = marksOn(node);
        } catch (DamagedException e) {
            if (cluster.excuses().mayFindDamage(node)) {
                return;
            }
            throw e;
        }
        cluster.count("disks_searched");
        gone.forEach((stream, marks) -> marks.forEach((mark, event) -> {
            if (found.containsKey(mark) && stream.history().erasing().hasOnePlaceForEachEvent()) {
                throw new Violation("P11", event + " is still in " + found.get(mark) + " on " + node + " after a wipe");
            }
        }));
    }
}
