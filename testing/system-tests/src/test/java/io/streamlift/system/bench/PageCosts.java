package io.streamlift.system.bench;

import io.streamlift.node.log.ReplicaState;
import io.streamlift.node.log.StreamLog;
import io.streamlift.protocol.stream.StreamName;
import io.streamlift.storage.file.Folder;
import io.streamlift.storage.file.OpenFile;
import io.streamlift.storage.sealed.History;
import io.streamlift.storage.sealed.SealedStore;
import io.streamlift.storage.sealed.States;
import io.streamlift.storage.table.StoreSizes;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;

/** Counts what a stream's last page reads of a stopped node's files, its state included, with index caches of several sizes. */
final class PageCosts implements Folder {
    /** That of a heap of 2 GiB, then an eighth and a hundredth of that. */
    private static final long[] CACHE_BYTES = {128 << 20, 16 << 20, (128 << 20) / 100};

    private static final int WARMING_PAGES = 20_000;
    private static final int PAGES = 5_000;

    private final Path directory;
    private long reads;
    private long historyReads;
    private long bytes;

    private PageCosts(Path directory) {
        this.directory = directory;
    }

    static void print(Path directory) {
        for (long cacheBytes : CACHE_BYTES) {
            PageCosts folder = new PageCosts(directory);
            try (SealedStore store = new SealedStore(folder, StoreSizes.within(2 * cacheBytes))) {
                SplittableRandom random = new SplittableRandom(1);
                random.ints(WARMING_PAGES, 0, ChatLoad.STREAMS).forEach(stream -> readLastPage(store, stream));
                folder.reads = 0;
                folder.historyReads = 0;
                folder.bytes = 0;
                random.ints(PAGES, 0, ChatLoad.STREAMS).forEach(stream -> readLastPage(store, stream));
                System.out.printf(
                        "a last page, with %.1f MB for indexes, of which %.1f are used: %.1f reads, %.1f of them of history; %d KB%n",
                        cacheBytes / 1e6,
                        store.cache().sizeBytes() / 1e6,
                        (double) folder.reads / PAGES,
                        (double) folder.historyReads / PAGES,
                        folder.bytes / 1000 / PAGES);
            }
        }
    }

    private static void readLastPage(SealedStore store, int index) {
        StreamName stream = StreamName.of(ChatLoad.nameOf(index));
        StreamLog log = ReplicaState.of(stream, new States(store).load(stream)).log();
        long from = Math.max(0, log.last().position() - ChatLoad.PAGE);
        var _ = new History(store).read(stream, from, log.memoryStart(), true, 1 << 20);
    }

    @Override
    public List<String> list() {
        return List.of(directory.toFile().list());
    }

    @Override
    public OpenFile open(String name) {
        return new OpenFile() {
            @Override
            public long size() {
                return directory.resolve(name).toFile().length();
            }

            @Override
            public void read(long offset, byte[] into, int length) {
                reads++;
                historyReads += name.startsWith("history") ? 1 : 0;
                bytes += length;
                try (var file = new RandomAccessFile(directory.resolve(name).toFile(), "r")) {
                    file.seek(offset);
                    file.readFully(into, 0, length);
                } catch (IOException e) {
                    throw new UncheckedIOException(e);
                }
            }

            @Override
            public void write(long offset, byte[] from, int length) {
                throw onlyRead();
            }

            @Override
            public void flush() {
                throw onlyRead();
            }

            @Override
            public void truncate(long size) {
                throw onlyRead();
            }

            @Override
            public void close() {}
        };
    }

    @Override
    public OpenFile create(String name) {
        throw onlyRead();
    }

    @Override
    public void rename(String from, String to) {
        throw onlyRead();
    }

    @Override
    public void delete(String name) {
        throw onlyRead();
    }

    private static UnsupportedOperationException onlyRead() {
        return new UnsupportedOperationException("the node's files are only read");
    }
}
