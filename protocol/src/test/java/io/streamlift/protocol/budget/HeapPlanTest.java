package io.streamlift.protocol.budget;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class HeapPlanTest {
    @ParameterizedTest
    @ValueSource(longs = {160, 256, 512, 3_200, 65_536})
    void thePartsFitTheHeapWithEveryBudgetOfThePortsFilled(long heapMib) {
        HeapPlan plan = new HeapPlan(heapMib << 20);
        pinAll(plan.tailsInSets());
        List.of(
                        plan.nativeConnections(16_000),
                        plan.nativeBytes(),
                        plan.httpConnections(3_000),
                        plan.bodyBytes(),
                        plan.grpcCalls(200_000),
                        plan.bodyBytes())
                .forEach(HeapPlanTest::fill);

        assertThat(plan.ports.usedBytes()
                        + plan.coreBytes()
                        + plan.storageBytes()
                        + plan.storagePeakBytes()
                        + plan.tailEventBytes())
                .isBetween(0.9 * (heapMib << 20), 1.0 * (heapMib << 20));
    }

    @Test
    void aLargeRequestTakesItsRoomFromTheBudgetThatHoldsTheMost() {
        HeapPlan plan = new HeapPlan(256 << 20);
        Budget.Share connection = plan.httpConnections(3_000).open(() -> {});
        connection.hold(1);
        fill(plan.nativeBytes());
        fill(plan.grpcCalls(200_000));

        assertThat(plan.bodyBytes().open(() -> {}).hold(8 << 20)).isTrue();

        assertThat(plan.ports.usedBytes()).isLessThanOrEqualTo((double) plan.ports.capacityBytes);
        assertThat(connection.isClosed()).isFalse();
    }

    @Test
    void strangersGoFirstThoughTheirBudgetIsFarFromFull() {
        BudgetPool pool = new BudgetPool(100);
        Budget calls = pool.add(10_000, 1);
        Budget.Share known = calls.open(() -> {}).identify("token");
        known.hold(1);

        for (int call = 0; call < 200; call++) {
            calls.open(() -> {}).hold(1);
        }

        assertThat(calls.used()).isEqualTo(100);
        assertThat(known.isClosed()).isFalse();
    }

    @Test
    void whatSeveralPortsPinTogetherLeavesRoomForConnections() {
        HeapPlan plan = new HeapPlan(256 << 20);
        Budget connections = plan.nativeConnections(16_000);

        List.of(plan.tailsInSets(), plan.bodyBytes(), plan.bodyBytes()).forEach(HeapPlanTest::pinAll);
        connect(connections, 500);

        assertThat(plan.ports.usedBytes()).isLessThanOrEqualTo((double) plan.ports.capacityBytes);
        assertThat(connections.used()).isEqualTo(500);
    }

    @Test
    void aPortThatHasPinnedTheMostEvictsNobodyAtAnother() {
        HeapPlan plan = new HeapPlan(256 << 20);
        Budget connections = plan.nativeConnections(16_000);
        connect(connections, 4_000);

        pinAll(plan.tailsInSets());

        assertThat(connections.used()).isEqualTo(4_000);
        assertThat(plan.bodyBytes().open(() -> {}).pin(1 << 20)).isTrue();
    }

    @Test
    void aSmallHeapRunsFewerLoopsThanAreAskedFor() {
        assertThat(new HeapPlan(64 << 20).limitLoops(4)).isEqualTo(1);
        assertThat(new HeapPlan(256 << 20).limitLoops(16)).isEqualTo(2);
        assertThat(new HeapPlan(1 << 30).limitLoops(3)).isEqualTo(3);
    }

    private static void connect(Budget connections, int count) {
        for (int caller = 0; caller < count; caller++) {
            connections.open(() -> {}).identify(caller).hold(1);
        }
    }

    private static void pinAll(Budget budget) {
        for (int caller = 0; caller < 1_000; caller++) {
            budget.open(() -> {}).identify(caller).pin(budget.capacity() / 1_000);
        }
    }

    private static void fill(Budget budget) {
        for (int share = 0; share < 200; share++) {
            budget.open(() -> {}).identify("greedy").hold(budget.capacity() / 200);
        }
    }
}
