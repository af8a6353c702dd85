package io.streamlift.protocol.fuzz;

import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.protocol.client.ClientCodec;
import io.streamlift.protocol.wire.Hello;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import java.util.zip.GZIPInputStream;
import org.junit.jupiter.api.Test;

/** The client protocol only grows. The samples were printed by {@link GoldenMessages}, from the last release's classes. */
class ReleasedProtocolTest {
    private static final Path SAMPLES = Path.of("../testing/releases/23fa5ce3/client-protocol.txt.gz");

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

            assertThat(GoldenMessages.describe(message)).containsAll(released);
        }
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
