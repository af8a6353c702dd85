package io.streamlift.faults;

import io.streamlift.faults.nemesis.Episode;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/** One of the parts of a run, numbered from 1. Each has its own cluster, the whole load, and a share of the episodes. */
public record Part(int number, int of) {
    public static final Part WHOLE = new Part(1, 1);

    /** An episode that may lose a disk waits four minutes in {@code stream recover}, and so takes as long as this many others. */
    private static final int LOST_DISK_WEIGHT = 7;

    public Part {
        if (number < 1 || number > of) {
            throw new IllegalArgumentException("there is no part " + number + " of " + of);
        }
    }

    static List<Part> all(int parts) {
        if (parts < 1) {
            throw new IllegalArgumentException("a run has at least one part");
        }
        return IntStream.rangeClosed(1, parts)
                .mapToObj(number -> new Part(number, parts))
                .toList();
    }

    boolean isWhole() {
        return of == 1;
    }

    Path dirIn(Path run) {
        return isWhole() ? run : run.resolve("part-" + number + "-of-" + of);
    }

    /** So that the parts choose different victims and requests. */
    long seedFrom(long seed) {
        return isWhole() ? seed : new SplittableRandom(seed).longs(number).reduce(0, (_, last) -> last);
    }

    /** Each episode goes to the part that has least to do so far, the longest first. So those of one kind go to different parts. */
    List<Episode> shareOf(List<Episode> deck, long seed) {
        if (isWhole()) {
            return deck;
        }
        if (deck.size() < of) {
            throw new IllegalArgumentException(of + " parts need at least as many episodes");
        }
        List<Episode> kinds = Arrays.asList(Episode.values());
        Collections.shuffle(kinds, new SplittableRandom(seed));
        List<Episode> sorted = new ArrayList<>(deck);
        sorted.sort(Comparator.comparingInt(Part::weightOf).reversed().thenComparingInt(kinds::indexOf));
        List<Integer> loads = new ArrayList<>(Collections.nCopies(of, 0));
        List<Episode> share = new ArrayList<>();
        for (Episode episode : sorted) {
            int least = loads.indexOf(Collections.min(loads));
            loads.set(least, loads.get(least) + weightOf(episode));
            if (least == number - 1) {
                share.add(episode);
            }
        }
        return share;
    }

    /** Equal runs of the cores, or all of them if there are fewer than parts. */
    List<Integer> coresOf(List<Integer> cores) {
        return cores.size() < of ? cores : cores.subList(cores.size() * (number - 1) / of, cores.size() * number / of);
    }

    private static int weightOf(Episode episode) {
        return episode.mayLoseStreams() ? LOST_DISK_WEIGHT : 1;
    }

    @Override
    public String toString() {
        return "part " + number + " of " + of;
    }
}
