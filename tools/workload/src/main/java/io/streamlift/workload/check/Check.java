package io.streamlift.workload.check;

/** The five ways in which a run fails, in the format's order. */
public enum Check {
    ACKNOWLEDGED("every acknowledged event is stored once, unaltered, at its position"),
    READS("reads and subscriptions show the final log, in order and without gaps"),
    ONE_WINNER("one writer wins a position, and conditional appends land where they expected"),
    REFUSED("no refused event is in the log"),
    PROGRESS("subscriptions catch up, streams accept appends, and actions finish");

    private final String promise;

    Check(String promise) {
        this.promise = promise;
    }

    public String promise() {
        return promise;
    }

    public int number() {
        return ordinal() + 1;
    }
}
