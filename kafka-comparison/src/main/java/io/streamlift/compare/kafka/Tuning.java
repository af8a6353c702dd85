package io.streamlift.compare.kafka;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** The settings in force for one case, by name. */
public record Tuning(Map<String, String> settings) {
    private static final String FLUSH = "flush.";
    private static final String KEYED = "keyed.";

    /** The overrides are named as in the file, and come after all of it. */
    public static Tuning of(boolean flush, boolean keyed, Map<String, String> overrides) {
        Map<String, String> file = file();
        for (String name : overrides.keySet()) {
            String plain = name.replaceFirst("^(flush|keyed)\\.", "");
            if (!plain.matches("(broker|producer|topic)\\..+") && !file.containsKey(plain) && !file.containsKey(name)) {
                throw new IllegalArgumentException("there is no setting " + name);
            }
        }
        Map<String, String> settings = new TreeMap<>();
        for (Map<String, String> source : List.of(file, overrides)) {
            settings.putAll(source);
            settings.putAll(flush ? under(FLUSH, source) : Map.of());
            settings.putAll(keyed ? under(KEYED, source) : Map.of());
        }
        settings.keySet().removeIf(name -> name.startsWith(FLUSH) || name.startsWith(KEYED));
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
