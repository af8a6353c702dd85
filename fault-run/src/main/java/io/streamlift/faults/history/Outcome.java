package io.streamlift.faults.history;

/** How a request ended, in the same words for the Java client and for HTTP. */
public enum Outcome {
    OK,
    CONFLICT,
    NO_SUCH_STREAM,
    REFUSED,
    /** Also an HTTP request that got no answer. */
    UNKNOWN,
    LOST,
    /** Any other answer. The run sends only valid requests, so none is right. */
    UNEXPECTED
}
