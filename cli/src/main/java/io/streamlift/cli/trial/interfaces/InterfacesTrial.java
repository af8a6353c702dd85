package io.streamlift.cli.trial.interfaces;

import static java.util.Objects.requireNonNull;

import io.streamlift.client.AppendResult;
import io.streamlift.client.Events;
import io.streamlift.client.StreamliftClient;
import io.streamlift.local.ClusterOptions;
import io.streamlift.local.LocalCluster;
import io.streamlift.protocol.registry.AdminRequest;
import io.streamlift.protocol.registry.RegistryReply;
import io.streamlift.workload.display.Display;
import io.streamlift.workload.run.OwnCluster;
import io.streamlift.workload.run.Site;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** Does the same work through each interface of three nodes at factor 3. Each measurement runs twice, and the first warms the nodes up. */
public final class InterfacesTrial {
    private static final int NODES = 3;

    /** Enough for the most connections that a node takes over HTTP. */
    private static final int HEAP_MIB = 1_024;

    private static final int APPEND_STREAMS = 2_000;
    private static final int APPENDERS = 192;
    private static final int LARGE_APPENDS = 300;
    private static final int LARGE_EVENT_BYTES = 1_000_000;
    private static final int READERS = 6;
    private static final int PAGE_EVENTS = 1_000;
    private static final int HISTORY_PAGES = 100;
    private static final int STREAMS_A_FOLLOWER = 10;
    private static final long PATIENCE_SECONDS = 60;
    private static final List<String> WORDS =
            List.of("the", "deploy", "is", "on", "its", "way", "café", "\\\"quoted\\\"", "tomorrow", "thanks");

    private final Duration length;
    private final int subscribers;
    private final Pattern only;
    private final Map<String, Object> figures = new LinkedHashMap<>(Map.of("passed", true));
    private final LongAdder failed = new LongAdder();
    private final LongAdder wrong = new LongAdder();

    /** Some work, which gives the number of operations that it made. */
    private record Work(int threads, LongSupplier step) {}

    /** It makes only the measurements whose names have a match of the pattern. */
    public InterfacesTrial(Duration length, int subscribers, Pattern only) {
        this.length = length;
        this.subscribers = subscribers;
        this.only = only;
    }

    public Map<String, Object> run(@Nullable Path dir, Display display) throws IOException {
        ClusterOptions options = ClusterOptions.of(NODES).withHeapMib(HEAP_MIB);
        try (OwnCluster own = OwnCluster.start(options, new Site.Own(dir, false, false, null, false), display)) {
            LocalCluster cluster = own.processes();
            fill(cluster);
            Map<String, Supplier<Api>> apis = new LinkedHashMap<>();
            apis.put("java", () -> new JavaApi(cluster));
            apis.put("http", () -> new HttpCaller(cluster, false));
            apis.put("grpc", () -> new GrpcCaller(cluster, false));
            apis.forEach((name, api) -> measure("events_read_" + name, api, this::reads, cluster, display));
            apis.forEach((name, api) ->
                    measure("appends_" + name, api, each -> appends(each, APPEND_STREAMS), cluster, display));
            for (String name : List.of("http", "grpc")) {
                Supplier<Api> several = () -> new SeveralCallers(requireNonNull(apis.get(name)));
                measure("appends_" + name + "_six_callers", several, InterfacesTrial::appendsOfEach, cluster, display);
            }
            Supplier<Api> batch = () -> new GrpcCaller(cluster, true);
            measure("appends_grpc_batch", batch, each -> appends(each, APPEND_STREAMS), cluster, display);
            measure("appends_to_one_stream_grpc_batch", batch, each -> appends(each, 1), cluster, display);
            apis.put("http_sets", () -> new HttpCaller(cluster, true));
            apis.forEach((name, api) ->
                    measure("deliveries_" + name, api, each -> deliveries(each, name), cluster, display));
            Supplier<Api> several = () -> new SeveralCallers(() -> new HttpCaller(cluster, false));
            measure("deliveries_http_six_callers", several, each -> deliveries(each, "several"), cluster, display);
            measureLargeAppends(cluster, display);
        }
        figures.put("failed", failed.sum());
        figures.put("passed", wrong.sum() == 0);
        return figures;
    }

    private static void fill(LocalCluster cluster) {
        try (StreamliftClient client =
                StreamliftClient.connect(cluster.addresses().toArray(String[]::new))) {
            client.admin()
                    .send(new AdminRequest.SetDefaultFactor(NODES), RegistryReply.class)
                    .join();
            for (int page = 0; page < HISTORY_PAGES; page++) {
                var events = IntStream.range(0, PAGE_EVENTS)
                        .mapToObj(_ -> Events.json("posted", message()))
                        .toList();
                if (!(client.blocking().append("history", events) instanceof AppendResult.Appended)) {
                    throw new IllegalStateException("the cluster does not take appends");
                }
            }
            IntStream.range(0, APPEND_STREAMS)
                    .mapToObj(index ->
                            client.waitingForRoom().append("chat-" + index, List.of(Events.json("posted", message()))))
                    .toList()
                    .forEach(CompletableFuture::join);
        }
    }

