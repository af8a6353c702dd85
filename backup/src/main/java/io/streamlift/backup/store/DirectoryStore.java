package io.streamlift.backup.store;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.WRITE;
import static java.util.Objects.requireNonNull;

import io.streamlift.protocol.file.DurableFiles;
import java.io.Closeable;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.NotDirectoryException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.time.Duration;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;

/** A backup in a directory of this machine. */
public record DirectoryStore(Path root) implements BackupStore {
    @Override
    public String locate(String key) {
        return root.resolve(key).toString();
    }

    @Override
    public List<Entry> list(String folder) {
        try (Stream<Path> paths = Files.list(root.resolve(folder))) {
            return paths.map(path -> new File(path.toString()))
                    .map(file -> new Entry(file.getName(), file.length(), file.lastModified()))
                    .sorted(Comparator.comparing(Entry::name))
                    .toList();
        } catch (NoSuchFileException | NotDirectoryException none) {
            return List.of();
        } catch (IOException e) {
            throw new UncheckedIOException("cannot use " + locate(folder) + ": " + e, e);
        }
    }

    @Override
    public Optional<Entry> find(String key) throws IOException {
        try {
            BasicFileAttributes file = Files.readAttributes(root.resolve(key), BasicFileAttributes.class);
            return Optional.of(
                    new Entry(key, file.size(), file.lastModifiedTime().toMillis()));
        } catch (NoSuchFileException missing) {
            return Optional.empty();
        }
    }

    @Override
    public byte[] read(String key) throws IOException {
        return Files.readAllBytes(root.resolve(key));
    }

    @Override
    public byte[] read(String key, long offset, int length) throws IOException {
        ByteBuffer bytes = ByteBuffer.allocate(length);
        try (FileChannel channel = FileChannel.open(root.resolve(key))) {
            while (bytes.hasRemaining()) {
                if (channel.read(bytes, offset + bytes.position()) < 0) {
                    return Arrays.copyOf(bytes.array(), bytes.position());
                }
            }
        }
        return bytes.array();
    }

    @Override
    public boolean create(String key, byte[] bytes) throws IOException {
        try {
            DurableFiles.create(withFolder(key), out -> out.write(bytes));
            return true;
        } catch (FileAlreadyExistsException e) {
            if (Files.notExists(root.resolve(key))) {
                throw e;
            }
            return false;
        }
    }

    @Override
    public void replace(String key, byte[] bytes) throws IOException {
        DurableFiles.write(root.resolve(key), out -> out.write(bytes));
    }

    @Override
    public DataWriter createData(String key) throws IOException {
        return new FileWriter(FileChannel.open(root.resolve(key), CREATE_NEW, WRITE), new AtomicLong());
    }

    @Override
    public void delete(String key) throws IOException {
        Files.deleteIfExists(root.resolve(key));
    }

    @Override
    public void deleteFolder(String folder) throws IOException {
        try (Stream<Path> paths = Files.walk(root.resolve(folder))) {
            for (Path path : paths.toList().reversed()) {
                Files.delete(path);
            }
        }
    }

    @Override
    public Closeable lock(String folder) throws IOException {
        FileChannel lock = FileChannel.open(withFolder(folder + "/lock"), CREATE, WRITE);
        try {
            if (lock.tryLock() == null) {
                throw new IllegalStateException("another backup is being written to " + locate(folder));
            }
            return lock;
        } catch (IOException | RuntimeException e) {
            lock.close();
            throw e;
        }
    }

    @Override
    public Duration checkpointInterval() {
        return Duration.ofSeconds(2);
    }

    /** Besides, a bad sector must cost only the streams that lie in it. */
    @Override
    public int blockBytes() {
        return 0;
    }

    @Override
    public void close() {}

    private Path withFolder(String key) throws IOException {
        Path file = root.resolve(key);
        DurableFiles.createDirectories(requireNonNull(file.toAbsolutePath().getParent()));
        return file;
    }

    private record FileWriter(FileChannel file, AtomicLong sizeBytes) implements DataWriter {
        @Override
        public long append(byte[] bytes) throws IOException {
            long offset = sizeBytes.getAndAdd(bytes.length);
            ByteBuffer rest = ByteBuffer.wrap(bytes);
            while (rest.hasRemaining()) {
                file.write(rest, offset + rest.position());
            }
            return offset;
        }

        @Override
        public void flush() throws IOException {
            file.force(true);
        }

        @Override
        public void close() throws IOException {
            file.close();
        }
    }
}
