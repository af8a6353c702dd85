package io.streamlift.client;

/**
 * How an append ended, after all its retries. {@link Appended} means stored and {@link Unknown} means perhaps; each of
 * the others means that this call did not store the events, and never will.
 */
public sealed interface AppendResult {
    /** The events are durable at positions from {@code firstPosition} up to, but not including, {@code nextPosition}. */
    record Appended(long firstPosition, long nextPosition) implements AppendResult {}

    /** The stream's next position is not the expected one. */
    record WrongPosition(long nextPosition) implements AppendResult {}

    /** The cluster, or this client, had no room or no quorum for it in time. It may be tried again. */
    record Refused(String reason) implements AppendResult {}

    /** It may be stored, or yet be. The same events, sent again within two minutes of the first try, will tell. */
    record Unknown(String reason) implements AppendResult {}

    /** No majority of the stream's replicas survives. Only an operator can bring it back. */
    record Lost(String reason) implements AppendResult {}

    /** Nothing was stored: the stream has been deleted for good. */
    record Deleted(String reason) implements AppendResult {}

    /** The request breaks a rule, and would again. {@code tooLarge} says that the rule is a limit on size. */
    record Invalid(String reason, boolean tooLarge) implements AppendResult {}

    /** Nothing was stored: the client has no valid token, or none that may append to this stream. */
    record Denied(String reason) implements AppendResult {}
}
