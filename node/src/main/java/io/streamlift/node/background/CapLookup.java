package io.streamlift.node.background;

import io.streamlift.node.pacing.RateLimits;
import io.streamlift.node.replica.Replica;
import io.streamlift.protocol.registry.Job;
import io.streamlift.protocol.registry.NodeRequest;
import io.streamlift.protocol.registry.RegistryReply;
import io.streamlift.protocol.stream.StreamName;
import java.util.ArrayList;
import java.util.List;

/**
 * Asks the registry whose cap binds each copy that waits for one. Only the node that planned a move knows its job, and any member
 * may lead it, also after a restart. And a copy may wait for hours, during which a job with a looser cap may come to want its stream.
 */
final class CapLookup {
    private static final int PAGE = 512;
    private static final long UNKNOWN_MILLIS = 100;
    private static final long CAPPED_MILLIS = 1_000;

    private record Plan(Replica replica, int epoch) {}

    private final BackgroundContext shard;
    private long askedMillis;
    private long askedOfCappedMillis;
    private boolean asking;

    CapLookup(BackgroundContext shard) {
        this.shard = shard;
        askedMillis = shard.nowMillis();
        askedOfCappedMillis = askedMillis;
    }

    void tick() {
        long now = shard.nowMillis();
        if (asking || now - askedMillis < UNKNOWN_MILLIS) {
            return;
        }
        boolean cappedToo = now - askedOfCappedMillis >= CAPPED_MILLIS;
        askedMillis = now;
        askedOfCappedMillis = cappedToo ? now : askedOfCappedMillis;
        List<Plan> plans = new ArrayList<>();
        for (StreamName stream : shard.pacer.heldByCaps(cappedToo, PAGE)) {
            Replica replica = shard.cache.peek(stream);
            if (replica != null) {
                plans.add(new Plan(replica, replica.record().epoch()));
            }
        }
        if (!plans.isEmpty()) {
            asking = true;
            shard.host.ask(
                    new NodeRequest.FindJobs(
                            plans.stream().map(plan -> plan.replica().stream()).toList()),
                    reply -> answered(plans, reply));
        }
    }

    private void answered(List<Plan> plans, RegistryReply reply) {
        asking = false;
        List<Job> jobs = reply instanceof RegistryReply.Jobs found ? found.jobs() : List.of();
        for (int i = 0; i < jobs.size(); i++) {
            Job job = jobs.get(i);
            Plan plan = plans.get(i);
            if (job.equals(Job.NONE)) {
                shard.records.refresh(plan.replica().stream());
            } else if (job.kind() == Job.Kind.WAVE) {
                shard.pacer.caps.learn(job);
                plan.replica().setMoveJob(plan.epoch(), job.id());
            } else {
                plan.replica().setMoveJob(plan.epoch(), RateLimits.EXEMPT);
            }
        }
    }
}
