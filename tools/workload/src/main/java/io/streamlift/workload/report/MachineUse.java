package io.streamlift.workload.report;

/**
 * What one machine did during a phase or a wave, as its kernel counts it. The shares are of all its cores.
 *
 * @param stolenShare the time for which its host ran something else instead
 * @param flushesPerSecond of its busiest disk's cache
 * @param packetsPerSecond sent and received by its busiest network interface
 */
public record MachineUse(
        String name,
        double userShare,
        double kernelShare,
        double stolenShare,
        double flushesPerSecond,
        double writtenBytesPerSecond,
        double packetsPerSecond) {}
