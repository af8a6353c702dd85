package io.streamlift.node.recovery;

import io.streamlift.node.log.Ballot;
import io.streamlift.node.log.Lineage;
import io.streamlift.node.log.Point;
import io.streamlift.node.log.Run;
import io.streamlift.protocol.cluster.ForcedRecovery;
import io.streamlift.protocol.cluster.Retention;
import io.streamlift.protocol.cluster.StreamRecord;
import io.streamlift.protocol.registry.AdminRequest;
import io.streamlift.protocol.registry.LastExclusion;
import io.streamlift.protocol.stream.StreamName;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The choice that a forced recovery makes among the surviving copies of a lost stream. The command line and the
 * simulator both use it.
 *
 * <p>Copies rank as in an election, by the ballot of the last entry and then by length. A longer log of a lower ballot
 * has only a deposed leader's tail to add, which was never acknowledged. A hole in one copy is filled from any other
 * that is known to have the same events there: one that ends in the same ballot, or has them as committed too. Across an
 * exclusion, it must also have the same event after the hole.
 *
 * @param <T> what holds a copy
 */
public final class RecoveryPlan<T> {
    /** Reads one copy. */
    public interface Source {
        /**
         * The events from a position on, up to the end of an append. If that position cannot be read, a run with no
         * events at the next one that is worth trying.
         */
        Run read(long from);

        /** The same, from a position that has been readable. */
        default Run readAgain(long from) {
            Run run = read(from);
            if (run.events().count() == 0) {
                throw new IllegalStateException("a copy changed while it was read; run the command again");
            }
            return run;
        }

        default CopyNotes notes() {
            return CopyNotes.NONE;
        }

        /** Whether the copy itself shows that it was no member's, and had not been seen to catch up. */
        default boolean isUnfinished() {
            return false;
        }

        /** Reads all of a log that ends at that point, and says which parts could be read. */
        default List<Stretch> stretches(long floor, Point last) {
            List<Stretch> readable = new ArrayList<>();
            for (long position = floor; position < last.position(); ) {
                Run run = read(position);
                if (run.events().count() > 0) {
                    boolean continues =
                            !readable.isEmpty() && readable.getLast().end.position() == position;
                    long from = continues ? readable.removeLast().from : position;
                    readable.add(new Stretch(from, run.endPosition() < last.position() ? run.end() : last));
                }
                position = Math.max(position + 1, run.endPosition());
            }
            return readable;
        }
    }

    /** Consecutive events that can be read. */
    public record Stretch(long from, Point end) {
        boolean holds(long position) {
            return from <= position && position < end.position();
        }
    }

    /** What damage hides of a copy, besides holes in its history. Either way it may have had later events. */
    public enum Hidden {
        NOTHING,
        /** Part of the journal is broken, and nothing after that shows that the stream had no change there. */
        LAST_CHANGES,
        /** The sealed state is damaged. It held the end of the log, and the record. */
        STATE
    }

    /**
     * What one node or one directory holds of the stream.
     *
     * @param epoch that of the record which it is stored with
     * @param floor it has let go of the events below this
     * @param readable all from the floor to {@code last}, unless it is damaged
     */
    public record Copy<T>(
            T holder,
            int epoch,
            long floor,
            Point last,
            Point committed,
            List<Stretch> readable,
            Hidden hidden,
            Source source) {
        /** The point up to which it has no hole, or the start if no event precedes its first hole. */
        public Point intact() {
            if (floor >= last.position()) {
                return last;
            }
            return readable.isEmpty() || readable.getFirst().from > floor ? Point.START : readable.getFirst().end;
        }

        public boolean isLive() {
            return source instanceof LiveCopy;
        }

        public <U> Copy<U> heldBy(U other) {
            return new Copy<>(other, epoch, floor, last, committed, readable, hidden, source);
        }

        List<Stretch> readableUpTo(Point point) {
            return readable.stream()
                    .filter(stretch -> stretch.from < point.position())
                    .map(stretch ->
                            stretch.end.position() < point.position() ? stretch : new Stretch(stretch.from, point))
                    .toList();
        }
    }

    /** The events that one copy supplies. */
    public record Share<T>(Copy<T> copy, Stretch stretch) {}

