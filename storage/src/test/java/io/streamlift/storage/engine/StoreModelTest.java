package io.streamlift.storage.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import io.streamlift.protocol.stream.Erasure;
import io.streamlift.protocol.stream.Event;
import io.streamlift.protocol.stream.EventBlock;
import io.streamlift.protocol.stream.StoredEvent;
import io.streamlift.protocol.stream.StreamName;
import io.streamlift.protocol.wire.Bytes;
import io.streamlift.storage.Chunk;
import io.streamlift.storage.Samples;
import io.streamlift.storage.Seal;
import io.streamlift.storage.SealedIds;
import io.streamlift.storage.SealedState;
import io.streamlift.storage.ShardStorage;
import io.streamlift.storage.ShuffledTasks;
import io.streamlift.storage.Stored;
import io.streamlift.storage.memory.MemoryDisk;
import io.streamlift.storage.sealed.SealedStore;
import io.streamlift.storage.sealed.StoredBytes;
import io.streamlift.storage.sealed.Tree;
import io.streamlift.storage.table.Entry;
import io.streamlift.storage.table.Kind;
import io.streamlift.storage.table.StoreSizes;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/**
 * Seals, truncates and drops at random while spills, merges, reclaiming and scrubbing interleave, and crashes at any
 * step. Every read must agree with a plain model, and every restart must find a prefix of the seals that has all those
 * which were called durable.
 */
class StoreModelTest {
    private static final int SEEDS = Integer.getInteger("seeds", 120);
    private static final int LIVES = 6;
    private static final List<StreamName> STREAMS = IntStream.range(0, 25)
            .mapToObj(i -> StreamName.of("s" + i * 7))
            .sorted()
            .toList();

    @Test
    void theStoreIsAlwaysAPrefixOfItsSeals() {
        for (int seed = 0; seed < SEEDS; seed++) {
            try {
                new Run(seed).play();
            } catch (AssertionError | RuntimeException e) {
                throw new AssertionError("seed " + seed, e);
            }
        }
    }

    /** Their merges commit inside a stream. */
    @Test
    void soIsOneWhoseStreamsTakeManyTables() {
        for (int seed = 0; seed < SEEDS / 4; seed++) {
            try {
                Run run = new Run(seed);
                run.longStreams = true;
                run.play();
            } catch (AssertionError | RuntimeException e) {
                throw new AssertionError("seed " + seed, e);
            }
        }
    }

    /** Merges are also abandoned inside a stream, or leave out what is stored twice. The files stay sound, so nothing may be lost. */
    @Test
    void andOneWhoseChunksCannotBeReadForAWhile() {
        for (int seed = 0; seed < SEEDS / 4; seed++) {
            try {
                Run run = new Run(seed);
                run.longStreams = true;
                run.misreads = true;
                run.play();
            } catch (AssertionError | RuntimeException e) {
                throw new AssertionError("seed " + seed, e);
            }
        }
    }

    /** Blocks are split and joined again by merges, among chunks that are stored as they are. */
    @Test
    void andOneWhoseChunksAreMostlyCompressed() {
        for (int seed = 0; seed < SEEDS / 2; seed++) {
            try {
                Run run = new Run(seed);
                run.compresses = true;
                run.longStreams = seed % 2 == 0;
                run.misreads = seed % 4 == 0;
                run.play();
            } catch (AssertionError | RuntimeException e) {
                throw new AssertionError("seed " + seed, e);
            }
        }
    }

    /** Mends offer erased and truncated events again, and wipes run among the merges. After each, no file may hold what had gone before it. */
    @Test
    void andOneWhoseEventsAreErasedAndWiped() {
        int wipes = 0;
        for (int seed = 0; seed < SEEDS / 2; seed++) {
            try {
                Run run = new Run(seed);
                run.erases = true;
                run.compresses = seed % 3 == 0;
                run.longStreams = seed % 2 == 0;
                run.misreads = seed % 8 == 0;
                run.play();
                wipes += run.wipes;
            } catch (AssertionError | RuntimeException e) {
                throw new AssertionError("seed " + seed, e);
            }
        }
        assertThat(wipes).isGreaterThan(SEEDS / 2);
    }

