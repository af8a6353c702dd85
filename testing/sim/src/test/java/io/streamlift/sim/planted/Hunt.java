package io.streamlift.sim.planted;

import io.streamlift.sim.swarm.Simulation;
import io.streamlift.sim.world.Trace;
import java.lang.reflect.Constructor;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The part of {@code bin/planted-bugs} that runs whatever build is on the class path, and judges how it fails.
 *
 * <p>Its arguments are the promises that should break, with commas between them, and then any number of trials: a
 * scenario as {@code Class.method}, or {@code Class.method.first.second} if it takes arguments, or a number of seeds. For each
 * it prints the verdict, the check, the place and the evidence, with tabs between them.
 */
final class Hunt {
    /** A planted bug can make the code spin, which no simulated clock would notice. */
    private static final long PATIENCE_MINUTES = 30;

    private record Finding(long seed, Verdict verdict) {}

    private final Set<String> promises;
    private final List<Finding> findings = new ArrayList<>();
    private final AtomicLong lastSeed = new AtomicLong();

    private Hunt(Set<String> promises) {
        this.promises = promises;
    }

    public static void main(String[] arguments) throws ReflectiveOperationException {
        CompletableFuture.delayedExecutor(PATIENCE_MINUTES, TimeUnit.MINUTES)
                .execute(() -> Runtime.getRuntime().halt(1));
        Set<String> promises = Set.of(arguments[0].split(",", -1));
        for (String trial : List.of(arguments).subList(1, arguments.length)) {
            if (Character.isDigit(trial.charAt(0))) {
                new Hunt(promises).search(Long.parseLong(trial));
            } else {
                print(Verdict.of(play(trial), promises), trial);
            }
        }
    }

    private static Object parse(Class<?> type, String text) {
        if (type.isEnum()) {
            return Stream.of(type.getEnumConstants())
                    .filter(constant -> constant.toString().equals(text))
                    .findAny()
                    .orElseThrow();
        }
        return type == boolean.class ? (Object) Boolean.valueOf(text) : Long.valueOf(text);
    }

    private static @Nullable Throwable play(String scenario) throws ReflectiveOperationException {
        String[] names = scenario.split("\\.", -1);
        Class<?> type = Class.forName("io.streamlift.sim.scenario." + names[0]);
        Constructor<?> constructor = type.getDeclaredConstructor();
        Method method = Stream.of(type.getDeclaredMethods())
                .filter(each -> each.getName().equals(names[1]))
                .findAny()
                .orElseThrow(() -> new NoSuchMethodException(scenario));
        Object[] arguments = new Object[method.getParameterCount()];
        Arrays.setAll(arguments, i -> parse(method.getParameterTypes()[i], names[2 + i]));
        constructor.setAccessible(true);
        method.setAccessible(true);
        try {
            method.invoke(constructor.newInstance(), arguments);
            return null;
        } catch (InvocationTargetException e) {
            return e.getCause();
        }
    }

    /** Reports the lowest seed of the strongest verdict, so the number of threads makes no difference. */
    private void search(long seeds) {
        lastSeed.set(seeds);
        AtomicLong next = new AtomicLong(1);
        Runnable work = () -> {
            for (long seed = next.getAndIncrement(); seed <= lastSeed.get(); seed = next.getAndIncrement()) {
                judge(seed, Simulation.run(seed, Trace.OFF).failure());
            }
        };
        int threads = Runtime.getRuntime().availableProcessors();
        try (ExecutorService pool = Executors.newFixedThreadPool(threads)) {
            IntStream.range(0, threads)
                    .mapToObj(_ -> CompletableFuture.runAsync(work, pool))
                    .toList()
                    .forEach(CompletableFuture::join);
        }
        Optional<Finding> best = findings.stream()
                .min(Comparator.comparing((Finding finding) -> finding.verdict.kind())
                        .thenComparingLong(Finding::seed));
        print(
                best.map(Finding::verdict).orElse(Verdict.PASSED),
                best.map(finding -> "seed " + finding.seed).orElse("seeds 1.." + seeds));
    }

    private synchronized void judge(long seed, @Nullable Throwable failure) {
        Verdict verdict = Verdict.of(failure, promises);
        if (failure != null) {
            findings.add(new Finding(seed, verdict));
        }
        if (verdict.kind() == Verdict.Kind.CAUGHT) {
            lastSeed.accumulateAndGet(seed, Math::min);
        }
    }

    private static void print(Verdict verdict, String place) {
        System.out.println(String.join("\t", verdict.kind().name(), verdict.check(), place, verdict.evidence()));
    }
}
