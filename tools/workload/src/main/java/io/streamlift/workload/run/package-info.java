/** A whole run from start to end, and the two workloads that are built in. Start at {@code Runner}. */
package io.streamlift.workload.run;