    /** Reads a copy of which only a prefix may be used. Even a running node's cannot go on as it is. */
    private record PartOf(Source whole) implements Source {
        @Override
        public Run read(long from) {
            return whole.read(from);
        }

        @Override
        public CopyNotes notes() {
            return whole.notes();
        }
    }

    private final StreamRecord record;
    private final LastExclusion exclusion;
    private final List<Copy<T>> copies;
    private final List<Copy<T>> abandoned;
    private final @Nullable Copy<T> top;

    /** The events below it are gone, by the record or by any copy. */
    private final long firstKept;

    /** Some copy has freed the events below it, which it does only once they are too old to be retried. */
    private final long freedBelow;

    private final boolean endHidden;
    private final long firstPosition;
    private final boolean hidesAll;

    /** Consecutive. The first may begin with events that are gone, for their ids, or have only such events. */
    private final List<Share<T>> shares;

    private RecoveryPlan(StreamRecord record, LastExclusion exclusion, List<Copy<T>> offered) {
        this.record = record;
        this.exclusion = exclusion;
        copies = new ArrayList<>();
        abandoned = new ArrayList<>();
        Copy<T> highest = null;
        long floor = 0;
        for (Copy<T> each : offered) {
            Copy<T> copy = sinceLastRecovery(each);
            if (copy == null) {
                abandoned.add(each);
            } else if (copy.isLive() || !copy.last.equals(Point.START)) {
                copies.add(copy);
                highest = highest == null || copy.last.isAfter(highest.last) ? copy : highest;
                floor = Math.max(floor, copy.floor);
            }
        }
        top = highest;
        freedBelow = floor;
        Point last = last();
        firstKept = Math.max(floor, record.firstKept(last.position()));
        endHidden = !record.retention().deleted() && offered.stream().anyMatch(this::mayHideTheEnd);
        shares = last.position() > firstKept ? earliestRun() : goneEvents();
        firstPosition = shares.isEmpty() ? firstKept : Math.max(firstKept, start());
        hidesAll = false;
    }

    private RecoveryPlan(RecoveryPlan<T> plan, List<Share<T>> shares, long firstPosition) {
        this(plan, shares, firstPosition, false);
    }

    private RecoveryPlan(RecoveryPlan<T> plan, List<Share<T>> shares, long firstPosition, boolean hidesAll) {
        this.hidesAll = hidesAll;
        record = plan.record;
        exclusion = plan.exclusion;
        copies = plan.copies;
        abandoned = plan.abandoned;
        top = plan.top;
        firstKept = plan.firstKept;
        freedBelow = plan.freedBelow;
        endHidden = plan.endHidden;
        this.shares = shares;
        this.firstPosition = firstPosition;
    }

    /**
     * The plan that keeps the earliest events that can be read, up to the first hole after them that no copy fills. Of
     * copies that are as good, the first is chosen, so those of running nodes should come first.
     */
    public static <T> RecoveryPlan<T> of(StreamRecord record, LastExclusion exclusion, List<Copy<T>> copies) {
        return new RecoveryPlan<>(record, exclusion, copies);
    }

    /** The same, where only the nodes remember whom some stream has gone on without, and not which stream or when. */
    public static <T> RecoveryPlan<T> ofSalvage(StreamRecord record, Predicate<T> wasExcluded, List<Copy<T>> copies) {
        boolean mayHaveForked = copies.stream().map(Copy::holder).anyMatch(wasExcluded);
        return of(record, mayHaveForked ? new LastExclusion(record.epoch(), 0) : LastExclusion.NONE, copies);
    }

    /** The same, for a stream that has excluded no member. */
    public static <T> RecoveryPlan<T> of(StreamRecord record, List<Copy<T>> copies) {
        return of(record, LastExclusion.NONE, copies);
    }

    /** Whether the best copy has all that was acknowledged before that exclusion, since it has a later mark. */
    public boolean covers(LastExclusion last) {
        return last.isCoveredBy(last().ballot().epoch());
    }

