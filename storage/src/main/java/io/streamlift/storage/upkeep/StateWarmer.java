package io.streamlift.storage.upkeep;

import io.streamlift.storage.sealed.SealedStore;
import io.streamlift.storage.table.Table;
import io.streamlift.storage.task.Lane;
import java.time.InstantSource;
import java.util.ArrayDeque;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Reads a table of states into memory, slowly, once a load has had to wait for it: its index into the index cache, and its values into the
 * page cache. States are a small part of the store, and the only part that an append to an idle stream waits for.
 */
final class StateWarmer {
    /** With pieces of 128 KiB this is 16 MiB a second. */
    private static final long REST_MILLIS = 8;

    /** The pause before a table is warmed again. It doubles each time that the disk was needed, since memory may just be too small. */
    private static final long FIRST_PAUSE_MILLIS = 10_000;

    private static final class Warming {
        volatile long notBeforeMillis;
        long pauseMillis = FIRST_PAUSE_MILLIS;
    }

    private final SealedStore store;
    private final Lane lane;
    private final InstantSource clock;
    private final Map<Table, Warming> known = new ConcurrentHashMap<>();
    private final Queue<Table> waiting = new ArrayDeque<>();

    StateWarmer(SealedStore store, Lane lane, InstantSource clock) {
        this.store = store;
        this.lane = lane;
        this.clock = clock;
    }

    /** Callable from any thread. */
    void missed(Table table) {
        Warming warming = known.computeIfAbsent(table, _ -> new Warming());
        if (clock.millis() >= warming.notBeforeMillis) {
            warming.notBeforeMillis = Long.MAX_VALUE;
            lane.execute(() -> {
                waiting.add(table);
                if (waiting.size() == 1) {
                    warmIndex(table, 0);
                }
            });
        }
    }

    private void warmIndex(Table table, int section) {
        int next = table.isRetired()
                ? section
                : table.cacheSections(section, store.sizes().pieceBytes());
        if (next > section) {
            lane.after(REST_MILLIS, () -> warmIndex(table, next));
        } else {
            warmValues(table, 0, false);
        }
    }

    private void warmValues(Table table, long from, boolean neededDisk) {
        int pieceBytes = store.sizes().pieceBytes();
        for (long at = from; at < table.info().valueBytes() && !table.isRetired(); at += pieceBytes) {
            int length = (int) Math.min(pieceBytes, table.info().valueBytes() - at);
            if (!table.seemsInPageCache(at, length)) {
                store.pacer().awaitTurn(length, 0);
                table.prefetch(at, length);
                long next = at + length;
                lane.after(REST_MILLIS, () -> warmValues(table, next, true));
                return;
            }
        }
        Warming warming = known.getOrDefault(table, new Warming());
        warming.notBeforeMillis = clock.millis() + warming.pauseMillis;
        warming.pauseMillis *= neededDisk ? 2 : 1;
        known.keySet().removeIf(Table::isRetired);
        waiting.remove();
        if (!waiting.isEmpty()) {
            lane.execute(() -> warmIndex(waiting.element(), 0));
        }
    }
}
