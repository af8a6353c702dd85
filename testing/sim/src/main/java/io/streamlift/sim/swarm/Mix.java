package io.streamlift.sim.swarm;

import io.streamlift.sim.world.Dice;
import java.time.Duration;
import java.util.List;

/**
 * What one seed is made of.
 *
 * @param idleStreams streams that are written before the first storm and then only moved
 * @param operationsPerStorm how many appends, reads and subscriptions begin in a storm, bursts aside
 * @param doorShare the share of operations that go straight to some node, whether or not it leads
 * @param moveAmbush the chance that a change to a stream's record brings a fault on one of its nodes within moments
 * @param electionAmbush the same for each request for a vote
 */
record Mix(
        int nodes,
        int zones,
        int maxShards,
        boolean tinyMemory,
        int defaultFactor,
        int maxFactor,
        Duration grace,
        int clients,
        int busyStreams,
        int idleStreams,
        int preloadedEvents,
        int maxEventBytes,
        int storms,
        Duration storm,
        int operationsPerStorm,
        double conditionalShare,
        double readShare,
        double doorShare,
        int wavesPerStorm,
        int faultsPerStorm,
        Duration longestFault,
        double moveAmbush,
        double electionAmbush,
        List<Fault> faults,
        List<DiskLoss> diskLosses,
        Hardships hardships) {

    static Mix draw(Dice dice, Hardships hardships) {
        boolean marathon = dice.chance(0.01);
        int nodes = dice.pick(List.of(2, 3, 3, 4, 4, 4, 5, 5, 6, 6, 7));
        int maxFactor = Math.min(nodes, dice.pick(List.of(2, 3, 3, 3, 3, 4, 5, 5)));
        int maxEventBytes = dice.chance(0.02) ? 900_000 : dice.pick(List.of(10, 100, 100, 1_000, 1_000, 20_000));
        boolean tinyMemory = dice.chance(0.4);
        boolean heavy = maxEventBytes > 100_000;
        Duration storm = marathon ? Duration.ofSeconds(dice.between(60, 200)) : Duration.ofSeconds(dice.between(2, 15));
        return new Mix(
                nodes,
                dice.between(1, 3),
                dice.pick(List.of(1, 1, 2, 3)),
                tinyMemory,
                dice.pick(List.of(1, 1, maxFactor, dice.between(1, maxFactor))),
                maxFactor,
                Duration.ofSeconds(dice.pick(List.of(2, 5, 60))),
                dice.between(1, 3),
                (int) dice.spread(1, 10),
                dice.chance(tinyMemory ? 0.25 : 0.05) ? (int) dice.spread(10, 200) : dice.between(0, 3),
                dice.chance(0.25) && !heavy ? (int) dice.spread(50, 2_000) : 0,
                maxEventBytes,
                dice.pick(List.of(1, 1, 2, 2, 3)),
                storm,
                (int) dice.spread(20, heavy ? 60 : 400) * (marathon ? 5 : 1),
                dice.pick(List.of(0.0, 0.2, 0.9)),
                dice.pick(List.of(0.1, 0.3, 0.6)),
                dice.pick(List.of(0.0, 0.1, 0.5)),
                Math.max(hardships.rot() ? 3 : 0, dice.between(0, 6)) * (marathon ? 4 : 1),
                (int) dice.spread(2, 24) * (marathon ? 4 : 1),
                dice.pick(List.of(Duration.ofMillis(300), Duration.ofSeconds(3), storm, storm)),
                dice.pick(List.of(0.0, 0.05, 0.3)),
                dice.pick(List.of(0.0, 0.0, 0.05, 0.3)),
                dice.some((int) dice.spread(1, Fault.values().length), List.of(Fault.values())),
                dice.some(dice.between(0, 2), List.of(DiskLoss.values())),
                hardships);
    }

    /** Half are spread down to a blink, and half are long enough for timeouts to fire. */
    Duration faultLength(Dice dice) {
        return dice.spread(dice.chance(0.5) ? Duration.ofMillis(5) : longestFault.dividedBy(5), longestFault);
    }

    /** Any moment of a storm that begins now. */
    Duration moment(Dice dice) {
        return Duration.ofNanos(dice.between(0, (int) (storm.toNanos() / 1000)) * 1000L);
    }
}
