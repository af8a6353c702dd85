package io.streamlift.server.net;

import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.server.loop.Loop;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class DeliveryQueueTest {
    private static final long WRITE_NANOS = 25_000;
    private static final long AMPLE_NANOS = 1_000_000_000;

    private final AtomicLong turnSpacingNanos = new AtomicLong();
    private final Loop loop = new Loop("loop", turnSpacingNanos::get);
    private long nowNanos;
    private int written;
    private final DeliveryQueue queue = new DeliveryQueue(loop, () -> nowNanos);

    @AfterEach
    void closeLoop() {
        loop.close();
    }

    @Test
    void aLoneSubscriberNeverWaits() {
        for (int event = 1; event <= 5; event++) {
            add(1);
            assertThat(queue.runUntil(nowNanos)).isFalse();
            assertThat(written).isEqualTo(event);
        }
    }

    @Test
    void aRoundStopsWhenItsTimeIsUpAndGoesOnWithoutAGap() {
        add(10);

        assertThat(queue.runUntil(nowNanos + 3 * WRITE_NANOS)).isTrue();
        assertThat(written).isEqualTo(3);
        assertThat(queue.runUntil(nowNanos + AMPLE_NANOS)).isFalse();
        assertThat(written).isEqualTo(10);
    }

    @Test
    void theGapGrowsWithTheRoundAndWithTheMachinesLoadUpToALimit() {
        assertGapAfterRoundOf(3, 2 * DeliveryQueue.GAP_NANOS_PER_CONNECTION);
        assertGapAfterRoundOf(100, DeliveryQueue.LONGEST_OWN_GAP_NANOS);
        turnSpacingNanos.set(2_000_000);
        assertGapAfterRoundOf(1, DeliveryQueue.LONGEST_GAP_NANOS);
    }

    @Test
    void aLoopThatIsShortOfTimeLeavesLongerGaps() {
        loop.setShortOfTime(true);

        assertGapAfterRoundOf(2, DeliveryQueue.SHORT_OF_TIME_MULTIPLE * DeliveryQueue.GAP_NANOS_PER_CONNECTION);
        assertGapAfterRoundOf(100, DeliveryQueue.SHORT_OF_TIME_MULTIPLE * DeliveryQueue.LONGEST_OWN_GAP_NANOS);
    }

    @Test
    void whatWaitsForAGapIsWrittenThoughNothingFollows() throws InterruptedException {
        DeliveryQueue real = new DeliveryQueue(loop, System::nanoTime);
        loop.doInSpareTime(real);
        for (int round = 0; round < 20; round++) {
            CountDownLatch all = new CountDownLatch(50);
            loop.execute(() -> IntStream.range(0, 50).forEach(_ -> real.add(all::countDown)));
            all.await();
        }
    }

    @Test
    void aTaskDoesNotWaitForTheRestOfARound() {
        DeliveryQueue real = new DeliveryQueue(loop, System::nanoTime);
        loop.doInSpareTime(real);
        AtomicInteger done = new AtomicInteger();
        CompletableFuture<Integer> doneBeforeTask = new CompletableFuture<>();
        Runnable slowWrite = () -> {
            done.incrementAndGet();
            LockSupport.parkNanos(doneBeforeTask.isDone() ? 0 : 1_000_000);
        };
        loop.execute(() -> {
            real.add(() -> loop.execute(() -> doneBeforeTask.complete(done.get())));
            IntStream.range(0, 2_000).forEach(_ -> real.add(slowWrite));
        });

        assertThat(doneBeforeTask.join()).isLessThan(1_000);
    }

    private void assertGapAfterRoundOf(int connections, long gapNanos) {
        nowNanos += AMPLE_NANOS;
        long beganNanos = nowNanos;
        add(connections);
        queue.runUntil(nowNanos + AMPLE_NANOS);
        written = 0;
        add(1);

        nowNanos = beganNanos + gapNanos - 1;
        assertThat(queue.runUntil(nowNanos + AMPLE_NANOS)).isFalse();
        assertThat(written).isZero();
        nowNanos++;
        queue.runUntil(nowNanos + AMPLE_NANOS);
        assertThat(written).isOne();
    }

    private void add(int connections) {
        for (int i = 0; i < connections; i++) {
            queue.add(() -> {
                written++;
                nowNanos += WRITE_NANOS;
            });
        }
    }
}
