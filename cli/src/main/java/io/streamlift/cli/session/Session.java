package io.streamlift.cli.session;

import io.streamlift.client.BlockingClient;
import io.streamlift.client.StreamliftClient;
import io.streamlift.protocol.registry.AdminRequest;
import io.streamlift.protocol.registry.ClusterStatus;
import io.streamlift.protocol.registry.RegistryReply;
import io.streamlift.protocol.registry.StreamEntry;
import io.streamlift.protocol.registry.WaveStatus;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.UUID;

/** One command's connection to a cluster. Every call waits for its answer. */
public record Session(StreamliftClient client, Changes changes) implements AutoCloseable {
    public Session(StreamliftClient client) {
        this(client, new Changes());
    }

    public <R extends RegistryReply> R ask(AdminRequest request, Class<R> replyType) {
        R reply = BlockingClient.await(client.admin().send(request, replyType));
        changes.answered(request, reply);
        return reply;
    }

    public WaveStatus wave(AdminRequest request) {
        return ask(request, RegistryReply.Wave.class).status();
    }

    /** What the registry is doing for each stream, or why it does nothing. */
    public List<String> explain(List<StreamEntry> streams) {
        return ask(
                        new AdminRequest.Explain(
                                streams.stream().map(StreamEntry::stream).toList()),
                        RegistryReply.Explanations.class)
                .sentences();
    }

    public ClusterStatus status() {
        return BlockingClient.await(client.admin().status());
    }

    /** The cluster's id, and those that it had before its registry was rebuilt. */
    public Set<UUID> clusterIds() {
        Set<UUID> ids = new HashSet<>(Set.of(BlockingClient.await(client.view()).cluster()));

        ids.addAll(
                ask(new AdminRequest.GetLineage(), RegistryReply.Lineage.class).formerClusters());
        return ids;
    }

    @Override
    public void close() {
        client.close();
    }
}
