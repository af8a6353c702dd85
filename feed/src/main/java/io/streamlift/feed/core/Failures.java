package io.streamlift.feed.core;

import io.streamlift.protocol.client.ErrorCode;
import io.streamlift.protocol.client.Response;

/** Sorts the answers that the feed's own streams give. */
final class Failures {
    private Failures() {}

    /** Whether asking again may help. */
    static boolean mayPass(Response.Failure failure) {
        return failure.code() == ErrorCode.REFUSED || failure.code() == ErrorCode.UNKNOWN;
    }
}
