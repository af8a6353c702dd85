/** Turns phases into timed arrivals. It reads no clock and no answers, so a seed always gives the same schedule. */
package io.streamlift.workload.schedule;
