package io.streamlift.workload.check;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;

/** Counts every violation, and keeps the first few of each check in words. */
public final class Violations {
    private static final int EXAMPLES = 20;

    private final Map<Check, Finding> findings = new EnumMap<>(Check.class);

    /** How often one check failed. */
    public record Finding(Check check, long violations, List<String> examples) {
        public Finding plus(Finding other) {
            List<String> both = new ArrayList<>(examples);
            both.addAll(other.examples);
            return new Finding(
                    check,
                    violations + other.violations,
                    List.copyOf(both.subList(0, Math.min(EXAMPLES, both.size()))));
        }
    }

    public synchronized void add(Check check, String what) {
        findings.merge(check, new Finding(check, 1, List.of(what)), Finding::plus);
    }

    /** One finding for each check, in order, whether it failed or not. */
    public synchronized List<Finding> findings() {
        return Arrays.stream(Check.values())
                .map(check -> findings.getOrDefault(check, new Finding(check, 0, List.of())))
                .toList();
    }
}
