package io.streamlift.node.pacing;

import io.streamlift.protocol.registry.Job;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The operators' caps on one shard's copying. Each job has a budget of its own, so that its cap holds back no other. */
public final class RateLimits {
    /** In place of a job's id, for work that no cap applies to. */
    public static final long EXEMPT = -1;

    /** For a move that no job has claimed on this node yet. It goes by the loosest cap, since it may be that job's. */
    public static final long UNCLAIMED = 0;

    private static final double NO_CAP = 1L << 40;

    private static final class Cap {
        final TokenBucket budget = new TokenBucket();
        double rate = NO_CAP;
    }

    private Map<Long, Cap> byJob = Map.of();

    private @Nullable Cap loosest;

    /** Takes the jobs that caps apply to. This shard has an equal share of each cap. */
    void set(List<Job> jobs, int shards) {
        Map<Long, Cap> known = byJob;
        byJob = new LinkedHashMap<>();
        loosest = null;
        for (Job job : jobs) {
            Cap cap = known.getOrDefault(job.id(), new Cap());
            cap.rate = job.capBytesPerSecond() > 0 ? (double) Math.ceilDiv(job.capBytesPerSecond(), shards) : NO_CAP;
            byJob.put(job.id(), cap);
            loosest = loosest == null || cap.rate > loosest.rate ? cap : loosest;
        }
    }

    /** Of the job that has a move and another that wants it too, the one whose cap it should go by. */
    public long looser(long present, long other) {
        return byJob.containsKey(present) && rateOf(present) > rateOf(other) ? present : other;
    }

    void refill(long elapsedNanos) {
        byJob.values().forEach(cap -> cap.budget.refill(cap.rate, elapsedNanos));
    }

    boolean isOpen(long job) {
        Cap cap = capOf(job);
        return cap == null || cap.rate == NO_CAP || cap.budget.isOpen();
    }

    void spend(long job, double bytes) {
        Cap cap = capOf(job);
        if (cap != null) {
            cap.budget.spend(bytes);
        }
    }

    double rateOf(long job) {
        Cap cap = capOf(job);
        return cap == null ? NO_CAP : cap.rate;
    }

    /** What all jobs together may copy in a second. */
    double totalRate() {
        return byJob.isEmpty()
                ? NO_CAP
                : byJob.values().stream().mapToDouble(cap -> cap.rate).sum();
    }

    boolean isAnySet() {
        return byJob.values().stream().anyMatch(cap -> cap.rate < NO_CAP);
    }

    private @Nullable Cap capOf(long job) {
        return job == EXEMPT ? null : byJob.getOrDefault(job, loosest);
    }
}
