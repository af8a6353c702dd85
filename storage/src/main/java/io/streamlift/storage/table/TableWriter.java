package io.streamlift.storage.table;

import io.streamlift.protocol.wire.WireWriter;
import io.streamlift.storage.file.OpenFile;
import io.streamlift.storage.task.WritePacer;
import java.util.List;
import java.util.function.DoubleSupplier;
import java.util.zip.CRC32C;

/** Writes one {@link Table}, handing each piece to the disk, so that the disk never has much of it to take at once. */
final class TableWriter {
    private static final byte[] GAP = new byte[TableInfo.GAP_BYTES];

    /** A writer that must hurry hands over this many pieces at a time. */
    private static final int HURRIED_PIECES = 4;

    private final TableFiles files;
    private final WritePacer pacer;
    private final byte[] piece;
    private final long number;
    private final OpenFile file;
    private final IndexWriter index;
    private final CRC32C crc = new CRC32C();
    private long writtenBytes;
    private int inPiece;
    private int heldPieces;
    private DoubleSupplier urgency = () -> 0;

    TableWriter(TableFiles files, WritePacer pacer, int sectionBytes, byte[] piece, Key first) {
        this.pacer = pacer;
        this.files = files;
        this.piece = piece;
        index = new IndexWriter(sectionBytes, first);
        number = files.newNumber();
        file = files.draft(number);
    }

    void setUrgency(DoubleSupplier urgency) {
        this.urgency = urgency;
    }

    /** Adds an entry whose value is the parts together, and is stored as it is. */
    void add(Key key, byte[]... parts) {
        int offset = valueBytes();
        crc.reset();
        for (byte[] part : parts) {
            crc.update(part, 0, part.length);
            append(part, 0, part.length);
        }
        index.add(key, offset, valueBytes() - offset, (int) crc.getValue());
    }

    /** The same, for a value whose checksum is known. */
    void add(Key key, byte[] bytes, int at, int length, int valueCrc) {
        index.add(key, valueBytes(), length, valueCrc);
        append(bytes, at, length);
    }

    /** Adds the entries of a compressed block. */
    void addBlock(List<CompactSectionBuilder.Part> parts, byte[] bytes, int at, int length, int blockCrc) {
        index.addBlock(parts, valueBytes(), length, blockCrc);
        append(bytes, at, length);
    }

    int indexBytes() {
        return index.sizeBytes();
    }

    long storedBytes() {
        return valueBytes() + 2L * indexBytes();
    }

    /** Each copy of the index has yet to get its head, which is less than a quarter of it. */
    long unwrittenBytes() {
        return storedBytes() + indexBytes() / 2 + GAP.length - writtenBytes;
    }

    void discard() {
        files.discardDraft(number);
    }

    /** Makes the table durable. */
    Table finish() {
        int valueBytes = valueBytes();
        WireWriter whole = index.finish();
        append(whole.array(), 0, whole.size());
        append(GAP, 0, GAP.length);
        append(whole.array(), 0, whole.size());
        if (inPiece > 0) {
            writePiece();
        }
        file.flush();
        return files.publish(index.describe(number, valueBytes));
    }

    private int valueBytes() {
        return Math.toIntExact(writtenBytes + inPiece);
    }

    private void append(byte[] bytes, int offset, int length) {
        for (int done = 0; done < length; ) {
            int part = Math.min(length - done, piece.length - inPiece);
            System.arraycopy(bytes, offset + done, piece, inPiece, part);
            inPiece += part;
            done += part;
            if (inPiece == piece.length) {
                writePiece();
            }
        }
    }

    private void writePiece() {
        double now = urgency.getAsDouble();
        pacer.awaitTurn(inPiece, now);
        file.write(writtenBytes, piece, inPiece);
        writtenBytes += inPiece;
        inPiece = 0;
        if (++heldPieces >= (now >= 1 ? HURRIED_PIECES : 1)) {
            file.writeBack();
            heldPieces = 0;
        }
    }
}
