package io.streamlift.storage.sealed;

import static java.util.Objects.requireNonNull;

import io.streamlift.protocol.stream.StreamName;
import io.streamlift.storage.DamagedException;
import io.streamlift.storage.SealedState;
import io.streamlift.storage.table.Entry;
import io.streamlift.storage.table.Kind;
import io.streamlift.storage.table.MergedCursor;
import io.streamlift.storage.table.NameFilter;
import io.streamlift.storage.table.NotCachedException;
import io.streamlift.storage.table.SortedRun;
import io.streamlift.storage.table.Table;
import io.streamlift.storage.table.UnreadableException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** Reads sealed states. Damage here is thrown as {@link DamagedException}, since a state holds promises. */
public final class States {
    private static final int READ_AHEAD_BYTES = 16 << 10;
    /** Stepping over this many entries costs about what a search of every run does. */
    private static final int STEPS_BEFORE_SEARCH = 256;

    /** Stands for a state that is left for a slower way of loading. */
    private static final byte[] LEFT = {};

    private final SealedStore store;

    public States(SealedStore store) {
        this.store = store;
    }

    public byte @Nullable [] load(StreamName stream) {
        return store.<byte @Nullable []>read(layers -> load(layers, stream, Integer.MAX_VALUE));
    }

    /** The newest state that would survive a crash. It is no older than any run of history that the caller has seen. */
    public byte @Nullable [] loadDurable(StreamName stream) {
        return store.<byte @Nullable []>read(
                _ -> load(new Layers(List.of(), store.runs(Tree.STATES), List.of()), stream, Integer.MAX_VALUE));
    }

    /** For a salvage, when the newest state is damaged: the newest in any run that is not. A node must never act on it. */
    public byte @Nullable [] loadOlder(StreamName stream) {
        return store.<byte @Nullable []>read(layers -> {
            for (SortedRun run : layers.states()) {
                byte[] state = intactIn(run, stream.utf8());
                if (state != null) {
                    return state;
                }
            }
            return null;
        });
    }

    private static byte @Nullable [] intactIn(SortedRun run, byte[] name) {
        try {
            Entry entry = run.mayHold(name, NameFilter.hash(name)) ? run.find(name, Kind.STATE, 0) : null;
            return entry == null ? null : entry.value();
        } catch (DamagedException | UnreadableException e) {
            return null;
        }
    }

    /** As {@link ShardStorage#load}. {@code waitedFor} is told the table of each state that could not be had at once. */
    public List<byte @Nullable []> loadSmall(List<StreamName> streams, Consumer<Table> waitedFor) {
        return store.read(layers -> {
            List<byte @Nullable []> states = new ArrayList<>(streams.size());
            // The disk is asked for all that it must fetch before any of that is waited for.
            for (StreamName stream : streams) {
                byte[] state = loadIfCached(layers, stream);
                Entry entry = isLeft(state) ? layers.storedState(stream.utf8()) : null;
                if (entry != null && entry.length() <= SealedState.SMALL_BYTES) {
                    entry.prefetch(entry.length());
                    waitedFor.accept(entry.table());
                }
                states.add(state);
            }
            for (int i = 0; i < states.size(); i++) {
                if (isLeft(states.get(i))) {
                    states.set(i, load(layers, streams.get(i), SealedState.SMALL_BYTES));
                }
            }
            return states;
        });
    }

    /** As {@link ShardStorage#loadIfCached}. */
    public byte @Nullable [] loadIfCached(StreamName stream) {
        return loadIfCached(store.layers(), stream);
    }

    private static byte @Nullable [] loadIfCached(Layers layers, StreamName stream) {
        Memtable.Latest buffered = layers.bufferedState(stream);
        if (buffered != null) {
            return buffered.sizeBytes() > SealedState.SMALL_BYTES ? LEFT : buffered.state();
        }
        try {
            Entry entry = layers.cachedState(stream.utf8());
            if (entry == null) {
                return null;
            }
            return entry.length() > SealedState.SMALL_BYTES ? LEFT : entry.cachedValue();
        } catch (NotCachedException e) {
            return LEFT;
        }
    }

