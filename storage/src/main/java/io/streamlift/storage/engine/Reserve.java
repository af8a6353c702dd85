package io.streamlift.storage.engine;

import io.streamlift.storage.NoRoomException;
import io.streamlift.storage.file.Folder;
import io.streamlift.storage.file.OpenFile;
import java.util.SplittableRandom;

/** A file that only holds room, for a start on a disk that something else has filled. Its content means nothing. */
public final class Reserve {
    public static final String NAME = "reserve";

    private static final int PIECE_BYTES = 64 << 10;

    private final Volume volume;
    private final int bytes;

    Reserve(Volume volume, int bytes) {
        this.volume = volume;
        this.bytes = bytes;
    }

    void releaseIfNeeded() {
        volume.measureFree();
        if (bytes > 0 && volume.freeBytes() < bytes) {
            release();
        }
    }

    void release() {
        volume.outerFolder().delete(NAME);
    }

    /** Takes as much of its room as there is. A start needs it only for a moment, so the next one can have it again. */
    void take() {
        if (bytes == 0) {
            return;
        }
        volume.measureFree();
        Folder folder = volume.outerFolder();
        try (OpenFile file = folder.list().contains(NAME) ? folder.open(NAME) : folder.create(NAME)) {
            long end = Math.min(bytes, file.size() + volume.freeBytes());
            // Zeros would take no room on a file system that compresses.
            SplittableRandom noise = new SplittableRandom(0);
            byte[] piece = new byte[PIECE_BYTES];
            for (long offset = file.size(); offset + PIECE_BYTES <= end; offset += PIECE_BYTES) {
                noise.nextBytes(piece);
                file.write(offset, piece, PIECE_BYTES);
            }
            file.flush();
        } catch (NoRoomException _) {
            // The node runs as well without it, and the next start tries again.
        }
    }
}
