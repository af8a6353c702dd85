package io.streamlift.sim.swarm;

import io.streamlift.sim.world.Trace;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** Runs a range of seeds on several threads, and adds up what they reached. */
public final class Swarm {
    /**
     * What a range of seeds came to.
     *
     * @param seedsReaching for each counted branch, in how many seeds it was taken; 0 shows a gap in the simulator
     */
    public record Summary(long seeds, List<Long> failed, Duration simulated, Map<String, Long> seedsReaching) {}

    private final Consumer<Simulation.Result> onResult;
    private final List<Long> failed = new ArrayList<>();
    private final Map<String, Long> seedsReaching = new TreeMap<>();
    private Duration simulated = Duration.ZERO;
    private long seeds;

    private Swarm(Consumer<Simulation.Result> onResult) {
        this.onResult = onResult;
    }

    /** Runs the seeds from {@code first} to {@code last}, both included. Results are handed over one at a time. */
    public static Summary run(long first, long last, int threads, Consumer<Simulation.Result> onResult) {
        Swarm swarm = new Swarm(onResult);
        AtomicLong next = new AtomicLong(first);
        Runnable work = () -> {
            for (long seed = next.getAndIncrement(); seed <= last; seed = next.getAndIncrement()) {
                swarm.add(Simulation.run(seed, Trace.OFF));
            }
        };
        try (ExecutorService pool = Executors.newFixedThreadPool(threads)) {
            IntStream.range(0, threads)
                    .mapToObj(_ -> CompletableFuture.runAsync(work, pool))
                    .toList()
                    .forEach(CompletableFuture::join);
        }
        return swarm.summary();
    }

    private synchronized void add(Simulation.Result result) {
        seeds++;
        simulated = simulated.plus(result.simulated());
        result.counters().forEach((name, count) -> seedsReaching.merge(name, count > 0 ? 1L : 0L, Long::sum));
        if (result.failure() != null) {
            failed.add(result.seed());
        }
        onResult.accept(result);
    }

    private synchronized Summary summary() {
        return new Summary(seeds, failed.stream().sorted().toList(), simulated, seedsReaching);
    }
}
