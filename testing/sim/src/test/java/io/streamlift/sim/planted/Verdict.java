package io.streamlift.sim.planted;

import io.streamlift.protocol.Invariants;
import io.streamlift.sim.world.Violation;
import java.util.Arrays;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** What the end of one run says about a planted bug. */
record Verdict(Kind kind, String check, String evidence) {
    static final Verdict PASSED = new Verdict(Kind.PASSED, "-", "-");

    /** The strongest comes first. */
    enum Kind {
        /** The checker saw one of the expected promises broken. */
        CAUGHT,
        /** Something noticed on purpose, but that does not show that the promise is checked. */
        WEAK,
        /** The patch broke the program rather than a promise. That is no catch. */
        CRASHED,
        PASSED
    }

    static Verdict of(@Nullable Throwable failure, Set<String> promises) {
        if (failure == null) {
            return PASSED;
        }
        String evidence = String.valueOf(failure.getMessage()).strip().replaceAll("\\s+", " ");
        if (failure instanceof Violation violation) {
            return new Verdict(
                    promises.contains(violation.promise()) ? Kind.CAUGHT : Kind.WEAK, violation.promise(), evidence);
        }
        if (failure instanceof AssertionError) {
            return new Verdict(Kind.WEAK, "scenario's assertion", evidence);
        }
        boolean invariant = Arrays.stream(failure.getStackTrace())
                .anyMatch(frame -> frame.getClassName().equals(Invariants.class.getName()));
        return invariant
                ? new Verdict(Kind.WEAK, "core's assertion", evidence)
                : new Verdict(Kind.CRASHED, failure.getClass().getSimpleName(), evidence);
    }
}