    /** Merges wait, go on slowly and are taken up again at any step, and wipes end all the same. */
    @Test
    void andOneThatIsWipedWhilePeaksComeAndGo() {
        int wipesAtPeak = 0;
        for (int seed = 0; seed < SEEDS; seed++) {
            Run run = new Run(seed);
            run.settings = run.settings.with(run.settings.geometry().withPeakFrom(64L << (seed % 8)));
            run.erases = true;
            run.compresses = seed % 3 == 0;
            run.longStreams = seed % 5 < 2;
            assertThatCode(run::play).as("seed %d", seed).doesNotThrowAnyException();
            wipesAtPeak += run.wipesAtPeak;
        }
        assertThat(wipesAtPeak).isGreaterThan(SEEDS / 4);
    }

    /** Its state is the number of the last call that sealed it. Its chunks are as they were sealed. */
    private record Replica(int call, boolean unsettled, long end, List<Chunk> chunks, long floor, Set<Long> erased) {
        static final Replica BLANK = new Replica(0, false, 0, List.of(), 0, Set.of());

        /** The chunk that straddles the floor may or may not have lost its start, and a read that needs that start may find nothing. */
        boolean shows(List<Chunk> read, long from, long to, boolean backward) {
            List<Chunk> whole = masked(page(this, from, to, backward), erased::contains);
            if (read.isEmpty()) {
                return whole.isEmpty() || (backward ? to - 1 : from) < floor;
            }
            long first = read.getFirst().firstPosition();
            return !whole.isEmpty()
                    && first <= Math.max(floor, whole.getFirst().firstPosition())
                    && (backward || first <= from)
                    && describe(masked(from(whole, first), at -> at < floor))
                            .equals(describe(masked(read, at -> at < floor)));
        }

        /** Each chunk once, from the highest down. Only a walk that goes on below the floor may meet a longer copy of the last. */
        boolean showsIds(List<SealedIds> ids, long from, long to) {
            List<Chunk> whole = page(this, from, to, true).reversed();
            if (ids.size() < whole.size() || whole.isEmpty()) {
                return ids.isEmpty() && (whole.isEmpty() || to <= floor);
            }
            long reached = to;
            for (int i = 0; i < ids.size(); i++) {
                Chunk chunk = whole.get(Math.min(i, whole.size() - 1));
                long first = ids.get(i).firstPosition();
                if (reached <= from
                        || first >= reached
                        || first < chunk.firstPosition()
                        || first > Math.max(floor, chunk.firstPosition())
                        || first + ids.get(i).count() != chunk.endPosition()) {
                    return false;
                }
                reached = first;
            }
            return true;
        }

        List<Chunk> live() {
            return masked(from(chunks, floor), erased::contains);
        }

        private static List<Chunk> from(List<Chunk> chunks, long position) {
            return chunks.stream()
                    .filter(chunk -> chunk.endPosition() > position)
                    .map(chunk -> chunk.from(position))
                    .toList();
        }

        private static List<Chunk> masked(List<Chunk> chunks, LongPredicate positions) {
            return chunks.stream().map(chunk -> chunk.erase(positions)).toList();
        }
    }

    private static final class Run {
        final Random random;
        final MemoryDisk disk = new MemoryDisk();
        final List<Throwable> failures = new ArrayList<>();
        /** The whole store after each call. */
        final List<Map<StreamName, Replica>> models = new ArrayList<>(List.of(Map.of()));

        int applied;
        int durable;
        boolean longStreams;
        boolean misreads;
        boolean compresses;
        boolean erases;

