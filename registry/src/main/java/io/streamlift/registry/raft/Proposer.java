package io.streamlift.registry.raft;

import io.streamlift.protocol.cluster.StreamRecord;
import io.streamlift.protocol.registry.NodeRequest;
import io.streamlift.protocol.registry.RecordChange;
import io.streamlift.protocol.registry.RegistryReply;
import io.streamlift.protocol.registry.RegistryRequest;
import io.streamlift.protocol.registry.Witness;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * Gathers the requests of many nodes into few commands, since Ratis commits about as many large ones a second as small.
 * A command costs every member a flush and about a millisecond of processor, so those that are not full are spaced out.
 */
final class Proposer {
    /** Keeps one apply to a few milliseconds. */
    private static final int COMMAND_WEIGHT = 1024;

    /** About a second of work. More would only be answered after its senders had given up. */
    private static final int QUEUED_WEIGHT = 128 * COMMAND_WEIGHT;

    /** Enough to keep the log's flush and the state machine busy at once. */
    private static final int IN_FLIGHT = 3;

    private static final long SPACING_NANOS = 15_000_000;

    private record Entry(RegistryRequest request, int weight, CompletableFuture<RegistryReply> reply) {}

    private final Function<List<RegistryRequest>, CompletableFuture<List<RegistryReply>>> commit;
    private final ScheduledExecutorService thread;

    /** Heartbeats and operators go first, so that a flood of changes makes no node look dead. */
    private final Deque<Entry> urgent = new ArrayDeque<>();

    private final Deque<Entry> changes = new ArrayDeque<>();
    private int queuedWeight;
    private int inFlight;
    private long dueNanos = System.nanoTime();
    private boolean timerSet;

    Proposer(
            Function<List<RegistryRequest>, CompletableFuture<List<RegistryReply>>> commit,
            ScheduledExecutorService thread) {
        this.commit = commit;
        this.thread = thread;
    }

    /** Completes exceptionally if this member does not lead, or stops leading. */
    CompletableFuture<RegistryReply> propose(RegistryRequest request) {
        List<Entry> parts = split(request);
        int weight = parts.stream().mapToInt(Entry::weight).sum();
        boolean bulk = request instanceof NodeRequest.Change;
        synchronized (this) {
            if (bulk ? queuedWeight > QUEUED_WEIGHT : urgent.size() > QUEUED_WEIGHT / 8) {
                return CompletableFuture.completedFuture(new RegistryReply.Unavailable("the registry is overloaded"));
            }
            queuedWeight += weight;
            (bulk ? changes : urgent).addAll(parts);
        }
        thread.execute(this::drain);
        return parts.stream()
                .map(Entry::reply)
                .reduce((first, rest) -> first.thenCombine(rest, Proposer::merge))
                .orElseThrow();
    }

    /** Each change stands alone, so a long list may be spread over several commands. */
    private static List<Entry> split(RegistryRequest request) {
        if (!(request instanceof NodeRequest.Change(Witness sender, List<RecordChange> all)) || all.isEmpty()) {
            return List.of(new Entry(request, 1, new CompletableFuture<>()));
        }
        List<Entry> parts = new ArrayList<>();
        for (int from = 0; from < all.size(); from += COMMAND_WEIGHT) {
            List<RecordChange> part = all.subList(from, Math.min(all.size(), from + COMMAND_WEIGHT));
            parts.add(new Entry(new NodeRequest.Change(sender, part), part.size(), new CompletableFuture<>()));
        }
        return parts;
    }

    private static RegistryReply merge(RegistryReply first, RegistryReply second) {
        if (!(first instanceof RegistryReply.Records(List<StreamRecord> head))) {
            return first;
        }
        return second instanceof RegistryReply.Records(List<StreamRecord> tail)
                ? new RegistryReply.Records(
                        Stream.concat(head.stream(), tail.stream()).toList())
                : new RegistryReply.Unavailable("only some of the changes were applied");
    }

    private void timeUp() {
        synchronized (this) {
            timerSet = false;
        }
        drain();
    }

    private void drain() {
        for (List<Entry> batch = take(); !batch.isEmpty(); batch = take()) {
            submit(batch);
        }
    }

    private synchronized List<Entry> take() {
        long now = System.nanoTime();
        if (queuedWeight < COMMAND_WEIGHT && now - dueNanos < 0) {
            if (queuedWeight > 0 && !timerSet) {
                timerSet = true;
                var _ = thread.schedule(this::timeUp, dueNanos - now, TimeUnit.NANOSECONDS);
            }
            return List.of();
        }
        List<Entry> batch = new ArrayList<>();
        int weight = 0;
        for (Deque<Entry> queue : List.of(urgent, changes)) {
            while (inFlight < IN_FLIGHT && !queue.isEmpty() && weight < COMMAND_WEIGHT) {
                weight += queue.element().weight();
                batch.add(queue.remove());
            }
        }
        queuedWeight -= weight;
        if (!batch.isEmpty()) {
            inFlight++;
            dueNanos = now + SPACING_NANOS;
        }
        return batch;
    }

    private void submit(List<Entry> batch) {
        var _ = commit.apply(batch.stream().map(Entry::request).toList())
                .whenCompleteAsync(
                        (replies, failure) -> {
                            synchronized (this) {
                                inFlight--;
                            }
                            for (int i = 0; i < batch.size(); i++) {
                                if (failure == null) {
                                    batch.get(i).reply().complete(replies.get(i));
                                } else {
                                    batch.get(i).reply().completeExceptionally(failure);
                                }
                            }
                            drain();
                        },
                        thread);
    }
}
