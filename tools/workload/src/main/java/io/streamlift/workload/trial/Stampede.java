package io.streamlift.workload.trial;

import io.streamlift.client.Events;
import io.streamlift.local.ClusterOptions;
import io.streamlift.local.LocalProcess;
import io.streamlift.local.Reaper;
import io.streamlift.protocol.stream.EventBlock;
import io.streamlift.protocol.stream.StreamName;
import io.streamlift.workload.format.Population;
import io.streamlift.workload.run.Plan;
import io.streamlift.workload.traffic.RunClock;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;

/**
 * Kills one node of three, and sends both survivors an append for every stream four times a second, until each stream has
 * taken its own. The callers ignore flow control and never back off. See journal/bugs/eager-callers-stall-a-failover.md.
 *
 * @param busyLoops how many processes spin on each survivor's one core
 * @param seconds after which streams that still wait fail the trial
 */
public record Stampede(int streams, int busyLoops, int seconds) implements Trial {
    private static final double POLL_SECONDS = 0.02;
    private static final int STREAMS_READ_BACK = 200;

    @Override
    public ClusterOptions cluster() {
        return ClusterOptions.of(Loads.NODES).withSmallNodes();
    }

    @Override
    public void measure(Rig rig) {
        Plan plan = Loads.plan("stampede", streams, List.of(Loads.appends("warmup", 1, 1, List.of())));
        rig.preload(plan);
        Population population = new Population(plan.workload(), 1);
        List<StreamName> names =
                IntStream.range(0, streams).mapToObj(population::name).toList();
        Map<StreamName, EventBlock> waiting = new ConcurrentHashMap<>();
        names.forEach(name -> waiting.put(name, EventBlock.of(List.of(Events.json("stampede", "{}")))));

        List<LocalProcess> nodes = rig.cluster().nodes();
        nodes.get(2).kill();
        rig.say("Killed " + nodes.get(2) + ".");
        RunClock clock = new RunClock();
        try (Reaper _ = rig.cluster().startBusyLoops(nodes.get(0), busyLoops);
                Reaper _ = rig.cluster().startBusyLoops(nodes.get(1), busyLoops);
                var _ = new EagerCaller(nodes.get(0).address(), names, waiting);
                var _ = new EagerCaller(nodes.get(1).address(), names, waiting)) {
            clock.startIn(Duration.ZERO);
            while (!waiting.isEmpty() && clock.now() < RunClock.nanos(seconds)) {
                clock.sleepUntil(clock.now() + RunClock.nanos(POLL_SECONDS));
            }
            rig.note("served_seconds", RunClock.seconds(clock.now()));
        }
        rig.count("streams_waiting", waiting.size());
        rig.require(waiting.isEmpty() && isStoredOnce(rig, names));
        for (String counter : List.of(
                "elections_won",
                "elections_failed",
                "leaders_deposed",
                "peers_lost",
                "requests_overloaded",
                "redirects",
                "appends_repeated")) {
            rig.note(counter, rig.counterOf(nodes.get(0), counter) + rig.counterOf(nodes.get(1), counter));
        }
    }

    /** Each stream of a sample must have its preloaded event, and one more however often that was sent. */
    private boolean isStoredOnce(Rig rig, List<StreamName> names) {
        return IntStream.iterate(0, index -> index < streams, index -> index + Math.ceilDiv(streams, STREAMS_READ_BACK))
                .allMatch(index ->
                        rig.client().read(names.get(index).toString(), 0, 3).size() == 2);
    }
}
