package io.streamlift.sim.world;

/** A broken promise. It is an error so that no handler in the code under test can swallow it. */
public final class Violation extends AssertionError {
    private final String promise;

    public Violation(String promise, String evidence) {
        super(promise + ": " + evidence);
        this.promise = promise;
    }

    /** P1 to P7, or the name of an internal check. */
    public String promise() {
        return promise;
    }
}
