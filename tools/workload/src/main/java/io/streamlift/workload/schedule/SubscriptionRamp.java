package io.streamlift.workload.schedule;

import static java.util.Objects.requireNonNull;

import io.streamlift.workload.format.Phase;
import io.streamlift.workload.format.Population;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Opens and closes subscriptions, evenly over a phase's first seconds, until each group has the number it should. */
final class SubscriptionRamp {
    private static final long RAMP_NANOS = 10_000_000_000L;

    private final Population population;
    private final SplittableRandom random;
    private final Arrivals arrivals;
    private final Map<Integer, Group> groups = new TreeMap<>();
    private final PriorityQueue<Group> changing = new PriorityQueue<>(
            Comparator.<Group>comparingDouble(group -> group.nextAt).thenComparingInt(group -> group.id));

    /** The streams of the crowd's open subscriptions, oldest first. */
    private int[] crowdStreams = new int[1024];

    private @Nullable Crowd crowd;

    private static final class Group {
        final int id;
        int open;
        int wanted;
        double nextAt;
        double gap;

        Group(int id) {
            this.id = id;
        }
    }

    SubscriptionRamp(Population population, SplittableRandom random, Arrivals arrivals) {
        this.population = population;
        this.random = random;
        this.arrivals = arrivals;
    }

    void begin(Phase phase, Crowd crowd, long from, long until) {
        this.crowd = crowd;
        groups.values().forEach(group -> group.wanted = 0);
        groups.computeIfAbsent(Arrivals.CROWD, Group::new).wanted = phase.subscriptions();
        for (Phase.Hot hot : phase.hot()) {
            groups.computeIfAbsent(population.at(hot.place()), Group::new).wanted += hot.subscriptions();
        }
        for (Group group : groups.values()) {
            if (group.open != group.wanted) {
                group.gap = (double) Math.min(RAMP_NANOS, until - from) / Math.abs(group.wanted - group.open);
                group.nextAt = from;
                changing.add(group);
            }
        }
    }

    void advanceTo(long time) {
        while (!changing.isEmpty() && changing.peek().nextAt <= time) {
            Group group = changing.remove();
            if (group.open < group.wanted) {
                arrivals.subscribe(
                        (long) group.nextAt, group.id == Arrivals.CROWD ? pick(group.open) : group.id, group.id);
                group.open++;
            } else {
                group.open--;
                int stream = group.id == Arrivals.CROWD ? crowdStreams[group.open] : group.id;
                arrivals.unsubscribe((long) group.nextAt, stream, group.id);
            }
            if (group.open != group.wanted) {
                group.nextAt += group.gap;
                changing.add(group);
            }
        }
    }

    private int pick(int index) {
        if (index == crowdStreams.length) {
            crowdStreams = Arrays.copyOf(crowdStreams, 2 * index);
        }
        Crowd active = requireNonNull(crowd);
        crowdStreams[index] = active.stream(random.nextInt(active.size()));
        return crowdStreams[index];
    }
}
