package io.streamlift.workload.measure;

/**
 * For each stream that a faulted node was to lead, at factor 3 or more: how long it was from when its first append under
 * the fault was due until any was acknowledged. A stream with no acknowledgement counts as a failure.
 *
 * @param firstSecond of the streams that had an append due within a second of the fault, and so felt its full force
 * @param wholeFault of all that were written while it lasted. The later ones wait only for their own election.
 */
public record Failover(Latencies firstSecond, Latencies wholeFault) {
    public static Failover none() {
        return new Failover(new Latencies(), new Latencies());
    }
}
