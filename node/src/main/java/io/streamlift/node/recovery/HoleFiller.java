package io.streamlift.node.recovery;

import io.streamlift.node.log.Lineage;
import io.streamlift.node.log.Point;
import io.streamlift.node.log.Run;
import io.streamlift.node.recovery.RecoveryPlan.Copy;
import io.streamlift.node.recovery.RecoveryPlan.Share;
import io.streamlift.node.recovery.RecoveryPlan.Stretch;
import io.streamlift.protocol.registry.LastExclusion;
import io.streamlift.protocol.stream.EventBlock;
import java.util.ArrayList;
import java.util.List;

/** Fills the holes in one copy of a lost stream from other copies that are known to have the same events there. */
final class HoleFiller {
    private HoleFiller() {}

    /** The gap-free runs, in rising order, that all copies together have of what is kept of one log. */
    static <T> List<List<Share<T>>> runsAlong(
            Copy<T> log, List<Copy<T>> copies, long firstKept, LastExclusion exclusion) {
        List<Share<T>> offers = new ArrayList<>();
        for (Copy<T> copy : copies) {
            Point agreed = unlessForked(copy, log, agreement(copy, log), exclusion);
            copy.readableUpTo(agreed).forEach(stretch -> offers.add(new Share<>(copy, stretch)));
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

    /**
     * After an exclusion, a stream may commit other events at positions that an excluded copy has as committed. So across one, two logs agree
     * only as far as they are seen to have the same event. That also goes for any two that are seen to differ, since a salvage may not know of
     * the exclusion. Holes end where stretches begin, so the first and last event of each stretch are enough to compare.
     */
    private static <T> Point unlessForked(Copy<T> copy, Copy<T> log, Point agreed, LastExclusion exclusion) {
        if (epochOf(copy) == epochOf(log)) {
            return agreed;
        }
        boolean mayDiffer = !exclusion.isCoveredBy(Math.min(epochOf(copy), epochOf(log)));
        Point seen = Point.START;
        for (Stretch shared : readableInBoth(copy, log, agreed)) {
            Run first = copy.source().read(shared.from());
            Run last = copy.source().read(shared.end().position() - 1);
            if (differ(first, log)) {
                return seen;
            }
            if (differ(last, log)) {
                return new Point(first.ballot(), shared.from());
            }
            seen = shared.end();
        }
        return mayDiffer ? seen : agreed;
    }

    /** The part of a copy that a recovery has kept can end in a later ballot than the copy itself. */
    private static int epochOf(Copy<?> copy) {
        return Math.min(copy.epoch(), copy.last().ballot().epoch());
    }

    private static <T> List<Stretch> readableInBoth(Copy<T> copy, Copy<T> log, Point end) {
        List<Stretch> shared = new ArrayList<>();
        for (Stretch own : log.readableUpTo(end)) {
            copy.readableUpTo(own.end()).stream()
                    .filter(other -> other.end().position() > own.from())
                    .forEach(other -> shared.add(new Stretch(Math.max(own.from(), other.from()), other.end())));
        }
        return shared;
    }

    /** Whether the log has another event where the run begins. A retry has the same id, but is given another time. */
    private static boolean differ(Run run, Copy<?> log) {
        EventBlock one = run.events();
        EventBlock other = log.source().read(run.firstPosition()).events();
        return one.count() == 0
                || other.count() == 0
                || one.idHigh(0) != other.idHigh(0)
                || one.idLow(0) != other.idLow(0)
                || one.timeMillis(0) != other.timeMillis(0);
    }

    /** How far two logs have the same events, if both are of one history. */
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
