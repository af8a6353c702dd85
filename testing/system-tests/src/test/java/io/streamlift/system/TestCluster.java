package io.streamlift.system;

import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.client.AppendResult;
import io.streamlift.client.BlockingClient;
import io.streamlift.client.ClientOptions;
import io.streamlift.client.Events;
import io.streamlift.client.StreamliftClient;
import io.streamlift.local.ClusterOptions;
import io.streamlift.local.LocalCluster;
import io.streamlift.local.LocalProcess;
import io.streamlift.protocol.registry.ClusterStatus;
import io.streamlift.protocol.registry.Selection;
import io.streamlift.protocol.registry.WaveSpec;
import io.streamlift.protocol.registry.WaveStatus;
import io.streamlift.protocol.stream.Event;
import io.streamlift.protocol.stream.StoredEvent;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import tools.jackson.databind.JsonNode;

/**
 * A local cluster and a client, with the steps that tests share. Closing it keeps each process's log (see
 * {@link ServerLogs}), and fails if any process stopped itself.
 */
final class TestCluster implements AutoCloseable {
    /** Long enough for a small, busy machine. Nothing here measures speed. */
    static final Duration PATIENCE = Duration.ofSeconds(90);

    private final Map<LocalProcess, String> expectedHalts = new HashMap<>();
    final LocalCluster local;
    StreamliftClient client;
    BlockingClient blocking;
    private final String label;

    TestCluster(String label, int nodes) throws IOException {
        this(label, nodes, false);
    }

    TestCluster(String label, int nodes, boolean secured) throws IOException {
        this(label, nodes, secured, 512);
    }

    TestCluster(String label, int nodes, boolean secured, int heapMib) throws IOException {
        this(
                label,
                LocalCluster.start(
                        Files.createTempDirectory("streamlift-" + label),
                        ClusterOptions.of(nodes)
                                .withLoops(2)
                                .withHeapMib(heapMib)
                                .withFaults(),
                        secured));
    }

    TestCluster(String label, LocalCluster local) {
        this.label = label;
        this.local = local;
        ServerLogs.watch(local.dir());
        client = connect();
        blocking = client.blocking();
    }

    static void eventually(String what, BooleanSupplier condition) throws InterruptedException {
        eventually(what, PATIENCE, condition);
    }

    static void eventually(String what, Duration limit, BooleanSupplier condition) throws InterruptedException {
        long deadline = System.nanoTime() + limit.toNanos();
        while (!condition.getAsBoolean()) {
            assertThat(System.nanoTime() - deadline < 0).as("in time, " + what).isTrue();
            Thread.sleep(50);
        }
    }

    static List<String> names(String prefix, int count) {
        return IntStream.range(0, count).mapToObj(index -> prefix + index).toList();
    }

    static List<Event> oneEvent() {
        return List.of(Events.json("test", "{}"));
    }

    /** Replaces the client, as an application must after a rebuild of the registry. */
    void reconnect() {
        client.close();
        client = connect();
        blocking = client.blocking();
    }

    StreamliftClient connect() {
        return StreamliftClient.connect(
                ClientOptions.of(local.addresses()).withDeadline(PATIENCE).withCredentials(local.operator()));
    }

    /** Appends one event to each stream, all at once. It waits for room, since a starved machine would refuse some unsent. */
    void appendToEach(List<String> streams) {
        StreamliftClient patient = client.waitingForRoom();
        List<CompletableFuture<AppendResult>> results = streams.stream()
                .map(stream -> patient.append(stream, oneEvent()))
                .toList();
        results.forEach(result -> assertThat(result.join()).isInstanceOf(AppendResult.Appended.class));
    }

    /** Runs a wave to its end. It sets no default for new streams. */
    WaveStatus wave(String prefix, int factor, String... onto) throws InterruptedException {
        WaveSpec spec = WaveSpec.of(Selection.ofPrefix(prefix), factor)
                .withOnto(List.of(onto))
                .withExistingOnly(true);
        long id = client.admin().startWave(spec).join().id();
        eventually(
                "the wave to factor " + factor + " ends",
                () -> client.admin().wave(id).join().hasEnded());
        WaveStatus wave = client.admin().wave(id).join();
        assertThat(wave.state()).isEqualTo(WaveStatus.State.DONE);
        assertThat(wave.upgraded()).isEqualTo(wave.selected());
        return wave;
    }

    /** Runs a command against this cluster. */
    Cli cli(String line) {
        return Cli.run(line + " --timeout " + PATIENCE.toSeconds() + " --dir " + local.dir());
    }

    JsonNode json(String line) {
        return cli(line + " --json").json();
    }

    /** Lets that process stop itself with those words, which otherwise fails the test. */
    void expectHalt(LocalProcess process, String words) {
        expectedHalts.put(process, words);
    }

    ClusterStatus status() {
        return client.admin().status().join();
    }

    /** The stream's preferred leader. */
    LocalProcess homeOf(String stream) {
        return local.process(blocking.describe(stream).nodes().getFirst());
    }

    List<StoredEvent> readAll(String stream) {
        List<StoredEvent> events = new ArrayList<>();
        while (events.addAll(blocking.read(stream, events.size(), 5000))) {
            assertThat(events.getLast().position()).isEqualTo(events.size() - 1);
        }
        return events;
    }

    @Override
    public void close() {
        client.close();
        local.close();
        try {
            List<String> halts = new ArrayList<>();
            Path kept = ServerLogs.keptAs(label);
            for (LocalProcess process : local.processes()) {
                String log = Files.readString(process.log());
                Files.writeString(kept.resolve(process.name() + ".log"), log);
                log.lines()
                        .filter(line -> line.contains("Stopping: ") || line.contains("OutOfMemoryError"))
                        .filter(line ->
                                !expectedHalts.containsKey(process) || !line.contains(expectedHalts.get(process)))
                        .forEach(line -> halts.add(process + ": " + line));
            }
            assertThat(halts)
                    .as("processes that stopped themselves; see " + kept)
                    .isEmpty();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        } finally {
            local.destroy();
        }
    }
}
