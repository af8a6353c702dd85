package io.streamlift.server.net;

import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.protocol.client.Response;
import io.streamlift.protocol.stream.EventBlock;
import io.streamlift.server.loop.Loop;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class DeliverySpacingTest {
    private static final Response EVENTS = new Response.Delivery(1, 0, EventBlock.EMPTY);

    private final AtomicLong turnSpacingNanos = new AtomicLong(2_000_000);
    private final Loop loop = new Loop("loop", turnSpacingNanos::get);
    private final Semaphore writes = new Semaphore(0);
    private final DeliverySpacing spacing = new DeliverySpacing(loop, writes::release);
    private final long now = System.nanoTime();

    @AfterEach
    void closeLoop() {
        loop.close();
    }

    @Test
    void onlyEventsThatCloselyFollowOthersAreHeldAndOnlyOnABusyNode() {
        assertThat(spacing.mayHold(List.of(EVENTS), now)).isFalse();
        assertThat(spacing.mayHold(List.of(EVENTS), now + 5_000_000)).isTrue();
        assertThat(spacing.mayHold(List.of(EVENTS, new Response.Appended(2, 0, 1)), now + 5_000_000))
                .isFalse();
        assertThat(spacing.mayHold(List.of(EVENTS), now + 6_000_000)).isFalse();

        turnSpacingNanos.set(0);
        assertThat(spacing.mayHold(List.of(EVENTS), now + 6_000_001)).isFalse();
    }

    @Test
    void whatIsHeldIsWrittenThoughNothingFollows() throws InterruptedException {
        for (int round = 0; round < 3; round++) {
            spacing.writeLater();
            assertThat(writes.tryAcquire(30, TimeUnit.SECONDS)).isTrue();
        }
    }
}
