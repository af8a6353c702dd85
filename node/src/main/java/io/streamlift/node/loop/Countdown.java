package io.streamlift.node.loop;

/** Runs a task once some number of others have finished, all on one loop. */
public final class Countdown implements Runnable {
    private final Runnable done;
    private int left;

    private Countdown(int count, Runnable done) {
        this.left = count;
        this.done = done;
    }

    /** What each of {@code count} tasks runs when it finishes. If there are none, {@code done} runs now. */
    public static Runnable of(int count, Runnable done) {
        if (count == 0) {
            done.run();
        }
        return new Countdown(count, done);
    }

    @Override
    public void run() {
        if (--left == 0) {
            done.run();
        }
    }
}
