package io.streamlift.storage.sealed;

import io.streamlift.protocol.wire.Bytes;
import io.streamlift.storage.DamagedException;
import io.streamlift.storage.file.Checksums;
import io.streamlift.storage.file.Folder;
import io.streamlift.storage.file.OpenFile;
import io.streamlift.storage.task.WritePacer;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.zip.CRC32C;

/**
 * Keeps the manifest in two files, written one after the other, and acted on only when both are flushed. So whether a
 * crash tears one or a bit flips in one, the other is right.
 *
 * <pre>
 * file   CRC of the manifest 4, the complement of its length 4, the manifest, which begins with a sequence 8; perhaps leftovers
 * </pre>
 *
 * <p>A change is added at the end, and the header is written again. So a copy with any damage is refused whole, and never passes for an
 * earlier one. In the first release the length was not complemented, and the CRC covered it too.
 */
final class ManifestFiles {
    static final List<String> NAMES = List.of("manifest-a", "manifest-b");
    private static final int HEADER_BYTES = 2 * Integer.BYTES;

    private static final int PIECE_BYTES = 128 << 10;

    private final Folder folder;
    private final WritePacer pacer;
    private final CRC32C crc = new CRC32C();
    private int snapshotBytes;
    private int length;
    private boolean bothKnownGood;
    private boolean loadedFromBoth;

    ManifestFiles(Folder folder) {
        this(folder, WritePacer.NONE);
    }

    ManifestFiles(Folder folder, WritePacer pacer) {
        this.pacer = pacer;
        this.folder = folder;
    }

    byte[] load() {
        List<String> present = folder.list();
        List<byte[]> files = new ArrayList<>();
        List<RuntimeException> failures = new ArrayList<>();
        for (String name : NAMES.stream().filter(present::contains).toList()) {
            try {
                files.add(folder.read(name, Integer.MAX_VALUE));
            } catch (UncheckedIOException e) {
                failures.add(e);
            }
        }
        List<byte[]> copies = files.stream()
                .filter(ManifestFiles::isIntact)
                .map(file -> Arrays.copyOfRange(file, HEADER_BYTES, HEADER_BYTES + lengthIn(file)))
                .toList();
        loadedFromBoth = copies.size() == NAMES.size() && Arrays.equals(copies.getFirst(), copies.getLast());
        return copies.stream()
                .max(Comparator.<byte[]>comparingLong(manifest -> Bytes.getLong(manifest, 0))
                        .thenComparingInt(manifest -> manifest.length))
                .orElseThrow(() -> failures.isEmpty()
                        ? new DamagedException("the store is missing, or both its manifests are damaged")
                        : failures.getFirst());
    }

    /** A copy whose flush failed can still be read from the page cache. But the second is begun only after the first's flush. */
    boolean isKnownDurable() {
        return bothKnownGood || loadedFromBoth;
    }

    /** Adds a change, or begins again from a snapshot once the changes are as large as the last. So it writes at most twice what changes. */
    void save(byte[] change, Supplier<byte[]> snapshot) {
        if (!bothKnownGood || length + change.length > 2L * snapshotBytes) {
            save(snapshot.get());
            return;
        }
        int at = HEADER_BYTES + length;
        crc.update(change);
        length += change.length;
        overwriteEach(file -> {
            file.write(at, change, change.length);
            file.write(0, header(), HEADER_BYTES);
            file.flush();
        });
    }

    void save(byte[] snapshot) {
        crc.reset();
        crc.update(snapshot);
        snapshotBytes = snapshot.length;
        length = snapshot.length;
        byte[] bytes = Arrays.copyOf(header(), HEADER_BYTES + length);
        System.arraycopy(snapshot, 0, bytes, HEADER_BYTES, length);
        if (bothKnownGood) {
            overwriteEach(file -> writeInPieces(bytes, file));
        } else {
            // Overwriting is cheaper, but this may be the only good copy.
            NAMES.forEach(name -> folder.replace(name, bytes));
            bothKnownGood = true;
        }
    }

    private void overwriteEach(Consumer<OpenFile> write) {
        bothKnownGood = false;
        loadedFromBoth = false;
        for (String name : NAMES) {
            try (OpenFile file = folder.open(name)) {
                write.accept(file);
            }
        }
        bothKnownGood = true;
    }

    private void writeInPieces(byte[] bytes, OpenFile file) {
        for (int at = 0; at < bytes.length; at += PIECE_BYTES) {
            byte[] piece = Arrays.copyOfRange(bytes, at, Math.min(bytes.length, at + PIECE_BYTES));
            if (at > 0) {
                pacer.awaitTurn(piece.length, WritePacer.BEHIND);
            }
            file.write(at, piece, piece.length);
            file.flush();
        }
    }

    private byte[] header() {
        return ByteBuffer.allocate(HEADER_BYTES)
                .putInt((int) crc.getValue())
                .putInt(~length)
                .array();
    }

    private static int lengthIn(byte[] file) {
        int stored = file.length < HEADER_BYTES ? 0 : Bytes.getInt(file, Integer.BYTES);
        return stored < 0 ? ~stored : stored;
    }

    private static boolean isIntact(byte[] file) {
        int length = lengthIn(file);
        if (length < Long.BYTES || length > file.length - HEADER_BYTES) {
            return false;
        }
        int covered = Bytes.getInt(file, Integer.BYTES) < 0 ? HEADER_BYTES : Integer.BYTES;
        return Bytes.getInt(file, 0) == Checksums.of(file, covered, HEADER_BYTES + length - covered);
    }
}
