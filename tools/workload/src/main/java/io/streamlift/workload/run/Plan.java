package io.streamlift.workload.run;

import io.streamlift.workload.format.Scaling;
import io.streamlift.workload.format.Workload;
import io.streamlift.workload.traffic.Clients;

/**
 * What to run, and how.
 *
 * @param workload already scaled
 * @param capBytesPerSecond the most that a node may copy for a wave, or 0 for no cap
 * @param holdPhases whether a phase goes on until the actions begun in it have finished. The built-in workloads do
 *     this, so that "after" means after on a machine of any speed.
 * @param sampledShare of the streams, to read back with their preloaded history
 */
public record Plan(
        Workload workload,
        Scaling scaling,
        boolean paced,
        long capBytesPerSecond,
        boolean holdPhases,
        double sampledShare,
        Clients clients,
        long finishInMillis) {
    static final double FORMAT_SAMPLE = 0.01;

    public Plan(
            Workload workload,
            Scaling scaling,
            boolean paced,
            long capBytesPerSecond,
            boolean holdPhases,
            double sampledShare) {
        this(workload, scaling, paced, capBytesPerSecond, holdPhases, sampledShare, Clients.USUAL, 0);
    }

    /** A file, run as the format says. */
    public static Plan of(Workload file, Scaling scaling, boolean paced, long capBytesPerSecond) {
        return new Plan(scaling.apply(file), scaling, paced, capBytesPerSecond, false, FORMAT_SAMPLE);
    }

    public Plan with(Clients others) {
        return new Plan(workload, scaling, paced, capBytesPerSecond, holdPhases, sampledShare, others, finishInMillis);
    }

    public Plan withWavesFinishingIn(long millis) {
        return new Plan(workload, scaling, paced, capBytesPerSecond, holdPhases, sampledShare, clients, millis);
    }
}