        final Marks marks = new Marks();
        final Map<Integer, Long> stateMarks = new HashMap<>();
        EngineSettings settings = EngineSettings.TINY;
        BooleanSupplier isPeak = () -> false;
        int wipes;
        int wipesAtPeak;
        long journalled;

        /** What the wipe under way must take out of the files, or null if there is none. */
        @Nullable
        Set<Long> wiping;

        Run(int seed) {
            random = new Random(new SplittableRandom(seed).nextLong());
        }

        void play() {
            for (int life = 0; life < LIVES; life++) {
                live();
                assertThat(failures)
                        .allMatch(failure -> failure instanceof UncheckedIOException
                                && disk.folder().isFailing());
                failures.clear();
                if (random.nextInt(3) == 0) {
                    disk.kill();
                } else {
                    disk.crash(random);
                }
                disk.folder().stopFailing();
                readWell();
            }
        }

        void live() {
            ShuffledTasks tasks = new ShuffledTasks(random);
            var storage = (StorageEngine) disk.open(
                    settings,
                    tasks.workers(),
                    InstantSource.fixed(Instant.ofEpochMilli(Samples.NOW_MILLIS)),
                    random,
                    failures::add);
            storage.save(Samples.identity(1));
            isPeak = () -> storage.metrics().getOrDefault("store_peak", 0L) == 1;
            storage.replay(_ -> {});
            int found = STREAMS.stream()
                    .map(storage::loadNow)
                    .mapToInt(StoreModelTest::callOf)
                    .max()
                    .orElseThrow();
            assertThat(found).isBetween(durable, models.size() - 1);
            models.subList(found + 1, models.size()).clear();
            applied = found;
            journalled = 0;
            wiping = null;
            storage.finishReplay();

            ShardStorage shard = storage.openShard(tasks.newLoop());
            shard.scrub(range -> {
                if (!misreads) {
                    failures.add(new AssertionError(range));
                }
            });
            STREAMS.forEach(stream -> read(shard, stream));
            STREAMS.forEach(stream -> readEachPosition(shard, stream));
            tasks.drain();
            if (random.nextBoolean()) {
                disk.folder().failAfter(random.nextInt(1500));
            }
            for (int steps = random.nextInt(3000); steps > 0 && failures.isEmpty(); steps--) {
                switch (random.nextInt(40)) {
                    case 0, 1, 2 -> seal(shard);
                    case 3 -> {
                        int sealed = models.size() - 1;
                        shard.afterSealsDurable(() -> durable = Math.max(durable, sealed));
                        shard.afterNextSpill(() -> durable = Math.max(durable, sealed));
                    }
                    case 4, 5 -> {
                        if (misreads && random.nextInt(10) == 0) {
                            readWell();
                            STREAMS.forEach(stream -> readEachPosition(shard, stream));
                            tasks.drain();
                        } else if (misreads) {
                            misread();
                        } else {
                            read(shard, STREAMS.get(random.nextInt(longStreams ? 3 : STREAMS.size())));
                        }
                    }
                    case 6 -> scan(shard);
                    case 7, 8, 9, 10, 11, 12 -> tasks.fireNextTimer();
                    case 13 -> {
                        if (erases && wiping == null && random.nextInt(10) == 0) {
                            wipe(shard);
                        }
                        tasks.step();
                    }
                    default -> tasks.step();
                }
            }
            for (int turns = erases ? random.nextInt(400) : 0;
                    turns > 0 && wiping != null && failures.isEmpty();
                    turns--) {
                if (random.nextInt(4) == 0) {
                    seal(shard);
                }
                tasks.runFor(random.nextInt(100));
            }
        }

