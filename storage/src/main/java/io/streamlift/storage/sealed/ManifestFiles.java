package io.streamlift.storage.sealed;

import io.streamlift.protocol.wire.Bytes;
import io.streamlift.storage.DamagedException;
import io.streamlift.storage.file.Checksums;
import io.streamlift.storage.file.Folder;
import io.streamlift.storage.file.OpenFile;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;

/**
 * Keeps the manifest in two files, written one after the other, and acted on only when both are flushed. So whether a
 * crash tears one or a bit flips in one, the other is right.
 *
 * <pre>
 * file   CRC of the rest 4, length 4, the manifest, which begins with its sequence 8; perhaps leftovers
 * </pre>
 */
final class ManifestFiles {
    static final List<String> NAMES = List.of("manifest-a", "manifest-b");
    private static final int HEADER_BYTES = 2 * Integer.BYTES;

    private final Folder folder;
    private boolean bothKnownGood;
    private boolean loadedFromBoth;

    ManifestFiles(Folder folder) {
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
                .map(file -> Arrays.copyOfRange(file, HEADER_BYTES, HEADER_BYTES + Bytes.getInt(file, Integer.BYTES)))
                .toList();
        loadedFromBoth = copies.size() == NAMES.size() && Arrays.equals(copies.getFirst(), copies.getLast());
        return copies.stream()
                .max(Comparator.comparingLong(manifest -> Bytes.getLong(manifest, 0)))
                .orElseThrow(() -> failures.isEmpty()
                        ? new DamagedException("the store is missing, or both its manifests are damaged")
                        : failures.getFirst());
    }

    /** A copy whose flush failed can still be read from the page cache. But the second is begun only after the first's flush. */
    boolean isKnownDurable() {
        return bothKnownGood || loadedFromBoth;
    }

    void save(byte[] manifest) {
        byte[] bytes = new byte[HEADER_BYTES + manifest.length];
        Bytes.putInt(bytes, Integer.BYTES, manifest.length);
        System.arraycopy(manifest, 0, bytes, HEADER_BYTES, manifest.length);
        Bytes.putInt(bytes, 0, Checksums.of(bytes, Integer.BYTES, Integer.BYTES + manifest.length));
        for (String name : NAMES) {
            if (bothKnownGood) {
                try (OpenFile file = folder.open(name)) {
                    file.write(0, bytes, bytes.length);
                    file.flush();
                }
            } else {
                // Overwriting is cheaper, but this may be the only good copy.
                folder.replace(name, bytes);
            }
        }
        bothKnownGood = true;
    }

    private static boolean isIntact(byte[] file) {
        int length = file.length < HEADER_BYTES ? 0 : Bytes.getInt(file, Integer.BYTES);
        return length >= Long.BYTES
                && length <= file.length - HEADER_BYTES
                && Bytes.getInt(file, 0) == Checksums.of(file, Integer.BYTES, Integer.BYTES + length);
    }
}
