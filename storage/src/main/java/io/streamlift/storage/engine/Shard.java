package io.streamlift.storage.engine;

import static io.streamlift.protocol.Invariants.check;

import io.streamlift.protocol.stream.StreamName;
import io.streamlift.protocol.wire.ByteView;
import io.streamlift.storage.Chunk;
import io.streamlift.storage.DamagedRange;
import io.streamlift.storage.Seal;
import io.streamlift.storage.SealedIds;
import io.streamlift.storage.SealedState;
import io.streamlift.storage.ShardStorage;
import io.streamlift.storage.WitnessStatement;
import io.streamlift.storage.journal.Journal;
import io.streamlift.storage.sealed.History;
import io.streamlift.storage.sealed.SealedStore;
import io.streamlift.storage.sealed.States;
import io.streamlift.storage.upkeep.Upkeep;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** One shard's access. Its fields belong to the shard's loop. */
final class Shard implements ShardStorage {
    private record WaitingSeal(long afterBatches, Runnable submit) {}

    /** A background read of at most this many events shares a task with the others of its turn, up to so many. */
    private static final int SHORT_READ_EVENTS = 256;

    private static final int SHORT_READS_A_TASK = 32;

    private final Executor loop;
    private final Journal journal;
    private final Sealer sealer;
    private final Flusher flusher;
    private final Upkeep upkeep;
    private final Running running;
    private final Holds holds;
    private final States states;
    private final History history;
    private final WitnessStore witnesses;
    private final Workers workers;

    private final Queue<WaitingSeal> waitingSeals = new ArrayDeque<>();
    /** Each reads, and gives what the loop must do with the result. */
    private final List<Supplier<Runnable>> shortReads = new ArrayList<>();

    private long journalledBatches;
    private long durableBatches;

    /** How many calls of {@link #takeBackWipeFirst} are under way. Batches and seals wait meanwhile. */
    private int takingBack;

    private long takingBackToMillis;
    private final Queue<Runnable> heldBatches = new ArrayDeque<>();

    Shard(Executor loop, Running running, SealedStore store, WitnessStore witnesses, Workers workers) {
        this.witnesses = witnesses;
        this.loop = loop;
        journal = running.journal;
        sealer = running.sealer;
        flusher = running.flusher;
        upkeep = running.upkeep;
        this.running = running;
        this.workers = workers;
        holds = sealer.addShard();
        states = new States(store);
        history = new History(store);
    }

    @Override
    public void journal(ByteView batch, LongConsumer durable) {
        journalledBatches++;
        running.peak.watch();
        if (takingBack > 0) {
            heldBatches.add(() -> append(batch, durable));
        } else {
            append(batch, durable);
        }
    }

    private void append(ByteView batch, LongConsumer durable) {
        holds.add(journal.durablePosition());
        journal.append(
                batch,
                position -> loop.execute(() -> {
                    durableBatches++;
                    submitSeals();
                    durable.accept(position);
                }));
    }

    @Override
    public boolean hasRoomForAppends(long backlogBytes) {
        return running.hasRoomForAppends(backlogBytes);
    }

    @Override
    public boolean hasRoomForReplication(long backlogBytes) {
        return running.hasRoomForReplication(backlogBytes);
    }

    @Override
    public boolean isBehind() {
        return flusher.isBehind() || upkeep.isBehind();
    }

    @Override
    public void seal(List<Seal> seals, long sealedBatches, Runnable applied) {
        check(
                sealedBatches <= journalledBatches,
                "only journalled batches are sealed",
                sealedBatches,
                journalledBatches);
        List<Seal> fixed = List.copyOf(seals);
        waitingSeals.add(new WaitingSeal(
                journalledBatches, () -> sealer.submit(holds, fixed, sealedBatches, () -> loop.execute(applied))));
        submitSeals();
    }

    @Override
    public void afterSealsDurable(Runnable durable) {
        seal(List.of(), 0, () -> flusher.afterFlush(true, () -> loop.execute(durable)));
    }

    @Override
    public void afterNextSpill(Runnable durable) {
        seal(List.of(), 0, () -> flusher.afterFlush(false, () -> loop.execute(durable)));
    }

    @Override
    public void witness(WitnessStatement statement, LongConsumer durable) {
        witnesses.add(statement, running.statements, serial -> loop.execute(() -> durable.accept(serial)));
    }

    @Override
    public void submitWitnessed() {
        journal.wake();
    }

    @Override
    public void load(List<StreamName> streams, Consumer<List<byte @Nullable []>> loaded) {
        List<StreamName> fixed = List.copyOf(streams);
        read(workers.loader(), () -> states.loadSmall(fixed, upkeep::loadWaitedFor), loaded);
    }

