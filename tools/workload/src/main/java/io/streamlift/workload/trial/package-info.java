/**
 * Measurements that a workload file cannot express. The ordinary runner makes the load and checks every answer, on a
 * thread of its own, while the calling thread acts on the processes and times them.
 */
package io.streamlift.workload.trial;
