package io.streamlift.workload.run;

import io.streamlift.local.LocalCluster;
import io.streamlift.workload.report.Recording;

/** Is shown the cluster that a run has started for itself. */
public interface Onlooker {
    Onlooker NOBODY = new Onlooker() {};

    /** Before anything is loaded. */
    default void started(LocalCluster cluster) {}

    /** The cluster lives until this returns. */
    default void ended(LocalCluster cluster, Recording recording) {}
}
