package io.streamlift.node.replica;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.node.host.Host;
import io.streamlift.node.host.LocalWatermark;
import io.streamlift.node.log.Ballot;
import io.streamlift.node.log.Change;
import io.streamlift.node.log.LogSlice;
import io.streamlift.node.log.ReplicaState;
import io.streamlift.node.log.Run;
import io.streamlift.node.log.StreamLog;
import io.streamlift.node.loop.Turn;
import io.streamlift.node.memory.AmpleMemory;
import io.streamlift.node.outbox.JournalWriter;
import io.streamlift.node.stats.Stats;
import io.streamlift.protocol.stream.Event;
import io.streamlift.protocol.stream.EventBlock;
import io.streamlift.protocol.stream.StreamName;
import io.streamlift.protocol.wire.WireWriter;
import io.streamlift.storage.ShardStorage;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Queue;
import java.util.UUID;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** What the sealer and the cache let a shard hold, over storage that never takes a seal. */
class EventsInMemoryTest {
    private static final int MIB = 1 << 20;
    private static final Ballot BALLOT = Ballot.floorOf(1);
    private static final EventBlock MEBIBYTE = EventBlock.of(
            Collections.nCopies(2, new Event(new UUID(0, 0), "t", new byte[0], new byte[MIB / 2], false)));

    private final Queue<Runnable> reads = new ArrayDeque<>();
    private byte[] everyState = ReplicaState.of(StreamName.of("any"), null)
            .seal(new WireWriter(), List.of())
            .state();

    @SuppressWarnings("unchecked") // The loads that wait take (streams, loaded).
    private final ShardStorage storage = stub(ShardStorage.class, (_, method, arguments) -> {
        if (method.getName().equals("loadIfCached")) {
            return new byte[0];
        }
        if (method.getName().startsWith("load")) {
            List<byte[]> states = method.getName().equals("loadLarge")
                    ? List.of(everyState)
                    : Collections.nCopies(((List<?>) arguments[0]).size(), new byte[0]);
            reads.add(() -> ((Consumer<List<byte[]>>) arguments[1]).accept(states));
        }
        return 0L;
    });

    private final Host host = stub(Host.class, (_, _, _) -> 0L);
    private final Turn turn = new Turn(host);
    private final JournalWriter journal = new JournalWriter(host, storage, LocalWatermark.NONE, turn, new Stats(), 0);
    private final ReplicaCache cache = new ReplicaCache(
            storage, turn, new Stats(), AmpleMemory.ofShard(), 32 * MIB, new IdBudget(AmpleMemory.ofNode(), MIB));

    @Test
    void eventsCountWhileTheyAreBeingSealed() {
        var sealer = new Sealer(storage, journal, cache, turn, new Stats(), AmpleMemory.ofShard(), 8 * MIB);
        Replica replica = load("import");

        for (int i = 0; i < 100 && !sealer.isOverloaded(); i++) {
            append(sealer, replica);
            if (i % 4 == 3) {
                sealer.flush();
            }
        }

        assertThat(replica.log().last().position() / 2).as("MiB taken").isBetween(4L, 16L);
    }

    @Test
    void oneStreamHoldsLittleHoweverLargeTheHeap() {
        var sealer = new Sealer(storage, journal, cache, turn, new Stats(), AmpleMemory.ofShard(), 4L << 30);
        Replica replica = load("import");

        for (int i = 0; i < 100 && !sealer.isBehindOn(replica); i++) {
            append(sealer, replica);
        }

        assertThat(replica.log().committedBytes()).isBetween(16L * MIB, 40L * MIB);
    }

    @Test
    void replicasWithLargeTailsAreLoadedAndEvictedAFewAtATime() {
        giveEveryStateATail();
        List<Replica> loaded = new ArrayList<>();
        for (int i = 0; i < 50; i++) {
            cache.with(StreamName.of("s" + i), loaded::add);
        }

        for (int i = 0; i < 50; i++) {
            endTurn();
            assertThat(cache.all().size()).isLessThanOrEqualTo(17);
        }

        assertThat(loaded).hasSize(50);
    }

    @Test
    void onlySoManyLargeTailsAreLed() {
        giveEveryStateATail();

        int led = 0;
        for (Replica next = load("s0"); led < 50 && cache.hasRoomForTail(next, 0); next = load("s" + led)) {
            next.pins++;
            led++;
        }

        assertThat(led).isBetween(8, 17);
    }

    private void giveEveryStateATail() {
        ReplicaState state = ReplicaState.of(StreamName.of("any"), null);
        state.applyAndRecord(write(state.log()), new WireWriter());
        everyState = state.seal(new WireWriter(), List.of()).state();
    }

    private void append(Sealer sealer, Replica replica) {
        sealer.changed(replica, journal.record(replica.state(), write(replica.log())));
        replica.log().commit(replica.log().last());
        sealer.changed(replica, 0);
    }

    private static Change write(StreamLog log) {
        return new Change.Write(
                new LogSlice(log.last(), List.of(new Run(BALLOT, log.last().position(), MEBIBYTE)), log.committed()));
    }

    private Replica load(String name) {
        cache.with(StreamName.of(name), _ -> {});
        endTurn();
        return requireNonNull(cache.get(StreamName.of(name)));
    }

    private void endTurn() {
        cache.flush();
        finishReads();
        cache.loadLarge();
        finishReads();
    }

    private void finishReads() {
        while (!reads.isEmpty()) {
            reads.remove().run();
        }
    }

    private static <T> T stub(Class<T> type, InvocationHandler handler) {
        return type.cast(Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, handler));
    }
}
