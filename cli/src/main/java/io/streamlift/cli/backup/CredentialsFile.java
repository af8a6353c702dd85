package io.streamlift.cli.backup;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.databind.json.JsonMapper;

/**
 * The keys to a bucket, from a file as AWS's tools and console give them out: sections of {@code name = value}, a shell's variables, JSON,
 * or CSV with a header. No message quotes a value, since any line may hold the secret.
 */
final class CredentialsFile {
    private static final int MAX_BYTES = 1 << 20;
    private static final String DEFAULT = "default";
    private static final Pattern SECTION = Pattern.compile("\\[\\s*(?:profile\\s+)?([^\\]]*?)\\s*].*");
    private static final Pattern SETTING = Pattern.compile(
            "(?:export\\s+|set\\s+|\\$env:)?([\\w -]+?)\\s*[=:]\\s*[\"']?([^\\s\"']*)[\"']?(?:\\s+[#;].*)?",
            Pattern.CASE_INSENSITIVE);

    private enum Field {
        KEY_ID("accesskeyid|accesskey"),
        SECRET("secretaccesskey|secretkey"),
        SESSION_TOKEN("sessiontoken"),
        REGION("region|defaultregion"),
        ENDPOINT("endpointurl|endpoint");

        private final String names;

        Field(String names) {
            this.names = names;
        }

        boolean isNamed(String name) {
            return name.toLowerCase(Locale.ROOT).replaceAll("[^a-z]", "").matches("(aws)?(" + names + ")");
        }
    }

    private final Path path;
    private final Map<String, Map<Field, String>> sections = new LinkedHashMap<>();
    private Map<Field, String> chosen = Map.of();

    private CredentialsFile(Path path) {
        this.path = path;
    }

    static CredentialsFile read(Path path, @Nullable String profile) {
        CredentialsFile file = new CredentialsFile(path);
        String text = file.text().replace("\uFEFF", "").strip();
        List<String> lines =
                text.lines().map(String::strip).filter(line -> !line.isEmpty()).toList();
        if (text.startsWith("{")) {
            file.readJson(text);
        } else if (!lines.isEmpty()
                && lines.getFirst().matches("(?i)[\\w\"' ,;\\t]*secret access key[\\w\"' ,;\\t]*")) {
            file.readTable(lines);
        } else {
            file.readSettings(lines);
        }
        file.choose(profile);
        return file;
    }

    String keyId() {
        return get(Field.KEY_ID).orElseThrow(() -> lacks("aws_access_key_id"));
    }

    String secret() {
        return get(Field.SECRET).orElseThrow(() -> lacks("aws_secret_access_key"));
    }

    Optional<String> sessionToken() {
        return get(Field.SESSION_TOKEN);
    }

    Optional<String> region() {
        return get(Field.REGION);
    }

    Optional<String> endpoint() {
        return get(Field.ENDPOINT);
    }

    private Optional<String> get(Field field) {
        String value = chosen.get(field);
        if (value != null && !value.matches("\\p{Graph}+")) {
            throw problem("has a character other than printable ASCII in its "
                    + field.name().toLowerCase(Locale.ROOT).replace('_', ' ')
                    + ", such as a curly quote or a no-break space; type that value again");
        }
        return Optional.ofNullable(value);
    }

    private String text() {
        try (InputStream in = Files.newInputStream(path)) {
            String text = new String(in.readNBytes(MAX_BYTES), UTF_8);
            if (text.indexOf(0) >= 0) {
                throw problem("is not UTF-8 text; if it is UTF-16, save it as UTF-8");
            }
            return text;
        } catch (IOException e) {
            throw new UncheckedIOException("the credentials in " + path + " cannot be read: " + e, e);
        }
    }

    private void readJson(String text) {
        try (JsonParser json = JsonMapper.shared().createParser(text)) {
            for (JsonToken token = json.nextToken(); token != null; token = json.nextToken()) {
                if (token == JsonToken.VALUE_STRING && json.currentName() != null) {
                    take(DEFAULT, json.currentName(), json.getString());
                }
            }
        } catch (JacksonException quotesTheText) {
            throw problem("begins like JSON, but is not valid JSON");
        }
    }

    private void readTable(List<String> lines) {
        if (lines.size() != 2) {
            throw problem("must have one row of keys under its header");
        }
        String[] names = lines.getFirst().split("[,;\\t]", -1);
        String[] values = lines.getLast().replace("\"", "").split("[,;\\t]", -1);
        if (values.length != names.length) {
            throw problem("has another number of values than its header has names");
        }
        for (int column = 0; column < names.length; column++) {
            take(DEFAULT, names[column], values[column].strip());
        }
    }

    private void readSettings(List<String> lines) {
        String section = DEFAULT;
        for (String line : lines) {
            Matcher heading = SECTION.matcher(line);
            Matcher setting = SETTING.matcher(line);
            if (heading.matches()) {
                section = heading.group(1);
            } else if (setting.matches()) {
                take(section, setting.group(1), setting.group(2));
            }
        }
    }

    private void take(String section, String name, String value) {
        for (Field field : Field.values()) {
            if (field.isNamed(name) && !value.isEmpty()) {
                String before =
                        sections.computeIfAbsent(section, _ -> new HashMap<>()).put(field, value);
                if (before != null && !before.equals(value)) {
                    throw problem("gives two values for " + name.strip());
                }
            }
        }
    }

    private void choose(@Nullable String profile) {
        if (profile == null && sections.size() <= 1) {
            sections.values().forEach(only -> chosen = only);
            return;
        }
        String name = profile == null ? DEFAULT : profile;
        chosen = Optional.ofNullable(sections.get(name))
                .orElseThrow(() -> problem(
                        "has no keys under [" + name + "]; choose one of " + sections.keySet() + " with --s3-profile"));
    }

    private IllegalArgumentException lacks(String name) {
        return problem("needs a line such as '" + name + " = ...'");
    }

    private IllegalArgumentException problem(String what) {
        return new IllegalArgumentException("the credentials file " + path + " " + what);
    }
}
