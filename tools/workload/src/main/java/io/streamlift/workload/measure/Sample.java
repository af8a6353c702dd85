package io.streamlift.workload.measure;

/** What a measured latency is of. */
public enum Sample {
    /** An append that was acknowledged, or failed. */
    APPEND,
    /** An append that lost its race, which is a final answer. */
    CONFLICT,
    FIRST_PAGE,
    LATER_PAGE,
    DELIVERY,
    /** How late the runner itself started an arrival. */
    LAG
}
