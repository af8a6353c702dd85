package io.streamlift.cli.trial;

import io.streamlift.workload.report.Recording;
import io.streamlift.workload.report.Summary;
import io.streamlift.workload.report.Verdict;
import io.streamlift.workload.report.Words;
import java.util.List;

/** A workload's verdict excuses appends that failed, and streams that had only the dead node. The demo's excuses neither. */
record DemoVerdict(Verdict checks, long failedAppends) {
    static DemoVerdict of(Recording recording) {
        return new DemoVerdict(
                recording.verdict(),
                recording.phases().stream()
                        .mapToLong(phase -> phase.tally().all().appends().failed())
                        .sum());
    }

    boolean passed() {
        return checks.passed() && checks.lostStreams() == 0 && failedAppends == 0;
    }

    List<String> lines() {
        String kept = Words.count(checks.eventsRead()) + " events of " + Words.count(checks.streamsRead())
                + " streams are still there, byte for byte.";
        if (passed()) {
            return List.of("PASSED: all " + kept);
        }
        if (!checks.passed()) {
            return Summary.verdict(checks);
        }
        if (checks.lostStreams() > 0) {
            return List.of("FAILED: " + Words.count(checks.lostStreams()) + " streams were lost.");
        }
        return List.of(
                "FAILED: " + Words.count(failedAppends)
                        + " appends were refused or timed out. If this machine is busy, try a lower --rate and --hot-rate.",
                "Nothing that was acknowledged is lost: all " + kept);
    }
}
