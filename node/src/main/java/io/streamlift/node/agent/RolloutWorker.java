package io.streamlift.node.agent;

import io.streamlift.node.call.Caller;
import io.streamlift.node.host.ClientLink;
import io.streamlift.node.loop.Countdown;
import io.streamlift.node.loop.Passes;
import io.streamlift.node.loop.Recurring;
import io.streamlift.node.loop.Recurring.Attempt;
import io.streamlift.node.loop.Recurring.Step;
import io.streamlift.node.replica.ShardContext;
import io.streamlift.node.shard.Shard;
import io.streamlift.node.shard.Shards;
import io.streamlift.node.stats.Stat;
import io.streamlift.protocol.client.Request;
import io.streamlift.protocol.client.Response;
import io.streamlift.protocol.registry.NodeRequest;
import io.streamlift.protocol.registry.RecordChange;
import io.streamlift.protocol.registry.RegistryReply;
import io.streamlift.protocol.stream.StreamName;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Does this node's share of giving existing streams the limits of their prefix. It asks its own shards for each change as a client would,
 * and ignores the outcome: whatever has failed is listed again in the next pass.
 */
final class RolloutWorker {
    /** These share their flushes and their requests to the registry. */
    private static final int BATCH = 64;

    /** The pause between passes doubles for as long as they change nothing, as when only lost streams are left. */
    private static final long FIRST_PAUSE_MILLIS = 500;

    private static final long LONGEST_PAUSE_MILLIS = 300_000;

    private final Shards shards;
    private final ShardContext home;
    private final AtomicBoolean progressed = new AtomicBoolean();
    private final Recurring passes;
    private long rollout;
    private long pauseMillis;
    private long nextPassMillis;

    RolloutWorker(Shards shards, Passes all) {
        passes = all.add("the rollout of limits", Stat.ROLLOUT_PASS_SECONDS);
        this.shards = shards;
        this.home = shards.home();
    }

    /** Takes, from each heartbeat's answer, the number of the latest rollout that is under way, or 0. */
    void update(long latest) {
        if (latest != rollout) {
            rollout = latest;
            pauseMillis = 0;
            nextPassMillis = home.nowMillis();
        }
        if (rollout != 0 && !passes.isUnderWay() && home.nowMillis() >= nextPassMillis) {
            boolean helps = pauseMillis > 4 * FIRST_PAUSE_MILLIS;
            passes.begin(attempt -> page(attempt, null, helps));
        }
    }

    private void page(Attempt attempt, @Nullable StreamName after, boolean helps) {
        home.host.ask(new NodeRequest.FindOwedLimits(home.self(), after, helps), reply -> {
            if (reply instanceof RegistryReply.OwedLimits(var changes, var resumeAfter)) {
                Step then = resumeAfter == null ? this::endPass : next -> page(next, resumeAfter, helps);
                attempt.next(0, next -> apply(next, changes, then));
            } else {
                endPass(attempt);
            }
        });
    }

    /** It rests for as long as each batch took, so it slows down when the node or the registry does. */
    private void apply(Attempt attempt, List<RecordChange.Retain> changes, Step then) {
        if (rollout == 0) {
            endPass(attempt);
        } else if (changes.isEmpty()) {
            attempt.next(0, then);
        } else {
            int count = Math.min(BATCH, changes.size());
            long begunMillis = home.nowMillis();
            shards.share(
                    changes.subList(0, count),
                    RecordChange::stream,
                    (shard, share, done) -> request(shard, share, false, done),
                    () -> attempt.next(
                            home.nowMillis() - begunMillis,
                            next -> apply(next, changes.subList(count, changes.size()), then)));
        }
    }

    private void request(Shard shard, List<RecordChange.Retain> changes, boolean insist, Runnable done) {
        Runnable one = Countdown.of(changes.size(), done);
        Caller caller = shard.caller(new OwnLink(answer -> {
            if (answer instanceof Response.Retained) {
                progressed.set(true);
            }
            if (answer instanceof Response.Redirect redirect
                    && !redirect.record().exists()
                    && !insist) {
                // A slow node turns a request away without loading its stream, which it may be the only one to hold.
                request(shard, List.of(changes.get((int) redirect.id())), true, one);
            } else {
                one.run();
            }
        }));
        for (int id = 0; id < changes.size(); id++) {
            RecordChange.Retain change = changes.get(id);
            shard.serve(
                    caller,
                    new Request.Retain(
                            id,
                            change.stream(),
                            change.epoch(),
                            insist,
                            change.epoch(),
                            Request.ANY_POSITION,
                            change.retention()));
        }
    }

    private void endPass(Attempt attempt) {
        attempt.endPass(this::rest);
    }

    private void rest() {
        pauseMillis =
                Math.clamp(progressed.getAndSet(false) ? 0 : 2 * pauseMillis, FIRST_PAUSE_MILLIS, LONGEST_PAUSE_MILLIS);
        nextPassMillis = home.nowMillis() + pauseMillis;
    }

    private record OwnLink(Consumer<Response> answers) implements ClientLink {
        @Override
        public void send(List<Response> responses) {
            responses.stream()
                    .filter(response -> !(response instanceof Response.Window))
                    .forEach(answers);
        }

        @Override
        public boolean isWritable() {
            return true;
        }

        @Override
        public Object identity() {
            return Own.RETENTION_ROLLOUT;
        }
    }
}
