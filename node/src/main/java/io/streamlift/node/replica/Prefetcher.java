package io.streamlift.node.replica;

import io.streamlift.node.row.RowRole;
import io.streamlift.node.row.RowTable;
import io.streamlift.protocol.stream.StreamName;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Brings a batch's replicas into the processor's cache before any is worked on.
 *
 * <p>A replica is about ten objects, each found through another, and a miss takes 200 to 500 ns: several times what an
 * append costs otherwise. But a processor can wait for some twenty misses at once if nothing depends on them. So these
 * short loops read a little of each object and throw it away. See journal/cost-of-an-append.md.
 */
public final class Prefetcher {
    /** A smaller batch has too few misses to overlap. */
    private static final int MIN_BATCH = 2;

    /** What is fetched for more would leave the nearest caches before it was used. */
    private static final int MAX_BATCH = 64;

    private static final int CHAIN_STEPS = 16;

    /** Requests or messages that are on their way to the loop. */
    public final class Batch<T> {
        private final List<T> items;
        private final Function<T, @Nullable StreamName> streamOf;
        private boolean isBegun;

        private Batch(List<T> items, Function<T, @Nullable StreamName> streamOf) {
            this.items = items;
            this.streamOf = streamOf;
        }

        public T first() {
            return items.getFirst();
        }

        /** Does the work for each item in order, and fetches the streams of the next few beforehand. Only the loop may call, and once. */
        public void forEach(Consumer<T> work) {
            for (int from = 0; from < items.size(); from += MAX_BATCH) {
                int to = Math.min(items.size(), from + MAX_BATCH);
                if (from > 0 || !isBegun) {
                    want(from, to);
                    wantExpected();
                    fetchWanted();
                }
                for (int i = from; i < to; i++) {
                    work.accept(items.get(i));
                }
            }
        }

        private void want(int from, int toExclusive) {
            isBegun = true;
            for (int i = from; i < toExclusive; i++) {
                StreamName stream = streamOf.apply(items.get(i));
                if (stream != null) {
                    wanted.add(stream);
                }
            }
        }
    }

    /** The short batches among the loop's tasks. One connection's frame has too few streams to be worth fetching, but a turn has many. */
    private final Queue<Batch<?>> expected = new ConcurrentLinkedQueue<>();

    private final ReplicaTable table;
    private final RowTable rows;
    private final List<StreamName> wanted = new ArrayList<>();
    private final List<Replica> found = new ArrayList<>();
    private int[] foundRows = new int[MIN_BATCH];
    private int rowCount;

    /** Kept only so that the compiler cannot leave the reading out. */
    private long sum;

    Prefetcher(ReplicaTable table, RowTable rows) {
        this.table = table;
        this.rows = rows;
    }

    /** For items, of which there must be some, that the caller is about to give to the loop as a task. Any thread. */
    public <T> Batch<T> expect(List<T> items, Function<T, @Nullable StreamName> streamOf) {
        Batch<T> batch = new Batch<>(items, streamOf);
        if (items.size() < MAX_BATCH) {
            expected.add(batch);
        }
        return batch;
    }

    private void wantExpected() {
        for (Batch<?> next = expected.peek(); next != null; next = expected.peek()) {
            if (!next.isBegun) {
                if (wanted.size() + next.items.size() > MAX_BATCH) {
                    return;
                }
                next.want(0, next.items.size());
            }
            expected.remove();
        }
    }

    private void fetchWanted() {
        if (wanted.size() >= MIN_BATCH) {
            // Hashing comes first, since a miss can overlap only with the few hundred instructions after it.
            for (StreamName stream : wanted) {
                sum += stream.keyedHash();
            }
            for (StreamName stream : wanted) {
                sum += table.touch(stream) + rows.touchIndex(stream);
            }
            for (StreamName stream : wanted) {
                int row = rows.guess(stream);
                note(row, row == RowTable.NONE ? table.guess(stream) : null);
            }
            fetchFound(false);
        }
        wanted.clear();
    }

    /** Fetches those that are next to be sealed. */
    void fetchOldest(DirtyQueue dirty, int count) {
        for (long place = dirty.head(); place < Math.min(dirty.tail(), dirty.head() + count); place++) {
            note(dirty.rowAt(place), dirty.replicaAt(place));
        }
        fetchFound(true);
    }

    private void note(int row, @Nullable Replica replica) {
        if (replica != null) {
            found.add(replica);
        } else if (row != RowTable.NONE) {
            if (rowCount == foundRows.length) {
                foundRows = Arrays.copyOf(foundRows, 2 * rowCount);
            }
            foundRows[rowCount++] = row;
        }
    }

    private void fetchFound(boolean toSeal) {
        long read = sum;
        for (int i = 0; i < rowCount; i++) {
            read += rows.touchCells(foundRows[i]);
        }
        for (int i = 0; i < rowCount; i++) {
            read += rows.touchName(foundRows[i]) + (toSeal ? 0 : rows.touchRoom(foundRows[i]));
        }
        if (toSeal) {
            fetchAdditions();
        } else {
            for (int depth = 0; depth < RowRole.DEPTH; depth++) {
                for (int i = 0; i < rowCount; i++) {
                    RowRole role = rows.role(foundRows[i]);
                    read += role == null ? 0 : role.touch(depth);
                }
            }
        }
        sum = read;
        rowCount = 0;
        fetch(found);
        found.clear();
    }

    /** A row's additions are a chain, so all the rows' chains are walked side by side. */
    private void fetchAdditions() {
        long[] addresses = new long[rowCount];
        Arrays.setAll(addresses, i -> rows.touchState(foundRows[i]));
        for (int step = 0; step < CHAIN_STEPS; step++) {
            for (int i = 0; i < addresses.length; i++) {
                addresses[i] = addresses[i] < 0 ? addresses[i] : rows.touchAddition(addresses[i]);
            }
        }
    }

    void fetch(List<Replica> replicas) {
        long read = sum;
        for (Replica replica : replicas) {
            read += replica.usedAtMillis + (replica.role() == null ? 0 : 1);
        }
        for (Replica replica : replicas) {
            read += replica.stream().hashCode() + replica.log().sealedTimeMillis();
        }
        for (Replica replica : replicas) {
            read += replica.stream().utf8().length + replica.log().touch();
        }
        for (Replica replica : replicas) {
            Role role = replica.role();
            read += role == null ? 0 : role.sizeBytes();
        }
        sum = read;
    }
}
