package io.streamlift.faults.history;

import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.function.Consumer;
import java.util.zip.GZIPOutputStream;

/** Writes a record, keeps its clock, and tells whoever is watching about faults and unmet expectations. */
public final class Recorder implements AutoCloseable {
    public static final String FAULT = "fault";

    private final long originNanos = System.nanoTime();
    private final List<OutputStream> parts = new ArrayList<>();
    private final Consumer<String> watcher;
    private volatile boolean closed;
    private volatile long lastAnnounced;

    public Recorder(Path dir, Consumer<String> watcher) throws IOException {
        this.watcher = watcher;
        Files.createDirectories(dir);
        for (int part = 0; part <= RecordFiles.RUN; part++) {
            OutputStream file = Files.newOutputStream(RecordFiles.path(dir, part), StandardOpenOption.CREATE_NEW);
            parts.add(new BufferedOutputStream(new GZIPOutputStream(file)));
        }
    }

    public static String seconds(long micros) {
        return String.format(Locale.ROOT, "%.3f s", micros / 1e6);
    }

    public long now() {
        return (System.nanoTime() - originNanos) / 1000;
    }

    public void add(Entry entry) {
        byte[] line = (RecordFiles.format(entry) + "\n").getBytes(StandardCharsets.UTF_8);
        OutputStream part = parts.get(RecordFiles.partOf(entry));
        synchronized (part) {
            try {
                // Only a run that broke off still has requests out, and its record fails for lack of an end.
                if (!closed) {
                    part.write(line);
                }
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
    }

    /** A note for the record alone. */
    public void note(String topic, String text) {
        add(new Entry.Note(now(), topic, text));
    }

    /** A note that the watcher gets too. */
    public void announce(String topic, String text) {
        note(topic, text);
        lastAnnounced = now();
        watcher.accept(String.format("%11s  %s", seconds(now()), text));
    }

    public long microsSinceAnnouncement() {
        return now() - lastAnnounced;
    }

    public void expect(Promise promise, boolean met, String text) {
        add(new Entry.Expectation(now(), promise, met, text));
        if (!met) {
            watcher.accept(String.format("%11s  NOT MET (%s): %s", seconds(now()), promise, text));
        }
    }

    @Override
    public void close() throws IOException {
        closed = true;
        for (OutputStream part : parts) {
            synchronized (part) {
                part.close();
            }
        }
    }
}
