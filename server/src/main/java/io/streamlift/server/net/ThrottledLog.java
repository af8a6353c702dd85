package io.streamlift.server.net;

import io.netty.channel.Channel;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Logs why connections were ended, at most once a second, so that a broken client cannot fill the disk. */
final class ThrottledLog {
    private static final Logger LOG = LoggerFactory.getLogger(ThrottledLog.class);
    private static final long QUIET_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final AtomicLong LAST_NANOS = new AtomicLong(System.nanoTime() - QUIET_NANOS);

    private ThrottledLog() {}

    static void closing(Channel channel, String reason) {
        long now = System.nanoTime();
        long last = LAST_NANOS.get();
        if (now - last >= QUIET_NANOS && LAST_NANOS.compareAndSet(last, now)) {
            LOG.warn("Closing the connection with {}: {}", channel.remoteAddress(), reason);
        }
    }
}
