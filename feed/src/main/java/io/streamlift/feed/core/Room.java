package io.streamlift.feed.core;

/** Gives a worker memory, beyond the {@link GroupWorker#leastBytes} that it may always use. A worker that is refused takes in less at once. */
public interface Room {
    Room AMPLE = new Room() {
        @Override
        public boolean take(long bytes) {
            return true;
        }

        @Override
        public void giveBack(long bytes) {}
    };

    boolean take(long bytes);

    void giveBack(long bytes);
}
