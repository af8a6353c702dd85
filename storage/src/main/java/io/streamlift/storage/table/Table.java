package io.streamlift.storage.table;

import static java.util.Objects.requireNonNull;

import io.streamlift.storage.DamagedException;
import io.streamlift.storage.file.Checksums;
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

    /** While it is open. Only {@link TableFiles} sets it. */
    volatile @Nullable SharedFile file;

    private final TableFiles files;
    private final TableInfo info;
    private volatile @Nullable Head head;
    private volatile @Nullable Filter filter;
    private volatile @Nullable HeadLayout layout;
    private volatile boolean retired;

    /** How many pages of the filter have been read since the whole was. A lost update does no harm. */
    private int pagesRead;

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

    /** Has the disk fetch a range, without waiting for it. */
    public void prefetch(long offset, int length) {
        files.prefetch(this, offset, length);
    }

    /** Judges a range by its last byte and by one in the middle. */
    public boolean seemsInPageCache(long offset, int length) {
        byte[] one = new byte[1];
        return TableFiles.readIfCached(this, offset + length - 1, one)
                && TableFiles.readIfCached(this, offset + length / 2, one);
    }

    /**
     * The entry of a stream's state, or null if the table has none. The name must not be after the table's last.
     *
     * @throws NotCachedException if that would take a read
     */
    @Nullable
    Entry cachedState(byte[] name, long hash) {
        if (!NameFilter.admits(requireCached(filter).words, hash)) {
            return null;
        }
        Head known = requireCached(head);
        int sectionIndex = known.top.search(name, Kind.STATE, 0);
        Section section = requireCached(sectionIndex < known.sections.length ? known.sections[sectionIndex] : null);
        int index = section.search(name, Kind.STATE, 0);
        Entry entry = index < section.count() ? section.entry(index) : null;
        return entry != null && entry.is(name, Kind.STATE) ? entry : null;
    }

    private static <T extends IndexCache.Part> T requireCached(@Nullable T part) {
        if (part == null) {
            throw new NotCachedException();
        }
        part.used = true;
        return part;
    }

    /** False if the table has no entry of the name with that {@link NameFilter#hash}; seldom true if so. */
    boolean admits(long hash) {
        Filter known = filter;
        if (known == null) {
            // A filter that the cache has given up is read whole again once its pages have cost as much.
            HeadLayout parts = layout;
            if (parts != null && ++pagesRead < parts.pages()) {
                return parts.admits(hash, this::headPart);
            }
            known = loadFilter();
        }
        known.used = true;
        return NameFilter.admits(known.words, hash);
    }

    Head head() {
        Head known = head;
        if (known == null) {
            if (layout == null) {
                var _ = loadFilter();
            }
            known = new Head(new FixedSection(this, headPart(requireNonNull(layout).top), headAt()));
            head = known;
            files.cache().add(IndexCache.Level.HEAD, this, known, () -> head = null);
        }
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

    /** Caches about that much of the index, from a section on, unless the cache is short of room. Returns the section to go on from. */
    public int cacheSections(int from, int bytes) {
        Head known = head();
        int index = from;
        for (int left = bytes;
                left > 0 && index < known.sections.length && files.cache().hasRoom();
                index++) {
            left -= section(known, index, true).sizeBytes();
        }
        return index;
    }

    @Override
    public String toString() {
        return files.nameOf(info.number());
    }

    private Filter loadFilter() {
        byte[] bytes = indexPart(headAt(), info.headBytes(), info.headCrc());
        HeadLayout parts = new HeadLayout(this, bytes);
        Filter loaded = new Filter(parts.filterIn(bytes));
        layout = parts;
        pagesRead = 0;
        if (filter == null) {
            filter = loaded;
            files.cache().add(IndexCache.Level.FILTER, this, loaded, () -> filter = null);
        }
        return loaded;
    }

    private byte[] headPart(HeadLayout.Span span) {
        return indexPart(headAt() + span.at(), span.length(), span.crc());
    }

    private int headAt() {
        return info.indexBytes() - info.headBytes();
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
