package io.streamlift.storage.table;

import static io.streamlift.protocol.Invariants.check;
import static java.util.Objects.requireNonNull;

import io.streamlift.storage.DamagedException;
import io.streamlift.storage.file.Folder;
import io.streamlift.storage.file.OpenFile;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BooleanSupplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** One family of tables in a folder. It names them, keeps a bounded number open, and deletes those no longer needed. */
public final class TableFiles implements AutoCloseable {
    private static final int MAX_OPEN = 128;
    private static final String DRAFT = ".draft";

    private final Folder folder;
    private final String prefix;
    private final IndexCache cache;

    // Guarded by this, which is held to open and close files but never to read or write them.
    private final LinkedHashSet<Table> open = new LinkedHashSet<>();
    private final Map<Long, OpenFile> drafts = new HashMap<>();
    /** What was there at the start, until the manifest claims it. */
    private final Set<String> unclaimed = new TreeSet<>();

    private final Queue<String> doomed = new ArrayDeque<>();
    private final Set<Table> missing = new HashSet<>();
    private long nextNumber;
    private long deletedFiles;

    public TableFiles(Folder folder, String family, IndexCache cache) {
        this.folder = folder;
        this.prefix = family + "-";
        this.cache = cache;
        Pattern names = Pattern.compile(prefix + "([0-9]{12})(" + Pattern.quote(DRAFT) + ")?");
        for (String name : folder.list()) {
            Matcher matcher = names.matcher(name);
            if (matcher.matches()) {
                unclaimed.add(name);
                nextNumber = Math.max(nextNumber, Long.parseLong(matcher.group(1)) + 1);
            }
        }
    }

    public synchronized void requireNoneMissing() {
        missing.stream().map(Table::toString).sorted().findFirst().ifPresent(name -> {
            throw new DamagedException(name + " is missing");
        });
    }

    /** Whether the table's file is there, and has not been cut short. */
    public synchronized boolean isWhole(Table table) {
        try (var _ = openWhole(table)) {
            return true;
        } catch (DamagedException | UncheckedIOException e) {
            return false;
        }
    }

    /**
     * Gives up tables that the manifest has durably ceased to list. The files that a crash left behind go with the
     * first of them, since until then an earlier manifest might have come back.
     */
    public void retire(List<Table> tables) {
        synchronized (this) {
            doomed.addAll(unclaimed);
            unclaimed.clear();
            for (Table table : tables) {
                table.retire();
                doomed.add(table.toString());
                if (open.remove(table)) {
                    evict(table);
                }
            }
        }
        if (!tables.isEmpty()) {
            cache.dropRetired();
        }
    }

    /** Deletes at once what a crash left behind, for a start that needs the room. */
    public synchronized void deleteUnclaimed(boolean draftsOnly) {
        for (String name : List.copyOf(unclaimed)) {
            if (!draftsOnly || name.endsWith(DRAFT)) {
                folder.delete(name);
                unclaimed.remove(name);
            }
        }
    }

    /**
     * Frees part of a file that is no longer needed, and says whether there was one. A file system that discards what
     * is freed holds up other flushes meanwhile, so it must not be given much at once. One thread at a time.
     */
    public boolean deleteSome(long maxBytes) {
        String name;
        synchronized (this) {
            name = doomed.peek();
        }
        if (name == null) {
            return false;
        }
        try (OpenFile file = folder.open(name)) {
            if (file.size() > maxBytes) {
                file.truncate(file.size() - maxBytes);
                return true;
            }
        }
        folder.delete(name);
        synchronized (this) {
            doomed.remove();
            deletedFiles++;
        }
        return true;
    }

    /** Gives a test of whether all the files that have been given up so far are gone. */
    public synchronized BooleanSupplier watchDeletions() {
        long givenUp = deletedFiles + doomed.size();
        return () -> hasDeleted(givenUp);
    }

