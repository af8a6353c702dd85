package io.streamlift.server.http;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * One operation of the API, as {@code openapi.yaml} names it.
 *
 * @param template a path in which at most one segment is a {@code {variable}}
 * @param parameters the query parameters that the handler reads; {@link #requireOnlyKnownInput} refuses any other
 * @param readsBody whether the handler parses the body
 */
record Route(
        String method,
        String template,
        List<String> segments,
        List<String> parameters,
        boolean readsBody,
        Handler handler) {
    /** HTTP's own ways to make a request conditional. The API has no entity tags or dates to hold them against. */
    private static final List<String> PRECONDITIONS = List.of("if-match", "if-none-match", "if-unmodified-since");

    interface Handler {
        /** {@code subject} is the value of the variable, or empty if there is none. */
        CompletableFuture<? extends Reply> answer(ApiRequest request, String subject);
    }

    static Route get(String template, Handler handler) {
        return of("GET", template, handler);
    }

    static Route post(String template, Handler handler) {
        return of("POST", template, handler);
    }

    static Route put(String template, Handler handler) {
        return of("PUT", template, handler);
    }

    static Route patch(String template, Handler handler) {
        return of("PATCH", template, handler);
    }

    static Route delete(String template, Handler handler) {
        return of("DELETE", template, handler);
    }

    static Route of(String method, String template, Handler handler) {
        return new Route(method, template, List.of(template.substring(1).split("/", -1)), List.of(), false, handler);
    }

    Route withParameters(String... names) {
        return new Route(method, template, segments, List.of(names), readsBody, handler);
    }

    Route withBody() {
        return new Route(method, template, segments, parameters, true, handler);
    }

    /**
     * Throws {@link ApiException} if the request holds input that the handler would not look at. That input may be a
     * condition in the wrong place, and ignoring it would make a write or a deletion unconditional.
     */
    void requireOnlyKnownInput(ApiRequest request) {
        boolean changes = !method.equals("GET");
        request.parameters().forEach((name, values) -> {
            if (!parameters.contains(name)) {
                throw unknownInput("the query parameter '" + name + "'");
            }
            // To a read, an empty value means the default. To a change it may be a script's unset variable.
            if (values.size() > 1 || (changes && values.getFirst().isEmpty())) {
                throw ApiException.malformed("the query parameter '" + name + "' must have exactly one value");
            }
        });
        if (!readsBody && !request.hasEmptyBody()) {
            throw unknownInput("a body");
        }
        for (String header : PRECONDITIONS) {
            if (changes && request.head().headers().contains(header)) {
                throw unknownInput("the header " + header);
            }
        }
    }

    private ApiException unknownInput(String what) {
        String known = parameters.isEmpty() ? "" : "; its query may have " + String.join(", ", parameters);
        return ApiException.malformed(method + " " + template + " does not take " + what + known);
    }

    /** The subject, if the path fits the template. */
    Optional<String> match(List<String> path) {
        if (path.size() != segments.size()) {
            return Optional.empty();
        }
        String subject = "";
        for (int i = 0; i < segments.size(); i++) {
            if (segments.get(i).startsWith("{")) {
                subject = path.get(i);
            } else if (!segments.get(i).equals(path.get(i))) {
                return Optional.empty();
            }
        }
        return Optional.of(subject);
    }
}
