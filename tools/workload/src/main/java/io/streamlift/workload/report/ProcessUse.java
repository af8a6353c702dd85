package io.streamlift.workload.report;

import java.util.Map;
import java.util.Objects;

/**
 * What one process used during a phase or a wave.
 *
 * @param residentBytes the most that was seen
 * @param diskBytes the size of its data at the end
 * @param bytesCopied by how much its counter of copied history rose
 * @param waits a node's own histograms, by the {@linkplain Wait#NAMES names} of their metrics
 */
public record ProcessUse(
        String name,
        Role role,
        double cpuSeconds,
        long residentBytes,
        long diskBytes,
        long bytesCopied,
        Map<String, Wait> waits) {

    /** A report of the first release has no waits. */
    public ProcessUse {
        waits = Objects.requireNonNullElse(waits, Map.of());
    }

    /** What a process is there for. */
    public enum Role {
        NODE,
        REGISTRY,
        RUNNER
    }
}