    private static boolean isLeft(byte @Nullable [] state) {
        return state != null && state.length == 0;
    }

    /** As {@link ShardStorage#loadLarge}. */
    public List<byte @Nullable []> loadLarge(List<StreamName> streams) {
        List<byte @Nullable []> states = new ArrayList<>();
        for (long bytes = 0; states.size() < streams.size() && bytes < SealedState.PAGE_BYTES; ) {
            byte[] state = load(streams.get(states.size()));
            states.add(state);
            bytes += state == null ? 0 : state.length;
        }
        return states;
    }

    /** Takes a cursor that has just failed to fetch a state, and throws unless there is a newer one. */
    public void requireReplaced(MergedCursor failed) {
        Entry damaged = requireNonNull(failed.entry());
        boolean newest = store.read(layers -> layers.bufferedState(damaged.stream()) == null
                && damaged.isSameAs(requireNonNull(layers.storedState(damaged.name()))));
        if (newest) {
            throw failureOf(failed);
        }
    }

    /** As {@link ShardStorage#loadRising}. One walk takes the place of a search and a read for each name. */
    public List<byte @Nullable []> loadRising(List<StreamName> streams) {
        return store.read(layers -> {
            List<byte @Nullable []> states = new ArrayList<>(streams.size());
            MergedCursor runs = null;
            StreamName last = null;
            for (long bytes = 0; states.size() < streams.size() && bytes < SealedState.PAGE_BYTES; ) {
                StreamName stream = streams.get(states.size());
                Memtable.Latest buffered = layers.bufferedState(stream);
                if (buffered != null) {
                    states.add(buffered.state());
                    bytes += buffered.sizeBytes();
                    continue;
                }
                byte[] name = stream.utf8();
                if (runs == null || stream.compareTo(requireNonNull(last)) < 0 || !stepTo(runs, name)) {
                    runs = new MergedCursor(layers.states(), name, false, READ_AHEAD_BYTES);
                }
                last = stream;
                Entry entry = runs.entry();
                byte[] state = entry != null && entry.compareName(name) == 0 ? stateAt(runs) : null;
                states.add(state);
                bytes += state == null ? 0 : state.length;
            }
            return states;
        });
    }

    /** As {@link ShardStorage#scanStates}. */
    public List<SealedState> scan(@Nullable StreamName after, int limit) {
        return store.read(layers -> {
            Listing page = new Listing(limit);
            Names names = new Names(layers, after, limit, false);
            for (StreamName stream; page.hasRoom() && (stream = names.next()) != null; ) {
                Memtable.Latest buffered = layers.bufferedState(stream);
                page.add(stream, buffered != null ? buffered.state() : names.storedState());
            }
            return page.states;
        });
    }

    /** For a salvage: the next names in order, whether or not their states are intact. */
    public List<StreamName> names(@Nullable StreamName after, int limit) {
        return store.read(layers -> {
            List<StreamName> page = new ArrayList<>();
            Names names = new Names(layers, after, limit, false);
            for (StreamName stream; page.size() < limit && (stream = names.next()) != null; ) {
                page.add(stream);
            }
            return page;
        });
    }

    /**
     * As {@link ShardStorage#scanUnsettled}.
     *
     * @param outdated told how many replicas had to be looked up only to find that they have settled since
     */
    public List<SealedState> scanUnsettled(@Nullable StreamName after, int limit, LongConsumer outdated) {
        return store.read(layers -> {
            Listing page = new Listing(limit);
            Names names = new Names(layers, after, limit, true);
            long settled = 0;
            for (StreamName stream; page.hasRoom() && (stream = names.next()) != null; ) {
                Memtable.Latest buffered = layers.bufferedState(stream);
                Entry entry = buffered == null ? layers.storedState(stream.utf8()) : null;
                if (buffered != null && buffered.unsettled()) {
                    page.add(stream, buffered.state());
                } else if (entry != null && entry.isFlagged()) {
                    page.add(stream, intact(entry.value(), entry));
                } else if (entry != null) {
                    settled++;
                }
            }
            outdated.accept(settled);
            return page.states;
        });
    }

