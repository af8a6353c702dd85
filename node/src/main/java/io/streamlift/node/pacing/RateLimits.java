package io.streamlift.node.pacing;

import io.streamlift.protocol.registry.Job;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * The operators' caps on one shard's copying. Each job has a budget of its own, so that its cap holds back no other.
 * Nothing is copied for a job whose cap is not known.
 */
public final class RateLimits {
    /** In place of a job's id, for work that no cap applies to. */
    public static final long EXEMPT = -1;
    /** The same, for a move whose job the registry is yet to name. */
    public static final long UNKNOWN = 0;

    private static final double NO_CAP = 1L << 40;
    /** The cap of a job that heartbeats do not list may be changed unnoticed, so it is asked for again after this long. */
    private static final long UNLISTED_NANOS = 2_000_000_000L;

    private static final class Cap {
        final TokenBucket budget = new TokenBucket();
        double rate = NO_CAP;
        boolean listed;
        long knownNanos;

        boolean isKnown() {
            return listed || knownNanos > 0;
        }
    }

    private final Map<Long, Cap> byJob = new LinkedHashMap<>();
    private int shards = 1;

    /** Takes the jobs that this node has a share in. This shard has an equal part of each cap. */
    void set(List<Job> jobs, int shardCount) {
        shards = shardCount;
        byJob.values().forEach(cap -> cap.listed = false);
        jobs.forEach(job -> update(job).listed = true);
    }

    /** Takes a job that the registry has just named as that of a move. */
    public void learn(Job job) {
        update(job).knownNanos = UNLISTED_NANOS;
    }

    private Cap update(Job job) {
        Cap cap = byJob.computeIfAbsent(job.id(), _ -> new Cap());
        cap.rate = job.capBytesPerSecond() > 0 ? (double) Math.ceilDiv(job.capBytesPerSecond(), shards) : NO_CAP;
        return cap;
    }

    /** A job's debt outlasts the knowledge of its cap. */
    void refill(long elapsedNanos) {
        for (Cap cap : byJob.values()) {
            cap.budget.refill(cap.rate, elapsedNanos);
            cap.knownNanos = Math.max(0, cap.knownNanos - elapsedNanos);
        }
        byJob.values().removeIf(cap -> !cap.isKnown() && cap.budget.isOpen());
    }

    /** Whether the job has a cap, or may have one that is not known yet. */
    public boolean mayBind(long job) {
        return !isKnown(job) || binds(job);
    }

    public boolean binds(long job) {
        return rateOf(job) < NO_CAP;
    }

    boolean isKnown(long job) {
        Cap cap = byJob.get(job);
        return job == EXEMPT || (cap != null && cap.isKnown());
    }

    boolean isOpen(long job) {
        Cap cap = byJob.get(job);
        return job == EXEMPT || (cap != null && cap.isKnown() && (cap.rate == NO_CAP || cap.budget.isOpen()));
    }

    void spend(long job, double bytes) {
        Cap cap = byJob.get(job);
        if (cap != null) {
            cap.budget.spend(bytes);
        }
    }

    double rateOf(long job) {
        Cap cap = byJob.get(job);
        return cap == null ? NO_CAP : cap.rate;
    }

    /** What all jobs together may copy in a second. */
    double totalRate() {
        return byJob.isEmpty()
                ? NO_CAP
                : byJob.values().stream().mapToDouble(cap -> cap.rate).sum();
    }
}
