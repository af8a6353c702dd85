package io.streamlift.node.agent;

import io.streamlift.node.agent.WipeClock.Moment;
import io.streamlift.node.log.Births;
import io.streamlift.node.log.ReplicaState;
import io.streamlift.node.loop.Passes;
import io.streamlift.node.loop.Recurring;
import io.streamlift.node.loop.Recurring.Attempt;
import io.streamlift.node.loop.Recurring.Step;
import io.streamlift.node.peer.PeerMessage;
import io.streamlift.node.replica.GoneEvents;
import io.streamlift.node.replica.ShardContext;
import io.streamlift.node.shard.Shards;
import io.streamlift.node.stats.Stat;
import io.streamlift.protocol.Limits;
import io.streamlift.protocol.client.Request;
import io.streamlift.protocol.client.Response;
import io.streamlift.protocol.registry.AdminRequest;
import io.streamlift.protocol.registry.RegistryReply;
import io.streamlift.storage.NodeStorage;
import io.streamlift.storage.SealedState;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * P11: takes what has been erased, truncated or deleted out of this node's files, in rounds. A round that is complete covers all that was
 * answered before it began.
 *
 * <pre>
 * begun -> the node has caught up ({@link CatchUpProof}) -> every replica has let go ({@link WipeSurvey}) -> sealed -> storage wiped
 * </pre>
 *
 * A round that waits too long at either of the first two steps goes on without them, so one stuck stream keeps no other's bytes on the disk.
 * It is then not complete. Rounds begin after a sixth to a third of the time that is allowed, which leaves two thirds for a round and its repeats.
 */
final class Wiper {
    private static final Logger LOG = LoggerFactory.getLogger(Wiper.class);

    /** A round does nothing for so long. Events that were on their way arrive meanwhile, and it covers this much more than it claims. */
    private static final long SLACK_MILLIS = 10_000;

    /** An answer waits this long at most for other machines' timers. */
    private static final long TIME_CHECK_MILLIS = 1_500;

    private static final long ASK_AGAIN_MILLIS = 2_000;
    static final long PATIENCE_MILLIS = 120_000;

    /** A node rests for up to twice this after a start. */
    private static final long START_REST_MILLIS = 600_000;

    /** Between two rounds that an operator asks for. */
    private static final long LEAST_REST_MILLIS = 10_000;

    /** The fractions of its multiples lie far apart, however many are taken. */
    private static final double GOLDEN_RATIO = 1.618033988749895;

    /** How far the time goes back at least for deleted events that are copied in, whose ages may be too small. A crash cannot lose that much. */
    private static final long TAKEN_BACK_MILLIS = 900_000;

    /** The numbers of comparisons lie above those of boots. Each has some bits of the boot, and some of a count. */
    private static final int FIRST_COMPARISON = 1 << 30;

    private static final int COUNT_BITS = 20;

    private final Shards shards;
    private final ShardContext home;
    private final NodeStorage storage;
    private final long withinMillis;

    /** It differs from node to node, so that nodes which start together do not load their disks together. */
    private final long periodMillis;

    /** The rest after a start, and after a round whose time may have to be taken back. */
    private final long shortRestMillis;

    private final Recurring rounds;
    private final WipeClock clock;

    /** What the last complete round covers, or null if none is known. */
    private @Nullable Moment covered;

    /** When the round under way, or else the last, began; and what it covers if it is complete. */
    private Moment began;

    private Moment covering;

    /** The most that it can cover, whatever its survey finds. Its proof may have passed over a stream whose first events came later. */
    private Moment coverable;

    /** No earlier than the time of day that storage keeps for the next boot. */
    private long savedMillis;

    // These go by the monotonic clock.
    private final long startedMillis;
    private long restUntilMillis;
    private long endedMillis = Long.MIN_VALUE;

    private @Nullable CatchUpProof proof;
    private int comparisons;
    private String progress = "";

    /** Why the round under way, or else the last, is not complete. */
    private @Nullable String obstacle;

    Wiper(Shards shards, NodeStorage storage, long withinMillis, Passes passes, LongSupplier registryWallMillis) {
        this.shards = shards;
        this.home = shards.home();
        this.storage = storage;
        this.withinMillis = withinMillis;
        rounds = passes.add("the wipe", Stat.WIPE_PASS_SECONDS);
        clock = new WipeClock(home, registryWallMillis);
        startedMillis = home.nowMillis();
        double spread = 1 + (home.self() * GOLDEN_RATIO) % 1;
        periodMillis = (long) (spread * withinMillis / 6);
        shortRestMillis = (long) (spread * Math.min(START_REST_MILLIS, withinMillis / 12));
        restUntilMillis = startedMillis + shortRestMillis;
        began = clock.now();
        covering = began;
        coverable = began;
        savedMillis = storage.wipedBeforeMillis();
        // A directory holds nothing before its first boot.
        covered = home.membership.boot() == 1 ? began.minus(WipeClock.TOLERANCE_MILLIS) : clock.restore(savedMillis);
    }