    private static byte @Nullable [] load(Layers layers, StreamName stream, int maxBytes) {
        Memtable.Latest buffered = layers.bufferedState(stream);
        if (buffered != null) {
            return buffered.sizeBytes() > maxBytes ? LEFT : buffered.state();
        }
        Entry entry = layers.storedState(stream.utf8());
        if (entry == null) {
            return null;
        }
        return entry.length() > maxBytes ? LEFT : intact(entry.value(), entry);
    }

    /** Moves on to the name, or to the next that there is, unless that is far. */
    private static boolean stepTo(MergedCursor runs, byte[] name) {
        Entry entry = runs.entry();
        for (int steps = 0; entry != null && entry.compareName(name) < 0; entry = runs.next()) {
            if (++steps > STEPS_BEFORE_SEARCH) {
                return false;
            }
        }
        return true;
    }

    private static byte[] stateAt(MergedCursor runs) {
        Entry entry = requireNonNull(runs.entry());
        int at = runs.fetch();
        if (!runs.isIntact()) {
            throw failureOf(runs);
        }
        return Arrays.copyOfRange(runs.buffer(), at, at + entry.length());
    }

    private static byte[] intact(byte @Nullable [] state, Entry entry) {
        if (state == null) {
            throw damageOf(entry);
        }
        return state;
    }

    private static RuntimeException failureOf(MergedCursor failed) {
        UnreadableException unreadable = failed.readFailure();
        return unreadable != null ? unreadable : damageOf(requireNonNull(failed.entry()));
    }

    private static DamagedException damageOf(Entry state) {
        return new DamagedException("the state of " + state.stream() + " fails its checksum");
    }

    /** One page of a scan. It is full just when {@link SealedState#resumeAfter} says so. */
    private static final class Listing {
        final List<SealedState> states = new ArrayList<>();
        private final int limit;
        private long bytes;

        Listing(int limit) {
            this.limit = limit;
        }

        boolean hasRoom() {
            return states.size() < limit && bytes < SealedState.PAGE_BYTES;
        }

        void add(StreamName stream, byte[] state) {
            states.add(new SealedState(stream, state));
            bytes += state.length;
        }
    }

    /** The names in all layers, in order and each once. */
    private static final class Names {
        private final Layers layers;
        private final boolean unsettledOnly;
        private final MergedCursor runs;
        private final int batch;
        /** The next names in the buffers. If it was filled to a whole batch, there may be more. */
        private final Queue<StreamName> buffered = new ArrayDeque<>();

        private boolean moreBuffered = true;
        private byte[] last;

        Names(Layers layers, @Nullable StreamName after, int batch, boolean unsettledOnly) {
            this.layers = layers;
            this.batch = batch;
            this.unsettledOnly = unsettledOnly;
            last = after == null ? new byte[0] : after.utf8();
            runs = new MergedCursor(layers.states(), last, unsettledOnly, READ_AHEAD_BYTES);
        }

        @Nullable
        StreamName next() {
            Entry entry = runs.entry();
            while (entry != null && entry.compareName(last) == 0) {
                entry = runs.next();
            }
            if (buffered.isEmpty() && moreBuffered) {
                refill();
            }
            boolean fromBuffer = entry == null
                    || (!buffered.isEmpty()
                            && entry.compareName(buffered.element().utf8()) >= 0);
            StreamName next = fromBuffer ? buffered.poll() : requireNonNull(entry).stream();
            last = next == null ? last : next.utf8();
            return next;
        }

        /** The newest state of the last name, which no buffer has. */
        byte[] storedState() {
            return stateAt(runs);
        }

        private void refill() {
            layers.buffers().stream()
                    .flatMap(buffer -> buffer.firstAfter(last, batch, unsettledOnly).stream())
                    .distinct()
                    .sorted()
                    .limit(batch)
                    .forEach(buffered::add);
            moreBuffered = buffered.size() == batch;
        }
    }
}
