package io.streamlift.storage.engine;

import io.streamlift.storage.task.Scheduler;
import io.streamlift.storage.task.WritePacer;
import java.util.concurrent.Executor;

/**
 * Where storage does its blocking work. An executor must not run a task before {@code execute} returns, but may run
 * tasks in any order and after any delay: wherever order matters, storage submits one at a time.
 *
 * @param gatherer runs tasks on the journal's thread, and may space them out so that each flush carries more
 * @param journal writes and flushes the journal. Appends wait for it
 * @param preparer keeps journal segments ready
 * @param sealer hands seals to the store
 * @param flusher writes the store's buffer to disk
 * @param merger merges, reclaims and scrubs, two tasks at a time at most
 * @param loader reads small states. Appends wait for it, so it does not share the queue of long reads
 * @param foreground reads for a waiting client
 * @param background reads for copying and scanning
 * @param witness saves other nodes' journal positions when the journal cannot take them. Their appends wait for it
 * @param pacer spaces out the writes of the preparer, the flusher and the merger
 */
public record Workers(
        Executor gatherer,
        Executor journal,
        Executor preparer,
        Executor sealer,
        Executor flusher,
        Executor merger,
        Executor loader,
        Executor foreground,
        Executor background,
        Executor witness,
        Scheduler scheduler,
        WritePacer pacer) {

    /** One executor for everything. */
    public static Workers sharing(Executor all, Scheduler scheduler) {
        return new Workers(all, all, all, all, all, all, all, all, all, all, scheduler, WritePacer.NONE);
    }

    Workers guardedBy(FailStop fuse) {
        return new Workers(
                fuse.guard(gatherer),
                fuse.guard(journal),
                fuse.guard(preparer),
                fuse.guard(sealer),
                fuse.guard(flusher),
                fuse.guard(merger),
                fuse.guard(loader),
                fuse.guard(foreground),
                fuse.guard(background),
                fuse.guard(witness),
                (delayMillis, task) -> scheduler.schedule(delayMillis, () -> fuse.run(task)),
                pacer);
    }
}
