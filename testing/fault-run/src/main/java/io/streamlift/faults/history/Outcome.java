package io.streamlift.faults.history;

/** How a request ended, in the same words for every interface. */
public enum Outcome {
    OK,
    CONFLICT,
    NO_SUCH_STREAM,
    REFUSED,
    /** Also an HTTP or gRPC request that got no answer. */
    UNKNOWN,
    LOST,
    /** For good. */
    DELETED,
    DENIED,
    /** Any other answer. The run sends only valid requests, so none is right. */
    UNEXPECTED
}
