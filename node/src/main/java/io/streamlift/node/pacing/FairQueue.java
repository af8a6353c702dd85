package io.streamlift.node.pacing;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Divides a budget among classes of work by their weights, as start-time fair queuing does. A class that has nothing
 * to do, or no room at its targets, leaves its share to the others and saves none up.
 */
final class FairQueue {
    /** One class of work. */
    static final class Share {
        /** Steps of work that has begun. They go first, so that moves are never opened faster than they can be finished. */
        final WorkQueue<Pacer.Step> begun = new WorkQueue<>();

        final WorkQueue<Pacer.Step> starts = new WorkQueue<>();

        @Nullable
        Demand lastStarted;

        int startsInARow;
        double weight;
        private double virtualTime;

        private Share(double weight) {
            this.weight = weight;
        }

        void spent(double cost) {
            virtualTime += cost / weight;
        }
    }

    private static final Comparator<Share> BY_TURN = Comparator.comparingDouble(share -> share.virtualTime);

    private final List<Share> shares = new ArrayList<>();
    private double virtualTime;

    Share add(double weight) {
        Share share = new Share(weight);
        shares.add(share);
        return share;
    }

    /** Offers the turn to each class that has work, the one that has had least first, until one takes it. */
    boolean serve(Predicate<Share> takesTurn) {
        shares.forEach(share -> share.virtualTime = Math.max(share.virtualTime, virtualTime));
        shares.sort(BY_TURN);
        for (Share share : shares) {
            double before = share.virtualTime;
            if (share.begun.size() + share.starts.size() > 0 && takesTurn.test(share)) {
                virtualTime = before;
                return true;
            }
        }
        return false;
    }

    int begun() {
        return shares.stream().mapToInt(share -> share.begun.size()).sum();
    }
}
