package io.streamlift.compare.streamlift;

import io.streamlift.client.Admin;
import io.streamlift.client.AppendResult;
import io.streamlift.client.BlockingClient;
import io.streamlift.client.ClientOptions;
import io.streamlift.client.StreamliftClient;
import io.streamlift.compare.drive.Driver;
import io.streamlift.compare.drive.Store;
import io.streamlift.local.ClusterOptions;
import io.streamlift.protocol.Limits;
import io.streamlift.protocol.registry.AdminRequest;
import io.streamlift.protocol.registry.RegistryReply;
import io.streamlift.protocol.registry.Selection;
import io.streamlift.protocol.registry.WaveSpec;
import io.streamlift.protocol.registry.WaveStatus;
import io.streamlift.protocol.stream.Event;
import io.streamlift.protocol.stream.EventBlock;
import io.streamlift.protocol.stream.StoredEvent;
import io.streamlift.workload.display.Display;
import io.streamlift.workload.format.Population;
import io.streamlift.workload.format.Workload;
import io.streamlift.workload.run.OwnCluster;
import io.streamlift.workload.run.Site;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Each lane has a client of its own. */
public final class StreamliftStore implements Store {
    /** The longest there can be. Kafka's producer keeps trying for two minutes. */
    private static final Duration DEADLINE = Duration.ofSeconds(90);

    private static final int BYTES_IN_FLIGHT = 128 << 20;
    private static final int READERS = 256;
    private static final int READ_BYTES = 512 << 10;

    private final OwnCluster cluster;
    private final Population population;
    private final List<StreamliftClient> clients;
    private final Admin admin;

    public StreamliftStore(Workload workload, @Nullable Path dir, Display display) throws IOException {
        population = new Population(workload, 1);
        cluster = OwnCluster.start(ClusterOptions.of(workload.nodes()), new Site.Own(dir, false, false, null), display);
        ClientOptions options = ClientOptions.of(cluster.processes().addresses())
                .withDeadline(DEADLINE)
                .withMaxBytesInFlight(BYTES_IN_FLIGHT)
                .withMaxReadBytes(READ_BYTES);
        clients = Stream.generate(() -> StreamliftClient.connect(options).waitingForRoom())
                .limit(Driver.LANES)
                .toList();
        admin = clients.getFirst().admin();
        BlockingClient.await(
                admin.send(new AdminRequest.SetDefaultFactor(workload.factor()), RegistryReply.Done.class));
        cluster.keepLogsIf(false);
    }

    @Override
    public CompletableFuture<?> load(int stream, List<Event> events) {
        return send(stream % clients.size(), stream, events);
    }

    @Override
    public CompletableFuture<Long> append(int lane, int stream, Event event) {
        return send(lane, stream, List.of(event));
    }

    @Override
    public void grow(int factor) {
        WaveStatus wave = BlockingClient.await(admin.startWave(WaveSpec.of(Selection.EVERYTHING, factor)));
        BlockingClient.await(admin.awaitWave(wave.id(), _ -> {}));
        long grown = BlockingClient.await(admin.status()).streamsByFactor().get(factor - 1);
        if (grown != population.size()) {
            throw new IllegalStateException("only " + grown + " streams have reached factor " + factor);
        }
    }

    @Override
    public void readBack(Reader reader) {
        try (var threads = Executors.newVirtualThreadPerTaskExecutor()) {
            AtomicInteger ranks = new AtomicInteger();
            Runnable readOn = () -> {
                for (int rank; (rank = ranks.getAndIncrement()) < population.size(); ) {
                    read(population.ofRank(rank), reader);
                }
            };
            Stream.generate(() -> CompletableFuture.runAsync(readOn, threads))
                    .limit(READERS)
                    .toList()
                    .forEach(CompletableFuture::join);
        }
    }

    @Override
    public double cpuSeconds() {
        return cluster.processes().cpuSeconds();
    }

    @Override
    public void close() {
        clients.forEach(StreamliftClient::close);
        cluster.close();
    }

    private CompletableFuture<Long> send(int lane, int stream, List<Event> events) {
        return clients.get(lane)
                .append(population.name(stream), StreamliftClient.ANY_POSITION, EventBlock.of(events))
                .thenApply(result -> {
                    if (result instanceof AppendResult.Appended appended) {
                        return appended.firstPosition();
                    }
                    throw new IllegalStateException(result.toString());
                });
    }

    private void read(int stream, Reader reader) {
        BlockingClient client = clients.get(stream % clients.size()).blocking();
        String name = population.name(stream).toString();
        for (long next = 0; ; ) {
            List<StoredEvent> page = client.read(name, next, Limits.MAX_READ_EVENTS);
            if (page.isEmpty()) {
                return;
            }
            page.forEach(event -> reader.event(stream, event));
            next += page.size();
        }
    }
}