    void tick() {
        noteGoneEvents();
        if (covered != null && clock.latestToSave(covered) < savedMillis - WipeClock.TOLERANCE_MILLIS) {
            // Both times of day have been set back, and the next boot will have no timer to show that.
            takeBackSaved(clock.latestToSave(covered) - SLACK_MILLIS);
        }
        long known = covered == null ? home.nowMillis() - startedMillis : ageMillis();
        home.stats.set(Stat.WIPE_OVERDUE_SECONDS, Math.max(0, known - withinMillis) / 1000);
        if (proof != null) {
            proof.tick();
        }
        if (!rounds.isUnderWay() && ageMillis() >= periodMillis && home.nowMillis() >= restUntilMillis) {
            begin();
        }
    }

    void take(int peer, PeerMessage.Compared answer) {
        if (proof != null) {
            proof.take(peer, answer);
        }
    }

    /** The question may have lain in a socket while this machine was suspended, with both its clocks, so other machines' timers are read first. */
    void answer(Request.AskWiped question, Consumer<Response> answer) {
        noteGoneEvents();
        if (!rounds.isUnderWay()
                && ageMillis() > question.maxAgeMillis()
                && home.nowMillis() >= endedMillis + LEAST_REST_MILLIS) {
            begin();
        }
        long arrivedMillis = home.nowMillis();
        boolean[] answered = {false};
        Runnable once = () -> {
            if (!answered[0]) {
                answered[0] = true;
                answer.accept(report(question.id(), home.nowMillis() - arrivedMillis));
            }
        };
        home.timeCheck.askMost(_ -> once.run());
        home.host.schedule(TIME_CHECK_MILLIS, once);
    }

    /** The asker counts back from when it asked. */
    private Response.Wiped report(long id, long waitedMillis) {
        noteGoneEvents();
        return new Response.Wiped(
                id,
                covered == null ? Response.Wiped.NEVER : Math.max(0, ageMillis() - waitedMillis),
                withinMillis,
                obstacle == null ? progress : obstacle,
                home.host.savedCopies().countWithDrafts(),
                storage.countSetAside());
    }

    private long ageMillis() {
        return covered == null ? Response.Wiped.NEVER : clock.millisSince(covered);
    }

    private void begin() {
        noteGoneEvents();
        began = clock.now();
        coverable = began;
        obstacle = null;
        progress = "checking that it has caught up";
        rounds.begin(attempt -> attempt.next(SLACK_MILLIS, afterSealing(this::beginProof)));
    }

    private void beginProof(Attempt attempt) {
        CatchUpProof begun = new CatchUpProof(shards, this::nextComparison);
        proof = begun;
        attempt.next(0, StateScan.of(home.storage, begun::include, next -> askRegistry(begun, next)));
    }

    private int nextComparison() {
        int count = comparisons++ & ((1 << COUNT_BITS) - 1);
        return FIRST_COMPARISON | ((home.membership.boot() << COUNT_BITS | count) & (FIRST_COMPARISON - 1));
    }

    private void askRegistry(CatchUpProof asked, Attempt attempt) {
        Set<Integer> compared = asked.compared();
        home.host.ask(
                new AdminRequest.Status(),
                reply -> attempt.next(0, next -> {
                    String missing = reply instanceof RegistryReply.Cluster(var status)
                            ? asked.missing(status, compared)
                            : "the registry does not answer";
                    if (missing != null && !asked.hasEnded()) {
                        progress = missing;
                        next.next(ASK_AGAIN_MILLIS, again -> askRegistry(asked, again));
                    } else {
                        asked.end();
                        proof = null;
                        obstacle = missing;
                        progress = "checking its replicas";
                        survey(next);
                    }
                }));
    }

