package io.streamlift.gateway.access;

import io.streamlift.protocol.registry.AuditNote;
import io.streamlift.protocol.registry.NodeRequest.AddAuditNotes;
import io.streamlift.protocol.registry.RegistryReply;
import io.streamlift.protocol.registry.RegistryRequest;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Takes this node's notes of erasures and deletions to the registry's audit trail, a batch at a time, and repeats each until it is there.
 * Those that have to wait are also kept in an {@link AuditFile}, from which the node's next process sends them.
 *
 * <p>The registry knows a repeat by its batch's number. A note gets that number when it is added, so however old the file is, each of its
 * batches has only notes that were sent under that number, or never.
 */
public final class AuditQueue {
    /** With this many waiting, the node refuses to erase or delete. Those that were under way may add more. */
    static final int MAX_WAITING = 10_000;

    private static final Logger LOG = LoggerFactory.getLogger(AuditQueue.class);

    /** How long an answer waits for the registry. Erasing must go on through its outage, and be answered within two seconds. */
    private static final long PATIENCE_MILLIS = 150;

    /** How long it waits if this node's disk does not take the note either. */
    private static final long GIVE_UP_MILLIS = 1_500;

    private static final Executor AFTER_A_PAUSE = CompletableFuture.delayedExecutor(100, TimeUnit.MILLISECONDS);

    /** {@code recorded} is false if the registry has refused it. */
    private record Batch(long process, long number, List<AuditNote> notes, CompletableFuture<Boolean> recorded) {}

    private final Function<RegistryRequest, CompletableFuture<RegistryReply>> registry;
    private final long process = ThreadLocalRandom.current().nextLong();

    /** The first has been sent, and is unanswered. */
    private final Deque<Batch> batches = new ArrayDeque<>();

    private @Nullable AuditFile file;
    private int node;
    private long lastNumber;
    private int waiting;

    AuditQueue(Function<RegistryRequest, CompletableFuture<RegistryReply>> registry) {
        this.registry = registry;
    }

    /** To be called before the node serves. It sends what an earlier process has left in that file. */
    public void start(int id, Path path) {
        AuditFile opened = new AuditFile(path, this::unrecorded);
        List<AddAuditNotes> left = opened.read();
        Batch first;
        synchronized (this) {
            node = id;
            file = opened;
            for (AddAuditNotes each : left) {
                batches.add(new Batch(each.process(), each.batch(), each.notes(), new CompletableFuture<>()));
                waiting += each.notes().size();
            }
            first = batches.peek();
        }
        send(first);
    }

    public synchronized int waiting() {
        return waiting;
    }

    /** Throws {@link Denial} while no more notes can be kept. */
    void requireRoom() {
        if (waiting() >= MAX_WAITING) {
            throw Denial.refused("this node cannot reach the registry's audit trail, and has " + MAX_WAITING
                    + " erasures and deletions to record there");
        }
    }

    /** Completes, on any thread, with whether the notes will outlast this process. Only then may their change be acknowledged. */
    CompletableFuture<Boolean> add(List<AuditNote> notes) {
        if (notes.isEmpty()) {
            return CompletableFuture.completedFuture(true);
        }
        Batch first;
        Batch last;
        synchronized (this) {
            boolean wasIdle = batches.isEmpty();
            notes.forEach(note -> openBatch(!wasIdle).notes.add(note));
            waiting += notes.size();
            first = wasIdle ? batches.getFirst() : null;
            last = batches.getLast();
        }
        CompletableFuture<Void> saved = save();
        send(first);
        CompletableFuture<Boolean> isKept = last.recorded.copy();
        var _ = new CompletableFuture<Boolean>()
                .completeOnTimeout(true, PATIENCE_MILLIS, TimeUnit.MILLISECONDS)
                .runAfterBoth(saved, () -> isKept.complete(true));
        return isKept.completeOnTimeout(false, GIVE_UP_MILLIS, TimeUnit.MILLISECONDS);
    }

    private Batch openBatch(boolean isFirstSent) {
        Batch last = batches.peekLast();
        if (last == null
                || last.process != process
                || last.notes.size() == AddAuditNotes.MAX_NOTES
                || (isFirstSent && batches.size() == 1)) {
            last = new Batch(process, ++lastNumber, new ArrayList<>(), new CompletableFuture<>());
            batches.add(last);
        }
        return last;
    }

    private synchronized CompletableFuture<Void> save() {
        return file == null ? new CompletableFuture<>() : file.saveSoon();
    }

    private synchronized List<AddAuditNotes> unrecorded() {
        return batches.stream().map(this::requestFor).toList();
    }

    private synchronized AddAuditNotes requestFor(Batch batch) {
        return new AddAuditNotes(node, batch.process, batch.number, List.copyOf(batch.notes));
    }

    private void send(@Nullable Batch batch) {
        if (batch == null) {
            return;
        }
        var _ = registry.apply(requestFor(batch)).whenCompleteAsync((reply, _) -> {
            if (reply instanceof RegistryReply.Rejected(String reason)) {
                LOG.warn("The registry has refused these notes for its audit trail, since {}: {}", reason, batch.notes);
                finish(batch, false);
            } else if (reply instanceof RegistryReply.Done) {
                finish(batch, true);
            } else {
                AFTER_A_PAUSE.execute(() -> send(batch));
            }
        });
    }

    private void finish(Batch batch, boolean isRecorded) {
        Batch next;
        synchronized (this) {
            waiting -= batches.remove().notes.size();
            next = batches.peek();
        }
        var _ = save();
        send(next);
        batch.recorded.complete(isRecorded);
    }
}
