package io.streamlift.kurrent.grpc;

import com.google.protobuf.InvalidProtocolBufferException;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Ends a call with a status other than OK. */
public class CallException extends RuntimeException {
    private static final Logger LOG = LoggerFactory.getLogger(CallException.class);

    private final Status status;
    private final Map<String, String> trailers;

    public CallException(Status status, String message, Map<String, String> trailers) {
        super(message, null, false, false);
        this.status = status;
        this.trailers = trailers;
    }

    public CallException(Status status, String message) {
        this(status, message, Map.of());
    }

    /** What to tell the caller of anything that was thrown while serving it. */
    public static CallException of(Throwable thrown) {
        return switch (thrown) {
            case CallException meant -> meant;
            case InvalidProtocolBufferException unreadable ->
                new CallException(Status.INVALID_ARGUMENT, "a message is malformed: " + unreadable.getMessage());
            default -> {
                LOG.error("A gRPC call met a bug; please report it", thrown);
                yield new CallException(Status.UNKNOWN, "the node met a bug, and has logged it");
            }
        };
    }

    /** Whether the cluster gave no verdict, so that the same request may yet succeed. */
    public boolean isUnserved() {
        return status == Status.ABORTED || status == Status.DEADLINE_EXCEEDED;
    }

    public Status status() {
        return status;
    }

    Map<String, String> trailers() {
        return trailers;
    }
}
