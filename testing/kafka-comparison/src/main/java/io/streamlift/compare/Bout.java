package io.streamlift.compare;

import io.streamlift.compare.drive.Driver;
import io.streamlift.compare.drive.Ladder;
import io.streamlift.compare.drive.Store;
import io.streamlift.compare.drive.Stretch;
import io.streamlift.compare.kafka.KafkaStore;
import io.streamlift.compare.kafka.Tuning;
import io.streamlift.compare.streamlift.StreamliftStore;
import io.streamlift.workload.display.Display;
import io.streamlift.workload.format.Phase;
import io.streamlift.workload.format.Workload;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** One contender's turn at one part, on a fresh cluster. */
record Bout(Part part, Workload workload, Contender contender, Tuning tuning) {
    static final String LIGHT = "light";
    static final String HOLD = "hold";
    static final String BEFORE = "before";
    static final String DURING = "during";
    static final String AFTER = "after";

    /** A cluster that breaks down gives a result that has not passed, so that the others still get their turns. */
    Result run(double mostRate, @Nullable Path dir, Display display) throws IOException {
        display.say("== " + part.label() + ": " + contender.title());
        try (Store store = contender == Contender.STREAMLIFT
                ? new StreamliftStore(workload, dir, display)
                : KafkaStore.start(workload, contender.isKeyed(), tuning, dir, display)) {
            Driver driver = new Driver(store, workload, display);
            driver.load();
            List<Stretch> headline = workload.waves().isEmpty() ? climb(driver, mostRate) : change(driver, store);
            return result(headline, driver.check());
        } catch (RuntimeException e) {
            display.say("FAILED: " + e);
            return result(List.of(), new Driver.Outcome(List.of(e.toString()), 0, List.of()));
        }
    }

    private List<Stretch> climb(Driver driver, double mostRate) {
        driver.play(phase("warmup"));
        List<Stretch> headline = new ArrayList<>(List.of(driver.play(phase(LIGHT))));
        new Ladder(mostRate)
                .climb(
                        headline.getFirst(),
                        rate -> driver.play(at(rate, phase("step"))),
                        rate -> driver.play(at(rate, phase(HOLD))))
                .ifPresent(headline::add);
        return headline;
    }

    private List<Stretch> change(Driver driver, Store store) {
        driver.play(phase("warmup"));
        int factor = workload.waves().getFirst().factor();
        return driver.play(
                List.of(phase(BEFORE), phase(DURING), phase(AFTER)), Map.of(phase(DURING), () -> store.grow(factor)));
    }

    private Result result(List<Stretch> headline, Driver.Outcome outcome) {
        Map<String, Stretch> byName = new LinkedHashMap<>();
        headline.forEach(stretch -> byName.put(stretch.name(), stretch));
        return new Result(
                part, workload.streams(), contender, outcome.problems().isEmpty(), byName, outcome, tuning.settings());
    }

    private Phase phase(String name) {
        return workload.phases().stream()
                .filter(phase -> phase.name().equals(name))
                .findFirst()
                .orElseThrow();
    }

    private static Phase at(double rate, Phase phase) {
        return new Phase(
                phase.name(),
                phase.seconds(),
                rate,
                phase.activeShare(),
                phase.rankShift(),
                phase.zipf(),
                phase.createShare(),
                phase.conditionalShare(),
                phase.racers(),
                phase.readRate(),
                phase.readPages(),
                phase.coldReadShare(),
                phase.subscriptions(),
                phase.reconnectShare(),
                phase.hot());
    }
}
