package io.streamlift.cli.trial.interfaces;

import io.streamlift.client.AppendResult;
import io.streamlift.client.ClientOptions;
import io.streamlift.client.Credentials;
import io.streamlift.client.EventBatch;
import io.streamlift.client.Events;
import io.streamlift.client.StreamliftClient;
import io.streamlift.client.StreamliftException;
import io.streamlift.client.SubscriptionListener;
import io.streamlift.local.LocalCluster;
import io.streamlift.protocol.stream.StoredEvent;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.ObjLongConsumer;

final class JavaApi implements Api {
    private final StreamliftClient client;

    JavaApi(LocalCluster cluster) {
        this(cluster, Credentials.NONE);
    }

    JavaApi(LocalCluster cluster, Credentials credentials) {
        client = StreamliftClient.connect(ClientOptions.of(cluster.addresses()).withCredentials(credentials))
                .waitingForRoom();
    }

    @Override
    public CompletableFuture<?> append(String stream, String json) {
        return client.append(stream, List.of(Events.json("posted", json))).thenAccept(result -> {
            if (!(result instanceof AppendResult.Appended)) {
                throw new IllegalStateException(result.toString());
            }
        });
    }

    @Override
    public CompletableFuture<List<Long>> read(String stream, long from, int limit) {
        return client.read(stream, from, limit)
                .thenApply(events -> events.stream().map(StoredEvent::position).toList());
    }

    @Override
    public CompletableFuture<?> follow(List<String> streams, ObjLongConsumer<String> listener) {
        return CompletableFuture.allOf(
                streams.stream().map(stream -> follow(stream, listener)).toArray(CompletableFuture<?>[]::new));
    }

    private CompletableFuture<?> follow(String stream, ObjLongConsumer<String> listener) {
        CompletableFuture<Long> opened = new CompletableFuture<>();
        client.subscribe(stream, StreamliftClient.END, new SubscriptionListener() {
            @Override
            public void onOpen(long from) {
                opened.complete(from);
            }

            @Override
            public void onEvents(EventBatch batch) {
                batch.events().forEach(event -> listener.accept(stream, event.position()));
            }

            @Override
            public void onError(StreamliftException error) {
                opened.completeExceptionally(error);
            }
        });
        return opened;
    }

    @Override
    public void close() {
        client.close();
    }
}
