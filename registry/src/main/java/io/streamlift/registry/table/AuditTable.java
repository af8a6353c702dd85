package io.streamlift.registry.table;

import io.streamlift.protocol.registry.Actor;
import io.streamlift.protocol.registry.AuditEntry;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * The audit trail. Each {@link Section} is a ring of rows, so it is bounded, and a flood of one kind of change pushes out no other. Only
 * the counts are in memory.
 */
public final class AuditTable {
    /** How many entries each section keeps. */
    public static final int CAPACITY = 50_000;

    /** A node sends what its earlier processes have left, and does so again if it is killed before it has noted the answers. */
    private static final int PROCESSES_KEPT = 16;

    /** Stored by ordinal. */
    public enum Section {
        CLUSTER,
        /** What the token of one prefix can do, apart from the last two. */
        PREFIXES,
        RECOVERIES,
        DELETIONS,
        ERASURES
    }

    private record LastBatch(long process, long number) {}

    private final Meta meta;

    /** How many entries each section has ever had. */
    private final long[] counts = new long[Section.values().length];

    /** The last batch of each of a node's processes, the most recent first. */
    private final Map<Integer, List<LastBatch>> byNode = new HashMap<>();

    AuditTable(Meta meta) {
        this.meta = meta;
        meta.load(Meta.Kind.AUDIT, in -> counts[in.oneOf(Section.values()).ordinal()] = in.varlong());
        meta.load(Meta.Kind.AUDIT_SENDER, in -> {
            List<LastBatch> known = new ArrayList<>();
            byNode.put(in.varint(), known);
            while (in.hasMore()) {
                known.add(new LastBatch(in.fixed64(), in.varlong()));
            }
        });
    }

    public long lastNumber() {
        return Arrays.stream(counts).sum();
    }

    public void add(Section section, long timeMillis, Actor actor, String action, String detail) {
        long index = counts[section.ordinal()]++;
        meta.put(keyOf(section, index), new AuditEntry(lastNumber(), timeMillis, actor, action, detail)::write);
        meta.put(Meta.key(Meta.Kind.AUDIT, section.ordinal()), out -> {
            out.u8(section.ordinal());
            out.varint(index + 1);
        });
    }

    /** Notes that batch of a node's process, and says whether it is new. Below the fifth version, only the node's last process is known. */
    public boolean takeBatch(int node, long process, long number, boolean hasFifthVersion) {
        List<LastBatch> before = byNode.getOrDefault(node, List.of());
        if (before.stream().anyMatch(last -> last.process == process && last.number >= number)) {
            return false;
        }
        List<LastBatch> known = Stream.concat(
                        Stream.of(new LastBatch(process, number)),
                        before.stream().filter(last -> last.process != process))
                .limit(hasFifthVersion ? PROCESSES_KEPT : 1)
                .toList();
        byNode.put(node, known);
        meta.put(Meta.key(Meta.Kind.AUDIT_SENDER, node), out -> {
            out.varint(node);
            for (LastBatch last : known) {
                out.fixed64(last.process);
                out.varint(last.number);
            }
        });
        return true;
    }

    /** The first entries that are kept and have a higher number. For queries only. */
    public List<AuditEntry> after(long number, int limit) {
        return Arrays.stream(Section.values())
                .flatMap(section -> LongStream.range(firstIndexAfter(section, number), counts[section.ordinal()])
                        .limit(limit)
                        .mapToObj(index -> get(section, index)))
                .sorted(Comparator.comparingLong(AuditEntry::number))
                .limit(limit)
                .toList();
    }

    private long firstIndexAfter(Section section, long number) {
        long high = counts[section.ordinal()];
        long low = Math.max(0, high - CAPACITY);
        while (low < high) {
            long middle = (low + high) >>> 1;
            if (get(section, middle).number() > number) {
                high = middle;
            } else {
                low = middle + 1;
            }
        }
        return low;
    }

    private AuditEntry get(Section section, long index) {
        return Objects.requireNonNull(meta.get(keyOf(section, index), AuditEntry::read));
    }

    private static byte[] keyOf(Section section, long index) {
        return Meta.key(Meta.Kind.AUDIT_ENTRY, (long) section.ordinal() * CAPACITY + index % CAPACITY);
    }
}
