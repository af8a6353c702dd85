package io.streamlift.server.http;

import java.text.ParsePosition;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.time.format.DateTimeParseException;
import java.time.format.ResolverStyle;
import java.util.Locale;

/** Times as people and other programs write them. */
public final class Times {
    private static final int LAST_YEAR = 9_999;

    /** ISO 8601, with the zone as Z, +02, +0200 or +02:00. */
    private static final DateTimeFormatter FORM = new DateTimeFormatterBuilder()
            .parseCaseInsensitive()
            .append(DateTimeFormatter.ISO_LOCAL_DATE_TIME)
            .parseLenient()
            .appendOffset("+HH", "Z")
            .toFormatter(Locale.ROOT)
            .withResolverStyle(ResolverStyle.STRICT);

    private Times() {}

    /** Throws {@link IllegalArgumentException} with what is wrong. */
    public static Instant parse(String text) {
        // RFC 3339 allows a space for the T, and SQL databases write one.
        String iso = text.replace(' ', 'T');
        try {
            OffsetDateTime time = OffsetDateTime.parse(iso, FORM);
            if (Math.abs(time.getYear()) > LAST_YEAR) {
                throw outOfRange(text);
            }
            return time.toInstant();
        } catch (DateTimeParseException e) {
            throw new IllegalArgumentException(complaintAbout(text, iso, e), e);
        }
    }

    private static String complaintAbout(String text, String iso, DateTimeParseException failure) {
        String examples = "as in 2024-05-01T09:30:00Z or 2024-05-01T11:30:00+02:00; this one is '" + text + "'";
        if (failure.getCause() instanceof DateTimeException impossible) {
            return "there is no such time as '" + text + "': " + impossible.getMessage();
        }
        ParsePosition local = new ParsePosition(0);
        if (DateTimeFormatter.ISO_LOCAL_DATE_TIME.parseUnresolved(iso, local) != null
                && local.getIndex() == iso.length()) {
            return "a time needs its zone, " + examples;
        }
        String rest = text.substring(failure.getErrorIndex());
        return "a time must be written " + examples
                + (rest.isEmpty() ? ", which ends too soon" : ", which cannot be read from '" + rest + "' on");
    }

    /** In UTC, always with milliseconds. A formatter would take a sixth of the time of writing an event. */
    static String format(long millis) {
        LocalDateTime time = LocalDateTime.ofEpochSecond(Math.floorDiv(millis, 1_000), 0, ZoneOffset.UTC);
        StringBuilder text = new StringBuilder(24).append(time.toLocalDate()).append('T');
        digits(text, time.getHour(), 10).append(':');
        digits(text, time.getMinute(), 10).append(':');
        digits(text, time.getSecond(), 10).append('.');
        return digits(text, Math.floorMod(millis, 1_000), 100).append('Z').toString();
    }

    private static StringBuilder digits(StringBuilder text, int number, int firstUnit) {
        for (int unit = firstUnit; unit > 0; unit /= 10) {
            text.append((char) ('0' + number / unit % 10));
        }
        return text;
    }

    static IllegalArgumentException outOfRange(String text) {
        return new IllegalArgumentException("the time " + text + " is not between the years 1970 and " + LAST_YEAR);
    }
}
