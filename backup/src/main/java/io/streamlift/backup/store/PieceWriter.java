package io.streamlift.backup.store;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Semaphore;

/** Gathers appends into the pieces that a {@link DataReader} expects, and uploads each while the next fills. */
final class PieceWriter implements DataWriter {
    private final Bucket bucket;
    private final String file;
    private final int pieceBytes;
    private final Semaphore room;
    private final List<byte[]> gathered = new ArrayList<>();

    /** Those that are under way, and those that have failed. */
    private final List<CompletableFuture<Void>> uploads = new ArrayList<>();

    private long pieceOffset;
    private long sizeBytes;

    /** Each upload takes a permit of {@code room}, and appends wait while there is none. */
    PieceWriter(Bucket bucket, String file, int pieceBytes, Semaphore room) {
        this.bucket = bucket;
        this.file = file;
        this.pieceBytes = pieceBytes;
        this.room = room;
    }

    @Override
    public synchronized long append(byte[] bytes) throws IOException {
        long offset = sizeBytes;
        gathered.add(bytes);
        sizeBytes += bytes.length;
        if (sizeBytes - pieceOffset >= pieceBytes) {
            var _ = upload();
        }
        return offset;
    }

    @Override
    public void flush() throws IOException {
        for (CompletableFuture<Void> upload : upload()) {
            SharedLoads.await(upload);
        }
    }

    /** What has not been flushed is not needed. */
    @Override
    public void close() {}

    /** Begins to upload what has been gathered, and returns all that is under way. */
    private synchronized List<CompletableFuture<Void>> upload() throws IOException {
        for (var each = uploads.iterator(); each.hasNext(); ) {
            CompletableFuture<Void> upload = each.next();
            if (upload.isDone()) {
                SharedLoads.await(upload);
                each.remove();
            }
        }
        if (sizeBytes > pieceOffset) {
            room.acquireUninterruptibly();
            String key = DataReader.keyOf(file, pieceOffset);
            ByteBuffer piece = ByteBuffer.allocate(Math.toIntExact(sizeBytes - pieceOffset));
            gathered.forEach(piece::put);
            gathered.clear();
            pieceOffset = sizeBytes;
            uploads.add(CompletableFuture.runAsync(() -> put(key, piece.array()), Thread::startVirtualThread));
        }
        return List.copyOf(uploads);
    }

    private void put(String key, byte[] piece) {
        try {
            bucket.put(key, piece);
        } catch (IOException e) {
            throw new CompletionException(e);
        } finally {
            room.release();
        }
    }
}
