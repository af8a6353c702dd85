package io.streamlift.workload.schedule;

import io.streamlift.workload.format.Phase;
import io.streamlift.workload.format.Population;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.LongConsumer;
import org.apache.commons.rng.sampling.distribution.DiscreteSampler;
import org.apache.commons.rng.sampling.distribution.RejectionInversionZipfSampler;

/** Plays phases one after another. All of a phase's Poisson processes are drawn as one, whose rate is their sum. */
public final class Schedule {
    private static final double NANOS_PER_SECOND = 1e9;

    private final Population population;
    private final SplittableRandom random;
    private final SubscriptionRamp subscriptions;
    private final Arrivals arrivals;
    private volatile int streams;

    public Schedule(long seed, Population population, Arrivals arrivals) {
        this.population = population;
        this.random = new SplittableRandom(seed);
        this.subscriptions = new SubscriptionRamp(population, random.split(), arrivals);
        this.arrivals = arrivals;
        this.streams = population.size();
    }

    /** How many streams there are, those whose creation has been scheduled included. Any thread may ask. */
    public int streams() {
        return streams;
    }

    /** Plays the phase between two times. Playing it again prolongs it. */
    public void play(Phase phase, long from, long until) {
        Crowd crowd = new Crowd(population, phase);
        subscriptions.begin(phase, crowd, from, until);
        List<Source> sources = sourcesOf(phase, crowd);
        double[] cumulative = sources.stream().mapToDouble(Source::rate).toArray();
        Arrays.parallelPrefix(cumulative, Double::sum);
        double rate = sources.isEmpty() ? 0 : cumulative[cumulative.length - 1];
        double meanGap = NANOS_PER_SECOND / rate;
        for (double at = from + meanGap * random.nextExponential();
                at < until;
                at += meanGap * random.nextExponential()) {
            subscriptions.advanceTo((long) at);
            int found = Arrays.binarySearch(cumulative, random.nextDouble(rate));
            sources.get(found < 0 ? -found - 1 : found).arrive().accept((long) at);
        }
        subscriptions.advanceTo(until);
    }

    private record Source(double rate, LongConsumer arrive) {}

    private List<Source> sourcesOf(Phase phase, Crowd crowd) {
        DiscreteSampler zipf = RejectionInversionZipfSampler.of(random::nextLong, crowd.size(), phase.zipf());
        List<Source> sources = new ArrayList<>();
        sources.add(new Source(phase.appendRate(), at -> {
            boolean creates = happens(phase.createShare());
            boolean races = happens(phase.conditionalShare());
            if (creates) {
                int created = streams;
                streams = created + 1;
                arrivals.race(at, created, races ? phase.racers() : 1);
            } else {
                append(at, crowd.stream(zipf.sample() - 1), races, phase.racers());
            }
        }));
        sources.add(new Source(phase.readRate(), at -> {
            boolean cold = happens(phase.coldReadShare());
            read(at, cold ? random.nextInt(population.size()) : crowd.stream(zipf.sample() - 1), cold, phase);
        }));
        for (Phase.Hot hot : phase.hot()) {
            int stream = population.at(hot.place());
            sources.add(new Source(
                    hot.appendRate(), at -> append(at, stream, happens(hot.conditionalShare()), phase.racersOf(hot))));
            sources.add(new Source(hot.readRate(), at -> read(at, stream, happens(hot.coldReadShare()), phase)));
        }
        sources.removeIf(source -> source.rate() == 0);
        return sources;
    }

    private void append(long at, int stream, boolean races, int racers) {
        if (races) {
            arrivals.race(at, stream, racers);
        } else {
            arrivals.append(at, stream);
        }
    }

    private void read(long at, int stream, boolean cold, Phase phase) {
        int pages = phase.readPages().at(random.nextDouble());
        arrivals.read(at, stream, pages, cold ? random.nextDouble() : Arrivals.TAIL);
    }

    private boolean happens(double share) {
        return share > 0 && random.nextDouble() < share;
    }
}
