package io.streamlift.server.loop;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class ArrivalsTest {
    private final Polls polls = new Polls(0);
    private long nowNanos;
    private final Arrivals arrivals = new Arrivals(() -> nowNanos, _ -> polls, 0);
    private final EmbeddedChannel connection = new EmbeddedChannel(arrivals);

    @Test
    void inputOnAConnectionThatWasMerelyIdleIsNew() {
        run(60_000);

        assertThat(waitOfNextInputMillis()).isZero();
        assertThat(arrivals.isAlert()).isTrue();
    }

    @Test
    void inputThatIsFoundAfterAPauseIsAsOldAsThePause() {
        run(1_000);
        pause(5_000);
        polls.tick(nowNanos);

        assertThat(arrivals.isAlert()).isFalse();
        assertThat(waitOfNextInputMillis()).isBetween(4_800L, 5_000L);
        run(200);
        assertThat(arrivals.isAlert()).isTrue();
        assertThat(waitOfNextInputMillis()).isZero();
    }

    @Test
    void inputAgesWhileItsConnectionIsNotRead() {
        connection.config().setAutoRead(false);
        run(5_000);
        connection.config().setAutoRead(true);

        assertThat(waitOfNextInputMillis()).isBetween(4_800L, 5_000L);
    }

    @Test
    void afterALongPauseAConnectionWithInputIsClosedUnread() {
        pause(25_000);

        assertThat(connection.writeInbound(Unpooled.buffer(16).writeByte(1))).isFalse();
        assertThat(connection.isOpen()).isFalse();
    }

    @Test
    void aClientThatWasFrozenOrCutOffIsClosedUnread() {
        arrivals.expectKeepAlives();
        for (int i = 0; i < 10; i++) {
            run(5_000);
            assertThat(waitOfNextInputMillis()).isZero();
        }
        run(30_000);

        assertThat(connection.writeInbound(Unpooled.buffer(16).writeByte(1))).isFalse();
        assertThat(connection.isOpen()).isFalse();
    }

    private long waitOfNextInputMillis() {
        connection.writeInbound(Unpooled.buffer(16).writeByte(1));
        connection.releaseInbound();
        return TimeUnit.NANOSECONDS.toMillis(nowNanos - arrivals.arrivedNanos());
    }

    private void run(long millis) {
        for (long ran = 0; ran < millis; ran += Polls.TICK_MILLIS) {
            pause(Polls.TICK_MILLIS);
            polls.tick(nowNanos);
        }
    }

    private void pause(long millis) {
        nowNanos += TimeUnit.MILLISECONDS.toNanos(millis);
    }
}
