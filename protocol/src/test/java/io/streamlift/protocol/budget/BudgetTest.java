package io.streamlift.protocol.budget;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class BudgetTest {
    private final Budget budget = new Budget(80);

    @Test
    void theCallerThatHoldsTheMostGivesWayHoweverOldTheOthersAre() {
        Budget.Share modest = hold("modest", 20);
        Budget.Share first = hold("greedy", 30);
        Budget.Share second = hold("greedy", 30);

        assertThat(modest.hold(5)).isTrue();

        assertThat(first.isClosed()).isTrue();
        assertThat(second.isClosed()).isFalse();
        assertThat(budget.used()).isEqualTo(55);
    }

    @Test
    void anonymousCallersDisplaceAnEighthAtMostAndANewOneAlwaysGetsIn() {
        List<Budget.Share> known =
                Stream.generate(() -> hold("app", 1)).limit(80).toList();

        for (int i = 0; i < 1_000; i++) {
            assertThat(budget.open(() -> {}).hold(1)).isTrue();
        }

        assertThat(known).filteredOn(Budget.Share::isClosed).hasSize(10);
    }

    @Test
    void withinOneCallerWhatIsSmallOrMakesProgressIsSpared() {
        Budget.Share small = hold("app", 1);
        Budget.Share touched = hold("app", 25);
        Budget.Share draining = hold("app", 26);
        Budget.Share stalled = hold("app", 25);
        touched.touch();
        draining.release(1);

        hold("app", 10);

        assertThat(List.of(small, touched, draining)).noneMatch(Budget.Share::isClosed);
        assertThat(stalled.isClosed()).isTrue();
    }

    @Test
    void pinnedSharesAreNeverEvictedAndLeaveRoomForOthers() {
        List<Budget.Share> pinned = Stream.generate(() -> hold("greedy", 0))
                .takeWhile(share -> share.pin(1))
                .toList();
        assertThat(pinned).hasSizeBetween(60, 64);

        assertThat(hold("other", 50).isClosed()).isTrue();
        assertThat(hold("other", 8).pin(0)).isTrue();
        assertThat(pinned).noneMatch(Budget.Share::isClosed);
    }

    @Test
    void aCallerCannotTakeMoreWhileItsEvictedSharesHaveNotBeenFreed() {
        List<Budget.Share> granted = Stream.generate(() -> hold("greedy", 20))
                .limit(100)
                .takeWhile(share -> !share.isClosed())
                .toList();
        assertThat(granted).hasSize(9);
        assertThat(hold("other", 20).isClosed()).isFalse();

        granted.forEach(Budget.Share::close);

        assertThat(hold("greedy", 20).isClosed()).isFalse();
    }

    @Test
    void someRequestsFinishHoweverManyAreArrivingAtOnce() {
        int parts = 64;
        Budget memory = new Budget(16L * parts);
        Budget.Share[] bodies = new Budget.Share[256];
        int[] received = new int[bodies.length];
        int finished = 0;
        for (int step = 0; step < 10 * parts * bodies.length; step++) {
            int sender = step % bodies.length;
            if (step >= bodies.length && bodies[sender].isClosed()) {
                bodies[sender].close();
            }
            if (step < bodies.length || bodies[sender].isClosed()) {
                bodies[sender] = memory.open(() -> {});
                received[sender] = 0;
            }
            // Each part counts as progress, as it does at the ports.
            if (bodies[sender].identify("importer").hold(1) && ++received[sender] == parts) {
                finished++;
                bodies[sender].close();
            }
        }

        assertThat(finished).isPositive();
    }

    @Test
    void noSequenceOfStepsExceedsTheCapacityOrLeaks() {
        SplittableRandom random = new SplittableRandom(1);
        List<Budget.Share> open = new ArrayList<>();
        for (int step = 0; step < 20_000; step++) {
            Budget.Share share = budget.open(() -> {});
            open.add(share);
            share.hold(random.nextInt(30));
            Budget.Share any = open.get(random.nextInt(open.size()));
            switch (random.nextInt(3)) {
                case 0 -> any.identify(random.nextInt(4));
                case 1 -> any.pin(random.nextInt(10));
                default -> any.touch();
            }
            if (open.size() > 12) {
                open.remove(random.nextInt(open.size())).close();
            }
            assertThat(budget.used()).isBetween(0L, 80L);
        }
        open.forEach(Budget.Share::close);
        assertThat(budget.used()).isZero();
        assertThat(hold("app", 80).isClosed()).isFalse();
    }

    private Budget.Share hold(String caller, long amount) {
        Budget.Share share = budget.open(() -> {}).identify(caller);
        share.hold(amount);
        return share;
    }
}
