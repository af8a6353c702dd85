package io.streamlift.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.protocol.Limits;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.Locale;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class TimesTest {
    @Test
    void aTimeIsWrittenAsAFormatterWouldAndIsReadBack() {
        var formatter = DateTimeFormatter.ofPattern("uuuu-MM-dd'T'HH:mm:ss.SSSX", Locale.ROOT)
                .withZone(ZoneOffset.UTC);
        LongStream.concat(
                        LongStream.of(0, 1, Limits.MAX_TIME_MILLIS),
                        new Random(1).longs(10_000, 0, Limits.MAX_TIME_MILLIS))
                .forEach(millis -> {
                    assertThat(Times.format(millis)).isEqualTo(formatter.format(Instant.ofEpochMilli(millis)));
                    assertThat(Times.parse(Times.format(millis)).toEpochMilli()).isEqualTo(millis);
                });
    }
}
