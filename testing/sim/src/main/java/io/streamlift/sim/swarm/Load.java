package io.streamlift.sim.swarm;

import io.streamlift.protocol.client.Request;
import io.streamlift.protocol.stream.Event;
import io.streamlift.sim.check.Append;
import io.streamlift.sim.check.Erasing;
import io.streamlift.sim.cluster.SimClient;
import io.streamlift.sim.cluster.SimStream;
import io.streamlift.sim.cluster.SimTail;
import io.streamlift.sim.cluster.SimulatedCluster;
import io.streamlift.sim.world.Dice;
import io.streamlift.sim.world.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;

/**
 * The applications: writers that race and retry, readers and subscribers. Operations begin whether or not earlier ones
 * have ended, and crowd around changes to a stream's record, since a promotion is over in milliseconds.
 */
final class Load {
    private static final int MAX_TAILS = 12;
    private static final int MAX_RETRIES = 3;
    private static final int PRELOAD_BATCH = 50;

    private final SimulatedCluster cluster;
    private final World world;
    private final Mix mix;
    private final Dice dice;
    private final List<SimStream> busy = new ArrayList<>();
    private final List<SimTail> tails = new ArrayList<>();
    private boolean storming;
    private boolean marksPayloads;
    private int burstsLeft;

    Load(SimulatedCluster cluster, Mix mix) {
        this.cluster = cluster;
        this.world = cluster.world();
        this.mix = mix;
        this.dice = world.forkDice();
        // The numbers scatter the streams over the slots, and so over nodes and shards.
        for (int i = 0; i < mix.busyStreams(); i++) {
            busy.add(cluster.stream((char) ('a' + i) + "/" + dice.between(10, 99)));
        }
        cluster.registry().onChange((name, _) -> burst(cluster.stream(name)));
    }

    /** Gives some streams a past. The others are created in the storm, by whatever touches them first. */
    void preload() {
        for (int i = 0; i < mix.idleStreams(); i++) {
            SimStream idle = cluster.stream("z/" + i);
            if (dice.chance(0.2)) {
                // Subscribing creates a stream with no events, which has to move like any other.
                SimTail tail = dice.pick(cluster.clients()).subscribe(idle, 0);
                world.after(Duration.ofMillis(200), tail::close);
            } else {
                write(idle, dice.between(1, 3), 100, Request.ANY_POSITION);
            }
        }
        for (int written = 0; written < mix.preloadedEvents(); written += PRELOAD_BATCH) {
            write(busy.getFirst(), PRELOAD_BATCH, Math.min(mix.maxEventBytes(), 1_000), Request.ANY_POSITION);
            world.runFor(Duration.ofMillis(2));
        }
        for (SimStream stream : busy) {
            if (dice.chance(0.5)) {
                append(stream);
            } else if (dice.chance(0.3)) {
                // A tail that may not create its stream waits, into the storm, for a writer to do so.
                dice.pick(cluster.clients()).subscribe(stream, dice.chance(0.5) ? Request.END : 0, false);
            }
        }
        world.runFor(Duration.ofMillis(100));
    }

    /** Gives every event data by which it can be found on a disk. */
    void markPayloads() {
        marksPayloads = true;
    }

    void beginStorm() {
        storming = true;
        burstsLeft = 10 + mix.operationsPerStorm() / 10 + 4 * mix.faultsPerStorm();
        for (int i = 0; i < mix.operationsPerStorm(); i++) {
            SimStream stream = pickStream();
            later(mix.moment(dice), () -> operate(stream));
        }
    }

    void endStorm() {
        storming = false;
    }

    /** One of the busy streams, of which the first is hot. */
    SimStream pickStream() {
        return dice.chance(0.3) ? busy.getFirst() : dice.pick(busy);
    }

    /** Begins a few operations on the stream within the next moments. */
    void burst(SimStream stream) {
        if (storming && burstsLeft > 0 && busy.contains(stream) && dice.chance(0.7)) {
            burstsLeft--;
            for (int i = dice.between(1, mix.maxEventBytes() > 100_000 ? 1 : 6); i > 0; i--) {
                later(dice.spread(Duration.ofNanos(300_000), Duration.ofMillis(200)), () -> operate(stream));
            }
        }
    }

