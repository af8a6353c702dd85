package io.streamlift.feed.core;

import io.streamlift.protocol.stream.StreamName;

/** What one partition holds: in its next checkpoint, and of its worker's memory. */
final class Tally {
    /** All that is unfinished goes into each checkpoint, which is one event. */
    private static final int FULL_CHECKPOINT_BYTES = 512 << 10;

    private static final int BYTES_OF_ALL_CHECKPOINTS = 16 << 20;

    private final WorkerMemory memory;
    private final int fullBytes;
    private long checkpointBytes;
    private long heapBytes;
    private int steps;
    private boolean closed;

    Tally(WorkerMemory memory, int partitions) {
        this.memory = memory;
        fullBytes = fullBytes(partitions);
    }

    /** No worker saves a larger checkpoint. */
    static int maxCheckpointBytes(int partitions) {
        return fullBytes(partitions) * 3 / 2;
    }

    private static int fullBytes(int partitions) {
        return Math.min(FULL_CHECKPOINT_BYTES, BYTES_OF_ALL_CHECKPOINTS / partitions);
    }

    /** A repeat may overfill a checkpoint, since a worker that is catching up keeps it full. */
    boolean hasRoomForRepeat() {
        return checkpointBytes < fullBytes + fullBytes / 4;
    }

    /** There is always room for one, so that other partitions cannot stop this one. */
    boolean hasRoomForStream() {
        return checkpointBytes == 0 || (checkpointBytes < fullBytes && memory.hasRoomFor(0));
    }

    /** The count is 1 or -1, here and below. */
    void addUnfinished(StreamName stream, int count) {
        checkpointBytes += (long) count * Backlog.checkpointBytes(stream);
        add(count * Backlog.heapBytes(stream), 0);
    }

    void addRemembered(StreamName stream, int count) {
        add(count * Backlog.heapBytes(stream), 0);
    }

    void addStep(long pageBytes, int count) {
        add(count * pageBytes, count);
    }

    /** Nothing of the partition counts any more. */
    void close() {
        add(-heapBytes, -steps);
        closed = true;
    }

    private void add(long moreBytes, int moreSteps) {
        if (!closed) {
            heapBytes += moreBytes;
            steps += moreSteps;
            memory.add(moreBytes);
            memory.steps += moreSteps;
        }
    }
}
