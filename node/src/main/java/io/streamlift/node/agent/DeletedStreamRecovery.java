package io.streamlift.node.agent;

import static java.util.Objects.requireNonNull;

import io.streamlift.node.loop.Countdown;
import io.streamlift.node.loop.Passes;
import io.streamlift.node.loop.Recurring;
import io.streamlift.node.loop.Recurring.Attempt;
import io.streamlift.node.recovery.RecoveryCheck;
import io.streamlift.node.recovery.RecoveryPlan;
import io.streamlift.node.replica.ShardContext;
import io.streamlift.node.shard.Shards;
import io.streamlift.node.stats.Stat;
import io.streamlift.protocol.cluster.ClusterView;
import io.streamlift.protocol.cluster.NodeInfo;
import io.streamlift.protocol.cluster.NodeList;
import io.streamlift.protocol.registry.AdminRequest;
import io.streamlift.protocol.registry.RegistryReply;
import io.streamlift.protocol.registry.StreamCondition;
import io.streamlift.protocol.registry.StreamEntry;
import io.streamlift.protocol.stream.StreamName;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Recovers the lost streams that are deleted for good, since they have nothing to lose and need no order. After each retirement, the first
 * node in the slot table that is up passes over the lost streams and takes those itself, so that a disk holds each deletion again. Repair restores the factor.
 */
public final class DeletedStreamRecovery {
    private static final int PAGE_STREAMS = 256;
    private static final long PAGE_PAUSE_MILLIS = 20;
    private static final long FIRST_PAUSE_MILLIS = 1_000;
    private static final long LONGEST_PAUSE_MILLIS = 600_000;

    private final Shards shards;
    private final ShardContext home;
    private final Recurring passes;
    private long viewVersion;
    private long retired;
    private boolean isFirst;
    private boolean due;
    private long pauseMillis;
    private long nextPassMillis;

    public DeletedStreamRecovery(Shards shards, Passes all) {
        passes = all.add("the recovery of deleted streams", Stat.RECOVERY_PASS_SECONDS);
        this.shards = shards;
        home = shards.home();
    }

    /** To be called with each heartbeat. */
    public void tick() {
        ClusterView view = home.membership.view();
        if (view.version() != viewVersion) {
            take(view);
        }
        if (due && isFirst && !passes.isUnderWay() && home.nowMillis() >= nextPassMillis) {
            due = false;
            passes.begin(attempt -> list(attempt, null));
        }
    }

    private void take(ClusterView view) {
        viewVersion = view.version();
        // A node that is drained has no slots.
        isFirst = view.slots().stream()
                .flatMapToInt(NodeList::stream)
                .filter(id -> requireNonNull(view.node(id)).state() == NodeInfo.State.UP)
                .limit(1)
                .anyMatch(id -> id == home.self());
        long nowRetired = view.nodes().stream()
                .filter(node -> node.state() == NodeInfo.State.RETIRED)
                .count();
        if (nowRetired > retired) {
            retired = nowRetired;
            due = true;
            pauseMillis = FIRST_PAUSE_MILLIS;
            nextPassMillis = home.nowMillis();
        }
    }

    private void list(Attempt attempt, @Nullable StreamName after) {
        home.host.ask(new AdminRequest.ListStreams(StreamCondition.LOST, after, PAGE_STREAMS), reply -> {
            if (!(reply instanceof RegistryReply.Streams(var streams, var resumeAfter))) {
                due = true;
                goOn(attempt, null);
                return;
            }
            List<StreamEntry> deleted = streams.stream()
                    .filter(each -> each.record().retention().deleted())
                    .toList();
            Runnable one = Countdown.of(deleted.size() + 1, () -> goOn(attempt, resumeAfter));
            deleted.forEach(each -> recover(each, one));
            one.run();
        });
    }

    private void goOn(Attempt attempt, @Nullable StreamName resumeAfter) {
        if (resumeAfter == null) {
            attempt.endPass(this::rest);
        } else {
            attempt.next(PAGE_PAUSE_MILLIS, next -> list(next, resumeAfter));
        }
    }

    private void rest() {
        nextPassMillis = home.nowMillis() + pauseMillis;
        pauseMillis = Math.min(2 * pauseMillis, LONGEST_PAUSE_MILLIS);
    }

    private void recover(StreamEntry lost, Runnable done) {
        StreamName stream = lost.stream();
        String name = home.membership.names(NodeList.of(home.self()));
        AdminRequest.Recover recovery =
                RecoveryPlan.of(lost.record(), List.of()).request(stream, name, home.self(), home.membership.boot());
        home.host.ask(RecoveryCheck.complete(recovery.asWhole(), 0), reply -> {
            if (reply instanceof RegistryReply.Records) {
                ShardContext shard = shards.get(shards.indexOf(stream)).context();
                shard.host.execute(() -> shard.registryClient.lookUpFresh(
                        stream, shard.registryClient.unlessDisplaced(record -> shard.replicas.learn(stream, record))));
            } else {
                due = true;
            }
            done.run();
        });
    }
}
