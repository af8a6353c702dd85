package io.streamlift.backup.format;

import io.streamlift.protocol.stream.StreamName;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** One machine's share of a backup that is split among {@code count} machines. Parts are numbered from 1. */
public record Part(int number, int count) {
    public static final Part WHOLE = new Part(1, 1);

    private static final int MAX_COUNT = 256;
    private static final Pattern DIRECTORY = Pattern.compile("part-([0-9]{1,3})-of-([0-9]{1,3})");

    public Part {
        if (number < 1 || number > count || count > MAX_COUNT) {
            throw new IllegalArgumentException("a part is K/N, with K from 1 to N, and N at most " + MAX_COUNT);
        }
    }

    /** Takes such a text as "2/4". */
    public static Part parse(String text) {
        return ofDirectory("part-" + text.replace("/", "-of-"))
                .orElseThrow(() -> new IllegalArgumentException("a part is written as in 2/4, not as '" + text + "'"));
    }

    public boolean holds(StreamName stream) {
        return stream.slot() * count / StreamName.SLOTS == number - 1;
    }

    @Override
    public String toString() {
        return number + "/" + count;
    }

    static Optional<Part> ofDirectory(String name) {
        Matcher matcher = DIRECTORY.matcher(name);
        return matcher.matches()
                ? Optional.of(new Part(Integer.parseInt(matcher.group(1)), Integer.parseInt(matcher.group(2))))
                : Optional.empty();
    }

    String directoryName() {
        return "part-" + number + "-of-" + count;
    }
}
