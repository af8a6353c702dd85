package io.streamlift.workload.schedule;

/** Takes a schedule's arrivals in order. Times are nanoseconds from the start of the first phase. */
public interface Arrivals {
    /** As the start of a read: the stream's tail. */
    double TAIL = -1;

    /** As the group of a subscription: those that pick an active stream. A hot entry's group is its stream. */
    int CROWD = -1;

    void append(long at, int stream);

    /** Conditional appends at one position. A lone one on a new stream is a plain creation. */
    void race(long at, int stream, int racers);

    /** Starts at the {@link #TAIL}, or that far along the stream's known positions, in {@code [0, 1)}. */
    void read(long at, int stream, int pages, double start);

    void subscribe(long at, int stream, int group);

    /** Closes the newest subscription of the group, which is on this stream. */
    void unsubscribe(long at, int stream, int group);
}
