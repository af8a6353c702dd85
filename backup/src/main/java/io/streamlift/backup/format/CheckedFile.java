package io.streamlift.backup.format;

import com.github.luben.zstd.Zstd;
import io.streamlift.backup.store.BackupStore;
import io.streamlift.protocol.wire.Bytes;
import io.streamlift.protocol.wire.UnsupportedFormatException;
import io.streamlift.protocol.wire.WireReader;
import io.streamlift.protocol.wire.WireWriter;
import java.io.IOException;
import java.util.function.Consumer;
import java.util.zip.CRC32C;

/** A small file that is replaced as a whole: a magic number, the format, a compressed payload, and a CRC-32C of those. */
final class CheckedFile {
    /** "SLBK" */
    private static final int MAGIC = 0x534c424b;

    private static final int FORMAT = 1;

    record Content(WireReader payload, int checksum) {}

    private CheckedFile() {}

    /** Writes the file atomically and durably, and returns its checksum. */
    static int write(BackupStore store, String key, Consumer<WireWriter> writer) {
        byte[] bytes = encode(writer);
        try {
            store.replace(key, bytes);
        } catch (IOException e) {
            throw BackupException.of(store.locate(key), e);
        }
        return Bytes.getInt(bytes, bytes.length - Integer.BYTES);
    }

    static byte[] encode(Consumer<WireWriter> writer) {
        WireWriter payload = new WireWriter();
        writer.accept(payload);
        WireWriter out = new WireWriter();
        out.fixed32(MAGIC);
        out.varint(FORMAT);
        out.varint(payload.size());
        out.bytes(Zstd.compress(payload.toByteArray()));
        out.fixed32(checksum(out.array(), out.size()));
        return out.toByteArray();
    }

    static Content read(BackupStore store, String key) {
        String file = store.locate(key);
        byte[] bytes;
        try {
            bytes = store.read(key);
        } catch (IOException e) {
            throw BackupException.unreadable(file, e);
        }
        int length = bytes.length - Integer.BYTES;
        if (length <= Integer.BYTES
                || Bytes.getInt(bytes, 0) != MAGIC
                || Bytes.getInt(bytes, length) != checksum(bytes, length)) {
            throw BackupException.damaged(file, "fails its checksum");
        }
        WireReader in = new WireReader(bytes, Integer.BYTES, length - Integer.BYTES);
        int format = in.varint();
        if (format != FORMAT) {
            throw new UnsupportedFormatException(file + " has format " + format);
        }
        int size = in.varint();
        return new Content(new WireReader(Zstd.decompress(in.bytes(), size)), Bytes.getInt(bytes, length));
    }

    static int checksum(byte[] bytes, int length) {
        CRC32C crc = new CRC32C();
        crc.update(bytes, 0, length);
        return (int) crc.getValue();
    }
}
