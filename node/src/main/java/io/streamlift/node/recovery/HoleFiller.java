package io.streamlift.node.recovery;

import io.streamlift.node.log.Lineage;
import io.streamlift.node.log.Point;
import io.streamlift.node.recovery.RecoveryPlan.Copy;
import io.streamlift.node.recovery.RecoveryPlan.Share;
import io.streamlift.node.recovery.RecoveryPlan.Stretch;
import java.util.ArrayList;
import java.util.List;

/** Fills the holes in one copy of a lost stream from other copies that are known to have the same events there. */
final class HoleFiller {
    private HoleFiller() {}

    /** The gap-free runs, in rising order, that all copies together have of what is kept of one log. */
    static <T> List<List<Share<T>>> runsAlong(Copy<T> log, List<Copy<T>> copies, long firstKept) {
        List<Share<T>> offers = new ArrayList<>();
        for (Copy<T> copy : copies) {
            copy.readableUpTo(agreement(copy, log)).forEach(stretch -> offers.add(new Share<>(copy, stretch)));
        }
        List<List<Share<T>>> runs = new ArrayList<>();
        List<Share<T>> run = new ArrayList<>();
        for (long position = firstKept; position < log.last().position(); ) {
            Share<T> longest = null;
            long next = Long.MAX_VALUE;
            for (Share<T> offer : offers) {
                if (offer.stretch().holds(position) && (longest == null || isBetter(offer, longest, log.last()))) {
                    longest = offer;
                } else if (offer.stretch().from() > position) {
                    next = Math.min(next, offer.stretch().from());
                }
            }
            if (longest == null) {
                run = new ArrayList<>();
                position = next;
                continue;
            }
            if (run.isEmpty()) {
                runs.add(run);
                run.add(longest);
            } else {
                run.add(new Share<>(
                        longest.copy(), new Stretch(position, longest.stretch().end())));
            }
            position = longest.stretch().end().position();
        }
        return runs;
    }

    /** How far two logs are known to have the same events. */
    private static <T> Point agreement(Copy<T> copy, Copy<T> log) {
        if (copy.last().ballot().equals(log.last().ballot())) {
            return copy.last().min(log.last());
        }
        Point byCopy = Lineage.agreement(copy.committed(), log.last(), log.committed());
        Point byLog = Lineage.agreement(log.committed(), copy.last(), copy.committed());
        Point agreed = byLog.position() > byCopy.position() ? byLog : byCopy;
        // A log that has only marks to add has the same events.
        return agreed.position() == log.last().position() ? log.last() : agreed;
    }

    /** Of two that reach as far, one that ends as the log does completes it, and a copy that ends there can go on as it is. */
    private static <T> boolean isBetter(Share<T> one, Share<T> other, Point logEnd) {
        int byReach = Long.compare(
                one.stretch().end().position(), other.stretch().end().position());
        int byEnd = Boolean.compare(
                one.stretch().end().equals(logEnd), other.stretch().end().equals(logEnd));
        return byReach != 0 ? byReach > 0 : byEnd != 0 ? byEnd > 0 : endsItsCopy(one) && !endsItsCopy(other);
    }

    private static <T> boolean endsItsCopy(Share<T> share) {
        return share.stretch().end().equals(share.copy().last());
    }
}
