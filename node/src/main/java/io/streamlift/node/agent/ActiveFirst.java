package io.streamlift.node.agent;

import io.streamlift.node.background.MoveScheduler.Precedence;
import io.streamlift.node.leader.ActiveStreams;
import io.streamlift.node.shard.Shards;
import io.streamlift.protocol.registry.WorkItem;
import io.streamlift.protocol.stream.StreamName;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Gives a wave the streams that are being written before its idle ones, the busiest first. The first round comes before the wave's pass by name.
 * Later rounds put the streams that have woken since ahead of those that wait. Whatever a round misses is left to that pass.
 */
final class ActiveFirst {
    private static final long ROUND_GAP_MILLIS = 5_000;
    private static final int PAGE = 512;

    /** The filter then takes 128 KiB, and mistakes one stream in a hundred for another on a node with 10,000 active ones. */
    private static final int FILTER_BITS = 1 << 20;

    /** The wave's job on this node. */
    interface Wave {
        boolean isListed();

        /** Asks the registry which of the streams it has yet to move. The answer is null if there was none. */
        void findAmong(List<StreamName> streams, Consumer<@Nullable List<WorkItem>> found);

        void share(List<WorkItem> items, Precedence precedence, Runnable finished);
    }

    private final Shards shards;
    private final Wave wave;

    /** Each stream that is asked about costs the registry a random read, so only hot ones are asked about again. */
    private final BitSet asked = new BitSet();

    private final Set<StreamName> given = new HashSet<>();
    private final ArrayDeque<Runnable> awaitingRound = new ArrayDeque<>();

    /** The round's pages that have yet to be moved, and one more until it has asked for the last. */
    private int unfinished;

    ActiveFirst(Shards shards, Wave wave) {
        this.shards = shards;
        this.wave = wave;
    }

    /** {@code queued} runs once the first round's streams are waiting for their turns. */
    void start(Runnable queued) {
        beginRound(queued);
    }

    /** Whether the stream has its place already. A second start would be paid for, and would count towards the wave's deadline. */
    boolean hasGiven(WorkItem item) {
        return given.contains(item.stream());
    }

    /** Runs the task once the streams that have been given so far have had their turns. There must be some. */
    void afterRound(Runnable task) {
        awaitingRound.add(task);
    }

    private void beginRound(Runnable queued) {
        if (!wave.isListed()) {
            return;
        }
        unfinished = 1;
        List<List<List<StreamName>>> byShard = new ArrayList<>(Collections.nCopies(shards.count(), List.of()));
        shards.ask(
                (shard, done) -> shard.leaders().surveyActive(byHeat -> {
                    byShard.set(shard.context().index, byHeat);
                    done.run();
                }),
                () -> askFrom(busiestFirst(byShard), queued));
    }

    private List<StreamName> busiestFirst(List<List<List<StreamName>>> byShard) {
        if (asked.cardinality() > FILTER_BITS / 8) {
            asked.clear();
        }
        List<StreamName> streams = new ArrayList<>();
        for (int heat = ActiveStreams.HOT; heat >= 0; heat--) {
            for (List<List<StreamName>> byHeat : byShard) {
                for (StreamName stream : byHeat.get(heat)) {
                    if (heat == ActiveStreams.HOT || !asked.get(bitOf(stream))) {
                        streams.add(stream);
                    }
                }
            }
        }
        return streams;
    }

    private void askFrom(List<StreamName> streams, Runnable queued) {
        List<StreamName> page = streams.subList(0, Math.min(PAGE, streams.size()));
        wave.findAmong(List.copyOf(page), items -> {
            if (items != null) {
                page.forEach(stream -> asked.set(bitOf(stream)));
                items.forEach(item -> given.add(item.stream()));
                unfinished++;
                wave.share(items, Precedence.ACTIVE, () -> {
                    items.forEach(item -> given.remove(item.stream()));
                    finishOne();
                });
            }
            if (items != null && page.size() < streams.size()) {
                askFrom(streams.subList(page.size(), streams.size()), queued);
            } else {
                queued.run();
                finishOne();
            }
        });
    }

    private void finishOne() {
        if (--unfinished == 0) {
            while (!awaitingRound.isEmpty()) {
                awaitingRound.remove().run();
            }
            shards.home().host.schedule(ROUND_GAP_MILLIS, () -> beginRound(() -> {}));
        }
    }

    private static int bitOf(StreamName stream) {
        return (stream.hashCode() * 0x9E3779B1) >>> Integer.numberOfLeadingZeros(FILTER_BITS - 1);
    }
}