        void wipe(ShardStorage shard) {
            Set<Long> gone = marks.all();
            for (Replica replica : models.getLast().values()) {
                gone.remove(stateMarks.get(replica.call()));
                replica.live()
                        .forEach(chunk -> gone.removeAll(Marks.in(chunk.events().bytes())));
            }
            wiping = gone;
            shard.wipe(
                    state -> models.get(callOf(state.state()))
                            .getOrDefault(state.stream(), Replica.BLANK)
                            .floor(),
                    1,
                    wiped -> {
                        wiping = null;
                        assertThat(wiped || misreads).isTrue();
                        if (wiped) {
                            wipes++;
                            wipesAtPeak += isPeak.getAsBoolean() ? 1 : 0;
                            readWell();
                            StoredBytes.forEach(
                                    disk.folder().copy(),
                                    (file, bytes) -> assertThat(
                                                    Marks.in(bytes).stream().filter(gone::contains))
                                            .as(file)
                                            .isEmpty());
                        }
                    });
        }

        /** The same positions, with a mark in each event and now and then an erasure. */
        Chunk withErasures(Chunk chunk) {
            List<EventBlock> events = new ArrayList<>();
            for (StoredEvent stored : chunk.events().toEvents(chunk.firstPosition())) {
                Event event = stored.event();
                events.add(
                        stored.position() > 0 && random.nextInt(5) == 0
                                ? EventBlock.erasing(Erasure.of(
                                        event.id(),
                                        random.longs(1 + random.nextInt(6), 0, stored.position())
                                                .toArray()))
                                : EventBlock.of(
                                        List.of(new Event(markedId(), "t", marks.next(), event.data(), false))));
            }
            return new Chunk(chunk.firstPosition(), chunk.label(), EventBlock.concat(events));
        }

        /** An erasure leaves it, but a truncation must not. */
        UUID markedId() {
            ByteBuffer mark = ByteBuffer.wrap(marks.next());
            return new UUID(mark.getLong(), mark.getLong());
        }

        /** Hits one stored chunk, or all the copies of it. */
        void misread() {
            try (SealedStore store = new SealedStore(disk.folder(), StoreSizes.TINY)) {
                List<Entry> chunks = Stored.entries(store.runs(Tree.HISTORY)).stream()
                        .filter(entry -> entry.kind() == Kind.CHUNK)
                        .toList();
                if (chunks.isEmpty()) {
                    return;
                }
                Entry hit = chunks.get(random.nextInt(chunks.size()));
                for (Entry copy : chunks) {
                    if (copy.compareKeys(hit) == 0 && random.nextInt(4) > 0) {
                        int times = random.nextInt(8) == 0 ? Integer.MAX_VALUE : random.nextInt(8);
                        disk.folder().misread(copy.table().toString(), copy.offset(), times);
                    }
                }
            }
        }

        void readWell() {
            disk.folder().list().forEach(name -> disk.folder().misread(name, 0, 0));
        }

        /** Also beyond the end, where a cut that was lost would show. */
        void readEachPosition(ShardStorage shard, StreamName stream) {
            List<Replica> replicas = possible(applied, stream);
            long end = replicas.getFirst().end();
            for (long at = 0; longStreams && replicas.getFirst().call() > 0 && at < end + 40; at++) {
                long from = at;
                shard.readHistory(
                        stream,
                        from,
                        from + 1,
                        false,
                        1,
                        false,
                        chunks -> assertThat(replicas)
                                .as("%s at %d gave %s", stream, from, describe(chunks))
                                .anyMatch(replica -> replica.shows(chunks, from, from + 1, false)));
            }
        }

