package io.streamlift.workload.report;

/**
 * What one process used during a phase or a wave.
 *
 * @param residentBytes the most that was seen
 * @param diskBytes the size of its data at the end
 * @param bytesCopied by how much its counter of copied history rose
 */
public record ProcessUse(
        String name, Role role, double cpuSeconds, long residentBytes, long diskBytes, long bytesCopied) {

    /** What a process is there for. */
    public enum Role {
        NODE,
        REGISTRY,
        RUNNER
    }
}
