package io.streamlift.node.agent;

import io.streamlift.node.background.Trimmer;
import io.streamlift.node.log.ReplicaState;
import io.streamlift.node.log.StreamLog;
import io.streamlift.node.loop.Countdown;
import io.streamlift.node.loop.Recurring.Attempt;
import io.streamlift.node.replica.ShardContext;
import io.streamlift.node.replica.TimeSearch;
import io.streamlift.node.shard.Shard;
import io.streamlift.node.shard.Shards;
import io.streamlift.protocol.cluster.NodeList;
import io.streamlift.protocol.stream.StreamName;
import io.streamlift.storage.NodeStorage;
import io.streamlift.storage.SealedState;
import io.streamlift.storage.WitnessStatement;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Goes through a node's replicas once before a wipe. It trims those that are due, and waits for those that may hold what storage does not know
 * to be gone, and for the events that the node holds as a witness.
 */
final class WipeSurvey {
    private static final long LOOK_AGAIN_MILLIS = 1_000;
    private static final int MAX_WAITING = 10_000;

    interface Outcome {
        /**
         * The survey has ended.
         *
         * @param keepsYoungEvents whether deleted events are still stored for the sake of their ids, having been born after its horizon
         * @param waiting what it has given up waiting for, if anything
         */
        void surveyed(Attempt attempt, boolean keepsYoungEvents, @Nullable String waiting);
    }

    private final Shards shards;
    private final ShardContext home;
    private final NodeStorage storage;
    private final long horizon;
    private final List<WitnessStatement> held;

    /** Each with the reason. Only the first loop uses it. */
    private final Map<StreamName, String> waiting = new LinkedHashMap<>();

    private @Nullable String overflow;
    private boolean keepsYoungEvents;

    /** All replicas must just have been sealed. It waits for the deleted events that were born before the horizon, by the age clock. */
    WipeSurvey(Shards shards, NodeStorage storage, long horizon) {
        this.shards = shards;
        this.home = shards.home();
        this.storage = storage;
        this.horizon = horizon;
        held = storage.heldEvents();
    }

    void run(Attempt attempt, Outcome outcome) {
        attempt.next(
                0,
                StateScan.of(
                        home.storage,
                        this::page,
                        next -> await(next, home.nowMillis() + Wiper.PATIENCE_MILLIS, outcome)));
    }

    private void page(List<SealedState> states, Runnable done) {
        List<StreamName> open = states.stream()
                .map(each -> ReplicaState.of(each.stream(), each.state()))
                .filter(state -> Trimmer.storesDeletedEvents(state)
                        || Trimmer.storesNotedEvents(state)
                        || Trimmer.isDue(state, home.clock)
                        || awaited(state) != null)
                .map(ReplicaState::stream)
                .toList();
        look(open, done);
    }

    private void await(Attempt attempt, long untilMillis, Outcome outcome) {
        String reason =
                waiting.isEmpty() ? stillHeld() : waiting.values().iterator().next();
        if (reason != null && home.nowMillis() < untilMillis) {
            List<StreamName> streams = List.copyOf(waiting.keySet());
            waiting.clear();
            attempt.next(
                    LOOK_AGAIN_MILLIS,
                    again -> look(streams, () -> again.next(0, next -> await(next, untilMillis, outcome))));
        } else {
            outcome.surveyed(attempt, keepsYoungEvents, reason == null ? overflow : reason);
        }
    }

    /** Trimming also has a follower ask whether its last entries were committed, which nobody tells it of an idle stream. */
    private void look(List<StreamName> streams, Runnable done) {
        shards.share(streams, stream -> stream, this::lookOn, done);
    }

    /** An erasure that is committed during the trimming may have come too late for it, and so needs another look. */
    private void lookOn(Shard shard, List<StreamName> share, Runnable done) {
        forEach(
                shard,
                share,
                WipeSurvey::awaitedErasure,
                () -> shard.trimmer().trim(share, () -> forEach(shard, share, this::awaitedOrYoung, done)));
    }

    private void forEach(
            Shard shard, List<StreamName> share, Function<ReplicaState, @Nullable String> reasonOf, Runnable done) {
        Runnable one = Countdown.of(share.size(), done);
        share.forEach(stream -> shard.context().cache.with(stream, replica -> {
            String reason = reasonOf.apply(replica.state());
            if (reason != null) {
                home.host.execute(() -> note(stream, reason));
            }
            one.run();
        }));
    }

    private @Nullable String awaitedOrYoung(ReplicaState state) {
        String reason = awaited(state);
        if (reason == null && Trimmer.storesDeletedEvents(state)) {
            home.host.execute(() -> keepsYoungEvents = true);
        }
        return reason;
    }

    private void note(StreamName stream, String reason) {
        if (waiting.size() < MAX_WAITING) {
            waiting.put(stream, reason);
        } else {
            overflow = reason;
        }
    }

    /** Why the replica may hold events that were erased or deleted before the survey began, or null. Any loop may ask. */
    private @Nullable String awaited(ReplicaState state) {
        if (state.copyBytes() > 0
                && (state.hasLeft() || !state.record().quorum().contains(home.self()))) {
            return "its copy of " + state.stream() + " is on its way in or out";
        }
        StreamLog log = state.log();
        boolean overdue = Trimmer.storesDeletedEvents(state)
                && (state.record().retention().deleted()
                        || TimeSearch.mayFindMore(state, home.clock, log.floor(), log.floorMillis(), horizon));
        return overdue ? "it has yet to free the deleted events of " + state.stream() : awaitedErasure(state);
    }

    private static @Nullable String awaitedErasure(ReplicaState state) {
        if (state.log().hasUncommittedErasure()) {
            return "it has yet to learn whether an erasure in " + state.stream() + " was committed";
        }
        return null;
    }

    /** A loop's next statement takes the place of its last. */
    private @Nullable String stillHeld() {
        return storage.heldEvents().stream()
                .filter(now -> held.stream()
                        .anyMatch(then -> then.disk().node() == now.disk().node()
                                && then.disk().boot() == now.disk().boot()
                                && then.shard() == now.shard()
                                && then.serial() == now.serial()))
                .findFirst()
                .map(now -> "as a witness it holds the last events of "
                        + home.membership.names(NodeList.of(now.disk().node())))
                .orElse(null);
    }
}
