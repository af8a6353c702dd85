package io.streamlift.cli.session;

import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Lengths of time as an operator types them. */
public final class Durations {
    private static final Pattern FORM = Pattern.compile("([1-9]\\d{0,8})([smhd])");

    private Durations() {}

    /** {@code what} begins the sentence that rejects a malformed one. */
    public static long millis(String what, String text) {
        Matcher parts = FORM.matcher(text);
        if (!parts.matches()) {
            throw new IllegalArgumentException(what + " is a number and s, m, h or d, not " + text);
        }
        TimeUnit unit = switch (parts.group(2)) {
            case "s" -> TimeUnit.SECONDS;
            case "m" -> TimeUnit.MINUTES;
            case "h" -> TimeUnit.HOURS;
            default -> TimeUnit.DAYS;
        };
        return unit.toMillis(Long.parseLong(parts.group(1)));
    }
}
