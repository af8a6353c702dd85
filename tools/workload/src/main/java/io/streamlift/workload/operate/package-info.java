/**
 * The operator's actions and the faults. Each runs on a virtual thread of its own, so that it starts on time whatever
 * the others are doing. Processes are touched only in a cluster that the runner started itself.
 */
package io.streamlift.workload.operate;