    private void measure(
            String name, Supplier<Api> connect, Function<Api, Work> prepare, LocalCluster cluster, Display display) {
        if (!only.matcher(name).find()) {
            return;
        }
        try (Api api = connect.get()) {
            Work work = prepare.apply(api);
            var _ = repeat(work);
            double cpuBefore = ServerCpu.seconds(cluster);
            long began = System.nanoTime();
            long operations = repeat(work);
            long aSecond = Math.round(operations * 1e9 / (System.nanoTime() - began));
            long aCpuSecond = Math.round(operations / (ServerCpu.seconds(cluster) - cpuBefore));
            display.say(name + ": " + aCpuSecond + " for each CPU-second of the servers, at " + aSecond + " a second.");
            figures.put(name + "_per_server_cpu_second", aCpuSecond);
            if (name.contains("one_stream")) {
                figures.put(name + "_per_second", aSecond);
            }
        }
    }

    private void measureLargeAppends(LocalCluster cluster, Display display) {
        String name = "loop_ms_per_large_append";
        if (!only.matcher(name).find()) {
            return;
        }
        String json = '"' + "x".repeat(LARGE_EVENT_BYTES) + '"';
        try (Api api = new JavaApi(cluster)) {
            Runnable appends = () ->
                    IntStream.range(0, LARGE_APPENDS).forEach(index -> await(api.append("large-" + index % 10, json)));
            appends.run();
            double before = ServerCpu.loopSeconds(cluster);
            appends.run();
            double millis = Math.round((ServerCpu.loopSeconds(cluster) - before) * 1e5 / LARGE_APPENDS / NODES) / 100.0;
            display.say(name + ": " + millis + " on each replica.");
            figures.put(name, millis);
        }
    }

    private long repeat(Work work) {
        long dueNanos = System.nanoTime() + length.toNanos();
        LongAdder operations = new LongAdder();
        try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
            for (int i = 0; i < work.threads; i++) {
                threads.execute(() -> {
                    while (System.nanoTime() - dueNanos < 0) {
                        try {
                            operations.add(work.step.getAsLong());
                        } catch (RuntimeException refused) {
                            failed.increment();
                        }
                    }
                });
            }
        }
        return operations.sum();
    }

    private Work reads(Api api) {
        return new Work(READERS, () -> {
            long from = (long) PAGE_EVENTS * ThreadLocalRandom.current().nextInt(HISTORY_PAGES);
            List<Long> positions = await(api.read("history", from, PAGE_EVENTS));
            check(positions.equals(
                    LongStream.range(from, from + PAGE_EVENTS).boxed().toList()));
            return positions.size();
        });
    }

    private static Work appends(Api api, int streams) {
        return new Work(APPENDERS, () -> {
            var _ = await(api.append("chat-" + ThreadLocalRandom.current().nextInt(streams), message()));
            return 1;
        });
    }

    private static Work appendsOfEach(Api several) {
        return new Work(SeveralCallers.COUNT * APPENDERS, appends(several, APPEND_STREAMS).step);
    }

    /** Each event is delivered to all before the next is appended, so no two travel together. */
    private Work deliveries(Api api, String name) {
        List<String> streams = IntStream.range(0, STREAMS_A_FOLLOWER)
                .mapToObj(index -> name + "-" + index)
                .toList();
        int followers = subscribers / STREAMS_A_FOLLOWER;
        Semaphore delivered = new Semaphore(0);
        for (int i = 0; i < followers; i++) {
            Map<String, AtomicLong> next = new HashMap<>();
            streams.forEach(stream -> next.put(stream, new AtomicLong()));
            var _ = await(api.follow(streams, (stream, position) -> {
                check(next.getOrDefault(stream, new AtomicLong(-1)).getAndIncrement() == position);
                delivered.release();
            }));
        }
        return new Work(1, () -> {
            var _ = await(api.append(streams.get(ThreadLocalRandom.current().nextInt(streams.size())), message()));
            try {
                check(delivered.tryAcquire(followers, PATIENCE_SECONDS, TimeUnit.SECONDS));
            } catch (InterruptedException e) {
                throw new IllegalStateException(e);
            }
            return followers;
        });
    }

    private void check(boolean isRight) {
        if (!isRight) {
            wrong.increment();
        }
    }

    private static <T> T await(CompletableFuture<T> answer) {
        return answer.orTimeout(PATIENCE_SECONDS, TimeUnit.SECONDS).join();
    }

    /** A chat message of about 200 bytes. */
    private static String message() {
        ThreadLocalRandom random = ThreadLocalRandom.current();
        List<String> words = random.ints(random.nextInt(5, 40), 0, WORDS.size())
                .mapToObj(WORDS::get)
                .toList();
        return "{\"user\":" + random.nextInt(1_000_000) + ",\"thread\":null,\"mentions\":[" + random.nextInt(1_000_000)
                + "],\"edited\":false,\"text\":\"" + String.join(" ", words) + "\"}";
    }
}
