package io.streamlift.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;
import static java.nio.file.StandardOpenOption.WRITE;
import static java.util.stream.Collectors.toMap;

import io.streamlift.node.host.SavedCopies;
import io.streamlift.protocol.stream.StoredEvent;
import io.streamlift.protocol.stream.StreamName;
import io.streamlift.server.http.EventLine;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps saved copies as files in the export format, beside the node's own. A thread of its own writes and counts them. */
final class SavedCopyFiles implements SavedCopies {
    private static final Logger LOG = LoggerFactory.getLogger(SavedCopyFiles.class);
    private static final String ENDING = ".jsonl";
    private static final String DRAFT = ".draft";
    private static final long COUNT_SECONDS = 2;
    private static final long WARN_AGAIN_NANOS = TimeUnit.MINUTES.toNanos(1);

    private final Path directory;
    private final ScheduledExecutorService thread = Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().name("saved-copies").daemon().factory());
    private volatile int count;
    private volatile int countWithDrafts;
    private long warnedNanos = System.nanoTime() - WARN_AGAIN_NANOS;

    SavedCopyFiles(Path directory) {
        this.directory = directory.toAbsolutePath();
        var _ = thread.scheduleWithFixedDelay(this::recount, 0, COUNT_SECONDS, TimeUnit.SECONDS);
    }

    @Override
    public void write(Part part, Consumer<Boolean> done) {
        thread.execute(() -> {
            try {
                write(part);
                done.accept(true);
            } catch (IOException e) {
                warnOf(e);
                done.accept(false);
            }
        });
    }

    /** Every copy is tried again each second. */
    private void warnOf(IOException failure) {
        if (System.nanoTime() - warnedNanos >= WARN_AGAIN_NANOS) {
            warnedNanos = System.nanoTime();
            LOG.warn(
                    "{} cannot be written, so this node keeps the copies that it must save there, and takes no new ones of those streams: {}",
                    directory,
                    failure.toString());
        }
    }

    private void write(Part part) throws IOException {
        Path file = fileOf(part.name());
        Path draft = file.resolveSibling(file.getFileName() + DRAFT);
        Files.createDirectories(directory);
        try (OutputStream out = new BufferedOutputStream(
                part.isFirst()
                        ? Files.newOutputStream(draft, CREATE, TRUNCATE_EXISTING, WRITE)
                        : Files.newOutputStream(draft, APPEND))) {
            for (StoredEvent event : part.events().toEvents(part.firstPosition())) {
                out.write(EventLine.write(part.name().stream().toString(), event));
                out.write('\n');
            }
        }
        if (part.isLast()) {
            flush(draft);
            Files.move(draft, file, StandardCopyOption.ATOMIC_MOVE);
            flush(directory);
            flush(directory.resolve(".."));
        }
    }

    private static void flush(Path path) throws IOException {
        try (FileChannel channel = FileChannel.open(path)) {
            channel.force(true);
        }
    }

    @Override
    public String describe(Name name) {
        return fileOf(name).toString();
    }

    /** The finished files of those streams, each with its stream. */
    Map<Path, StreamName> filesOf(List<StreamName> streams) throws IOException {
        Map<String, StreamName> byStem = streams.stream().collect(toMap(SavedCopyFiles::stemOf, stream -> stream));
        Map<Path, StreamName> found = new TreeMap<>();
        try (DirectoryStream<Path> files = Files.newDirectoryStream(directory, "*-*" + ENDING)) {
            for (Path file : files) {
                String name = file.getFileName().toString();
                StreamName stream = byStem.get(name.substring(0, name.lastIndexOf('-')));
                if (stream != null) {
                    found.put(file, stream);
                }
            }
        }
        return found;
    }

    private Path fileOf(Name name) {
        return directory.resolve(stemOf(name.stream()) + "-" + name.epoch() + ENDING);
    }

    /** A stream's name may be too long for a file's, so only the lines have it. */
    private static String stemOf(StreamName stream) {
        return UUID.nameUUIDFromBytes(stream.toString().getBytes(UTF_8)).toString();
    }

    @Override
    public int count() {
        return count;
    }

    @Override
    public int countWithDrafts() {
        return countWithDrafts;
    }

    private void recount() {
        if (!Files.isDirectory(directory)) {
            count = 0;
            countWithDrafts = 0;
            return;
        }
        try (Stream<Path> files = Files.list(directory)) {
            List<String> names = files.map(Path::toString).toList();
            count = (int) names.stream().filter(name -> name.endsWith(ENDING)).count();
            countWithDrafts = count
                    + (int) names.stream()
                            .filter(name -> name.endsWith(ENDING + DRAFT))
                            .count();
        } catch (IOException | UncheckedIOException _) {
            // The operator is moving the directory away, and the next count is right.
        }
    }
}
