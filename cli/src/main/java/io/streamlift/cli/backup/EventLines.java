package io.streamlift.cli.backup;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.streamlift.server.http.EventLine;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** Splits an import's input into lines, and names the line in any complaint about one. */
final class EventLines {
    /** Room for the largest event both as JSON and in base 64. */
    private static final int MAX_LINE_BYTES = 8 << 20;

    /** The length of a byte-order mark. */
    private static final int MARK_BYTES = 3;

    private final Consumer<EventLine.Parsed> taker;
    private final ByteArrayOutputStream line = new ByteArrayOutputStream();
    private long number = 1;

    private EventLines(Consumer<EventLine.Parsed> taker) {
        this.taker = taker;
    }

    static void read(InputStream in, Consumer<EventLine.Parsed> taker) {
        EventLines lines = new EventLines(taker);
        try {
            lines.readAll(in);
        } catch (IllegalArgumentException e) {
            throw new IllegalArgumentException(
                    "line " + lines.number + ": " + e.getMessage()
                            + ". Earlier lines may have been stored; correct it and import the file again",
                    e);
        } catch (IOException e) {
            throw new UncheckedIOException("the input cannot be read: " + e.getMessage(), e);
        }
    }

    private void readAll(InputStream in) throws IOException {
        byte[] buffer = new byte[64 << 10];
        for (int length = in.read(buffer); length >= 0; length = in.read(buffer)) {
            int start = 0;
            for (int at = 0; at < length; at++) {
                if (buffer[at] == '\n') {
                    line.write(buffer, start, at - start);
                    endLine();
                    start = at + 1;
                }
            }
            line.write(buffer, start, length - start);
            if (line.size() > MAX_LINE_BYTES) {
                throw new IllegalArgumentException("a line holds one event, and at most " + MAX_LINE_BYTES + " bytes");
            }
        }
        endLine();
    }

    private void endLine() {
        byte[] text = line.toByteArray();
        boolean marked = new String(text, 0, Math.min(text.length, MARK_BYTES), UTF_8).equals("\uFEFF");
        if (!IntStream.range(marked ? MARK_BYTES : 0, text.length).allMatch(at -> Character.isWhitespace(text[at]))) {
            taker.accept(EventLine.read(text));
        }
        line.reset();
        number++;
    }
}