    /** The plan that uses no known position again. A stream has no gaps, so it keeps only what follows the last hole. */
    public RecoveryPlan<T> keepingPositions() {
        if (top == null || !reusesPositions()) {
            return this;
        }
        List<List<Share<T>>> runs = HoleFiller.runsAlong(top, copies, firstKept, exclusion);
        return runs.isEmpty() || !endOf(runs.getLast()).equals(top.last)
                ? new RecoveryPlan<>(this, List.of(), knownEnd())
                : new RecoveryPlan<>(this, runs.getLast(), Math.max(firstKept, startOf(runs.getLast())));
    }

    /**
     * Whether a limit on the count may have hidden events that this plan keeps. No copy can show that the stream did not
     * go on beyond its end, so the operator must be asked.
     */
    public boolean mayShowHidden() {
        return keepsEvents()
                && !record.retention().deleted()
                && record.retention().maxCount() != Retention.UNLIMITED;
    }

    /** The plan that shows nothing which a count may have hidden: no event that it has, and no retry of one that is lost. */
    public RecoveryPlan<T> hidingAll() {
        return new RecoveryPlan<>(this, shares, end(), true);
    }

    /** The plan that also deletes the events below that position. It keeps their ids. */
    public RecoveryPlan<T> deletingBelow(long position) {
        return new RecoveryPlan<>(this, shares, Math.max(firstPosition, position), hidesAll);
    }

    Retention retention() {
        return record.retention();
    }

    /** The highest expiry position that any copy has. */
    public long expiredBelow() {
        return copies.stream()
                .mapToLong(copy -> copy.source.notes().expiredBelow(record.retention()))
                .reduce(0, Math::max);
    }

    /** Whether damage hides no copy's expiry position. */
    boolean knowsEveryState() {
        return !endHidden
                && copies.stream().noneMatch(copy -> copy.source.notes().equals(CopyNotes.NONE));
    }

    /**
     * Whether all there is are empty copies, or those of nodes outside the quorum that had not been seen to catch up. They may lack any
     * part of the stream, or all. Not even half the members show that nothing was acknowledged, since their disks may be old.
     */
    public boolean restsOnUnfinishedCopies(Predicate<T> isSyncNode) {
        return !record.retention().deleted()
                && !copies.isEmpty()
                && copies.stream().allMatch(copy -> copy.last.position() == 0 || isUnfinished(copy, isSyncNode));
    }

    /**
     * Whether the stream would come back empty, though it may have had events that no copy reaches: all that the copies have are gone.
     *
     * @param hasLatestCopy whether some copy is known to have all that was acknowledged
     */
    public boolean mayLackAllKeptEvents(boolean hasLatestCopy) {
        long end = last().position();
        return !record.retention().deleted() && end > 0 && (end < firstKept || (end == firstKept && !hasLatestCopy));
    }

    /** Whether no copy has, hides or has had an event. */
    public boolean showsNoEvent() {
        return firstKept == 0 && !endHidden && copies.stream().allMatch(copy -> copy.last.position() == 0);
    }

    private boolean isUnfinished(Copy<T> copy, Predicate<T> isSyncNode) {
        if (isSyncNode.test(copy.holder)) {
            return !endsInJointBallot(copy.last, record.epoch());
        }
        return copy.source instanceof LiveCopy live
                ? !record.quorum().contains(live.node()) && !endsInJointBallot(copy.last, copy.epoch)
                : copy.source.isUnfinished();
    }

    /** A log with the joint mark of a move has all that was acknowledged before that. */
    static boolean endsInJointBallot(Point last, int epoch) {
        return last.ballot().joint() && last.ballot().epoch() == epoch;
    }

    /** The copy that the stream's last events come from, or null if there is none. */
    public @Nullable Copy<T> best() {
        return shares.isEmpty() ? top : shares.getLast().copy;
    }

    /** The running node's copy that can go on as it is. If there is none, a node outside the record must be given one. */
    public @Nullable Copy<T> survivor() {
        Copy<T> best = best();
        return best != null && best.isLive() && shares.size() <= 1 && best.last.equals(endPoint()) ? best : null;
    }

    /** Whether the best copy is that of a sync node, or shows that it had not caught up. It may have any part of the stream, or none. */
    public boolean isUnfinished() {
        Copy<T> best = best();
        return best != null
                && (isUnfinished(best, _ -> false)
                        || (best.source instanceof LiveCopy live
                                && record.next().contains(live.node())
                                && !record.quorum().contains(live.node())));
    }

