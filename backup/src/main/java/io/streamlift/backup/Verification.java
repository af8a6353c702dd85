package io.streamlift.backup;

import io.streamlift.backup.format.BackupException;
import io.streamlift.backup.format.Generation;
import io.streamlift.backup.format.SavedStream;
import io.streamlift.backup.run.Progress;
import io.streamlift.backup.run.Workers;
import java.util.concurrent.atomic.AtomicInteger;

/** Does all that a restore of a generation would do, with the same code, but for sending the requests. It needs no cluster. */
public final class Verification {
    private Verification() {}

    /** Returns the number of the oldest generation whose files this one needs. */
    public static int run(Generation generation, Progress progress) {
        AtomicInteger oldestNeeded = new AtomicInteger(generation.number());
        SavedEvents events = new SavedEvents(generation);
        Workers.run(2 * Runtime.getRuntime().availableProcessors(), workers -> {
            generation.forEachSegment(progress::failed, segment -> {
                for (SavedStream saved : segment) {
                    saved.extents().forEach(extent -> oldestNeeded.accumulateAndGet(extent.generation(), Math::min));
                    workers.start(() -> verify(events, saved, progress));
                }
            });
        });
        return oldestNeeded.get();
    }

    private static void verify(SavedEvents events, SavedStream saved, Progress progress) {
        try {
            events.read(saved, (_, piece) -> progress.copied(piece));
            saved.requireWhole();
            progress.streamDone();
        } catch (BackupException e) {
            progress.streamFailed(saved.name().toString(), e.getMessage());
        }
    }
}
