package io.streamlift.storage.table;

import io.streamlift.protocol.wire.Bytes;
import io.streamlift.storage.DamagedException;
import io.streamlift.storage.file.Checksums;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One file.
 *
 * <pre>
 * table   values, index, a gap, the index again
 * index   sections, head
 * head    a section whose entries point to the sections, each under its last key; filter; the filter's words 4
 * </pre>
 *
 * <p>Reads throw {@link RetiredException} once a merge has replaced the table, and {@link DamagedException} if both
 * copies of a part of the index are bad, or {@link UnreadableException} if the disk has refused to read one of those.
 */
public final class Table {
    private static final Logger LOG = LoggerFactory.getLogger(Table.class);

    /** The head, and the sections that are cached. Their fields are final, so they may be published by a race. */
    static final class Head extends IndexCache.Part {
        final Section top;
        private final @Nullable Section[] sections;

        private Head(Section top) {
            this.top = top;
            sections = new Section[top.count()];
        }

        @Override
        int sizeBytes() {
            return top.sizeBytes() + Long.BYTES * sections.length;
        }
    }

    private static final class Filter extends IndexCache.Part {
        final long[] words;

        Filter(long[] words) {
            this.words = words;
        }

        @Override
        int sizeBytes() {
            return Long.BYTES * words.length;
        }
    }

    /** These are stored, and read, together. */
    private record Loaded(Head head, Filter filter) {}

    private final TableFiles files;
    private final TableInfo info;
    private volatile @Nullable Head head;
    private volatile @Nullable Filter filter;
    private volatile boolean retired;

    Table(TableFiles files, TableInfo info) {
        this.files = files;
        this.info = info;
    }

    public TableInfo info() {
        return info;
    }

    public boolean isRetired() {
        return retired;
    }

    /** Whether the two copies of the index are the same. If not, rewriting the table restores the spare. */
    public boolean copiesAgree() {
        try {
            return Arrays.equals(indexCopy(0, 0, info.indexBytes()), indexCopy(1, 0, info.indexBytes()));
        } catch (UnreadableException e) {
            return false;
        }
    }

    /** Where the values end and the index begins. */
    int valueBytes() {
        return info.valueBytes();
    }

    void retire() {
        retired = true;
    }

    void read(long offset, byte[] into, int length) {
        files.read(this, offset, into, length);
    }

    /** False if the table has no entry of the name with that {@link NameFilter#hash}; seldom true if so. */
    boolean admits(long hash) {
        Filter known = filter;
        known = known == null ? load().filter() : known;
        known.used = true;
        return NameFilter.admits(known.words, hash);
    }

    Head head() {
        Head known = head;
        known = known == null ? load().head() : known;
        known.used = true;
        return known;
    }

    /** A pass over much of the table does not {@code keep} what it reads, which would push out what is wanted again. */
    Section section(Head head, int index, boolean keep) {
        Section section = head.sections[index];
        if (section != null) {
            section.used |= keep;
            return section;
        }
        Entry pointer = head.top.entry(index);
        section = Section.of(this, indexPart(pointer.offset, pointer.length, pointer.crc), info.valueBytes());
        if (keep) {
            @Nullable Section[] slots = head.sections;
            slots[index] = section;
            files.cache().add(IndexCache.Level.SECTION, this, section, () -> slots[index] = null);
        }
        return section;
    }

    @Override
    public String toString() {
        return files.nameOf(info.number());
    }

    private Loaded load() {
        Loaded loaded = readHead();
        if (filter == null) {
            filter = loaded.filter();
            files.cache().add(IndexCache.Level.FILTER, this, loaded.filter(), () -> filter = null);
        }
        if (head == null) {
            head = loaded.head();
            files.cache().add(IndexCache.Level.HEAD, this, loaded.head(), () -> head = null);
        }
        return loaded;
    }

    private Loaded readHead() {
        int sectionBytes = info.indexBytes() - info.headBytes();
        byte[] bytes = indexPart(sectionBytes, info.headBytes(), info.headCrc());
        int words = bytes.length < Integer.BYTES ? 0 : Bytes.getInt(bytes, bytes.length - Integer.BYTES);
        if (words <= 0 || words > (bytes.length - Integer.BYTES) / Long.BYTES) {
            throw new DamagedException("the filter of " + this + " is malformed");
        }
        int filterAt = bytes.length - Integer.BYTES - Long.BYTES * words;
        long[] bits = new long[words];
        ByteBuffer.wrap(bytes, filterAt, Long.BYTES * words).asLongBuffer().get(bits);
        return new Loaded(
                new Head(new FixedSection(this, Arrays.copyOf(bytes, filterAt), sectionBytes)), new Filter(bits));
    }

    private byte[] indexPart(int offset, int length, int crc) {
        UnreadableException unreadable = null;
        for (int copy = 0; copy < 2; copy++) {
            try {
                byte[] bytes = indexCopy(copy, offset, length);
                if (Checksums.of(bytes, 0, length) == crc) {
                    return bytes;
                }
            } catch (UnreadableException e) {
                unreadable = e;
            }
            LOG.debug("Copy {} of the index of {} is damaged at byte {}", copy, this, offset);
        }
        if (unreadable != null) {
            throw unreadable;
        }
        throw new DamagedException("both copies of the index of " + this + " are damaged at byte " + offset);
    }

    private byte[] indexCopy(int copy, int offset, int length) {
        byte[] bytes = new byte[length];
        read(info.indexOffset(copy) + offset, bytes, length);
        return bytes;
    }
}
