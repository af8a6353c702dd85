package io.streamlift.feed.core;

import io.streamlift.protocol.client.ErrorCode;
import io.streamlift.protocol.client.Response;

/** Sorts the answers that the feed's own streams give, and words what ends a worker. */
final class Failures {
    private Failures() {}

    /** Whether asking again may help. */
    static boolean mayPass(Response.Failure failure) {
        return failure.code() == ErrorCode.REFUSED || failure.code() == ErrorCode.UNKNOWN;
    }

    static Response.Failure of(ErrorCode code, String message) {
        return new Response.Failure(0, code, message);
    }

    static Response.Failure deleted(String group) {
        return of(ErrorCode.DELETED, "the group '" + group + "' has been deleted, or its feed has been disabled");
    }

    static Response.Failure invalid(String group, String problem) {
        return of(ErrorCode.INVALID, "the group '" + group + "' " + problem);
    }

    static Response.Failure otherPrefix(GroupWorker.Group group, String found) {
        return invalid(group.name(), "follows the prefix '" + found + "', not '" + group.prefix() + "'");
    }

    static Response.Failure progressGone(String group) {
        return of(
                ErrorCode.LOST,
                "the group '" + group
                        + "' has lost some of its progress. Delete it, and rebuild your data from the streams");
    }

    static Response.Failure recovered(String group) {
        return of(
                ErrorCode.LOST,
                "the progress of the group '" + group
                        + "' has been recovered by force. Use another name, and rebuild your data from the streams");
    }
}
