package io.streamlift.backup;

import io.streamlift.backup.format.BackupException;
import io.streamlift.backup.format.Generation;
import io.streamlift.backup.format.SavedStream;
import io.streamlift.backup.run.Progress;
import io.streamlift.backup.run.Workers;
import java.util.concurrent.atomic.AtomicInteger;

/** Reads and checks every byte that a restore of a generation would read. It needs no cluster. */
public final class Verification {
    private Verification() {}

    /** Returns the number of the oldest generation whose files this one needs. */
    public static int run(Generation generation, Progress progress) {
        AtomicInteger oldestNeeded = new AtomicInteger(generation.number());
        try (Workers workers = new Workers(2 * Runtime.getRuntime().availableProcessors())) {
            generation.segments().forEachRemaining(segment -> {
                for (SavedStream saved : segment) {
                    saved.extents().forEach(extent -> oldestNeeded.accumulateAndGet(extent.generation(), Math::min));
                    workers.start(() -> verify(generation, saved, progress));
                }
            });
        }
        return oldestNeeded.get();
    }

    private static void verify(Generation generation, SavedStream saved, Progress progress) {
        try {
            saved.extents().forEach(extent -> progress.copied(generation.read(extent)));
            saved.requireUpToDate();
            progress.streamDone();
        } catch (BackupException e) {
            progress.streamFailed(saved.name().toString(), e.getMessage());
        }
    }
}