    public List<Share<T>> shares() {
        return shares;
    }

    /** The copies that are left out because nothing shows that an earlier forced recovery went on with their events. */
    public List<Copy<T>> abandoned() {
        return abandoned;
    }

    /** The events below it are recorded as gone. */
    public long firstPosition() {
        return firstPosition;
    }

    /** The position that the next event will get. */
    public long end() {
        return Math.max(firstPosition, endPoint().position());
    }

    /** Where the stream is known to have ended. It is beyond {@link #end} only if a copy is damaged. */
    public long knownEnd() {
        return Math.max(firstKept, last().position());
    }

    public boolean keepsEvents() {
        return firstPosition < endPoint().position();
    }

    /** Whether the stream goes on without deleted or hidden events that may still be retried, and so cannot recognise them. */
    public boolean losesIds() {
        Copy<T> survivor = survivor();
        long idsFrom =
                endPoint().position() < firstPosition ? firstPosition : survivor != null ? survivor.floor : start();
        Retention retention = record.retention();
        // No copy shows what a limit has hidden beyond its end. Only an operator who keeps a count's events accepts
        // that.
        boolean mayLackHidden =
                retention.expiresWithinRetries() || (retention.maxCount() != Retention.UNLIMITED && !keepsEvents());
        return !retention.deleted() && (hidesAll || mayLackHidden || Math.min(idsFrom, firstKept) > freedBelow);
    }

    /**
     * Whether events that a copy knows of cannot be read, so that their positions may go to others: to new events, or to
     * the tail of a deposed leader that a worse copy holds.
     */
    public boolean reusesPositions() {
        return last().position() > firstPosition && !endPoint().equals(last());
    }

    /** Whether it gives up the stream's first events, because they are damaged or lie before a hole. */
    public boolean skipsDamage() {
        return !hidesAll && firstPosition > firstKept;
    }

    /** Whether damage may hide events beyond {@link #knownEnd}, whose positions any plan would use again. */
    public boolean isEndHidden() {
        return endHidden;
    }

    /** Whether damage makes it lose something, so that the operator must be asked. */
    public boolean isDamaged() {
        return endHidden || skipsDamage() || reusesPositions();
    }

    /** The rank of the copy that the stream goes on with. */
    public byte[] rank() {
        return endPoint().rank();
    }

    /** Where the copy that {@link #read} gives begins. */
    public long start() {
        return shares.isEmpty() ? endPoint().position() : startOf(shares);
    }

    /**
     * Gives the events to keep, in consecutive parts with the ballots that they were written in, and last the mark of the copy's
     * {@link #rank}. Fails if one cannot be read any more.
     */
    public void read(Salvage.Reader reader) {
        // P11: each copy hides only what its own erasures name, and one that lags may fill a hole before a later
        // erasure.
        Set<Long> erased = new HashSet<>();
        if (shares.stream().anyMatch(share -> !share.copy.equals(shares.getLast().copy))) {
            readShares((part, _) ->
                    part.events().toEvents(part.firstPosition()).forEach(event -> erased.addAll(event.erases())));
        }
        readShares((part, notes) -> reader.take(
                erased.isEmpty()
                        ? part
                        : new Run(
                                part.ballot(),
                                part.firstPosition(),
                                part.events().erase(part.firstPosition(), erased::contains)),
                notes));
    }

    private void readShares(Salvage.Reader reader) {
        for (Share<T> share : shares) {
            long end = share.stretch.end.position();
            for (long position = share.stretch.from; position < end; ) {
                Run run = share.copy.source.readAgain(position);
                Ballot ballot = run.end().min(share.stretch.end).ballot();
                reader.take(new Run(ballot, position, run.between(position, end)), share.copy.source.notes());
                position = run.endPosition();
            }
        }
        reader.take(Run.mark(endPoint().ballot(), endPoint().position()), CopyNotes.NONE);
    }

    /** The registry's part of a recovery onto the {@link #survivor}, which has that name. */
    public AdminRequest.Recover request(StreamName stream, String node) {
        Copy<T> survivor = survivor();
        return survivor != null && survivor.source instanceof LiveCopy live
                ? request(stream, node, live.node(), live.boot())
                : request(stream, node, 0, 0);
    }

