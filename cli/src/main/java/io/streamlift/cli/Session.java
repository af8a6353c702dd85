package io.streamlift.cli;

import io.streamlift.client.BlockingClient;
import io.streamlift.client.StreamliftClient;
import io.streamlift.protocol.registry.AdminRequest;
import io.streamlift.protocol.registry.ClusterStatus;
import io.streamlift.protocol.registry.RegistryReply;
import io.streamlift.protocol.registry.WaveStatus;

/** One command's connection to a cluster. Every call waits for its answer. */
record Session(StreamliftClient client) implements AutoCloseable {
    <R extends RegistryReply> R ask(AdminRequest request, Class<R> replyType) {
        return BlockingClient.await(client.admin().send(request, replyType));
    }

    WaveStatus wave(AdminRequest request) {
        return ask(request, RegistryReply.Wave.class).status();
    }

    ClusterStatus status() {
        return BlockingClient.await(client.admin().status());
    }

    @Override
    public void close() {
        client.close();
    }
}
