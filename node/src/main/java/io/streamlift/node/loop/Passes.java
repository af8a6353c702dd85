package io.streamlift.node.loop;

import io.streamlift.node.host.Host;
import io.streamlift.node.stats.Stat;
import io.streamlift.node.stats.Stats;
import java.util.ArrayList;
import java.util.List;

/** All of one loop's {@link Recurring} work, and the watchdog over it. */
public final class Passes {
    final Host host;
    final Stats stats;
    private final List<Recurring> all = new ArrayList<>();
    private boolean stopped;

    public Passes(Host host, Stats stats) {
        this.host = host;
        this.stats = stats;
    }

    /** Adds a kind of work. The gauge shows for how many seconds its pass has been under way. */
    public Recurring add(String name, Stat age) {
        Recurring work = new Recurring(this, name, age);
        all.add(work);
        return work;
    }

    /** Must be called about once a second, by a timer that waits for no other work. */
    public void tick() {
        all.forEach(Recurring::tick);
    }

    /** No step begins after this. */
    public void stop() {
        stopped = true;
    }

    boolean isStopped() {
        return stopped;
    }

    long nowMillis() {
        return Math.floorDiv(host.nanoTime(), 1_000_000);
    }
}
