package io.streamlift.storage.table;

import static io.streamlift.protocol.Invariants.check;

import io.streamlift.protocol.wire.WireWriter;
import io.streamlift.storage.file.Checksums;
import io.streamlift.storage.file.OpenFile;
import java.util.Arrays;

/** Writes one {@link Table}, flushing each piece, so that the disk never has much of it to take at once. */
final class TableWriter {
    private static final byte[] GAP = new byte[TableInfo.GAP_BYTES];

    /** A flush waits its turn at the disk, so one for each piece would hold a writer to about 100 MB/s. */
    private static final int HURRIED_PIECES_PER_FLUSH = 16;

    private final TableFiles files;
    private final int sectionBytes;
    private final byte[] piece;
    private final long number;
    private final OpenFile file;
    private final byte[] firstName;
    private final SectionBuilder section = new SectionBuilder();
    private final SectionBuilder top = new SectionBuilder();
    private final WireWriter index = new WireWriter();
    private long[] hashes = new long[64];
    private int names;
    private int entries;
    private int flaggedEntries;
    private long writtenBytes;
    private int inPiece;
    private int unflushedPieces;
    private boolean hurried;
    private int valueBytes;

    private byte[] lastName = {};
    private Kind lastKind = Kind.STATE;
    private long lastEnd;

    TableWriter(TableFiles files, int sectionBytes, byte[] piece, byte[] firstName) {
        this.files = files;
        this.sectionBytes = sectionBytes;
        this.piece = piece;
        this.firstName = firstName;
        number = files.newNumber();
        file = files.draft(number);
    }

    void setHurried(boolean hurried) {
        this.hurried = hurried;
    }

    /** Adds to the value of the next entry. */
    void append(byte[] bytes, int offset, int length) {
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

    /** Ends an entry, whose value is what was appended since the last. */
    void add(byte[] name, Kind kind, boolean flagged, long end, int count, int crc) {
        int order = Arrays.compareUnsigned(name, lastName);
        if (order > 0) {
            if (names == hashes.length) {
                hashes = Arrays.copyOf(hashes, 2 * names);
            }
            hashes[names++] = NameFilter.hash(name);
        } else {
            check(
                    order == 0 && (kind == lastKind ? end >= lastEnd : kind.compareTo(lastKind) > 0),
                    "a table is written in order");
        }
        int valuesEnd = Math.toIntExact(writtenBytes + inPiece);
        section.add(name, kind, flagged, end, count, valueBytes, valuesEnd - valueBytes, crc);
        valueBytes = valuesEnd;
        entries++;
        flaggedEntries += flagged ? 1 : 0;
        lastName = name;
        lastKind = kind;
        lastEnd = end;
        if (section.sizeBytes() >= sectionBytes) {
            endSection();
        }
    }

    boolean endsWith(byte[] name) {
        return Arrays.equals(name, lastName);
    }

    int indexBytes() {
        return index.size() + section.sizeBytes();
    }

    long storedBytes() {
        return valueBytes + 2L * indexBytes();
    }

    void discard() {
        files.discardDraft(number);
    }

    /** Makes the table durable. */
    Table finish() {
        if (section.sizeBytes() > 0) {
            endSection();
        }
        int headAt = index.size();
        top.moveTo(index);
        long[] filter = NameFilter.of(hashes, names);
        for (long word : filter) {
            index.fixed64(word);
        }
        index.fixed32(filter.length);

        append(index.array(), 0, index.size());
        append(GAP, 0, GAP.length);
        append(index.array(), 0, index.size());
        if (inPiece > 0) {
            writePiece();
        }
        flush();
        int headBytes = index.size() - headAt;
        int headCrc = Checksums.of(index.array(), headAt, headBytes);
        return files.publish(new TableInfo(
                number,
                valueBytes,
                index.size(),
                headBytes,
                headCrc,
                entries,
                flaggedEntries,
                firstName,
                lastName,
                lastKind,
                lastEnd));
    }

    private void endSection() {
        int at = index.size();
        boolean flagged = section.isAnyFlagged();
        section.moveTo(index);
        int length = index.size() - at;
        top.add(lastName, lastKind, flagged, lastEnd, 0, at, length, Checksums.of(index.array(), at, length));
    }

    private void writePiece() {
        file.write(writtenBytes, piece, inPiece);
        writtenBytes += inPiece;
        inPiece = 0;
        if (++unflushedPieces >= (hurried ? HURRIED_PIECES_PER_FLUSH : 1)) {
            flush();
        }
    }

    private void flush() {
        if (unflushedPieces > 0) {
            file.flush();
            unflushedPieces = 0;
        }
    }
}
