package io.streamlift.cli.stream;

import io.streamlift.cli.session.Session;
import io.streamlift.cli.stream.CopyFinder.Holder;
import io.streamlift.cli.stream.RecoveryPolicy.Decision;
import io.streamlift.cli.stream.RecoveryPolicy.OnHidden;
import io.streamlift.cli.stream.RecoveryPolicy.Proceed;
import io.streamlift.cli.stream.RecoveryPolicy.Refuse;
import io.streamlift.node.recovery.ExpiryDoubt;
import io.streamlift.node.recovery.RecoveryPlan;
import io.streamlift.protocol.registry.AdminRequest;
import io.streamlift.protocol.registry.RegistryReply;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/** Settles each {@link ExpiryDoubt} in one run of recoveries, by waiting if that is soon enough, and otherwise as the operator says. */
final class ExpiryCheck {
    /** Copies that have lost no time lag by less, and that is not worth reading them again. */
    private static final long MAX_PAUSE_MILLIS = 2_000;

    private static final long MAX_WAIT_MILLIS = 240_000;

    /** When the lost nodes were first seen to have stopped. It must stand still, or a busy stream would always have an event in doubt. */
    private final AtomicLong stoppedMillis = new AtomicLong(Long.MAX_VALUE);

    /** The stream's lost nodes must be known to serve it no more. */
    Decision decide(Session session, RecoveryPlan<Holder> plan, boolean hasLatestCopy, @Nullable OnHidden onAge) {
        if (onAge == OnHidden.SHOW) {
            return new Proceed(plan);
        }
        long now = System.currentTimeMillis();
        long stopped = stoppedMillis.accumulateAndGet(now, Math::min);
        ExpiryDoubt doubt = ExpiryDoubt.of(
                plan,
                hasLatestCopy,
                stopped,
                now,
                notes -> session.ask(new AdminRequest.GetAgeClock(notes.clockQuestion()), RegistryReply.LastClock.class)
                        .clock());

        if (doubt.lastsMillis() <= MAX_PAUSE_MILLIS) {
            pause(Duration.ofMillis(doubt.lastsMillis()));
            return new Proceed(plan);
        }
        if (onAge == OnHidden.HIDE) {
            return new Proceed(plan.deletingBelow(doubt.endExclusive()));
        }
        if (doubt.lastsMillis() <= MAX_WAIT_MILLIS - (now - stopped)) {
            return new Proceed(plan, doubt.lastsMillis());
        }
        return new Refuse("events " + plan.firstPosition() + " to " + (doubt.endExclusive() - 1)
                + " may have expired on its lost nodes, but its copy counts them as younger; see --on-age");
    }

    private static void pause(Duration time) {
        long dueNanos = System.nanoTime() + time.toNanos();
        for (long left = time.toNanos(); left > 0; left = dueNanos - System.nanoTime()) {
            LockSupport.parkNanos(left);
        }
    }
}
