package io.streamlift.compare.kafka;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** The settings in force for one case, by name. */
public record Tuning(Map<String, String> settings) {
    private static final Pattern CASE = Pattern.compile("^(flush|keyed|keyed-flush|steady|many|change)\\.");

    /**
     * Takes the file's settings, then the overrides, which are named in the same way.
     *
     * @param cases those whose own settings apply, the later over the earlier
     */
    public static Tuning of(List<String> cases, Map<String, String> overrides) {
        Map<String, String> file = file();
        for (String name : overrides.keySet()) {
            String plain = CASE.matcher(name).replaceFirst("");
            if (!plain.matches("(broker|producer|topic)\\..+") && !file.containsKey(plain)) {
                throw new IllegalArgumentException("there is no setting " + name);
            }
        }
        Map<String, String> settings = new TreeMap<>();
        for (Map<String, String> source : List.of(file, overrides)) {
            settings.putAll(source);
            cases.forEach(each -> settings.putAll(under(each + ".", source)));
        }
        settings.keySet().removeIf(CASE.asPredicate());
        return new Tuning(settings);
    }

    Map<String, String> under(String prefix) {
        return under(prefix, settings);
    }

    int number(String name) {
        return Integer.parseInt(requireNonNull(settings.get(name), name));
    }

    List<String> words(String name) {
        return List.of(requireNonNull(settings.get(name), name).split(" +", -1));
    }

    private static Map<String, String> under(String prefix, Map<String, String> settings) {
        Map<String, String> found = new TreeMap<>();
        settings.forEach((name, value) -> {
            if (name.startsWith(prefix)) {
                found.put(name.substring(prefix.length()), value);
            }
        });
        return found;
    }

    private static Map<String, String> file() {
        try (InputStream in = requireNonNull(Tuning.class.getResourceAsStream("tuning.properties"))) {
            Properties file = new Properties();
            file.load(in);
            return file.stringPropertyNames().stream().collect(Collectors.toMap(name -> name, file::getProperty));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
