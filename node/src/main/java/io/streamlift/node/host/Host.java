package io.streamlift.node.host;

import io.streamlift.protocol.cluster.NodeInfo;
import io.streamlift.protocol.registry.RegistryReply;
import io.streamlift.protocol.registry.RegistryRequest;
import io.streamlift.protocol.stream.StreamName;
import io.streamlift.protocol.wire.ByteView;
import io.streamlift.protocol.wire.WireWriter;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * One shard's world: a single-threaded loop, clocks, links to peers and the registry. Only {@link #execute} may be
 * called from other threads. An exception that escapes a task is a broken invariant, and must stop the node.
 */
public interface Host extends Executor {
    /** Runs the task on the loop, later, after the input that is already waiting. Tasks run in the order given. */
    @Override
    void execute(Runnable task);

    void schedule(long delayMillis, Runnable task);

    /** A monotonic clock, for every duration and timer. */
    long nanoTime();

    /** The system's time of day, which is only a vote on the cluster's. It may step either way at any time. */
    long wallMillis();

    /** Sends a frame, connecting if need be. It may be lost, but never reaches a node with another id. */
    void send(NodeInfo peer, ByteView frame);

    /** Bytes given to {@link #send} for that peer that have not left this machine. */
    long backlogBytes(int peer);

    /** Breaks the connection that {@link #send} uses for that peer, so that the next frame opens another. */
    void redial(int peer);

    /**
     * As {@link #send}, for a frame of about that size, on a second connection whose bytes no loop handles. Its frames keep their order,
     * but not with those of the first. Nobody is told when it breaks.
     *
     * @param frame runs later, on any thread, and is given an empty buffer to work in
     */
    void sendHistory(NodeInfo peer, int bytes, Function<WireWriter, ByteView> frame);

    /** Bytes that any shard has given to {@link #sendHistory} for that peer, and that have not left this machine. */
    long historyBacklogBytes(int peer);

    /** Asks the registry. The callback runs exactly once, on the loop, within a few seconds. */
    void ask(RegistryRequest request, Consumer<RegistryReply> reply);

    /** Whether the flush of the registry's mark, which follows every heartbeat, has been under way for seconds. An idle node makes no other. */
    boolean isDiskHanging();

    SavedCopies savedCopies();

    /**
     * Turning this off gains nothing. A test does so through the fault file, to time one cluster with and without demotion. See
     * journal/demotion.md.
     */
    default boolean allowsDemotion() {
        return true;
    }

    /** Is told at every tick whether a wave takes time that the shard's appends need. Deliveries may then wait for milliseconds. */
    default void favourAppends(boolean favour) {}

    /** Is told of an exception in pacing or statistics, which does not stop the node. The simulator fails on it. */
    default void adviceFailed(RuntimeException failure) {}

    /** Is told just before a copy's events are deleted. The simulator then checks that other disks can read them. */
    default void freeing(StreamName stream) {}
}