    @Override
    public byte @Nullable [] loadIfCached(StreamName stream) {
        return states.loadIfCached(stream);
    }

    @Override
    public void loadLarge(List<StreamName> streams, Consumer<List<byte @Nullable []>> loaded) {
        List<StreamName> fixed = List.copyOf(streams);
        read(workers.foreground(), () -> states.loadLarge(fixed), loaded);
    }

    @Override
    public void loadRising(List<StreamName> streams, Consumer<List<byte @Nullable []>> loaded) {
        List<StreamName> fixed = List.copyOf(streams);
        read(workers.background(), () -> states.loadRising(fixed), loaded);
    }

    @Override
    public void readHistory(
            StreamName stream,
            long from,
            long toExclusive,
            boolean backward,
            int maxBytes,
            boolean background,
            Consumer<List<Chunk>> read) {
        Supplier<List<Chunk>> query = () -> history.read(stream, from, toExclusive, backward, maxBytes);
        if (!background || toExclusive - from > SHORT_READ_EVENTS) {
            read(background ? workers.background() : workers.foreground(), query, read);
            return;
        }
        if (shortReads.isEmpty()) {
            loop.execute(this::startShortReads);
        }
        shortReads.add(() -> {
            List<Chunk> chunks = query.get();
            return () -> read.accept(chunks);
        });
    }

    /** A wave reads thousands of short histories a second, and waking a thread each way costs more than one of them. */
    private void startShortReads() {
        for (int from = 0; from < shortReads.size(); from += SHORT_READS_A_TASK) {
            var reads = List.copyOf(shortReads.subList(from, Math.min(shortReads.size(), from + SHORT_READS_A_TASK)));
            read(
                    workers.background(),
                    () -> reads.stream().map(Supplier::get).toList(),
                    results -> results.forEach(Runnable::run));
        }
        shortReads.clear();
    }

    @Override
    public void readIds(
            StreamName stream,
            long from,
            long toExclusive,
            long sinceMillis,
            int maxIds,
            Consumer<List<SealedIds>> read) {
        read(workers.foreground(), () -> history.readIds(stream, from, toExclusive, sinceMillis, maxIds), read);
    }

    @Override
    public void verifyHistory(StreamName stream, long from, long toExclusive, LongConsumer intactEnd) {
        workers.background().execute(() -> {
            long reached = history.verifySome(stream, from, toExclusive);
            if (reached > from && reached < toExclusive) {
                verifyHistory(stream, reached, toExclusive, intactEnd);
            } else {
                loop.execute(() -> intactEnd.accept(reached));
            }
        });
    }

    @Override
    public void nextChunkBoundary(StreamName stream, long position, Consumer<Long> next) {
        read(workers.background(), () -> history.nextBoundary(stream, position), next);
    }

    @Override
    public void scrub(Consumer<DamagedRange> found) {
        upkeep.scrub(range -> loop.execute(() -> found.accept(range)));
    }

    @Override
    public void wipe(ToLongFunction<SealedState> floorOf, long coversMillis, Consumer<Boolean> done) {
        running.wipe.expectToCover(coversMillis);
        afterSealsDurable(() -> running.wipe.run(floorOf, wiped -> loop.execute(() -> done.accept(wiped))));
    }

    @Override
    public void takeBackWipe(long coversMillis) {
        running.wipe.takeBack(coversMillis, () -> {});
    }

    @Override
    public void takeBackWipeFirst(long coversMillis) {
        if (running.wipe.mayCoverMoreThan(coversMillis) && (takingBack == 0 || coversMillis < takingBackToMillis)) {
            takingBack++;
            takingBackToMillis = coversMillis;
            running.wipe.takeBack(coversMillis, () -> loop.execute(this::tookBack));
        }
    }

    private void tookBack() {
        if (--takingBack == 0) {
            while (!heldBatches.isEmpty()) {
                heldBatches.remove().run();
            }
            submitSeals();
        }
    }

    @Override
    public void scanStates(@Nullable StreamName after, int limit, Consumer<List<SealedState>> scanned) {
        read(workers.background(), () -> states.scan(after, limit), scanned);
    }

    @Override
    public void scanUnsettled(@Nullable StreamName after, int limit, Consumer<List<SealedState>> scanned) {
        read(workers.background(), () -> states.scanUnsettled(after, limit, upkeep::listedInVain), scanned);
    }

    private void submitSeals() {
        while (takingBack == 0
                && !waitingSeals.isEmpty()
                && waitingSeals.element().afterBatches() <= durableBatches) {
            waitingSeals.remove().submit().run();
        }
    }

    private <T> void read(Executor reader, Supplier<T> query, Consumer<T> callback) {
        reader.execute(() -> {
            T result = query.get();
            loop.execute(() -> callback.accept(result));
        });
    }
}
