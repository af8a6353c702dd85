package io.streamlift.workload.report;

import io.streamlift.workload.check.Violations.Finding;
import java.util.List;

/**
 * How the checks came out.
 *
 * @param omissions what the runner could not do; any of them makes the run incomplete
 * @param failures why the first few failed operations failed; that alone breaks no check
 * @param lostStreams those of the streams checked that were excused, their only copy having been destroyed
 */
public record Verdict(
        List<Finding> findings,
        List<String> omissions,
        List<String> failures,
        long streamsRead,
        long eventsRead,
        long subscriptions,
        long lostStreams) {

    public boolean checksHold() {
        return findings.stream().allMatch(finding -> finding.violations() == 0);
    }

    /** An incomplete run does not pass: it has not shown what it set out to. */
    public boolean passed() {
        return checksHold() && omissions.isEmpty();
    }
}
