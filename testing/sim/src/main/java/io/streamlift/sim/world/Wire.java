package io.streamlift.sim.world;

import java.time.Duration;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/** One direction between two endpoints. In fair weather it keeps order and loses nothing. */
public final class Wire {
    /** What happens to messages sent into a cut. */
    public enum Cut {
        /** They are gone, as when the connection is given up. */
        DROPS,
        /** They arrive when the cut ends, as when TCP outlasts it. */
        HOLDS
    }

    private static final long MIN_DELAY_NANOS = 200_000;
    /** As a real sender's queue, what is held for a cut wire is bounded. */
    private static final long MAX_HELD_BYTES = 32 << 20;

    /** After this long, a node gives up a connection to a peer that takes nothing. */
    private static final long HUNG_NANOS = 10_000_000_000L;

    private final World world;
    private final Dice dice;
    private final ArrayDeque<Runnable> held = new ArrayDeque<>();
    private Weather weather = Weather.FAIR;
    private @Nullable Cut cut;
    private long heldBytes;
    private long lastArrivalNanos;
    private long lateUntilNanos;
    private long lagNanos;
    private int mostBytes = Integer.MAX_VALUE;
    private long hungUntilNanos;

    Wire(World world, Dice dice) {
        this.world = world;
        this.dice = dice;
    }

    /** Carries a message that may be lost, repeated, delayed or overtaken. */
    public void carry(int bytes, Runnable arrival) {
        if (bytes > mostBytes && world.nowNanos() >= hungUntilNanos) {
            hungUntilNanos = world.nowNanos() + HUNG_NANOS;
        }
        if (world.nowNanos() < hungUntilNanos) {
            return;
        }
        if (cut == Cut.HOLDS && heldBytes + bytes <= MAX_HELD_BYTES) {
            heldBytes += bytes;
            held.add(() -> carry(bytes, arrival));
        } else if (cut == null && !dice.chance(weather.loss())) {
            world.afterNanos(inOrderDelayNanos(bytes) + hiccupNanos(), arrival);
            if (dice.chance(weather.repeat())) {
                world.afterNanos(inOrderDelayNanos(bytes) + longDelayNanos(), arrival);
            }
        }
    }

    /** Opens one direction of a connection over this wire. {@code broke} is run when the weather breaks it. */
    public Pipe openPipe(Runnable broke) {
        return new Pipe(broke);
    }

    public void cut(Cut kind) {
        cut = kind;
    }

    public boolean isCut() {
        return cut != null;
    }

    public void mend() {
        cut = null;
        heldBytes = 0;
        while (!held.isEmpty()) {
            held.remove().run();
        }
    }

    public void setWeather(Weather weather) {
        this.weather = weather;
    }

    /** Makes every message take that much longer, as over a long way or through a full queue. */
    public void lagBy(Duration lag) {
        lagNanos = lag.toNanos();
    }

    /** As a wrong MTU does: a connection works until its first larger message, and then hangs. */
    public void passOnlyUpTo(int bytes) {
        mostBytes = bytes;
    }

    /** Whether messages may be lost, or some that were sent may still be held up. */
    public boolean isHindered() {
        return cut != null
                || mostBytes < Integer.MAX_VALUE
                || lagNanos > 0
                || !weather.equals(Weather.FAIR)
                || lateUntilNanos > world.nowNanos();
    }

    public long heldBytes() {
        return heldBytes;
    }

    void heal() {
        weather = Weather.FAIR;
        lagNanos = 0;
        mostBytes = Integer.MAX_VALUE;
        hungUntilNanos = 0;
        mend();
    }

    private long inOrderDelayNanos(int bytes) {
        long arrival = world.nowNanos() + lagNanos + dice.between(50_000, 500_000);
        lastArrivalNanos = Math.max(arrival, lastArrivalNanos) + bytes;
        return lastArrivalNanos - world.nowNanos();
    }

    private long hiccupNanos() {
        return dice.chance(weather.delay()) ? longDelayNanos() : 0;
    }

    private long longDelayNanos() {
        long delay = dice.spread(
                MIN_DELAY_NANOS, Math.max(MIN_DELAY_NANOS, weather.maxDelay().toNanos()));
        lateUntilNanos = Math.max(lateUntilNanos, world.nowNanos() + delay);
        return delay;
    }

    long lateUntilNanos() {
        return lateUntilNanos;
    }

    /** Like TCP: what arrives is a prefix of what was sent, however late. */
    public final class Pipe {
        /** TCP hides most losses, so only this share of them ends a connection. */
        private static final double BREAKING_SHARE = 0.2;

        private final Runnable broke;
        private long lastNanos;
        private long unsentBytes;
        private boolean broken;

        private Pipe(Runnable broke) {
            this.broke = broke;
        }

        public void send(int bytes, Runnable arrival) {
            broken |= bytes > mostBytes;
            if (broken) {
                return;
            }
            if (cut != null) {
                unsentBytes += bytes;
                held.add(() -> {
                    unsentBytes -= bytes;
                    send(bytes, arrival);
                });
            } else if (dice.chance(weather.loss() * BREAKING_SHARE)) {
                broken = true;
                world.afterNanos(longDelayNanos(), broke);
            } else {
                lastNanos = Math.max(lastNanos, world.nowNanos() + inOrderDelayNanos(bytes) + hiccupNanos());
                world.afterNanos(lastNanos - world.nowNanos(), arrival);
            }
        }

        public long unsentBytes() {
            return unsentBytes;
        }
    }
}