        void seal(ShardStorage shard) {
            if (models.size() > applied + 4) {
                return;
            }
            int call = models.size();
            byte[] mark = erases ? marks.next() : new byte[0];
            byte[] state = ByteBuffer.allocate(4 + mark.length + random.nextInt(90))
                    .putInt(call)
                    .put(mark)
                    .array();
            if (erases) {
                stateMarks.put(call, Marks.in(mark).iterator().next());
                shard.journal(marks.next(), _ -> {});
                journalled++;
            }
            Map<StreamName, Replica> model = new HashMap<>(models.getLast());
            List<Seal> seals = new ArrayList<>();
            for (int i = random.nextInt(5); i >= 0; i--) {
                StreamName stream = STREAMS.get(random.nextInt(1 + random.nextInt(longStreams ? 3 : STREAMS.size())));
                Replica before = model.get(stream);
                List<Chunk> kept = new ArrayList<>(before == null ? List.of() : before.chunks());
                long discardAbove = switch (random.nextInt(25)) {
                    case 0 -> Seal.DROP_ALL;
                    case 1, 2 ->
                        kept.isEmpty()
                                ? Seal.KEEP_ALL
                                : kept.get(random.nextInt(kept.size())).firstPosition();
                    default -> Seal.KEEP_ALL;
                };
                kept.removeIf(chunk -> chunk.endPosition() > discardAbove);
                long end = before == null ? 0 : Math.min(before.end(), discardAbove);
                List<Chunk> added = new ArrayList<>();
                for (int chunks = random.nextInt(4); chunks > 0; chunks--) {
                    // Sizes differ from one time to the next, so a dropped chunk cannot pass for its successor.
                    added.add(Samples.chunk(
                            stream,
                            end,
                            end + 1 + random.nextInt(3),
                            random.nextInt(random.nextInt(longStreams ? 2 : 30) == 0 ? 5000 : 100)));
                    if (compresses && random.nextInt(5) > 0) {
                        added.add(Samples.compressible(added.removeLast()));
                    }
                    if (erases) {
                        added.add(withErasures(added.removeLast()));
                    }
                    end = added.getLast().endPosition();
                }
                long floor = random.nextInt(12) == 0 ? random.nextLong(end + 1) : 0;
                long floorBefore = before == null ? 0 : Math.min(before.floor(), discardAbove);
                int mendFrom = (misreads || erases) && !kept.isEmpty() && random.nextInt(3) == 0
                        ? random.nextInt(kept.size())
                        : -1;
                List<Chunk> mends = mendFrom < 0
                        ? List.of()
                        : List.copyOf(kept.subList(mendFrom, Math.min(kept.size(), mendFrom + 4)));
                if (!mends.isEmpty() && mends.getFirst().firstPosition() <= floorBefore) {
                    floor = Math.max(floor, floorBefore);
                }
                long deletedBelow = floor;
                kept.addAll(added);
                added.addAll(0, mends);
                kept.removeIf(chunk -> chunk.endPosition() <= deletedBelow);
                seals.add(new Seal(stream, state, discardAbove, floor, added, random.nextInt(4) == 0));
                Replica last = before == null ? Replica.BLANK : before;
                Set<Long> erased = new HashSet<>(last.erased());
                erased.removeIf(position -> position >= discardAbove);
                for (Chunk chunk : added) {
                    chunk.events().toEvents(chunk.firstPosition()).forEach(event -> erased.addAll(event.erases()));
                }
                long firstKept = Math.max(floor, floorBefore);
                model.put(stream, new Replica(call, seals.getLast().unsettled(), end, kept, firstKept, erased));
            }
            models.add(model);
            shard.seal(seals, journalled, () -> applied = call);
        }

        void read(ShardStorage shard, StreamName stream) {
            int since = applied;
            shard.load(
                    List.of(stream),
                    states -> assertThat(possible(since, stream))
                            .anyMatch(replica -> replica.call() == callOf(states.getFirst())));
            // Mostly rising, but the walk must also find its way back.
            List<StreamName> some = Stream.concat(
                            STREAMS.stream().filter(_ -> random.nextInt(3) == 0).sorted(), Stream.of(stream))
                    .toList();
            shard.loadRising(some, states -> {
                for (int i = 0; i < some.size(); i++) {
                    int call = callOf(states.get(i));
                    assertThat(possible(since, some.get(i))).anyMatch(replica -> replica.call() == call);
                }
            });
            long end = possible(since, stream).getFirst().end();
            long from = random.nextLong(end + 1);
            long to = random.nextBoolean() ? end : random.nextLong(from, end + 3);
            boolean backward = random.nextBoolean();
            read(shard, stream, from, to, backward);
            readIds(shard, stream, 0, end);
            // Below the floor the store owes nothing, so what lies above it is asked for by itself, as a node does.
            long floor = possible(since, stream).getFirst().floor();
            if (from < floor && floor < to) {
                read(shard, stream, floor, to, backward);
            }
            if (floor > 0) {
                readIds(shard, stream, floor, end);
            }
        }

