package io.streamlift.server.http;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * One operation of the API, as {@code openapi.yaml} names it.
 *
 * @param template a path in which at most one segment is a {@code {variable}}
 */
record Route(String method, String template, List<String> segments, Handler handler) {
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

    static Route delete(String template, Handler handler) {
        return of("DELETE", template, handler);
    }

    static Route of(String method, String template, Handler handler) {
        return new Route(method, template, List.of(template.substring(1).split("/", -1)), handler);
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
