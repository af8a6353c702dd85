package io.streamlift.workload.schedule;

import io.streamlift.workload.format.Phase;
import io.streamlift.workload.format.Population;

/** The active streams of a phase, busiest first. */
record Crowd(Population population, int size, int firstRank) {
    Crowd(Population population, Phase phase) {
        this(population, Math.max(1, population.portion(phase.activeShare())), population.portion(phase.rankShift()));
    }

    int stream(int k) {
        return population.ofRank((long) firstRank + k);
    }
}