    /** Deleted events stay while their ids are needed. If it finds any, it looks again once all that exist now are that old. */
    private void survey(Attempt attempt) {
        long now = home.clock.now() + Births.MOST_SLACK_MILLIS;
        survey(attempt, home.clock.judged() - Limits.ID_MEMORY_MILLIS, (next, keepsYoungEvents) -> {
            if (keepsYoungEvents && obstacle == null) {
                progress = "deleted events stay until they are four minutes old, so that retries are recognised";
                awaitAge(next, now, home.nowMillis() + Limits.ID_MEMORY_MILLIS + PATIENCE_MILLIS);
            } else {
                wipe(next);
            }
        });
    }

    private void awaitAge(Attempt attempt, long horizon, long untilMillis) {
        if (home.clock.judged() - Limits.ID_MEMORY_MILLIS > horizon) {
            surveyAgain(attempt, horizon);
        } else if (home.nowMillis() < untilMillis) {
            attempt.next(ASK_AGAIN_MILLIS, next -> awaitAge(next, horizon, untilMillis));
        } else {
            obstacle = "it cannot tell how old deleted events are";
            wipe(attempt);
        }
    }

    /** A copy that has come in since the first survey may date its deleted events beyond the horizon, however long ago they were deleted. */
    private void surveyAgain(Attempt attempt, long horizon) {
        noteGoneEvents();
        Moment despiteCopies = covering;
        survey(attempt, horizon, (next, keepsYoungEvents) -> {
            covering = keepsYoungEvents ? covering.orEarlier(despiteCopies) : covering;
            wipe(next);
        });
    }

    private void survey(Attempt attempt, long horizon, BiConsumer<Attempt, Boolean> done) {
        noteGoneEvents();
        covering = coverable;
        attempt.next(
                0,
                afterSealing(first -> new WipeSurvey(shards, storage, horizon)
                        .run(first, (next, keepsYoungEvents, waiting) -> {
                            obstacle = obstacle == null ? waiting : obstacle;
                            done.accept(next, keepsYoungEvents);
                        })));
    }

    private void wipe(Attempt attempt) {
        progress = "rewriting its files";
        attempt.next(
                0,
                afterSealing(next -> next.nextOnce(last -> {
                    noteGoneEvents();
                    long coversMillis = obstacle == null
                            ? covering.orEarlier(began.minus(TAKEN_BACK_MILLIS)).toSave()
                            : 0;
                    home.storage.wipe(
                            Wiper::floorOf, coversMillis, wiped -> last.endPass(() -> end(wiped, coversMillis)));
                })));
    }

    private void end(boolean wiped, long coversMillis) {
        obstacle = wiped ? obstacle : "a damaged file cannot be rewritten until a peer has mended it";
        progress = "";
        if (obstacle == null) {
            covered = covering;
            savedMillis = coversMillis;
            home.stats.count(Stat.WIPES);
        } else {
            LOG.warn("Erased or deleted events may still be in this node's files: {}", obstacle);
        }
        endedMillis = home.nowMillis();
        restUntilMillis = endedMillis + (obstacle == null ? shortRestMillis : withinMillis / 12);
    }

    /** A copy brings the deleted events that its source has yet to free, and the erased ones that it does not know to be so. */
    private void noteGoneEvents() {
        long erasedMillis = greatestOf(GoneEvents::takeAgeOfErased);
        long ageMillis = Math.max(erasedMillis, greatestOf(GoneEvents::takeAgeOfDeleted));
        if (ageMillis != GoneEvents.NONE) {
            Moment appended = clock.now().minus(Math.max(ageMillis + SLACK_MILLIS, TAKEN_BACK_MILLIS));
            covered = covered == null ? null : covered.orEarlier(appended);
            covering = covering.orEarlier(appended);
            coverable = erasedMillis == GoneEvents.NONE ? coverable : coverable.orEarlier(appended);
            if (ageMillis + SLACK_MILLIS > TAKEN_BACK_MILLIS) {
                takeBackSaved(appended.toSave());
            }
        }
    }

    private long greatestOf(ToLongFunction<GoneEvents> ageMillis) {
        return IntStream.range(0, shards.count())
                .mapToLong(index -> ageMillis.applyAsLong(shards.get(index).context().replicas.goneEvents))
                .max()
                .orElseThrow();
    }

    private void takeBackSaved(long millis) {
        savedMillis = Math.min(savedMillis, millis);
        home.storage.takeBackWipe(millis);
    }

    private static long floorOf(SealedState replica) {
        return ReplicaState.of(replica.stream(), replica.state()).log().floor();
    }

    private Step afterSealing(Step step) {
        return attempt -> shards.ask((shard, one) -> shard.context().sealer.sealAll(one), () -> attempt.next(0, step));
    }
}
