package io.streamlift.backup.mirror;

import io.streamlift.feed.core.GroupWorker;
import io.streamlift.protocol.stream.StoredEvent;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Finds a moment by which the standby has all that the source had acknowledged. It keeps asking the nodes for a moment by which the feed had
 * all, then asks where the partitions end, and sees which of those ends the worker has passed. So the moment stands still when any of that
 * cannot be shown, and no two clocks need agree.
 */
final class LagProbes {
    private static final long PERIOD_MILLIS = 250;

    /** With more, every other is dropped, so that a mirror which is far behind still sees its lag fall. */
    private static final int MAX_PROBES = 64;

    /** The source's partitions had all that was acknowledged before that moment below these positions. */
    record Ends(long millis, long[] positions, long[] storedMillis) {}

    private final MirrorContext context;
    private final SourceNodes nodes;
    private List<Ends> unpassed = new ArrayList<>();
    private long dueMillis = Long.MIN_VALUE;
    private boolean asking;
    private @Nullable Ends latest;

    LagProbes(MirrorContext context, SourceNodes nodes) {
        this.context = context;
        this.nodes = nodes;
    }

    /** Gives the moment of the last probe that has been passed since the call before. */
    OptionalLong tick(GroupWorker worker) {
        if (!asking && context.nowMillis() >= dueMillis) {
            ask();
        }
        OptionalLong passed = OptionalLong.empty();
        while (!unpassed.isEmpty() && hasPassed(worker, unpassed.getFirst())) {
            passed = OptionalLong.of(unpassed.removeFirst().millis());
        }
        return passed;
    }

    /** The last probe, whether or not it has been passed. */
    @Nullable
    Ends latest() {
        return latest;
    }

    private static boolean hasPassed(GroupWorker worker, Ends ends) {
        return IntStream.range(0, ends.positions.length)
                .allMatch(index -> worker.hasHandled(index, ends.positions[index], ends.storedMillis[index]));
    }

    private void ask() {
        asking = true;
        dueMillis = context.nowMillis() + PERIOD_MILLIS;
        var _ = nodes.ask()
                .thenCompose(moment ->
                        moment.isPresent() ? askForEnds(moment.getAsLong()) : CompletableFuture.completedFuture(null))
                .whenComplete((_, _) -> asking = false);
    }

    private CompletableFuture<Void> askForEnds(long millis) {
        int partitions = context.feed().partitions();
        Ends ends = new Ends(millis, new long[partitions], new long[partitions]);
        CompletableFuture<?>[] answers = IntStream.range(0, partitions)
                .mapToObj(index -> askFor(index, ends))
                .toArray(CompletableFuture[]::new);
        return CompletableFuture.allOf(answers).thenRun(() -> add(ends));
    }

    /** If a partition keeps no notice, its end is asked for, and all that the worker has yet to handle is older. */
    private CompletableFuture<?> askFor(int index, Ends ends) {
        var partition = context.feed().partition(index);
        return context.source().last(partition).thenCompose(last -> {
            ends.storedMillis[index] = last.map(StoredEvent::timeMillis).orElse(Long.MAX_VALUE - 1);
            return last.map(event -> CompletableFuture.completedFuture(event.position() + 1))
                    .orElseGet(() -> context.source().survey(partition, 0).thenApply(state -> state.nextPosition()))
                    .thenAccept(end -> ends.positions[index] = end);
        });
    }

    private void add(Ends ends) {
        if (unpassed.size() == MAX_PROBES) {
            List<Ends> all = unpassed;
            unpassed = new ArrayList<>();
            for (int i = 0; i < all.size(); i += 2) {
                unpassed.add(all.get(i));
            }
        }
        unpassed.add(ends);
        latest = ends;
    }
}
