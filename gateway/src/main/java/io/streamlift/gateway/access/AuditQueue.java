package io.streamlift.gateway.access;

import io.streamlift.protocol.registry.AuditNote;
import io.streamlift.protocol.registry.NodeRequest;
import io.streamlift.protocol.registry.RegistryReply;
import io.streamlift.protocol.registry.RegistryRequest;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Takes this node's notes of erasures and deletions to the registry's audit trail, a batch at a time, and repeats each until it is there. */
public final class AuditQueue {
    /** With this many waiting, the node refuses to erase or delete. Those that were under way may add more. */
    static final int MAX_WAITING = 10_000;

    private static final Logger LOG = LoggerFactory.getLogger(AuditQueue.class);

    /** How long an answer waits for its note. Erasing must go on through an outage of the registry, and be answered within two seconds. */
    private static final long PATIENCE_MILLIS = 150;

    private static final Executor AFTER_A_PAUSE = CompletableFuture.delayedExecutor(100, TimeUnit.MILLISECONDS);

    private record Waiting(AuditNote note, CompletableFuture<Boolean> recorded) {}

    private final Function<RegistryRequest, CompletableFuture<RegistryReply>> registry;
    private final long process = ThreadLocalRandom.current().nextLong();
    private final Deque<Waiting> waiting = new ArrayDeque<>();
    private int node;
    private long batches;

    AuditQueue(Function<RegistryRequest, CompletableFuture<RegistryReply>> registry) {
        this.registry = registry;
    }

    /** To be called before the node serves. */
    public synchronized void start(int id) {
        node = id;
    }

    public synchronized int waiting() {
        return waiting.size();
    }

    /** Throws {@link Denial} while no more notes can be kept. */
    void requireRoom() {
        if (waiting() >= MAX_WAITING) {
            throw Denial.refused("this node cannot reach the registry's audit trail, and has " + MAX_WAITING
                    + " erasures and deletions to record there");
        }
    }

    /** Completes, on any thread, with whether the trail has the note, as soon as it has or the patience is over. */
    CompletableFuture<Boolean> add(AuditNote note) {
        Waiting added = new Waiting(note, new CompletableFuture<>());
        NodeRequest.AddAuditNotes first;
        synchronized (this) {
            waiting.add(added);
            first = waiting.size() == 1 ? nextBatch() : null;
        }
        if (first != null) {
            send(first);
        }
        return added.recorded.completeOnTimeout(false, PATIENCE_MILLIS, TimeUnit.MILLISECONDS);
    }

    private NodeRequest.AddAuditNotes nextBatch() {
        return new NodeRequest.AddAuditNotes(
                node,
                process,
                ++batches,
                waiting.stream()
                        .limit(NodeRequest.AddAuditNotes.MAX_NOTES)
                        .map(Waiting::note)
                        .toList());
    }

    private void send(NodeRequest.AddAuditNotes batch) {
        var _ = registry.apply(batch).whenCompleteAsync((reply, _) -> {
            if (reply instanceof RegistryReply.Rejected(String reason)) {
                LOG.warn(
                        "The registry has refused these notes for its audit trail, since {}: {}",
                        reason,
                        batch.notes());
                finish(batch, false);
            } else if (reply instanceof RegistryReply.Done) {
                finish(batch, true);
            } else {
                AFTER_A_PAUSE.execute(() -> send(batch));
            }
        });
    }

    private void finish(NodeRequest.AddAuditNotes batch, boolean isRecorded) {
        List<Waiting> sent = new ArrayList<>();
        NodeRequest.AddAuditNotes next;
        synchronized (this) {
            batch.notes().forEach(_ -> sent.add(waiting.remove()));
            next = waiting.isEmpty() ? null : nextBatch();
        }
        if (next != null) {
            send(next);
        }
        sent.forEach(each -> each.recorded.complete(isRecorded));
    }
}
