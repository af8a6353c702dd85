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
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Gives a wave the streams that are being written, the busiest first, beside its pass by name. That pass begins after the first page of
 * them. Later rounds find the streams that have woken since. Whatever a round misses is left to the pass.
 */
final class ActiveFirst {
    private static final long ROUND_GAP_MILLIS = 5_000;
    private static final int PAGE = 512;

    /** Each visit misses the processor's cache, and appends wait for the step. */
    private static final int VISITS_PER_STEP = 256;

    /** Between the steps of the first round, for which the wave waits. It then takes about a twentieth of a loop. */
    private static final long FIRST_GAP_MILLIS = 2;

    /** A later round finds few streams, and nothing waits for it. */
    private static final long LATER_GAP_MILLIS = 16;

    /** The filter then takes 128 KiB, and mistakes one stream in a hundred for another on a node with 10,000 active ones. */
    private static final int FILTER_BITS = 1 << 20;

    /** The wave's job on this node. */
    interface Wave {
        boolean isListed();

        /** How long to rest between two questions to the registry. */
        long restMillis();

        /** Asks the registry which of the streams it has yet to move. The answer is null if there was none. */
        void findAmong(List<StreamName> streams, Consumer<@Nullable List<WorkItem>> found);

        void share(List<WorkItem> items, Precedence precedence, Runnable finished);
    }

    private final Shards shards;
    private final Wave wave;

    /** Each stream that is asked about costs the registry a random read, so only hot ones are asked about again. */
    private final BitSet asked = new BitSet();

    private final Set<StreamName> given = new HashSet<>();

    /** What the pass by name has taken during the first round. That round leaves those streams to it. */
    private @Nullable Set<StreamName> passed = new HashSet<>();

    private final ArrayDeque<Runnable> awaitingRound = new ArrayDeque<>();

    /** The round's pages that have yet to be moved, and one more until it has asked for the last. */
    private int unfinished;

    ActiveFirst(Shards shards, Wave wave) {
        this.shards = shards;
        this.wave = wave;
    }

    /** {@code queued} runs once the first page's streams are waiting for their turns. */
    void start(Runnable queued) {
        beginRound(FIRST_GAP_MILLIS, queued);
    }

    /** Leaves out the streams that have their places already. A second start would be paid for, and would count towards the wave's deadline. */
    List<WorkItem> leaveToPass(List<WorkItem> items) {
        List<WorkItem> others =
                items.stream().filter(item -> !given.contains(item.stream())).toList();
        if (passed != null) {
            passed.addAll(others.stream().map(WorkItem::stream).toList());
        }
        return others;
    }

    boolean isInFirstRound() {
        return passed != null;
    }

    /** Runs the task once the streams that have been given so far have had their turns. There must be some. */
    void afterRound(Runnable task) {
        awaitingRound.add(task);
    }

    private void beginRound(long gapMillis, Runnable queued) {
        if (!wave.isListed()) {
            return;
        }
        unfinished = 1;
        List<List<List<StreamName>>> byShard = new ArrayList<>(Collections.nCopies(shards.count(), List.of()));
        shards.ask(
                (shard, done) -> shard.leaders().surveyActive(gapMillis, byHeat -> {
                    byShard.set(shard.context().index, byHeat);
                    done.run();
                }),
                () -> {
                    if (asked.cardinality() > FILTER_BITS / 8) {
                        asked.clear();
                    }
                    new Round(byShard, gapMillis, queued).fillPage();
                });
    }

    /** Goes through the streams that a survey has found, the busiest first, and asks about them a page at a time. */
    private final class Round {
        private final ArrayDeque<Iterator<StreamName>> lists = new ArrayDeque<>();
        private final List<StreamName> page = new ArrayList<>();
        private final long gapMillis;
        private Runnable queued;
        private int hotLeft;

        Round(List<List<List<StreamName>>> byShard, long gapMillis, Runnable queued) {
            this.gapMillis = gapMillis;
            this.queued = queued;
            for (int heat = ActiveStreams.HOT; heat >= 0; heat--) {
                for (List<List<StreamName>> byHeat : byShard) {
                    hotLeft += heat == ActiveStreams.HOT ? byHeat.get(heat).size() : 0;
                    if (!byHeat.get(heat).isEmpty()) {
                        lists.add(byHeat.get(heat).iterator());
                    }
                }
            }
        }

        void fillPage() {
            for (int visits = 0; visits < VISITS_PER_STEP && page.size() < PAGE && !lists.isEmpty(); visits++) {
                StreamName stream = lists.element().next();
                if (!lists.element().hasNext()) {
                    lists.remove();
                }
                if (hotLeft-- > 0 || !asked.get(bitOf(stream))) {
                    page.add(stream);
                }
            }
            if (page.size() < PAGE && !lists.isEmpty()) {
                shards.home().host.schedule(gapMillis, this::fillPage);
            } else {
                wave.findAmong(List.copyOf(page), this::take);
            }
        }

        private void take(@Nullable List<WorkItem> found) {
            if (found != null) {
                List<WorkItem> items = found.stream()
                        .filter(item -> passed == null || !passed.contains(item.stream()))
                        .toList();
                page.forEach(stream -> asked.set(bitOf(stream)));
                items.forEach(item -> given.add(item.stream()));
                unfinished++;
                wave.share(items, Precedence.ACTIVE, () -> {
                    items.forEach(item -> given.remove(item.stream()));
                    finishOne();
                });
            }
            page.clear();
            queued.run();
            queued = () -> {};
            if (found != null && !lists.isEmpty()) {
                shards.home().host.schedule(Math.max(gapMillis, wave.restMillis()), this::fillPage);
            } else {
                passed = null;
                finishOne();
            }
        }
    }

    private void finishOne() {
        if (--unfinished == 0) {
            while (!awaitingRound.isEmpty()) {
                awaitingRound.remove().run();
            }
            shards.home().host.schedule(ROUND_GAP_MILLIS, () -> beginRound(LATER_GAP_MILLIS, () -> {}));
        }
    }

    private static int bitOf(StreamName stream) {
        return (stream.hashCode() * 0x9E3779B1) >>> Integer.numberOfLeadingZeros(FILTER_BITS - 1);
    }
}
