package io.streamlift.node.loop;

import io.streamlift.node.host.Host;
import io.streamlift.node.stats.Stat;
import io.streamlift.node.stats.Stats;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The boundary of one loop's pacing and statistics. An exception anywhere else halts the node, since it may be about to harm data. These only
 * advise, and would fail alike on every node under the same load. So the node counts their failure, resets them, and goes on.
 */
public final class Advice {
    private static final Logger LOG = LoggerFactory.getLogger(Advice.class);

    private final Host host;
    private final Stats stats;

    public Advice(Host host, Stats stats) {
        this.host = host;
        this.stats = stats;
    }

    /** The work must change no replica and answer no request. {@code reset} puts back whatever it may have left half changed. */
    public void run(Runnable work, Runnable reset) {
        try {
            work.run();
        } catch (RuntimeException e) {
            failed(e);
            reset.run();
        }
    }

    /** The same for work that keeps nothing which could make it fail again. */
    public void run(Runnable work) {
        run(work, () -> {});
    }

    /** The same for work that gives a figure. */
    public <T> T get(Supplier<T> work, T otherwise) {
        try {
            return work.get();
        } catch (RuntimeException e) {
            failed(e);
            return otherwise;
        }
    }

    /** A failure may repeat at every tick, so it is logged ever more seldom. */
    private void failed(RuntimeException failure) {
        stats.count(Stat.ADVICE_FAILURES);
        if (Long.bitCount(stats.get(Stat.ADVICE_FAILURES)) == 1) {
            LOG.error(
                    "Pacing or statistics have failed, which is a bug. The node goes on without their advice", failure);
        }
        host.adviceFailed(failure);
    }
}
