package io.streamlift.node.agent;

import io.streamlift.node.log.Births;
import io.streamlift.node.log.ReplicaState;
import io.streamlift.node.replica.ShardContext;
import io.streamlift.node.shard.Shards;
import io.streamlift.node.stats.Stat;
import io.streamlift.protocol.Limits;
import io.streamlift.protocol.client.Request;
import io.streamlift.protocol.client.Response;
import io.streamlift.protocol.cluster.NodeInfo;
import io.streamlift.protocol.registry.AdminRequest;
import io.streamlift.protocol.registry.ClusterStatus;
import io.streamlift.protocol.registry.Readiness;
import io.streamlift.protocol.registry.RegistryReply;
import io.streamlift.storage.NodeStorage;
import io.streamlift.storage.SealedState;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * P11: takes what has been erased, truncated or deleted out of this node's files, in rounds. A round that is complete covers all that was
 * answered before it began.
 *
 * <pre>
 * begun -> the registry says that the node has caught up -> every replica has let go ({@link WipeSurvey}) -> sealed -> storage wiped
 * </pre>
 *
 * A round that waits too long at either of the first two steps goes on without them, so one stuck stream keeps no other's bytes on the disk.
 * It is then not complete. Rounds begin after a sixth to a third of the time that is allowed, which leaves two thirds for a round and its repeats.
 */
final class Wiper {
    private static final Logger LOG = LoggerFactory.getLogger(Wiper.class);

    /** By then a leader has sealed a stream that this node lags in, found it in a sweep, and told the registry. */
    private static final long LAG_SHOWS_MILLIS = 16_000;

    private static final long ASK_AGAIN_MILLIS = 2_000;
    static final long PATIENCE_MILLIS = 120_000;

    /** A node rests for up to twice this after a start. */
    private static final long START_REST_MILLIS = 600_000;

    /** Between two rounds that an operator asks for. */
    private static final long LEAST_REST_MILLIS = 10_000;

    /** The fractions of its multiples lie far apart, however many are taken. */
    private static final double GOLDEN_RATIO = 1.618033988749895;

    /** A running replica has freed a deleted event by then. It waits four minutes at most for the id, and then for the next scan of its streams. */
    private static final long UNFREED_MILLIS = 900_000;

    private static final long NEVER = Long.MIN_VALUE;

    private final Shards shards;
    private final ShardContext home;
    private final NodeStorage storage;
    private final long withinMillis;

    /** It differs from node to node, so that nodes which start together do not load their disks together. */
    private final long periodMillis;

    private final BooleanSupplier stopped;

    // These go by the monotonic clock.
    private final long startedMillis;
    private long coveredMillis;
    private long coveringMillis = NEVER;
    private long restUntilMillis;
    private long beganMillis = NEVER;
    private long endedMillis = NEVER;

    private long deletedCopies;
    private String progress = "";

    /** Why the round under way, or else the last, is not complete. */
    private @Nullable String obstacle;

    Wiper(Shards shards, NodeStorage storage, long withinMillis, BooleanSupplier stopped) {
        this.shards = shards;
        this.home = shards.home();
        this.storage = storage;
        this.withinMillis = withinMillis;
        this.stopped = stopped;
        startedMillis = home.nowMillis();
        double spread = 1 + (home.self() * GOLDEN_RATIO) % 1;
        periodMillis = (long) (spread * withinMillis / 6);
        restUntilMillis = startedMillis + (long) (spread * Math.min(START_REST_MILLIS, withinMillis / 12));
        long savedMillis = storage.wipedBeforeMillis();
        long ageMillis = home.host.wallMillis() - savedMillis;
        // A directory holds nothing before its first boot. A time that is yet to come shows only that a clock was
        // wrong.
        coveredMillis = home.membership.boot() == 1
                ? startedMillis
                : savedMillis > 0 && ageMillis >= 0 ? startedMillis - ageMillis : NEVER;
    }

    void tick() {
        noteDeletedCopies();
        long known = coveredMillis == NEVER ? home.nowMillis() - startedMillis : ageMillis();
        home.stats.set(Stat.WIPE_OVERDUE_SECONDS, Math.max(0, known - withinMillis) / 1000);
        if (beganMillis == NEVER && ageMillis() >= periodMillis && home.nowMillis() >= restUntilMillis) {
            begin();
        }
    }

    Response.Wiped answer(Request.AskWiped question) {
        noteDeletedCopies();
        if (beganMillis == NEVER
                && ageMillis() > question.maxAgeMillis()
                && home.nowMillis() >= endedMillis + LEAST_REST_MILLIS) {
            begin();
        }
        return new Response.Wiped(
                question.id(),
                ageMillis(),
                withinMillis,
                obstacle == null ? progress : obstacle,
                home.host.savedCopies().count(),
                storage.countSetAside());
    }

    private long ageMillis() {
        return coveredMillis == NEVER ? Response.Wiped.NEVER : home.nowMillis() - coveredMillis;
    }

    private void begin() {
        beganMillis = home.nowMillis();
        obstacle = null;
        progress = "checking that it has caught up";
        later(LAG_SHOWS_MILLIS, this::askRegistry);
    }

