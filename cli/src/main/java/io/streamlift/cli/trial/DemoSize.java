package io.streamlift.cli.trial;

import java.util.List;

/** The demo that fits a machine with that many cores, which its servers and its clients share. See journal/first-minutes.md. */
record DemoSize(int cores) {
    private static final int SMALL_BELOW_CORES = 8;
    private static final int FULL_SIZE_CORES = 32;

    int streams() {
        return shareOf(100_000);
    }

    int rate() {
        return shareOf(6_000);
    }

    int hotRate() {
        return shareOf(4_000);
    }

    /** Four is the fewest that leaves three replicas when one is destroyed. */
    int nodes() {
        return isSmall() ? 4 : 5;
    }

    boolean addsNodes() {
        return !isSmall();
    }

    /** On a small machine, the optimizing compilers of seven servers would take the cores for longer than the demo lasts. */
    List<String> serverFlags() {
        return isSmall() ? List.of("-XX:TieredStopAtLevel=1") : List.of();
    }

    private boolean isSmall() {
        return cores < SMALL_BELOW_CORES;
    }

    private int shareOf(int fullSize) {
        return fullSize * Math.min(cores, FULL_SIZE_CORES) / FULL_SIZE_CORES / 100 * 100;
    }
}
