package io.streamlift.cli.stream;

import io.streamlift.cli.session.Durations;
import io.streamlift.server.http.Times;
import java.time.Instant;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** A time with its zone, or a length of time before now. */
final class TimeConverter implements ITypeConverter<Instant> {
    static final String FORMS = "such as 2024-05-01T09:30:00Z, or 15m for that long ago";

    @Override
    public Instant convert(String text) {
        try {
            return text.contains("-") ? Times.parse(text) : Instant.now().minusMillis(Durations.millis("an age", text));
        } catch (IllegalArgumentException e) {
            throw new TypeConversionException(e.getMessage());
        }
    }
}
