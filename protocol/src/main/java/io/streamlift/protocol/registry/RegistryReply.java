package io.streamlift.protocol.registry;

import io.streamlift.protocol.access.TokenInfo;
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
            long registryPosition,
            long tokensVersion,
            List<Job> jobs,
            @Nullable ClusterView view) implements RegistryReply {}

    record Records(List<StreamRecord> records) implements RegistryReply {}

    /** Some of a job's streams, perhaps none. {@code resumeAfter} is null once the pass has reached the end. */
    record Work(List<WorkItem> items, @Nullable StreamName resumeAfter) implements RegistryReply {}

    /** An operator's command took effect. The message says what happened, and what to do next if anything. */
    record Done(String message) implements RegistryReply {}

    record Cluster(ClusterStatus status) implements RegistryReply {}

    record Recent(Timeline timeline) implements RegistryReply {}

    record Wave(WaveStatus status) implements RegistryReply {}

    /** Oldest first. */
    record Waves(List<WaveStatus> waves) implements RegistryReply {}

    /** One page of a dry run. {@code resumeAfter} is null on the last. */
    record Estimate(WaveEstimate page, @Nullable StreamName resumeAfter) implements RegistryReply {}

    /** One page of a listing, perhaps empty. {@code resumeAfter} is null on the last. */
    record Streams(List<StreamEntry> streams, @Nullable StreamName resumeAfter) implements RegistryReply {}

    /** A sentence for each stream that was asked about, in order. */
    record Explanations(List<String> sentences) implements RegistryReply {}

    /** Whether stopping a node would leave every stream that has a majority now with one, and if not, why. */
    record RestartSafety(boolean safe, long streamsInterrupted, String reason) implements RegistryReply {}

    /** What an operator's request names does not exist: a wave or a token. */
    record NotFound(String reason) implements RegistryReply {}

    /** Some or all tokens, oldest first, as of a version that rises with every change to any. */
    record Tokens(long version, List<TokenInfo> tokens) implements RegistryReply {}
}
