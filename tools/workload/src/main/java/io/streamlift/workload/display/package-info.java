/** Progress for whoever watches a run: redrawn in place on a terminal, and an occasional line anywhere else. */
package io.streamlift.workload.display;
