package io.streamlift.storage.disk;

import io.streamlift.storage.NoRoomException;
import io.streamlift.storage.file.Folder;
import io.streamlift.storage.file.OpenFile;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** A directory of the real file system. */
final class DiskFolder implements Folder {
    interface Operation<T> {
        T run() throws IOException;
    }

    private static final Path ALWAYS_FULL = Path.of("/dev/full");

    private final Path directory;
    private final boolean writable;
    private final Consumer<Boolean> afterFlush;

    DiskFolder(Path directory, boolean writable) {
        this(directory, writable, _ -> {});
    }

    /** {@code afterFlush} runs whenever a file has been flushed, on the thread that did it. It is told whether the file is a new one. */
    DiskFolder(Path directory, boolean writable, Consumer<Boolean> afterFlush) {
        this.afterFlush = afterFlush;
        this.directory = directory;
        this.writable = writable;
    }

    @Override
    public List<String> list() {
        return attempt("list", directory, () -> Descriptors.awaiting(this::names));
    }

    private List<String> names() throws IOException {
        try (Stream<Path> entries = Files.list(directory)) {
            return entries.map(entry -> entry.getFileName().toString()).sorted().toList();
        }
    }

    @Override
    public OpenFile create(String name) {
        return open(name, StandardOpenOption.WRITE, StandardOpenOption.CREATE, StandardOpenOption.TRUNCATE_EXISTING);
    }

    @Override
    public OpenFile open(String name) {
        return writable
                ? open(name, StandardOpenOption.READ, StandardOpenOption.WRITE)
                : open(name, StandardOpenOption.READ);
    }

    @Override
    public OpenFile openToRead(String name) {
        return Linux.IS_PRESENT ? LinuxTableFile.open(directory.resolve(name), () -> open(name)) : open(name);
    }

    @Override
    public void rename(String from, String to) {
        Path source = directory.resolve(from);
        change("rename", source, () -> Files.move(source, directory.resolve(to), StandardCopyOption.ATOMIC_MOVE));
        flushDirectory(directory);
    }

    @Override
    public void delete(String name) {
        Path file = directory.resolve(name);
        change("delete", file, () -> Files.deleteIfExists(file));
        flushDirectory(directory);
    }

    /** Creates a directory and any missing above it, durably. */
    static void createDirectory(Path directory) {
        Path parent = directory.toAbsolutePath().getParent();
        if (parent != null && !Files.isDirectory(directory)) {
            createDirectory(parent);
            attempt("create", directory, () -> Files.createDirectories(directory));
            flushDirectory(parent);
        }
    }

    static void flushDirectory(Path directory) {
        attempt("flush", directory, () -> {
            try (FileChannel channel = openChannel(directory, StandardOpenOption.READ)) {
                channel.force(true);
                return directory;
            }
        });
    }

    private OpenFile open(String name, OpenOption... options) {
        Path path = directory.resolve(name);
        boolean isNew = List.of(options).contains(StandardOpenOption.CREATE);
        return new ChannelFile(
                path, change("open", path, () -> openChannel(path, options)), () -> afterFlush.accept(isNew));
    }

    private static FileChannel openChannel(Path path, OpenOption... options) throws IOException {
        return Descriptors.awaiting(() -> FileChannel.open(path, options));
    }

    /** As {@link #attempt}, for what may be tried again if the disk is full. */
    static <T> T change(String action, Path path, Operation<T> operation) {
        try {
            return operation.run();
        } catch (IOException e) {
            String message = "cannot " + action + " " + path + ": " + e;
            throw isForWantOfRoom(e) ? new NoRoomException(message, e) : new UncheckedIOException(message, e);
        }
    }

    /** Java gives only the C library's words for an error. Those may be translated, so a device that is always full is asked for them. */
    private static boolean isForWantOfRoom(IOException failure) {
        String message = String.valueOf(failure.getMessage());
        if (message.endsWith("No space left on device") || message.endsWith("quota exceeded")) {
            return true;
        }
        try (FileChannel full = FileChannel.open(ALWAYS_FULL, StandardOpenOption.WRITE)) {
            full.write(ByteBuffer.allocate(1));
            return false;
        } catch (IOException e) {
            return !(e instanceof FileSystemException) && e.getMessage() != null && message.endsWith(e.getMessage());
        }
    }

    static <T> T attempt(String action, Path path, Operation<T> operation) {
        try {
            return operation.run();
        } catch (IOException e) {
            throw new UncheckedIOException("cannot " + action + " " + path + ": " + e, e);
        }
    }
}
