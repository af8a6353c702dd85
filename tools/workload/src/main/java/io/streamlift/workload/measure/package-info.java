/**
 * Latencies and counts, by phase, wave and second. Any thread hands samples to the {@code Recorder}, whose own thread
 * is the only writer of the histograms. Everything measured can be added to another runner's.
 */
package io.streamlift.workload.measure;
