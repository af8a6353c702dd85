package io.streamlift.registry.table;

import io.streamlift.protocol.registry.GoodBackup;
import io.streamlift.protocol.wire.WireReader;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Function;

/** When the last good backup of each prefix began. One that is split among machines is as old as its oldest part. */
public final class BackupTable {
    /** Beyond this, a prefix whose backup is old is forgotten, but never the empty one. */
    static final int MAX_PREFIXES = 1_000;

    /** {@code whole} began at 0 if there has been none. {@code parts} has a time, or 0, for each part of the split that was used last. */
    private record Entry(GoodBackup whole, List<Long> parts) {}

    private final Meta meta;
    private final NavigableMap<String, Entry> byName = new TreeMap<>();

    BackupTable(Meta meta) {
        this.meta = meta;
        meta.load(Meta.Kind.GOOD_BACKUP, in -> {
            Entry entry = new Entry(GoodBackup.read(in), in.list(WireReader::fixed64));
            byName.put(nameOf(entry.whole), entry);
        });
    }

    public List<GoodBackup> latest() {
        return byName.values().stream()
                .map(Entry::whole)
                .filter(backup -> backup.begunMillis() > 0)
                .toList();
    }

    /** Parts are numbered from 1. Given the prefixes of a full table, {@code crowding} says under which one to make room. */
    public void add(GoodBackup backup, int part, int count, Function<List<String>, String> crowding) {
        String name = nameOf(backup);
        Entry before = byName.get(name);
        if (before == null && byName.size() >= MAX_PREFIXES) {
            forgetOldestUnder(crowding.apply(
                    byName.values().stream().map(each -> each.whole.prefix()).toList()));
        }
        List<Long> parts = new ArrayList<>(
                before != null && before.parts.size() == count ? before.parts : Collections.nCopies(count, 0L));
        parts.set(part - 1, Math.max(parts.get(part - 1), backup.begunMillis()));
        long wholeMillis = Math.max(before == null ? 0 : before.whole.begunMillis(), Collections.min(parts));
        Entry entry = new Entry(new GoodBackup(backup.kind(), backup.prefix(), wholeMillis), parts);
        byName.put(name, entry);
        meta.put(Meta.key(Meta.Kind.GOOD_BACKUP, name), out -> {
            entry.whole.write(out);
            out.list(parts, (millis, to) -> to.fixed64(millis));
        });
    }

    private void forgetOldestUnder(String prefix) {
        String oldest = nameOf(byName.values().stream()
                .map(Entry::whole)
                .filter(backup -> !backup.prefix().isEmpty() && backup.prefix().startsWith(prefix))
                .min(Comparator.comparingLong(GoodBackup::begunMillis))
                .orElseThrow());
        byName.remove(oldest);
        meta.delete(Meta.key(Meta.Kind.GOOD_BACKUP, oldest));
    }

    private static String nameOf(GoodBackup backup) {
        return backup.kind().ordinal() + backup.prefix();
    }
}
