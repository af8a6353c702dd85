package io.streamlift.protocol.fuzz;

import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.protocol.client.ClientCodec;
import io.streamlift.protocol.wire.Hello;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.regex.Pattern;
import java.util.zip.GZIPInputStream;
import org.junit.jupiter.api.Test;

/** The client protocol only grows. The samples were printed by {@link GoldenMessages}, from the first release's classes. */
class ReleasedProtocolTest {
    private static final Path SAMPLES = Path.of("../testing/releases/fc342921/client-protocol.txt.gz");

    /** Flags that only the release's servers had a use for. They are still read, and ignored. */
    private static final List<String> IGNORED_FLAGS = List.of(".request.anyNewer=", ".setsMetadata=", ".holdsAppends=");

    /** The same goes for the times of its hold on appends, in a record's last recovery. */
    private static final Pattern HOLD = Pattern.compile(".*\\.blindUntil(Wall)?Millis=.*");

    @Test
    void everyReleasedMessageKeepsItsBytesAndItsMeaning() throws IOException {
        List<String> lines;
        try (InputStream in = new GZIPInputStream(Files.newInputStream(SAMPLES))) {
            lines = new String(in.readAllBytes(), StandardCharsets.UTF_8)
                    .lines()
                    .toList();
        }

        assertThat(lines).hasSizeGreaterThan(1_000);
        for (String line : lines) {
            List<String> released = List.of(line.split("\t", -1));
            Object message = decode(released.get(0), HexFormat.of().parseHex(released.get(1)));

            assertThat(GoldenMessages.describe(message)).containsAll(withoutIgnoredFlags(released));
        }
    }

    private static List<String> withoutIgnoredFlags(List<String> columns) {
        List<String> ignored = columns.stream()
                .filter(column -> IGNORED_FLAGS.stream().anyMatch(column::startsWith)
                        || HOLD.matcher(column).matches())
                .toList();
        List<String> kept = new ArrayList<>(columns);
        kept.removeAll(ignored);
        if (!ignored.stream().allMatch(column -> column.endsWith("=false") || column.endsWith("=0"))) {
            // The message is encoded again without them.
            kept.remove(1);
        }
        return kept;
    }

    private static Object decode(String kind, byte[] bytes) {
        return switch (kind) {
            case "request" ->
                ClientCodec.decodeRequests(bytes, rejected -> {
                            throw new AssertionError(rejected);
                        })
                        .get(0);
            case "response" -> ClientCodec.decodeResponses(bytes).get(0);
            case "hello" -> Hello.decode(bytes);
            default -> Hello.Reply.decode(bytes);
        };
    }
}
