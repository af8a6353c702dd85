package io.streamlift.backup;

import io.streamlift.backup.format.BackupException;
import io.streamlift.backup.format.Extent;
import io.streamlift.backup.format.Generation;
import io.streamlift.backup.run.Progress;
import io.streamlift.protocol.stream.StreamName;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;

/**
 * Finds the generations of a part that can be deleted. It needs no lock. A run that claims its generation after the listing here builds
 * only on the last finished one, and a run that has claimed it before is listed.
 */
public final class Prune {
    private static final int MAX_NAMED = 20;

    private Prune() {}

    /**
     * The generations before all that the last few need, newest first. If they are deleted in that order, those that are left stay whole.
     * Throws {@link BackupException} unless the last has been verified, since an earlier one may have the last copy of what it lacks.
     *
     * @param keep how many finished generations must stay restorable
     */
    public static List<Generation> unneeded(Generation last, int keep, Progress progress) {
        List<Generation> all = last.directory().generations(last.part());
        if (all.getLast().number() != last.number()) {
            throw new BackupException(
                    "generation " + all.getLast().number() + " of part " + last.part()
                            + " is running or was interrupted, and may build on any other, so nothing is deleted; prune after 'backup create' has finished");
        }
        requireNoFullRunUndone(last, all);
        int oldestNeeded = all.reversed().stream()
                .filter(Generation::isFinished)
                .limit(keep)
                .mapToInt(Prune::oldestNeededBy)
                .min()
                .orElse(0);
        List<Generation> unneeded = all.reversed().stream()
                .filter(each -> each.number() < oldestNeeded)
                .toList();
        long failedBefore = progress.counts().failed();
        var _ = Verification.run(last, progress);
        if (progress.counts().failed() > failedBefore) {
            throw notWhole(last, "see above");
        }
        return unneeded;
    }

    /** Throws {@link BackupException} if deleting those generations would take the last copy of {@link LostEvents}. */
    public static void requireNoLastCopies(Generation last, List<Generation> unneeded) {
        if (unneeded.isEmpty() || !last.hasRecoveredStream()) {
            return;
        }
        List<Generation> all = last.directory().generations(last.part());
        // One that stays only for the sake of later ones may build on those that go, and then cannot be restored.
        Generation oldestLeft = all.stream()
                .filter(each -> each.isFinished() && isWholeAfter(unneeded.getFirst(), each))
                .findFirst()
                .orElse(last);
        for (Generation doomed : all.reversed().stream()
                .filter(each -> each.number() < oldestLeft.number())
                .toList()) {
            LostEvents byThen = new LostEvents(doomed, oldestLeft);
            LostEvents byNow = new LostEvents(doomed, last);
            List<StreamName> named = new ArrayList<>();
            doomed.segments(_ -> {})
                    .forEachRemaining(segment -> segment.stream()
                            .filter(saved -> byThen.areIn(saved) && byNow.areIn(saved))
                            .limit(MAX_NAMED - named.size())
                            .forEach(saved -> named.add(saved.name())));
            if (!named.isEmpty()) {
                throw new BackupException("generation " + doomed.number() + " of part " + doomed.part()
                        + " has the last copy of events that a forced recovery has given up, in " + named
                        + (named.size() == MAX_NAMED ? " and perhaps more" : "")
                        + ", so nothing is deleted; restore them with --generation and --as if you want them,"
                        + " and then prune with --accept-data-loss");
            }
        }
    }

    /** Whoever has made a full generation counts on a prune to delete those before it, with the erased events in them. */
    private static void requireNoFullRunUndone(Generation last, List<Generation> all) {
        int oldestNeeded = oldestNeededBy(last);
        for (Generation full : all) {
            if (full.number() > oldestNeeded && full.standsAlone()) {
                throw new BackupException("generation " + last.number() + " of part " + last.part()
                        + " builds on generations before the full one, " + full.number()
                        + ", since two runs overlapped, so nothing is deleted; run 'backup create --full' again");
            }
        }
    }

    private static boolean isWholeAfter(Generation deleted, Generation generation) {
        List<String> gaps = new ArrayList<>();
        return generation.number() > deleted.number()
                && oldestNeededBy(generation, gaps::add) > deleted.number()
                && gaps.isEmpty();
    }

    private static int oldestNeededBy(Generation generation) {
        return oldestNeededBy(generation, gap -> {
            throw notWhole(generation, gap);
        });
    }

    private static int oldestNeededBy(Generation generation, Consumer<String> gaps) {
        AtomicInteger oldest = new AtomicInteger(generation.number());
        generation.forEachSegment(
                gaps,
                segment -> segment.stream()
                        .flatMap(saved -> saved.extents().stream())
                        .mapToInt(Extent::generation)
                        .forEach(number -> oldest.accumulateAndGet(number, Math::min)));
        return oldest.get();
    }

    private static BackupException notWhole(Generation generation, String how) {
        return new BackupException(
                "generation " + generation.number() + " of part " + generation.part() + " is not whole (" + how
                        + "), so nothing is deleted; run 'backup create --full', and prune with a --keep that leaves it out");
    }
}