        void read(ShardStorage shard, StreamName stream, long from, long to, boolean backward) {
            int since = applied;
            shard.readHistory(
                    stream,
                    from,
                    to,
                    backward,
                    Integer.MAX_VALUE,
                    false,
                    chunks -> assertThat(possible(since, stream))
                            .as("%s from %d to %d gave %s", stream, from, to, describe(chunks))
                            .anyMatch(replica -> replica.shows(chunks, from, to, backward)));
        }

        void readIds(ShardStorage shard, StreamName stream, long from, long to) {
            int since = applied;
            shard.readIds(
                    stream,
                    from,
                    to,
                    0,
                    Integer.MAX_VALUE,
                    ids -> assertThat(possible(since, stream))
                            .as(
                                    "%s from %d to %d gave %s",
                                    stream,
                                    from,
                                    to,
                                    ids.stream()
                                            .map(each -> each.firstPosition() + "+" + each.count())
                                            .toList())
                            .anyMatch(replica -> replica.showsIds(ids, from, to)));
        }

        /** A scan is no snapshot, so it is checked only if nothing was sealed meanwhile. */
        void scan(ShardStorage shard) {
            int since = applied;
            StreamName after = random.nextInt(4) == 0 ? null : STREAMS.get(random.nextInt(STREAMS.size()));
            int limit = 1 + random.nextInt(30);
            boolean unsettledOnly = random.nextBoolean();
            Consumer<List<SealedState>> check = states -> {
                if (since == models.size() - 1) {
                    assertThat(states.stream()
                                    .map(each -> each.stream() + "@" + callOf(each.state()))
                                    .toList())
                            .isEqualTo(new TreeMap<>(models.get(since))
                                    .entrySet().stream()
                                            .filter(each -> after == null
                                                    || each.getKey().compareTo(after) > 0)
                                            .filter(each -> !unsettledOnly
                                                    || each.getValue().unsettled())
                                            .map(each -> each.getKey() + "@"
                                                    + each.getValue().call())
                                            .limit(limit)
                                            .toList());
                }
            };
            if (unsettledOnly) {
                shard.scanUnsettled(after, limit, check);
            } else {
                shard.scanStates(after, limit, check);
            }
        }

        List<Replica> possible(int since, StreamName stream) {
            return models.subList(since, models.size()).stream()
                    .map(model -> model.getOrDefault(stream, Replica.BLANK))
                    .toList();
        }
    }

    private static List<Chunk> page(Replica replica, long from, long to, boolean backward) {
        List<Chunk> chunks = replica.chunks().stream()
                .filter(chunk -> chunk.endPosition() > from && chunk.firstPosition() < to)
                .toList();
        boolean holdsStart = from < to
                && !chunks.isEmpty()
                && (backward
                        ? chunks.getLast().endPosition() >= to
                        : chunks.getFirst().firstPosition() <= from);
        return holdsStart ? chunks : List.of();
    }

    private static List<String> describe(List<Chunk> chunks) {
        return chunks.stream()
                .map(chunk -> chunk.firstPosition() + ":"
                        + Arrays.hashCode(chunk.events().bytes()))
                .toList();
    }

    private static int callOf(byte @Nullable [] state) {
        return state == null ? 0 : Bytes.getInt(state, 0);
    }
}
