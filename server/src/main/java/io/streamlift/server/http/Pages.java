package io.streamlift.server.http;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** The files that a node serves out of its own jar. */
final class Pages {
    private static final Map<String, String> TYPES = Map.of(
            "html", "text/html; charset=utf-8",
            "css", "text/css; charset=utf-8",
            "js", "text/javascript; charset=utf-8",
            "svg", "image/svg+xml",
            "yaml", "application/yaml");

    /** Holds only files that exist, and so is bounded by the jar. */
    private static final Map<String, Reply.Whole> LOADED = new ConcurrentHashMap<>();

    private Pages() {}

    static Reply console(String file) {
        if (!file.matches("[a-z-]+\\.(html|css|js|svg)")) {
            throw noSuchFile();
        }
        return LOADED.computeIfAbsent("console/" + file, Pages::load);
    }

    static Reply openApi() {
        return LOADED.computeIfAbsent("openapi.yaml", Pages::load);
    }

    private static Reply.Whole load(String path) {
        try (InputStream in = Pages.class.getResourceAsStream("/" + path)) {
            if (in == null) {
                throw noSuchFile();
            }
            return Reply.ok(requireNonNull(TYPES.get(path.substring(path.lastIndexOf('.') + 1))), in.readAllBytes());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static ApiException noSuchFile() {
        return ApiException.notFound("the console has no such file");
    }
}
