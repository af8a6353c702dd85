package io.streamlift.protocol.client;

/**
 * Why a request failed. Every code but {@link #UNKNOWN} means that it had no effect. The ordinal is the wire code, so new
 * ones go last.
 */
public enum ErrorCode {
    /** The request breaks a rule, and would again. */
    INVALID,
    TOO_LARGE,
    NO_SUCH_STREAM,
    /** No majority of the stream's quorum survives. Only an operator can bring it back. */
    LOST,
    /** This attempt stored nothing. Retry after a pause. */
    REFUSED,
    /** This attempt may have stored the append. Retry with the same event ids. */
    UNKNOWN,
    /** The caller has no valid token, or none that grants this. */
    DENIED,
    /** The stream has been deleted for good. To a request for that very deletion, it may have been the cause. */
    DELETED
}
