package io.streamlift.faults.history;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.zip.GZIPInputStream;
import tools.jackson.databind.json.JsonMapper;

/**
 * A record is a directory of gzipped text, with an entry's kind and its JSON on each line. Streams are dealt into parts
 * by name, so that the checker needs only one part in memory at a time.
 */
public final class RecordFiles {
    public static final int PARTS = 128;

    /** The part, after those of the streams, that holds what concerns the whole run. */
    public static final int RUN = PARTS;

    private static final JsonMapper JSON = new JsonMapper();
    private static final Map<String, Class<?>> KINDS = Arrays.stream(Entry.class.getDeclaredClasses())
            .collect(Collectors.toMap(Class::getSimpleName, kind -> kind));

    private RecordFiles() {}

    public static List<Entry> read(Path dir, int part) {
        try (var lines = new BufferedReader(new InputStreamReader(
                new GZIPInputStream(Files.newInputStream(path(dir, part))), StandardCharsets.UTF_8))) {
            return lines.lines().map(RecordFiles::parse).toList();
        } catch (IOException e) {
            throw new UncheckedIOException("cannot read " + path(dir, part) + ": " + e, e);
        }
    }

    public static Path path(Path dir, int part) {
        return dir.resolve(part == RUN ? "run.gz" : "streams-" + part + ".gz");
    }

    public static String format(Entry entry) {
        return entry.getClass().getSimpleName() + " " + JSON.writeValueAsString(entry);
    }

    static int partOf(Entry entry) {
        return entry instanceof Entry.OfStream of ? Math.floorMod(of.stream().hashCode(), PARTS) : RUN;
    }

    private static Entry parse(String line) {
        int space = line.indexOf(' ');
        Class<?> kind = KINDS.get(line.substring(0, Math.max(space, 0)));
        if (kind == null) {
            throw new IllegalArgumentException("not an entry of a record: " + line);
        }
        return (Entry) JSON.readValue(line.substring(space + 1), kind);
    }
}
