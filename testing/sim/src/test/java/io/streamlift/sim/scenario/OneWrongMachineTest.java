package io.streamlift.sim.scenario;

import static java.time.Duration.ofDays;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.client.core.RetentionChange;
import io.streamlift.protocol.client.Request;
import io.streamlift.protocol.cluster.Retention;
import io.streamlift.sim.cluster.SimClient;
import io.streamlift.sim.cluster.SimNode;
import io.streamlift.sim.cluster.SimStream;
import io.streamlift.sim.cluster.SimulatedCluster;
import io.streamlift.sim.world.Dice;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Explores the fault model of journal/one-wrong-machine.md. One machine, which holds a node, a registry member or both,
 * has any clock. No read may lack a young event or show one that an earlier read lacked. {@code -Dseeds=N} runs more.
 */
class OneWrongMachineTest {
    private static final long STEP_MILLIS = 100;

    /** What a time may be out by for being learnt over the simulated network. */
    private static final long DELAY_MILLIS = 50;

    /** A wrong timer goes unchecked for this long at most, while every process is up. */
    private static final long UNCHECKED_MILLIS = 8_000;

    /** When each event was first sent, and when it was acknowledged, if it has been. */
    private final List<Long> sentMillis = new ArrayList<>();

    private final List<Long> ackedMillis = new ArrayList<>();

    private SimulatedCluster cluster = SimulatedCluster.of(1, "a");
    private SimStream stream = cluster.stream("none");
    private Dice dice = new Dice(0);
    private @Nullable SimNode wrongNode;
    private boolean hasMember;
    private boolean memberLeads;
    private boolean registryRuns = true;
    private long skewMillis;
    private double wallRate = 1;
    private double timerRate = 1;
    private long ageMillis;
    private long earlyMillis = DELAY_MILLIS;

    /** The acknowledged events that a finished read has lacked. */
    private final BitSet gone = new BitSet();

    private final List<String> broken = new ArrayList<>();

    private int reads;

