package io.streamlift.server.http;

import io.streamlift.client.StreamliftException;
import io.streamlift.gateway.access.Denial;
import io.streamlift.protocol.stream.Event;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import tools.jackson.core.JsonGenerator;

/** Every error that the API gives: a status, a code for programs and a message for people. */
final class ApiException extends RuntimeException {
    private final int status;
    private final String code;
    private final Map<String, String> headers;
    private final Consumer<JsonGenerator> details;

    private ApiException(
            int status, String code, String message, Map<String, String> headers, Consumer<JsonGenerator> details) {
        super(message, null, false, false);
        this.status = status;
        this.code = code;
        this.headers = headers;
        this.details = details;
    }

    private ApiException(int status, String code, String message) {
        this(status, code, message, Map.of(), _ -> {});
    }

    static ApiException malformed(String message) {
        return new ApiException(400, "malformed", message);
    }

    static ApiException forbidden(String message) {
        return new ApiException(403, "forbidden", message);
    }

    static ApiException crossSite(String message) {
        return new ApiException(403, "cross_site", message);
    }

    static ApiException notFound(String message) {
        return new ApiException(404, "not_found", message);
    }

    static ApiException methodNotAllowed(String allowed) {
        return new ApiException(405, "method_not_allowed", "use " + allowed, Map.of("allow", allowed), _ -> {});
    }

    static ApiException wrongPosition(long expected, long next) {
        return new ApiException(
                409,
                "wrong_position",
                "the stream's next position is " + next + ", not " + expected,
                Map.of(),
                out -> out.writeNumberProperty("next_position", next));
    }

    static ApiException wrongEpoch(String message, Consumer<JsonGenerator> present) {
        return new ApiException(409, "wrong_epoch", message, Map.of(), present);
    }

    static ApiException wrongVersion(long expected, long version) {
        return new ApiException(
                409,
                "wrong_version",
                "the version is " + version + ", not " + expected,
                Map.of(),
                out -> out.writeNumberProperty("version", version));
    }

    static ApiException conditionRequired(String message, Consumer<JsonGenerator> present) {
        return new ApiException(400, "condition_required", message, Map.of(), present);
    }

    static ApiException lost(String message) {
        return new ApiException(410, "lost", message);
    }

    static ApiException deleted(String message) {
        return new ApiException(410, "deleted", message);
    }

    static ApiException tooLarge(String message) {
        return new ApiException(413, "too_large", message);
    }

    static ApiException cutOff() {
        return refused("this node is cut off from most of its cluster; try another");
    }

    static ApiException internal() {
        return new ApiException(500, "internal", "the node met a bug, and has logged it");
    }

    static ApiException refused(String message) {
        return new ApiException(503, "refused", message);
    }

    static ApiException overloaded() {
        return refused("this node holds as many HTTP bodies as it has room for");
    }

    /** Gives the events' ids, because a caller that left them to us could not otherwise retry safely. */
    static ApiException unknown(String message, List<Event> events) {
        List<String> ids = events.stream().map(event -> event.id().toString()).toList();
        return new ApiException(504, "unknown", message, Map.of(), out -> Json.strings(out, "ids", ids));
    }

    /** {@code changes} says whether the request could have changed anything; if not, no outcome is in doubt. */
    static ApiException of(StreamliftException failure, boolean changes) {
        String message = String.valueOf(failure.getMessage());
        return switch (failure.code()) {
            case INVALID -> failure instanceof StreamliftException.NotFound ? notFound(message) : malformed(message);
            case TOO_LARGE -> tooLarge(message);
            case NO_SUCH_STREAM -> new ApiException(404, "no_such_stream", message);
            case DELETED -> deleted(message);
            case LOST -> lost(message);
            case DENIED -> forbidden(message);
            case REFUSED -> refused(message);
            case UNKNOWN -> changes ? new ApiException(504, "unknown", message) : refused(message);
        };
    }

    /** Offers no Basic challenge: a browser would remember the answer, and send it with other sites' requests. */
    static ApiException of(Denial denial) {
        String message = String.valueOf(denial.getMessage());
        return switch (denial.kind()) {
            case UNIDENTIFIED ->
                new ApiException(401, "unauthenticated", message, Map.of("www-authenticate", "Bearer"), _ -> {});
            case FORBIDDEN -> forbidden(message);
            case UNSURE, REFUSED -> refused(message);
            case LIMITED ->
                new ApiException(
                        429,
                        "rate_limited",
                        message,
                        Map.of("retry-after", Long.toString(denial.retryAfterSeconds())),
                        _ -> {});
        };
    }

    boolean isLost() {
        return code.equals("lost");
    }

    Reply.Whole toReply() {
        return new Reply.Whole(status, Json.CONTENT_TYPE, headers, Json.object(this::writeFields));
    }

    void writeFields(JsonGenerator out) {
        out.writeStringProperty("error", code);
        out.writeStringProperty("message", getMessage());
        details.accept(out);
    }
}
