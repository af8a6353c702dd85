package io.streamlift.kurrent.grpc;

import io.netty.handler.codec.http2.DefaultHttp2Headers;
import io.netty.handler.codec.http2.Http2Headers;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.HexFormat;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** What gRPC says in HTTP/2 headers. */
final class Headers {
    static final String CONTENT_TYPE = "application/grpc";

    private static final Pattern TIMEOUT = Pattern.compile("(\\d{1,8})([HMSmun])");

    /** Escaped, this still fits the 8 KiB that clients allow for all headers. */
    private static final int MAX_VALUE_BYTES = 1_000;

    private Headers() {}

    static Http2Headers opening() {
        return new DefaultHttp2Headers().status("200").set("content-type", CONTENT_TYPE);
    }

    /** A call that has sent nothing opens and closes with the one frame. */
    static Http2Headers closing(boolean opened, @Nullable CallException failure) {
        Http2Headers headers = opened ? new DefaultHttp2Headers() : opening();
        if (failure == null) {
            return headers.setInt("grpc-status", Status.OK.code());
        }
        failure.trailers().forEach((name, value) -> headers.set(name, escape(value)));
        return headers.setInt("grpc-status", failure.status().code())
                .set("grpc-message", escape(String.valueOf(failure.getMessage())));
    }

    static Duration timeout(String value) {
        Matcher parts = TIMEOUT.matcher(value);
        if (!parts.matches()) {
            throw new CallException(Status.INVALID_ARGUMENT, "grpc-timeout cannot be " + value);
        }
        ChronoUnit unit = switch (parts.group(2)) {
            case "H" -> ChronoUnit.HOURS;
            case "M" -> ChronoUnit.MINUTES;
            case "S" -> ChronoUnit.SECONDS;
            case "m" -> ChronoUnit.MILLIS;
            case "u" -> ChronoUnit.MICROS;
            default -> ChronoUnit.NANOS;
        };
        return Duration.of(Long.parseLong(parts.group(1)), unit);
    }

    /** A header holds only printable ASCII, with no space at either end. The rest is percent-encoded. */
    private static String escape(String text) {
        byte[] utf8 = text.getBytes(StandardCharsets.UTF_8);
        int length = Math.min(utf8.length, MAX_VALUE_BYTES);
        StringBuilder escaped = new StringBuilder();
        for (int i = 0; i < length; i++) {
            byte b = utf8[i];
            boolean plain = b == ' ' ? i > 0 && i < length - 1 : b > ' ' && b <= '~' && b != '%';
            if (plain) {
                escaped.append((char) b);
            } else {
                escaped.append('%').append(HexFormat.of().withUpperCase().toHexDigits(b));
            }
        }
        return escaped.toString();
    }
}
