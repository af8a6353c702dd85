package io.streamlift.backup.store;

import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.NoSuchFileException;
import java.time.Duration;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Semaphore;
import java.util.stream.Gatherers;

/** A backup in a bucket. Only an answer of the server makes a file count as missing, and any other failure ends the command. */
public final class BucketStore implements BackupStore {
    private static final int UPLOADS_AT_ONCE = 8;
    private static final int DELETIONS_AT_ONCE = 32;

    /**
     * The sizes that suit the cost of a request.
     *
     * @param pieceBytes a data file is stored in objects of about this size
     */
    public record Sizes(int pieceBytes, int blockBytes, Duration checkpointInterval) {
        /** A run holds about twenty pieces in memory. See journal/backups-in-buckets.md. */
        public static final Sizes USUAL = new Sizes(
                (int) Math.min(8 << 20, Runtime.getRuntime().maxMemory() / 128), 512 << 10, Duration.ofSeconds(15));
    }

    private interface Read<T> {
        T call() throws IOException;
    }

    private final Bucket bucket;
    private final Sizes sizes;
    private final Semaphore uploads = new Semaphore(UPLOADS_AT_ONCE, true);

    public BucketStore(Bucket bucket, Sizes sizes) {
        this.bucket = bucket;
        this.sizes = sizes;
    }

    @Override
    public String locate(String key) {
        return bucket.locate(key);
    }

    @Override
    public List<Entry> list(String folder) {
        try {
            return bucket.list(folder.isEmpty() ? "" : folder + "/", true).stream()
                    .sorted(Comparator.comparing(Entry::name))
                    .toList();
        } catch (IOException e) {
            throw unreachable(folder, e);
        }
    }

    /** It lists, since the answer to a HEAD tells neither a missing bucket from a missing object, nor whether it was cut off. */
    @Override
    public Optional<Entry> find(String key) throws IOException {
        return reach(key, () -> bucket.list(key, true)).stream()
                .filter(entry -> entry.name().isEmpty())
                .findFirst();
    }

    @Override
    public byte[] read(String key) throws IOException {
        return reach(key, () -> bucket.get(key));
    }

    @Override
    public byte[] read(String key, long offset, int length) throws IOException {
        return reach(key, () -> bucket.get(key, offset, length));
    }

    /** A retry is refused if only the first answer was lost. */
    @Override
    public boolean create(String key, byte[] bytes) throws IOException {
        return bucket.putIfAbsent(key, bytes) || Arrays.equals(bucket.get(key), bytes);
    }

    @Override
    public void replace(String key, byte[] bytes) throws IOException {
        bucket.put(key, bytes);
    }

    @Override
    public DataWriter createData(String key) {
        return new PieceWriter(bucket, key, sizes.pieceBytes, uploads);
    }

    @Override
    public void delete(String key) throws IOException {
        bucket.delete(key);
    }

    @Override
    public void deleteFolder(String folder) throws IOException {
        bucket.list(folder + "/", false).stream()
                .gather(Gatherers.mapConcurrent(
                        DELETIONS_AT_ONCE, object -> deleteObject(folder + "/" + object.name())))
                .forEach(_ -> {});
        // A shallow listing may show folders that are empty.
        if (!bucket.list(folder + "/", false).isEmpty()) {
            throw new IOException("it still has files after they were deleted; run this again");
        }
    }

    @Override
    public Closeable lock(String folder) throws IOException {
        String key = folder + "/lock";
        boolean wasAbsent = bucket.putIfAbsent(key, new byte[1]);
        if (wasAbsent && bucket.putIfAbsent(key, new byte[1])) {
            throw new IOException(
                    "the server ignores conditional puts (If-None-Match), so two runs could overwrite each other; use a server that supports them");
        }
        return () -> {};
    }

    @Override
    public Duration checkpointInterval() {
        return sizes.checkpointInterval;
    }

    @Override
    public int blockBytes() {
        return sizes.blockBytes;
    }

    @Override
    public void close() {
        bucket.close();
    }

    private String deleteObject(String key) {
        try {
            bucket.delete(key);
            return key;
        } catch (IOException e) {
            throw unreachable(key, e);
        }
    }

    private <T> T reach(String key, Read<T> read) throws NoSuchFileException {
        try {
            return read.call();
        } catch (NoSuchFileException missing) {
            throw missing;
        } catch (IOException e) {
            throw unreachable(key, e);
        }
    }

    private UncheckedIOException unreachable(String key, IOException cause) {
        return new UncheckedIOException("cannot use " + locate(key) + ": " + cause.getMessage(), cause);
    }
}
