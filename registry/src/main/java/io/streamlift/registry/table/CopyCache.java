package io.streamlift.registry.table;

import io.streamlift.protocol.stream.StreamName;
import io.streamlift.registry.kv.KeyValueStore;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * The stretches of each node's copies that its jobs are passing through. A node takes its streams in name order, but plans them target by
 * target, so one request's rows are too far apart for a scan, and a random read costs as much as dozens of scanned rows. The rows between
 * them are wanted within seconds, so they are kept. See journal/cost-of-a-move.md.
 *
 * <p>It is as fresh as the store itself for a {@link ReadAhead}: each write is reported here once it has landed, and before a command can
 * begin to read that would find it nowhere else. Only the thread that applies commands reports, and any may read.
 */
final class CopyCache {
    private static final int MOST_BYTES = 64 << 20;
    private static final int PAGE_ROWS = 256;

    /**
     * A node may scan only rows that it has earned, since the pages of streams that are planned in no order would never be used. A miss
     * earns a little, so that a pass by name is noticed.
     */
    private static final int ROWS_FOR_A_HIT = 6;

    private static final int ROWS_FOR_A_MISS = 2;
    private static final int FIRST_ROWS = 2 * PAGE_ROWS;
    private static final int MOST_EARNED_ROWS = 32 * PAGE_ROWS;

    /** A node's pages are dropped once it has planned nothing for so many commands, or so many of its rows have been written since. */
    private static final int IDLE_COMMANDS = 2_048;

    private static final int IDLE_WRITES = 16_384;

    private final class OfNode {
        final int node;

        /** By the name from which each was read. They do not overlap. */
        final NavigableMap<StreamName, CopyPage> pages = new TreeMap<>();

        final Queue<StreamName> oldestFirst = new ArrayDeque<>();
        final Queue<StreamName> replaced = new ConcurrentLinkedQueue<>();
        final AtomicInteger replacedCount = new AtomicInteger();
        final SharedRows shared = new SharedRows();
        volatile long usedAt;
        int earnedRows = FIRST_ROWS;
        int bytes;

        OfNode(int node, long commands) {
            this.node = node;
            usedAt = commands;
        }

        synchronized void read(List<StreamName> streams, Map<StreamName, Row> found) {
            for (StreamName stream = replaced.poll(); stream != null; stream = replaced.poll()) {
                replacedCount.decrementAndGet();
                CopyPage page = pageOf(stream);
                if (page != null) {
                    page.markReplaced(stream);
                }
            }
            CopyPage page = null;
            for (StreamName stream : streams) {
                page = page == null || page.endsBefore(stream) ? pageOf(stream) : page;
                Row row = page == null ? null : page.get(stream, shared);
                earnedRows = Math.min(MOST_EARNED_ROWS, earnedRows + (row == null ? ROWS_FOR_A_MISS : ROWS_FOR_A_HIT));
                if (page == null && earnedRows >= PAGE_ROWS) {
                    row = load(stream);
                }
                if (row != null) {
                    found.put(stream, row);
                }
            }
        }

        private @Nullable CopyPage pageOf(StreamName stream) {
            Map.Entry<StreamName, CopyPage> below = pages.floorEntry(stream);
            return below == null || below.getValue().endsBefore(stream) ? null : below.getValue();
        }

        private @Nullable Row load(StreamName first) {
            StreamName next = pages.higherKey(first);
            CopyPage page = CopyPage.read(
                    store, node, new NameRange(first.utf8(), next == null ? Keys.HIGHEST : next.utf8()), PAGE_ROWS);
            // A seek costs about as much as a quarter of a page.
            earnedRows -= Math.max(PAGE_ROWS / 4, page == null ? 0 : page.rows());
            if (page == null) {
                return null;
            }
            pages.put(first, page);
            oldestFirst.add(first);
            bytes += page.sizeBytes();
            while (bytes > MOST_BYTES / Math.max(1, byNode.size())) {
                bytes -= Objects.requireNonNull(pages.remove(oldestFirst.remove()))
                        .sizeBytes();
            }
            return page.get(first, shared);
        }
    }

    private final KeyValueStore store;
    private final Map<Integer, OfNode> byNode = new ConcurrentHashMap<>();

    /** Reads of the store need not wait for the last write. */
    CopyCache(KeyValueStore store) {
        this.store = store;
    }

    /** Takes streams in name order, and adds the rows that it has, or thinks worth a scan, to {@code found}. {@code commands} had finished before this call. */
    void read(int node, List<StreamName> streams, long commands, Map<StreamName, Row> found) {
        OfNode copies = byNode.computeIfAbsent(node, _ -> new OfNode(node, commands));
        copies.usedAt = commands;
        copies.read(streams, found);
    }

    /** Takes that the store no longer has the row which was under that node. */
    void replaced(int node, StreamName stream) {
        OfNode copies = byNode.get(node);
        if (copies != null && copies.replacedCount.incrementAndGet() <= IDLE_WRITES) {
            copies.replaced.add(stream);
        } else if (copies != null) {
            byNode.remove(node);
        }
    }

    void committed(long commands) {
        if (commands % (IDLE_COMMANDS / 8) == 0) {
            byNode.values().removeIf(copies -> commands - copies.usedAt > IDLE_COMMANDS);
        }
    }
}
