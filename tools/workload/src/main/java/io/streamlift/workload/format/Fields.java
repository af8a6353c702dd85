package io.streamlift.workload.format;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import tools.jackson.databind.JsonNode;

/** Reads one JSON object strictly: each complaint names its key, and a key that nobody asked for is one. */
final class Fields {
    private final JsonNode object;
    private final String path;
    private final Set<String> asked = new HashSet<>();

    private Fields(JsonNode object, String path) {
        this.object = object;
        this.path = path;
    }

    static <T> T read(JsonNode object, String path, Function<Fields, T> reader) {
        if (!object.isObject()) {
            throw new IllegalArgumentException((path.isEmpty() ? "a workload" : path) + " must be an object");
        }
        Fields fields = new Fields(object, path.isEmpty() ? "" : path + ".");
        T result = reader.apply(fields);
        for (String key : object.propertyNames()) {
            fields.require(fields.asked.contains(key), key, "is not a known key here");
        }
        return result;
    }

    boolean has(String key) {
        return object.has(key);
    }

    void require(boolean holds, String key, String complaint) {
        if (!holds) {
            throw problem(key, complaint);
        }
    }

    IllegalArgumentException problem(String key, String complaint) {
        return new IllegalArgumentException(path + key + " " + complaint);
    }

    String text(String key) {
        require(get(key).isString(), key, "must be a string");
        return get(key).stringValue();
    }

    long integer(String key) {
        require(get(key).isNumber() && get(key).canConvertToLong(), key, "must be an integer");
        return get(key).longValue();
    }

    int count(String key, int least) {
        long value = integer(key);
        require(value >= least && value <= Integer.MAX_VALUE, key, "must be an integer, at least " + least);
        return (int) value;
    }

    double amount(String key) {
        JsonNode value = get(key);
        require(isFinite(value) && value.doubleValue() >= 0, key, "must be a number, at least 0");
        return value.doubleValue();
    }

    double positive(String key) {
        require(amount(key) > 0, key, "must be above 0");
        return amount(key);
    }

    double share(String key) {
        require(amount(key) <= 1, key, "must be from 0 to 1");
        return amount(key);
    }

    <E> E oneOf(String key, List<E> choices, Function<E, String> label) {
        String given = text(key);
        return choices.stream()
                .filter(choice -> label.apply(choice).equals(given))
                .findFirst()
                .orElseThrow(() -> problem(
                        key, "must be one of " + choices.stream().map(label).toList()));
    }

    Distribution distribution(String key) {
        if (get(key).isNumber()) {
            return Distribution.constant(count(key, 1));
        }
        double[][] rows = pairs(key);
        try {
            return Distribution.table(rows);
        } catch (IllegalArgumentException e) {
            throw problem(key, "is not a distribution: " + e.getMessage());
        }
    }

    double[] pair(String key) {
        return asPair(key, get(key));
    }

    double[][] pairs(String key) {
        return array(key).valueStream().map(row -> asPair(key, row)).toArray(double[][]::new);
    }

    <T> List<T> objects(String key, Function<Fields, T> reader) {
        List<T> items = new ArrayList<>();
        for (JsonNode item : array(key)) {
            items.add(read(item, path + key + "[" + items.size() + "]", reader));
        }
        return List.copyOf(items);
    }

    private JsonNode array(String key) {
        require(get(key).isArray(), key, "must be a list");
        return get(key);
    }

    private double[] asPair(String key, JsonNode pair) {
        boolean fits = pair.isArray() && pair.size() == 2 && isFinite(pair.get(0)) && isFinite(pair.get(1));
        require(fits, key, "needs a pair of numbers where it has " + pair);
        return new double[] {pair.get(0).doubleValue(), pair.get(1).doubleValue()};
    }

    private JsonNode get(String key) {
        asked.add(key);
        require(object.has(key), key, "is missing");
        return object.get(key);
    }

    private static boolean isFinite(JsonNode value) {
        return value.isNumber() && Double.isFinite(value.doubleValue());
    }
}
