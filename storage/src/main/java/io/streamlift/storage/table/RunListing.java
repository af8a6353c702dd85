package io.streamlift.storage.table;

import io.streamlift.protocol.wire.MalformedException;
import io.streamlift.protocol.wire.WireReader;
import io.streamlift.protocol.wire.WireWriter;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * A run as a manifest lists it.
 *
 * @param from names before this have been merged into another run
 */
public record RunListing(List<TableInfo> tables, byte[] from) {
    /** So many tables of one earlier run, from an index on. */
    private record Span(int run, int start, int count) {}

    public static RunListing read(WireReader in) {
        return new RunListing(in.list(TableInfo::read), in.bytes());
    }

    public static void write(SortedRun run, WireWriter out) {
        out.list(run.tables(), (table, to) -> table.info().write(to));
        out.bytes(run.from());
    }

    /** Takes up the tables. */
    public SortedRun claim(TableFiles files) {
        return new SortedRun(tables.stream().map(files::claim).toList()).withFrom(from);
    }

    /** Reads what {@link #writeChange} wrote. */
    public static List<RunListing> readChange(WireReader in, List<RunListing> before) {
        return in.list(_ -> {
            List<List<TableInfo>> parts = in.list(_ -> readPart(in, before));
            return new RunListing(
                    parts.size() == 1
                            ? parts.getFirst()
                            : parts.stream().flatMap(List::stream).toList(),
                    in.bytes());
        });
    }

    /**
     * Writes runs in terms of those before them, so that only new tables take room.
     *
     * <pre>
     * run    parts, from
     * part   0 and a table; or a count, an earlier run's index, and the index in that of the first of so many tables
     * </pre>
     */
    public static void writeChange(List<SortedRun> before, List<SortedRun> after, WireWriter out) {
        Map<Table, Span> earlier = new HashMap<>();
        for (int run = 0; run < before.size(); run++) {
            List<Table> tables = after.contains(before.get(run))
                    ? List.of()
                    : before.get(run).tables();
            for (int at = 0; at < tables.size(); at++) {
                earlier.put(tables.get(at), new Span(run, at, 1));
            }
        }
        out.list(after, (run, _) -> {
            int same = before.indexOf(run);
            List<Consumer<WireWriter>> parts =
                    same >= 0 ? List.of(part(new Span(same, 0, run.tables().size()))) : partsOf(run.tables(), earlier);
            out.list(parts, Consumer::accept);
            out.bytes(run.from());
        });
    }

    private static List<Consumer<WireWriter>> partsOf(List<Table> tables, Map<Table, Span> earlier) {
        List<Consumer<WireWriter>> parts = new ArrayList<>();
        for (int at = 0, count; at < tables.size(); at += count) {
            Span first = earlier.get(tables.get(at));
            count = 1;
            if (first == null) {
                TableInfo added = tables.get(at).info();
                parts.add(out -> {
                    out.varint(0);
                    added.write(out);
                });
                continue;
            }
            while (at + count < tables.size()
                    && new Span(first.run(), first.start() + count, 1).equals(earlier.get(tables.get(at + count)))) {
                count++;
            }
            parts.add(part(new Span(first.run(), first.start(), count)));
        }
        return parts;
    }

    private static Consumer<WireWriter> part(Span span) {
        return out -> {
            out.varint(span.count());
            out.varint(span.run());
            out.varint(span.start());
        };
    }

    private static List<TableInfo> readPart(WireReader in, List<RunListing> before) {
        int count = in.varint();
        if (count == 0) {
            return List.of(TableInfo.read(in));
        }
        int run = in.varint();
        int start = in.varint();
        if (run >= before.size() || count > before.get(run).tables().size() - start) {
            throw new MalformedException("a change names tables that were not there");
        }
        List<TableInfo> tables = before.get(run).tables();
        return count == tables.size() ? tables : List.copyOf(tables.subList(start, start + count));
    }
}
