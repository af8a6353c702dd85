package io.streamlift.node.log;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class BirthsTest {
    private static final long DAY = 1_800_000_000_000L;

    private record Stored(long stampMillis, long birthMillis) {}

    private final List<Stored> log = new ArrayList<>();
    private final Random random = new Random(1);
    private Births births = Births.NONE;
    private long floor;

    @Test
    void oneMarkServesWhileTheClocksKeepPaceEvenAcrossBoots() {
        for (int i = 0; i < 1_000; i++) {
            store(DAY + 1_000L * i, 1_000L * i + random.nextInt(50), 1 + i / 100);
        }

        assertThat(births.marks()).hasSize(1);
        requireLateByAtMost(150);
    }

    @Test
    void eventsThatComeLateNowAndThenLeaveTheEarlierOnesStoredLongAgo() {
        for (int i = 0; i < 100; i++) {
            long now = 60_000L * (i + 1);
            births = births.with(requireNonNull(births.markForCopy(i, DAY + now, 200, 1, now)), 0, 0);
        }

        assertThat(births.marks()).hasSize(2);
        assertThat(births.markAt(98).copiedByMillis()).isBetween(99 * 60_000L, 99 * 60_000L + 1_000);
    }

    @Test
    void wrongStampsChangeNoBirth() {
        for (int i = 0; i < Births.MAX_MARKS; i++) {
            store(random.nextLong(2 * DAY), 1_000L * i, 1);
        }

        requireLateByAtMost(500);
    }

    @Test
    void stampsThatStandStillForHalfAMinuteFitTheMarks() {
        for (int i = 0; i < 3_000; i++) {
            store(DAY, 10L * i, 1);
        }

        requireLateByAtMost(500);
    }

    @Test
    void mergedMarksMakeEventsOnlyYounger() {
        for (int i = 0; i < 2_000; i++) {
            store(random.nextLong(2 * DAY), 1_000L * i, 1);
        }

        assertThat(births.marks()).hasSize(Births.MAX_MARKS);
        requireLateByAtMost(2 * 2_000_000 / Births.MAX_MARKS);
    }

    @Test
    void anEventThatReplacesOthersGetsItsOwnBirth() {
        store(DAY, 0, 1);
        store(1, 1_000, 1);
        store(2 * DAY, 2_000, 1);
        log.subList(1, 3).clear();

        store(1, 60_000, 1);
        store(2, 60_001, 1);

        requireLateByAtMost(100);
    }

    @Test
    void freedEventsLoseTheirMarks() {
        for (int i = 0; i < 10; i++) {
            floor = Math.max(0, i - 2);
            store(random.nextLong(2 * DAY), 1_000L * i, 1);
        }

        assertThat(births.marks()).extracting(Births.Mark::position).containsExactly(7L, 8L, 9L);
    }

    @Test
    void aLongCopyKeepsOneMarkThatSaysWhenItEnded() {
        for (int i = 0; i < 1_000; i++) {
            long now = 1_000_000 + 100L * i;
            take(births.markForCopy(i, DAY + i, now - i, 1, now), DAY + i, i);
            assertThat(births.markAt(i).copiedByMillis()).isGreaterThanOrEqualTo(now);
        }

        assertThat(births.marks()).hasSize(1);
        requireLateByAtMost(5);
    }

    @Test
    void agingSomeEventsMakesNoneOlderThanItIsKnownToBe() {
        long stamp = DAY;
        for (long now = 1_000_000; log.size() < 2_000; now += random.nextInt(2_000)) {
            int first = log.size();
            for (int i = random.nextInt(4); i >= 0; i--) {
                stamp += random.nextInt(20) == 0 ? random.nextLong(-DAY, DAY) / 100 : random.nextInt(2_000);
                store(stamp, now, 1);
            }
            int from = random.nextInt(Math.max(0, first - 10), log.size());
            int to = random.nextInt(from, log.size()) + 1;
            long offset = log.get(from).birthMillis - log.get(from).stampMillis - random.nextInt(3_000);
            births.marksToAge(from, to == log.size() ? Long.MAX_VALUE : to, offset, 1, now, now)
                    .forEach(mark -> births = births.with(mark, 0, 0));
            for (int position = from; position < to; position++) {
                Stored event = log.get(position);
                long known = event.stampMillis + offset;
                log.set(position, new Stored(event.stampMillis, Math.min(event.birthMillis, known)));
                if (births.marks().size() < Births.MAX_MARKS) {
                    assertThat(births.of(position, event.stampMillis)).isLessThan(known + 100);
                }
            }
            requireLateByAtMost(Long.MAX_VALUE);
        }
    }

    @Test
    void noAgedMarkIsBoundedByAReadingOfAnEarlierBoot() {
        store(DAY, 10_000, 1);
        store(DAY, 15_000, 1);

        assertThat(births.marksToAge(0, 1, 5_000 - DAY, 2, 20_000, 20_000)).isEmpty();
        assertThat(births.marksToAge(0, Long.MAX_VALUE, 5_000 - DAY, 2, 20_000, 20_000))
                .containsExactly(new Births.Mark(1, 5_000 - DAY, 20_000, 2, 20_000));
    }

    private void store(long stampMillis, long nowMillis, int boot) {
        take(births.markForNew(log.size(), stampMillis, boot, nowMillis), stampMillis, nowMillis);
    }

    private void take(Births.@Nullable Mark mark, long stampMillis, long birthMillis) {
        births = mark == null ? births : births.with(mark, floor, 0);
        log.add(new Stored(stampMillis, birthMillis));
    }

    private void requireLateByAtMost(long millis) {
        for (int position = 0; position < log.size(); position++) {
            Stored event = log.get(position);
            assertThat(births.of(position, event.stampMillis) - event.birthMillis)
                    .as("event %d", position)
                    .isBetween(0L, millis);
        }
    }
}
