package io.streamlift.protocol.registry;

import io.streamlift.protocol.cluster.ClusterView;
import io.streamlift.protocol.cluster.NodeList;
import io.streamlift.protocol.cluster.StreamRecord;
import io.streamlift.protocol.stream.StreamName;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The registry's answer to a request. */
public sealed interface RegistryReply {
    /** No answer came in time. A command may or may not have been applied, and may yet be. */
    record Unavailable(String reason) implements RegistryReply {}

    /** The request is wrong, and changed nothing. */
    record Rejected(String reason) implements RegistryReply {}

    /** The sender's id is retired. It must stop, and may join again only as a new node. */
    record Retired(String reason) implements RegistryReply {}

    /**
     * The node may start.
     *
     * @param toCompare the peers it must compare replicas with before it trusts its disk: every node that shares a
     *     record with it, less the shunned; none after a proven farewell
     * @param shunned as of its last heartbeat
     */
    record Booted(int node, int boot, NodeList toCompare, NodeList shunned, ClusterView view)
            implements RegistryReply {}

    /** Answers a heartbeat. {@code view} is null if the node's is current. */
    record Pulse(
            long registryPosition, List<Job> jobs, @Nullable ClusterView view) implements RegistryReply {}

    record Records(List<StreamRecord> records) implements RegistryReply {}

    /** Some of a job's streams, perhaps none. {@code resumeAfter} is null once the pass has reached the end. */
    record Work(List<WorkItem> items, @Nullable StreamName resumeAfter) implements RegistryReply {}
}
