package io.streamlift.protocol.budget;

/**
 * Bounds work in progress by what finishes, as the congestion window of FAST TCP does. Work that finishes sooner than is wanted widens
 * the window, at most to twice its size in a round trip. Work that is late or fails narrows it.
 *
 * <p>It settles at its least size plus what finishes in the wanted time. So any number of windows in front of one server together keep
 * about that much of its time queued, however fast or slow it is. See journal/completion-windows.md. It is not thread-safe.
 */
public final class CompletionWindow {
    /** An answer tells of the window as it was a round trip ago. With all of each correction, the size would swing. */
    private static final double GAIN = 0.5;

    private final int least;
    private final int most;
    private double size;
    private int open;

    public CompletionWindow(int least, int most) {
        this.least = least;
        this.most = most;
        size = least;
    }

    public void began() {
        open++;
    }

    /** Takes how long the work took, and how long it may take, in any one unit. */
    public void finished(double took, double wanted) {
        double change = GAIN * Math.min(2, wanted / Math.max(took, Double.MIN_NORMAL) - 1 + least / size);
        // A window that is not being used has not been shown to be small enough.
        end(2 * open >= size ? change : Math.min(0, change));
    }

    /** Frees the place of work that has failed, or is waited for no longer. */
    public void abandoned() {
        end(-GAIN);
    }

    public int open() {
        return open;
    }

    public boolean isFull() {
        return open >= (int) size;
    }

    private void end(double change) {
        open--;
        size = Math.max(least, Math.min(most, size + change));
    }
}
