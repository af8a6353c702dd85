package io.streamlift.cli.rebuild;

import io.streamlift.protocol.file.DurableFiles;
import io.streamlift.protocol.rebuild.Inventory;
import io.streamlift.protocol.rebuild.RegistryExport;
import io.streamlift.protocol.wire.Bytes;
import io.streamlift.protocol.wire.UnsupportedFormatException;
import io.streamlift.protocol.wire.WireReader;
import io.streamlift.protocol.wire.WireWriter;
import io.streamlift.registry.rebuild.Listing;
import io.streamlift.storage.file.Checksums;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Iterator;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * The file of an inventory or an export. After a magic number and the format come frames, each with its length and a CRC-32C: the head,
 * then blocks of entries, and last an empty one. A frame's checksum also covers its number, so none can be lost or moved.
 */
final class ListingFile<H, E> {
    /** "SLIN" */
    static final ListingFile<Inventory, Inventory.Entry> INVENTORY = new ListingFile<>(
            0x534c494e,
            "an inventory",
            Inventory::read,
            Inventory::write,
            Inventory.Entry::read,
            Inventory.Entry::write);

    /** "SLEX" */
    static final ListingFile<RegistryExport, RegistryExport.Entry> EXPORT = new ListingFile<>(
            0x534c4558,
            "an export of a registry",
            RegistryExport::read,
            RegistryExport::write,
            RegistryExport.Entry::read,
            RegistryExport.Entry::write);

    private static final int FORMAT = 1;
    private static final int START_BYTES = 2 * Integer.BYTES;

    /** A merge holds one block of each file. */
    private static final int BLOCK_BYTES = 32 << 10;

    private static final int MAX_FRAME_BYTES = 32 << 20;

    private final int magic;
    private final String kind;
    private final Function<WireReader, H> readHead;
    private final BiConsumer<H, WireWriter> writeHead;
    private final Function<WireReader, E> readEntry;
    private final BiConsumer<E, WireWriter> writeEntry;

    private ListingFile(
            int magic,
            String kind,
            Function<WireReader, H> readHead,
            BiConsumer<H, WireWriter> writeHead,
            Function<WireReader, E> readEntry,
            BiConsumer<E, WireWriter> writeEntry) {
        this.magic = magic;
        this.kind = kind;
        this.readHead = readHead;
        this.writeHead = writeHead;
        this.readEntry = readEntry;
        this.writeEntry = writeEntry;
    }

    /** Returns how many entries there were. It replaces only a file of its own kind, and only once all is on the disk. */
    long write(Path file, H head, Consumer<Consumer<E>> entries) {
        long[] count = {0};
        Path directory = file.toAbsolutePath().getParent();
        if (directory != null && Files.notExists(directory)) {
            throw new IllegalArgumentException("the directory " + directory + " does not exist; make it first");
        }
        try {
            if (!Files.notExists(file) && startOf(file).magic != magic) {
                throw new IllegalArgumentException(file + " exists and is not " + kind + ", so it is not replaced");
            }
            DurableFiles.write(file, stream -> {
                FrameWriter out = new FrameWriter(stream);
                writeHead.accept(head, out.payload);
                out.endFrame();
                entries.accept(entry -> {
                    count[0]++;
                    writeEntry.accept(entry, out.payload);
                    if (out.payload.size() >= BLOCK_BYTES) {
                        out.endFrame();
                    }
                });
                if (out.payload.size() > 0) {
                    out.endFrame();
                }
                out.endFrame();
            });
        } catch (IOException e) {
            throw new UncheckedIOException("cannot write " + file + ": " + e, e);
        }
        return count[0];
    }

    /** Reads the head. The entries are read and checked each time that they are iterated over. */
    Listing<H, E> read(Path file) {
        try {
            Start start = startOf(file);
            if (start.magic != magic) {
                throw new IllegalArgumentException(file + " is not " + kind);
            }
            if (start.format != FORMAT) {
                throw new UnsupportedFormatException(file + " has format " + start.format);
            }
        } catch (IOException e) {
            throw unreadable(file, e);
        }
        return new Listing<>(file.toString(), readHead.apply(new FrameReader(file).next()), () -> new Entries(file));
    }

    private record Start(int magic, int format) {}

    private static Start startOf(Path file) throws IOException {
        try (InputStream in = Files.newInputStream(file)) {
            byte[] bytes = Arrays.copyOf(in.readNBytes(START_BYTES), START_BYTES);
            return new Start(Bytes.getInt(bytes, 0), Bytes.getInt(bytes, Integer.BYTES));
        }
    }

    private static UncheckedIOException unreadable(Path file, IOException cause) {
        return new UncheckedIOException("cannot read " + file + ": " + cause, cause);
    }

    private static int checksum(byte[] payload, int length, int frame) {
        return Checksums.of(payload, 0, length) + frame;
    }

    private final class FrameWriter {
        final WireWriter payload = new WireWriter(2 * BLOCK_BYTES);
        private final DataOutputStream out;
        private int frames;

        FrameWriter(OutputStream stream) throws IOException {
            out = new DataOutputStream(stream);
            out.writeInt(magic);
            out.writeInt(FORMAT);
        }

        void endFrame() {
            try {
                out.writeInt(payload.size());
                out.writeInt(checksum(payload.array(), payload.size(), ++frames));
                out.write(payload.array(), 0, payload.size());
                payload.clear();
            } catch (IOException e) {
                throw new UncheckedIOException("the file cannot be written: " + e, e);
            }
        }
    }

    /** It opens the file for each frame, so that a merge of thousands needs no descriptor for each. */
    private static final class FrameReader {
        private final Path file;
        private long offset = START_BYTES;
        private int frames;

        FrameReader(Path file) {
            this.file = file;
        }

        WireReader next() {
            try (FileChannel channel = FileChannel.open(file)) {
                DataInputStream in = new DataInputStream(Channels.newInputStream(channel.position(offset)));
                long lengthAndChecksum = in.readLong();
                int length = (int) (lengthAndChecksum >> Integer.SIZE);
                byte[] payload = new byte[Math.clamp(length, 0, MAX_FRAME_BYTES)];
                in.readFully(payload);
                if (payload.length != length || (int) lengthAndChecksum != checksum(payload, length, ++frames)) {
                    throw new IllegalArgumentException(file + " is damaged; make it or copy it again");
                }
                offset += Long.BYTES + length;
                return new WireReader(payload);
            } catch (EOFException e) {
                throw new IllegalArgumentException(file + " is cut short or damaged; make it or copy it again", e);
            } catch (IOException e) {
                throw unreadable(file, e);
            }
        }
    }

    private final class Entries implements Iterator<E> {
        private final FrameReader frames;
        private WireReader block;

        Entries(Path file) {
            frames = new FrameReader(file);
            var _ = frames.next();
            block = frames.next();
        }

        @Override
        public boolean hasNext() {
            return block.hasMore();
        }

        @Override
        public E next() {
            E entry = readEntry.apply(block);
            block = block.hasMore() ? block : frames.next();
            return entry;
        }
    }
}
