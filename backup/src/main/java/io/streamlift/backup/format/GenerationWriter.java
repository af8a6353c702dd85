package io.streamlift.backup.format;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;

/** A generation that is being written. It keeps other processes out of its part until it is closed. */
public final class GenerationWriter implements AutoCloseable {
    private final FileChannel lock;
    private final List<Generation> earlier;
    private final Generation generation;
    private final Source source;
    private final Map<Integer, Integer> indexChecksums = new ConcurrentSkipListMap<>();
    private final AtomicLong streams = new AtomicLong();

    private GenerationWriter(FileChannel lock, Part part, Path directory, Source source) throws IOException {
        if (lock.tryLock() == null) {
            throw new BackupException("another backup is being written to " + directory);
        }
        this.lock = lock;
        this.source = source;
        earlier = BackupDirectory.generationsIn(part, directory);
        generation = new Generation(
                part, directory, earlier.isEmpty() ? 1 : earlier.getLast().number() + 1);
        DurableFiles.createDirectories(generation.directory());
    }

    static GenerationWriter open(Part part, Path directory, Source source) throws IOException {
        FileChannel lock =
                FileChannel.open(directory.resolve("lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
        try {
            return new GenerationWriter(lock, part, directory, source);
        } catch (IOException | RuntimeException e) {
            lock.close();
            throw e;
        }
    }

    public EarlierStreams earlierStreams() {
        return new EarlierStreams(earlier);
    }

    /** Writes one segment, which the caller fills. Segments are numbered from 0 in name order, and may be written side by side. */
    public void writeSegment(int number, Consumer<SegmentWriter> filler) {
        Path file = generation.dataFile(number);
        try (FileChannel data = FileChannel.open(file, StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE)) {
            SegmentWriter segment = new SegmentWriter(generation, number, data);
            filler.accept(segment);
            indexChecksums.put(number, segment.checkpoint());
            streams.addAndGet(segment.streamCount());
        } catch (IOException e) {
            throw BackupException.of(file, e);
        }
    }

    /** The arguments are those of the {@link Manifest}. */
    public Generation finish(long begunMillis, boolean salvaged, List<String> gaps) {
        generation.finish(
                new Manifest(begunMillis, streams.get(), List.copyOf(indexChecksums.values()), source, salvaged, gaps));
        return generation;
    }

    @Override
    public void close() {
        try {
            lock.close();
        } catch (IOException e) {
            throw BackupException.of(generation.partDirectory(), e);
        }
    }
}
