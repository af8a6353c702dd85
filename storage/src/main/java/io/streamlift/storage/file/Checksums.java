package io.streamlift.storage.file;

import java.util.zip.CRC32C;

/** CRC-32C, which all of storage's formats use. */
public final class Checksums {
    private Checksums() {}

    public static int of(byte[] bytes, int offset, int length) {
        CRC32C crc = new CRC32C();
        crc.update(bytes, offset, length);
        return (int) crc.getValue();
    }
}