    private synchronized boolean hasDeleted(long files) {
        return deletedFiles >= files;
    }

    @Override
    public synchronized void close() {
        open.forEach(TableFiles::evict);
        open.clear();
        drafts.values().forEach(OpenFile::close);
        drafts.clear();
    }

    IndexCache cache() {
        return cache;
    }

    String nameOf(long number) {
        return String.format(Locale.ROOT, "%s%012d", prefix, number);
    }

    /** Takes up a table that the manifest lists. */
    synchronized Table claim(TableInfo info) {
        Table table = new Table(this, info);
        nextNumber = Math.max(nextNumber, info.number() + 1);
        if (!unclaimed.remove(table.toString())) {
            missing.add(table);
        }
        return table;
    }

    synchronized long newNumber() {
        return nextNumber++;
    }

    OpenFile draft(long number) {
        OpenFile file = folder.create(nameOf(number) + DRAFT);
        synchronized (this) {
            drafts.put(number, file);
        }
        return file;
    }

    synchronized void discardDraft(long number) {
        requireNonNull(drafts.remove(number)).close();
        doomed.add(nameOf(number) + DRAFT);
    }

    /** Closes a draft that has been flushed, and makes its name durable. */
    Table publish(TableInfo info) {
        synchronized (this) {
            requireNonNull(drafts.remove(info.number())).close();
        }
        folder.rename(nameOf(info.number()) + DRAFT, nameOf(info.number()));
        return new Table(this, info);
    }

    void read(Table table, long offset, byte[] into, int length) {
        SharedFile handle = acquire(table);
        try {
            handle.file.read(offset, into, length);
        } catch (UncheckedIOException e) {
            requireLive(table);
            throw new UnreadableException(e);
        } finally {
            handle.release();
        }
        // The file may have been shortened under the read.
        requireLive(table);
    }

    /** Takes no lock and never waits, so it is false for a table that is not open. */
    static boolean readIfCached(Table table, long offset, byte[] into) {
        SharedFile handle = table.file;
        if (handle == null || !handle.acquire()) {
            return false;
        }
        try {
            return handle.file.readIfCached(offset, into, into.length);
        } finally {
            handle.release();
        }
    }

    void prefetch(Table table, long offset, int length) {
        SharedFile handle = acquire(table);
        try {
            handle.file.prefetch(offset, length);
        } finally {
            handle.release();
        }
    }

    private static void requireLive(Table table) {
        if (table.isRetired()) {
            throw new RetiredException(table);
        }
    }

    private SharedFile acquire(Table table) {
        SharedFile handle = table.file;
        return handle != null && handle.acquire() ? handle : openAndAcquire(table);
    }

    private synchronized SharedFile openAndAcquire(Table table) {
        requireLive(table);
        SharedFile handle = table.file;
        if (handle == null) {
            handle = new SharedFile(openWhole(table));
            if (open.size() == MAX_OPEN) {
                closeOne();
            }
            table.file = handle;
            open.add(table);
        }
        check(handle.acquire(), "a file is closed only under this lock");
        return handle;
    }

    /** By a clock, which spares those that have been read since it last passed. */
    private void closeOne() {
        for (int chances = MAX_OPEN; chances > 0 && requireNonNull(open.getFirst().file).used; chances--) {
            Table spared = open.removeFirst();
            requireNonNull(spared.file).used = false;
            open.add(spared);
        }
        evict(open.removeFirst());
    }

    private OpenFile openWhole(Table table) {
        if (missing.contains(table)) {
            throw new DamagedException(table + " is missing");
        }
        OpenFile file = folder.openToRead(table.toString());
        if (file.size() < table.info().storedBytes() + TableInfo.GAP_BYTES) {
            file.close();
            throw new DamagedException(table + " has been cut short");
        }
        return file;
    }

    private static void evict(Table table) {
        requireNonNull(table.file).release();
        table.file = null;
    }
}