    /** The registry's part, once the node with that name and id has been given the whole copy in that boot. */
    public AdminRequest.Recover request(StreamName stream, String node, int nodeId, int boot) {
        return new AdminRequest.Recover(
                stream,
                record.epoch(),
                node,
                ForcedRecovery.fingerprint(rank()),
                firstPosition,
                nodeId,
                boot,
                Lineage.describe(endPoint(), committed()),
                losesIds());
    }

    /**
     * Nothing says how much a broken journal held, so a longer copy settles nothing. But a disk that shows no part of
     * the present history casts no doubt on one that does.
     */
    private boolean mayHideTheEnd(Copy<T> copy) {
        boolean isStranger = abandoned.contains(copy) || copy.last.equals(Point.START);
        return copy.hidden == Hidden.STATE
                || (copy.hidden == Hidden.LAST_CHANGES && (!isStranger || last().equals(Point.START)));
    }

    private Point last() {
        return top == null ? Point.START : top.last;
    }

    /** How far the events that are kept are known to have been committed. */
    private Point committed() {
        return shares.stream()
                .map(share -> share.copy.committed.position() < share.stretch.end.position()
                        ? share.copy.committed
                        : share.stretch.end)
                .max(Comparator.comparingLong(Point::position))
                .orElse(Point.START);
    }

    private Point endPoint() {
        if (shares.isEmpty()) {
            return last().position() <= firstPosition ? last() : Point.START;
        }
        return endOf(shares);
    }

    /** As much of the copy as the last forced recovery went on with, or null if that went on with another. */
    private @Nullable Copy<T> sinceLastRecovery(Copy<T> copy) {
        Point shared = Lineage.sharedEnd(record.recovery(), copy.epoch, copy.last, copy.committed);
        if (shared.equals(copy.last)) {
            return copy;
        }
        return Stream.concat(copy.readable.stream().map(Stretch::end), Stream.of(copy.committed))
                .filter(point -> point.position() > 0 && record.recovery().continues(copy.epoch, point.rank()))
                .findFirst()
                .map(chosen -> copy.intact().equals(copy.last)
                        ? cutAt(copy, chosen)
                        : new Copy<>(
                                copy.holder,
                                copy.epoch,
                                copy.floor,
                                copy.last,
                                copy.committed.min(chosen),
                                copy.readableUpTo(chosen),
                                copy.hidden,
                                copy.source))
                .orElseGet(() -> shared.position() == 0 ? null : cutAt(copy, shared));
    }

    /**
     * The part of a copy that a recovery has made the stream's. It is no live copy, since its node's log goes on. Nor does
     * its floor count, which may follow from events that were given up.
     */
    private Copy<T> cutAt(Copy<T> copy, Point end) {
        long floor = Math.min(copy.floor, record.retention().firstPosition());
        return new Copy<>(
                copy.holder, copy.epoch, floor, end, end, copy.readableUpTo(end), copy.hidden, new PartOf(copy.source));
    }

    /** The last stretch of a best log of which nothing is kept. Without its ids, a retry would bring its events back. */
    private List<Share<T>> goneEvents() {
        if (top == null || record.retention().deleted() || top.last.position() < firstKept || top.readable.isEmpty()) {
            return List.of();
        }
        Stretch stretch = top.readable.getLast();
        return stretch.end.equals(top.last) ? List.of(new Share<>(top, stretch)) : List.of();
    }

    /** The best log if it has no hole. Otherwise a worse one may reach further before its first. */
    private List<Share<T>> earliestRun() {
        return copies.stream()
                .flatMap(copy -> HoleFiller.runsAlong(copy, copies, firstKept, exclusion).stream()
                        .limit(1))
                .min(Comparator.<List<Share<T>>>comparingLong(run -> Math.max(firstKept, startOf(run)))
                        .thenComparing(RecoveryPlan::endOf, Comparator.reverseOrder())
                        .thenComparingInt(List::size))
                .orElse(List.of());
    }

    private static <T> long startOf(List<Share<T>> run) {
        return run.getFirst().stretch.from;
    }

    private static <T> Point endOf(List<Share<T>> run) {
        return run.getLast().stretch.end;
    }
}