    /** Begins an append on the condition that the stream exists. */
    void appendIfExists(SimStream stream) {
        write(stream, batchSize(), Math.min(mix.maxEventBytes(), 1_000), Request.STREAM_EXISTS);
    }

    private void operate(SimStream stream) {
        if (dice.chance(0.05)) {
            subscribe(stream);
        } else if (dice.chance(mix.readShare())) {
            read(stream);
        } else {
            append(stream);
        }
    }

    private void append(SimStream stream) {
        if (!dice.chance(mix.conditionalShare())) {
            write(stream, batchSize(), mix.maxEventBytes(), Request.ANY_POSITION);
            return;
        }
        long end = stream.history().knownEnd();
        long expected = dice.chance(0.9) ? end : Math.max(0, end + dice.between(-2, 2));
        for (int racers = dice.between(1, 3); racers > 0; racers--) {
            write(stream, batchSize(), mix.maxEventBytes(), expected);
        }
    }

    private int batchSize() {
        return dice.chance(0.7) ? 1 : dice.between(2, mix.maxEventBytes() <= 1_000 && dice.chance(0.2) ? 20 : 4);
    }

    private void write(SimStream stream, int count, int maxBytes, long expected) {
        List<Event> events = new ArrayList<>();
        for (int i = 0; i < count; i++) {
            byte[] data = new byte[(int) dice.spread(1, maxBytes) - 1];
            Arrays.fill(data, (byte) dice.anyLong());
            UUID id = dice.uuid();
            data = marksPayloads ? Erasing.marked(id, data) : data;
            events.add(new Event(id, dice.chance(0.5) ? "" : "t", new byte[dice.between(0, 2)], data, false));
        }
        Append append = stream.history().prepare(events, expected);
        if (storming && dice.chance(mix.doorShare())) {
            dice.pick(cluster.nodes()).door().append(stream, append, dice.chance(0.5));
            if (dice.chance(0.3)) {
                later(dice.spread(Duration.ofNanos(100_000), Duration.ofSeconds(1)), () -> call(stream, append, 0));
            }
        } else {
            call(stream, append, MAX_RETRIES);
        }
    }

    /** An application retries what failed. Now and then it also repeats what worked, as after a crash of its own. */
    private void call(SimStream stream, Append append, int retries) {
        dice.pick(cluster.clients()).append(stream, append, outcome -> {
            boolean answered = outcome == SimClient.Outcome.STORED || outcome == SimClient.Outcome.CONFLICT;
            if (retries > 0 && dice.chance(answered ? 0.1 : 0.7)) {
                later(dice.spread(Duration.ofMillis(1), mix.storm()), () -> call(stream, append, retries - 1));
            }
            if (outcome == SimClient.Outcome.STORED && dice.chance(0.1)) {
                later(Duration.ZERO, () -> read(stream));
            }
            if (outcome == SimClient.Outcome.STORED && dice.chance(mix.doorShare())) {
                later(
                        Duration.ZERO,
                        () -> cluster.nodes().forEach(node -> node.door().readLast(stream, dice.chance(0.1))));
            }
        });
    }

    private void read(SimStream stream) {
        boolean backward = dice.chance(0.5);
        long from = backward && dice.chance(0.7) ? Request.END : somewhereIn(stream);
        dice.pick(cluster.clients()).read(stream, from, (int) dice.spread(1, 200), backward, _ -> {});
    }

    private void subscribe(SimStream stream) {
        if (tails.size() == MAX_TAILS || (!tails.isEmpty() && dice.chance(0.2))) {
            tails.remove(dice.between(0, tails.size() - 1)).close();
        }
        long from = dice.chance(0.3) ? Request.END : somewhereIn(stream);
        tails.add(dice.pick(cluster.clients()).subscribe(stream, from, dice.chance(0.7)));
    }

    /** Mostly about the end, where a stale answer would show. */
    private long somewhereIn(SimStream stream) {
        int end = (int) stream.history().knownEnd();
        return dice.chance(0.6) ? Math.max(0, end + dice.between(-3, 1)) : dice.between(0, end);
    }

    private void later(Duration delay, Runnable action) {
        world.after(delay, () -> {
            if (storming) {
                action.run();
            }
        });
    }
}