    /** A copy that it has yet to drop may not even know that it has left, and hears of no erasure. */
    private void askRegistry() {
        home.host.ask(new AdminRequest.Status(), reply -> {
            ClusterStatus.NodeStatus own = reply instanceof RegistryReply.Cluster(var status)
                    ? status.nodes().stream()
                            .filter(node -> node.info().id() == home.self())
                            .findFirst()
                            .orElse(null)
                    : null;
            String lacking = own == null ? "the registry does not answer" : lacking(own);
            if (lacking != null && home.nowMillis() - beganMillis < PATIENCE_MILLIS) {
                progress = lacking;
                later(ASK_AGAIN_MILLIS, this::askRegistry);
            } else {
                obstacle = lacking;
                progress = "checking its replicas";
                later(0, this::survey);
            }
        });
    }

    private static @Nullable String lacking(ClusterStatus.NodeStatus own) {
        if (own.info().state() != NodeInfo.State.UP
                || (own.readiness() != Readiness.READY && own.readiness() != Readiness.BACKLOGGED)) {
            return "it may have missed changes, since it is not ready; see `streamlift node list`";
        }
        return own.toDrop() == 0 ? null : "it has yet to drop " + own.toDrop() + " copies of streams that have moved";
    }

    /** Deleted events stay while their ids are needed. If it finds any, it looks again once all that exist now are that old. */
    private void survey() {
        long now = home.clock.now() + Births.MOST_SLACK_MILLIS;
        survey(home.clock.judged() - Limits.ID_MEMORY_MILLIS, keepsYoungEvents -> {
            if (keepsYoungEvents && obstacle == null) {
                progress = "deleted events stay until they are four minutes old, so that retries are recognised";
                awaitAge(now, home.nowMillis() + Limits.ID_MEMORY_MILLIS + PATIENCE_MILLIS);
            } else {
                wipe();
            }
        });
    }

    private void awaitAge(long horizon, long untilMillis) {
        if (home.clock.judged() - Limits.ID_MEMORY_MILLIS > horizon) {
            surveyAgain(horizon);
        } else if (home.nowMillis() < untilMillis) {
            later(ASK_AGAIN_MILLIS, () -> awaitAge(horizon, untilMillis));
        } else {
            obstacle = "it cannot tell how old deleted events are";
            wipe();
        }
    }

    /** A copy that has come in since the first survey may date its deleted events beyond the horizon, however long ago they were deleted. */
    private void surveyAgain(long horizon) {
        noteDeletedCopies();
        long despiteCopiesMillis = coveringMillis;
        survey(horizon, keepsYoungEvents -> {
            coveringMillis = keepsYoungEvents ? Math.min(coveringMillis, despiteCopiesMillis) : coveringMillis;
            wipe();
        });
    }

    private void survey(long horizon, Consumer<Boolean> done) {
        noteDeletedCopies();
        coveringMillis = beganMillis;
        sealAll(() -> new WipeSurvey(shards, storage, this::later, horizon).run((keepsYoungEvents, waiting) -> {
            obstacle = obstacle == null ? waiting : obstacle;
            done.accept(keepsYoungEvents);
        }));
    }

    private void wipe() {
        progress = "rewriting its files";
        // A restart forgets which copies have come in since.
        long savedMillis = home.host.wallMillis() - (home.nowMillis() - beganMillis) - UNFREED_MILLIS;
        sealAll(() -> home.storage.wipe(Wiper::floorOf, obstacle == null ? savedMillis : 0, this::end));
    }

    private void end(boolean wiped) {
        obstacle = wiped ? obstacle : "a damaged file cannot be rewritten until a peer has mended it";
        progress = "";
        if (obstacle == null) {
            coveredMillis = Math.max(coveredMillis, coveringMillis);
            home.stats.count(Stat.WIPES);
        } else {
            LOG.warn("Erased or deleted events may still be in this node's files: {}", obstacle);
        }
        beganMillis = NEVER;
        endedMillis = home.nowMillis();
        restUntilMillis = endedMillis + withinMillis / 12;
    }

    /** A copy brings the deleted events that its source has yet to free, and they may have been deleted before the last round began. */
    private void noteDeletedCopies() {
        long copies = IntStream.range(0, shards.count())
                .mapToLong(index -> shards.get(index).context().stats.get(Stat.DELETED_PIECES_COPIED))
                .sum();
        if (copies != deletedCopies) {
            deletedCopies = copies;
            coveredMillis = Math.min(coveredMillis, home.nowMillis() - UNFREED_MILLIS);
            coveringMillis = Math.min(coveringMillis, home.nowMillis() - UNFREED_MILLIS);
        }
    }

    private static long floorOf(SealedState replica) {
        return ReplicaState.of(replica.stream(), replica.state()).log().floor();
    }

    private void sealAll(Runnable done) {
        shards.ask((shard, one) -> shard.context().sealer.sealAll(one), done);
    }

    private void later(long delayMillis, Runnable step) {
        home.host.schedule(delayMillis, () -> {
            if (!stopped.getAsBoolean()) {
                step.run();
            }
        });
    }
}
