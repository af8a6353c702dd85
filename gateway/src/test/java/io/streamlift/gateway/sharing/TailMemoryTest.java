package io.streamlift.gateway.sharing;

import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.gateway.sharing.TailMemory.Charge;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class TailMemoryTest {
    private static final int MIB = 1 << 20;

    private final Queue<Runnable> timers = new ArrayDeque<>();
    private final LongAdder held = new LongAdder();
    private long nowNanos;
    private final TailMemory memory = new TailMemory(16 * MIB, () -> nowNanos, timers::add);

    @Test
    void aBatchCountsOnceUntilItsLastReaderHasTakenIt() {
        Charge shared = new Charge(MIB);
        List<Reader> readers =
                Stream.generate(() -> new Reader("app", shared)).limit(400).toList();
        assertThat(readers).allMatch(reader -> reader.holds);
        assertThat(held.sum()).isEqualTo(MIB + 400 * TailMemory.REFERENCE_BYTES);

        memory.growTo(shared, 3 * MIB);
        readers.subList(0, 399).forEach(Reader::take);
        assertThat(held.sum()).isEqualTo(3 * MIB + TailMemory.REFERENCE_BYTES);
        readers.get(399).holder.close();
        assertThat(held.sum()).isZero();
    }

    @Test
    void noReaderWaitsForHavingBeenSlowWhileThereIsRoomForAll() {
        List<Reader> readers = crowd("app", 8);
        readSlowly(readers, 3);

        assertThat(readers).allMatch(reader -> reader.holds);
    }

    @Test
    void aFastReaderThatIsFarBehindPassesReadersThatHaveShownThemselvesSlow() {
        List<Reader> slow = crowd("app", 60);
        readSlowly(slow, 20);

        Reader fast = new Reader("app", new Charge(MIB));
        readSlowly(slow, 1);
        for (int batch = 0; batch < 100; batch++) {
            assertThat(fast.holds).as("batch %d", batch).isTrue();
            fast.take();
            fast.offer();
        }
    }

    @Test
    void slowReadersStillGetTurnsBesideACrowdOfFastOnes() {
        Reader slow = new Reader("app", new Charge(MIB));
        nowNanos += TailMemory.STALL_NANOS;
        List<Reader> fast = crowd("app", 30);
        slow.take();
        slow.offer();
        assertThat(slow.holds).isFalse();

        for (int step = 0; step < 1_000 && !slow.holds; step++) {
            Reader next = fast.get(step % fast.size());
            if (next.holds) {
                next.take();
                next.offer();
            }
        }
        assertThat(slow.holds).isTrue();
    }

    @Test
    void slowReadersAreAllServedInTurnAndNoneIsEvicted() {
        List<Reader> readers = crowd("app", 100);
        for (Reader next : readers) {
            nowNanos += TailMemory.STALL_NANOS;
            readers.forEach(reader -> reader.holder.progressed());
            check();
            assertThat(held.sum()).isLessThanOrEqualTo(16 * MIB);
            assertThat(next.holds).isTrue();
            next.take();
        }
        assertThat(readers).noneMatch(reader -> reader.evicted);
        assertThat(held.sum()).isZero();
    }

    @Test
    void aNewReaderIsNotEvictedBehindTheStalledConnectionsOfItsOwnCaller() {
        List<Reader> stalled = new ArrayList<>();
        for (int call = 0; call < 400; call++) {
            stalled.add(new Reader("app", new Charge(MIB), "connection " + call / 100));
        }
        Reader prompt = new Reader("app", new Charge(MIB), "its own connection");

        while (!prompt.holds && !prompt.evicted) {
            nowNanos += TailMemory.STALL_NANOS;
            check();
            check();
        }

        assertThat(prompt.evicted).isFalse();
        assertThat(nowNanos).isLessThanOrEqualTo(2 * TailMemory.STALL_NANOS);
        assertThat(stalled.get(0).evicted).isTrue();
    }

    @Test
    void aReaderThatKeepsUpPassesACrowdOfItsOwnCallerThatNeverReads() {
        Reader prompt = new Reader("app", new Charge(MIB));
        prompt.take();
        List<Reader> stalled = crowd("app", 400);
        prompt.offer();
        assertThat(prompt.holds).isFalse();

        nowNanos += TailMemory.STALL_NANOS;
        check();
        check();

        assertThat(prompt.holds).isTrue();
        assertThat(prompt.evicted).isFalse();
        assertThat(stalled.get(0).evicted).isTrue();
    }

    @Test
    void aStalledReaderStaysWhileNobodyWaitsOrItsCallerHoldsLittle() {
        Reader modest = new Reader("modest", new Charge(MIB));
        nowNanos += TailMemory.STALL_NANOS;
        check();
        List<Reader> greedy = crowd("greedy", 100);
        nowNanos += TailMemory.STALL_NANOS;
        check();

        assertThat(greedy.get(0).evicted).isTrue();
        assertThat(modest.evicted).isFalse();
    }

    @Test
    void oneCallerLeavesRoomForOthers() {
        assertThat(crowd("greedy", 100)).anyMatch(reader -> !reader.holds);
        assertThat(new Reader("other", new Charge(MIB)).holds).isTrue();
    }

    @Test
    void aReaderThatKeepsUpDoesNotWaitForSlowOnes() {
        Reader prompt = new Reader("app", new Charge(MIB));
        prompt.take();
        assertThat(crowd("app", 100)).anyMatch(reader -> !reader.holds);

        nowNanos += 1_000_000_000;
        prompt.offer();

        assertThat(prompt.holds).isTrue();
    }

    @Test
    void norForReadersOfHistoryWhoseSocketsTookTheirFirstBatchesAtOnce() {
        Reader prompt = new Reader("app", new Charge(MIB));
        prompt.take();
        List<Reader> behind = new ArrayList<>();
        for (int i = 0; i < 100; i++) {
            Charge history = new Charge(MIB);
            history.isHistory = true;
            Reader reader = new Reader("app", history);
            reader.take();
            behind.add(reader);
        }

        nowNanos += 1_000_000_000;
        behind.forEach(Reader::offer);
        prompt.offer();

        assertThat(behind).anyMatch(reader -> !reader.holds);
        assertThat(prompt.holds).isTrue();
    }

    @Test
    void aNewReaderDoesNotWaitForMinutesBehindACrowdThatNeverReads() {
        List<Reader> stalled = crowd("app", 1_000);

        nowNanos += TailMemory.MAX_WAIT_BEHIND_STALLED_NANOS;
        check();

        assertThat(stalled.get(999).evicted).isTrue();
    }

    @Test
    void readersThatTakeTurnsOnABusyConnectionHaveNotStalled() {
        List<Reader> readers = crowd("app", 100);
        readers.forEach(reader -> reader.holder.connectionProgress = () -> nowNanos);

        nowNanos += 5 * TailMemory.STALL_NANOS;
        check();
        assertThat(readers).noneMatch(reader -> reader.evicted);

        nowNanos += TailMemory.STALL_ON_BUSY_CONNECTION_NANOS;
        check();
        assertThat(readers.get(0).evicted).isTrue();
    }

    @Test
    void aReaderThatSharesItsBatchAfterAllGivesUpItsReservation() {
        List<Reader> blocking = crowd("other", 100);
        var paused = memory.new Holder("other", held, () -> {}, () -> {});
        assertThat(paused.hold(new Charge(MIB))).isFalse();
        blocking.forEach(reader -> reader.holder.close());
        check();

        Reader first = new Reader("other", new Charge(MIB));
        assertThat(paused.hold(first.batch)).isTrue();

        assertThat(held.sum()).isEqualTo(MIB + 2 * TailMemory.REFERENCE_BYTES);
    }

    @Test
    void nobodyIsJudgedJustAfterThisProcessStoodStill() {
        LongAdder checks = new LongAdder();
        TailMemory.afterStandstill(() -> nowNanos, timers::add).execute(checks::increment);
        nowNanos += 2 * TailMemory.STALL_NANOS;
        check();

        for (int i = 0; i < 10; i++) {
            assertThat(checks.sum()).isZero();
            nowNanos += TailMemory.STALL_NANOS / 10;
            check();
        }
        assertThat(checks.sum()).isOne();
    }

    @Test
    void smallerBatchesOfOtherCallersDoNotPassALargeOneForEver() {
        List<Reader> busy = Stream.of("a", "b", "c")
                .flatMap(caller -> crowd(caller, 10).stream())
                .toList();
        Reader large = new Reader("large", new Charge(9 * MIB));
        assertThat(large.holds).isFalse();

        for (int step = 0; step < 1_000 && !large.holds; step++) {
            nowNanos += 10_000_000;
            Reader next = busy.get(step % busy.size());
            if (next.holds) {
                next.take();
                next.offer();
            }
            check();
        }

        assertThat(large.holds).isTrue();
        assertThat(busy).noneMatch(reader -> reader.evicted);
    }

    @Test
    void oneCheckEvictsEnoughReadersOfSharedBatchesToMakeRoom() {
        List<Reader> stalled = new ArrayList<>(crowd("app", 8));
        for (int index = 0; index < 792; index++) {
            stalled.add(new Reader("app", stalled.get(index % 8).batch));
        }
        Reader waiting = new Reader("app", new Charge(MIB));
        assertThat(waiting.holds).isFalse();

        nowNanos += TailMemory.STALL_NANOS;
        check();
        check();

        assertThat(waiting.holds).isTrue();
        assertThat(stalled).anyMatch(reader -> !reader.evicted);
    }

    @Test
    void aNewReaderThatIsOnlyALittleBehindPassesSlowOnesOfItsOwnCaller() {
        assertThat(crowd("app", 100)).anyMatch(reader -> !reader.holds);

        assertThat(new Reader("app", new Charge(200 << 10)).holds).isTrue();
    }

    private void readSlowly(List<Reader> readers, int turns) {
        for (int turn = 0; turn < turns; turn++) {
            nowNanos += 5 * TailMemory.STALL_NANOS;
            readers.stream().filter(reader -> reader.holds).toList().forEach(reader -> {
                reader.take();
                reader.offer();
            });
        }
    }

    private List<Reader> crowd(String caller, int count) {
        return Stream.generate(() -> new Reader(caller, new Charge(MIB)))
                .limit(count)
                .toList();
    }

    private void check() {
        if (!timers.isEmpty()) {
            timers.remove().run();
        }
    }

    private final class Reader {
        final TailMemory.Holder holder;
        final Charge batch;
        boolean holds;
        boolean evicted;

        Reader(String caller, Charge batch) {
            this(caller, batch, null);
        }

        Reader(String caller, Charge batch, @Nullable Object connection) {
            this.batch = batch;
            holder = memory.new Holder(caller, held, this::offer, this::evict);
            holder.connection = connection;
            offer();
        }

        void offer() {
            holds = holder.hold(batch);
        }

        void take() {
            holds = false;
            holder.release(batch);
        }

        void evict() {
            evicted = true;
            holder.close();
        }
    }
}