    static LongStream seeds() {
        // In seed 71 both peers of a suspended machine have had no agreement.
        return LongStream.concat(LongStream.rangeClosed(1, Long.getLong("seeds", 10)), LongStream.of(71))
                .distinct();
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void aWrongTimeOfDayAmidCrashesAndOutages(long seed) {
        begin(seed);
        for (int step = 0; step < 2_000; step++) {
            if (dice.chance(0.01)) {
                disturbTimeOfDay();
            }
            if (dice.chance(0.02)) {
                crashOrStartSomething();
            }
            work();
        }
        end();
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void aWrongTimerWhileEveryProcessIsUp(long seed) {
        begin(seed);
        timerRate = dice.pick(List.of(0.75, 0.92, 1.08, 1.25));
        wallRate = dice.chance(0.7) ? timerRate : 1;
        earlyMillis = 1_000 + (long) (Math.abs(timerRate - 1) * UNCHECKED_MILLIS);
        for (int step = 0; step < 4_500; step++) {
            if (dice.chance(0.0005)) {
                disturbTimeOfDay();
            }
            work();
        }
        end();
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void aMachineThatIsSuspendedNowAndThen(long seed) {
        begin(seed, 2);
        // A standstill of under a second is not looked for.
        earlyMillis = 1_000 + DELAY_MILLIS;
        for (int round = 0; round < 4; round++) {
            workFor(dice.between(30, 200));
            skewMillis = dice.chance(0.5) ? 0 : skewMillis;
            workFor(dice.between(0, 100));
            suspend(dice.between(20, 600), dice.chance(0.6));
        }
        workFor(300);
        end();
    }

    /** One other node may die meanwhile, if a third is left. */
    private void suspend(int steps, boolean clockStandsStill) {
        SimNode other = dice.pick(cluster.nodes());
        boolean dies = !other.equals(wrongNode) && cluster.nodes().size() > 2 && dice.chance(0.4);
        if (wrongNode != null) {
            wrongNode.pause();
        }
        if (memberLeads) {
            cluster.nodes()
                    .forEach(node ->
                            cluster.cut(node.endpoint(), cluster.registry().endpoint()));
        }
        timerRate = 0;
        wallRate = clockStandsStill ? 0 : 1;
        int first = dice.between(0, steps);
        workFor(first);
        if (dies) {
            other.killProcess();
        }
        workFor(steps - first);
        timerRate = 1;
        wallRate = 1;
        setClocks();
        cluster.network().heal();
        if (wrongNode != null) {
            wrongNode.resume();
        }
        if (dies) {
            workFor(dice.between(0, 200));
            other.start();
        }
    }

    private void workFor(int steps) {
        for (int step = 0; step < steps; step++) {
            work();
        }
    }

    private void begin(long seed) {
        begin(seed, 1);
    }

    private void begin(long seed, int leastNodes) {
        dice = new Dice(seed);
        String[] names = Arrays.copyOf(new String[] {"a", "b", "c", "d"}, dice.between(leastNodes, 4));
        cluster = SimulatedCluster.of(seed, names);
        stream = cluster.createStreamOn("a");
        if (names.length >= 3 && dice.chance(0.7)) {
            stream.moveAndAwaitSettled("a", "b", "c");
        }
        ageMillis = dice.spread(3_000, 60_000);
        stream.retainAndAwait(limit());
        cluster.runFor(ofSeconds(5));
        wrongNode = dice.chance(0.8) ? cluster.node(dice.chance(0.5) ? "a" : dice.pick(List.of(names))) : null;
        // Otherwise that machine would be the whole cluster.
        hasMember = wrongNode == null || (names.length > 1 && dice.chance(0.4));
        memberLeads = hasMember;
    }

    private void disturbTimeOfDay() {
        Duration most = dice.pick(List.of(ofSeconds(3), ofSeconds(30), ofSeconds(200), ofDays(3)));
        skewMillis = dice.chance(0.25) ? 0 : dice.spread(most.toMillis() / 10, most.toMillis());
        skewMillis *= dice.chance(0.5) ? 1 : -1;
        wallRate = dice.chance(0.2) ? dice.pick(List.of(0.0, 0.9, 1.1, 10.0)) : 1;
    }

    private void crashOrStartSomething() {
        SimNode node = dice.pick(cluster.nodes());
        if (!registryRuns) {
            memberLeads = hasMember && dice.chance(0.5);
            setClocks();
            cluster.registry().start();
            registryRuns = true;
        } else if (dice.chance(0.2)) {
            cluster.registry().stop();
            registryRuns = false;
        } else if (!node.isRunning()) {
            node.start();
        } else if (dice.chance(0.5)) {
            node.killProcess();
            if (dice.chance(0.5)) {
                node.start();
            }
        }
    }

    private void setClocks() {
        if (wrongNode != null) {
            wrongNode.skewClock(ofMillis(skewMillis));
            wrongNode.runTimerAt(timerRate);
        }
        cluster.registry().skewClock(ofMillis(memberLeads ? skewMillis : 0));
        cluster.registry().runTimerAt(memberLeads ? timerRate : 1);
    }

    private void work() {
        skewMillis += Math.round((wallRate - 1) * STEP_MILLIS);
        setClocks();
        if (dice.chance(0.2)) {
            append();
        }
        if (dice.chance(0.3)) {
            read();
        }
        if (dice.chance(0.003)) {
            // Any change makes final what the age hides.
            var _ = stream.retain(Request.ANY_POSITION, limit());
        }
        cluster.runFor(ofMillis(STEP_MILLIS));
    }

    private void append() {
        int event = sentMillis.size();
        sentMillis.add(nowMillis());
        ackedMillis.add(Long.MAX_VALUE);
        var _ = stream.append(Integer.toString(event)).thenAccept(outcome -> {
            if (outcome == SimClient.Outcome.STORED) {
                ackedMillis.set(event, nowMillis());
            }
        });
    }

    private void read() {
        long begunMillis = nowMillis();
        boolean[] goneBefore = new boolean[sentMillis.size()];
        gone.stream().forEach(event -> goneBefore[event] = true);
        cluster.client()
                .read(
                        stream,
                        0,
                        Integer.MAX_VALUE,
                        false,
                        page -> page.ifPresent(events -> {
                            reads++;
                            BitSet shown = new BitSet();
                            events.forEach(stored -> shown.set(
                                    Integer.parseInt(new String(stored.event().data(), StandardCharsets.UTF_8))));
                            for (int event = 0; event < goneBefore.length; event++) {
                                long age = nowMillis() - sentMillis.get(event);
                                if (shown.get(event) && goneBefore[event]) {
                                    broken.add("at %d ms event %d came back, %d ms old"
                                            .formatted(nowMillis(), event, age));
                                } else if (!shown.get(event) && ackedMillis.get(event) < begunMillis) {
                                    if (age < ageMillis - earlyMillis) {
                                        broken.add("at %d ms event %d had gone, %d ms old"
                                                .formatted(nowMillis(), event, age));
                                    }
                                    // What a wrong timer has hidden a little early is shown again, and rightly.
                                    gone.set(event, gone.get(event) || timerRate == 1 || age > ageMillis + earlyMillis);
                                }
                            }
                        }));
    }

    private void end() {
        wallRate = 1;
        timerRate = 1;
        skewMillis = 0;
        setClocks();
        cluster.heal();
        cluster.runFor(ofSeconds(60));
        int before = reads;
        read();
        cluster.runUntil(() -> reads > before);
        assertThat(broken.stream().limit(2))
                .as(
                        "%d nodes, age %d ms, wrong node %s, wrong member %s",
                        cluster.nodes().size(), ageMillis, wrongNode, hasMember)
                .isEmpty();
    }

    private RetentionChange limit() {
        return new RetentionChange(0, new RetentionChange.Limits(ageMillis, Retention.UNLIMITED), false);
    }

    private long nowMillis() {
        return cluster.world().nowNanos() / 1_000_000;
    }
}
