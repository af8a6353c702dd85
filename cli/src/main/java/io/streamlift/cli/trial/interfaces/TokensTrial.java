package io.streamlift.cli.trial.interfaces;

import io.streamlift.client.ClientOptions;
import io.streamlift.client.Credentials;
import io.streamlift.client.Events;
import io.streamlift.client.StreamliftClient;
import io.streamlift.local.ClusterOptions;
import io.streamlift.local.LocalCluster;
import io.streamlift.protocol.access.Grant;
import io.streamlift.protocol.access.Right;
import io.streamlift.protocol.registry.AdminRequest;
import io.streamlift.protocol.registry.RegistryReply;
import io.streamlift.workload.display.Display;
import io.streamlift.workload.measure.Latencies;
import io.streamlift.workload.run.OwnCluster;
import io.streamlift.workload.run.Site;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** Times one token's appends alone, and beside another's readers. All runs twice, and the first round warms the nodes up. */
public final class TokensTrial {
    private static final int NODES = 3;
    private static final int PAGE_EVENTS = 1_000;
    private static final int HISTORY_PAGES = 50;
    private static final String EVENT = '"' + "x".repeat(1_000) + '"';
    private static final int APPEND_STREAMS = 100;

    /** Each interface gets an append this often, whether or not the last has been answered. */
    private static final long APPEND_NANOS = 5_000_000;

    private final Duration length;
    private final int readers;
    private final Map<String, Object> figures = new LinkedHashMap<>(Map.of("passed", true));
    private final LongAdder failed = new LongAdder();
    private final LongAdder wrong = new LongAdder();

    public TokensTrial(Duration length, int readers) {
        this.length = length;
        this.readers = readers;
    }

    public Map<String, Object> run(@Nullable Path dir, Display display) throws IOException {
        Site.Own site = new Site.Own(dir, false, false, null, true);
        try (OwnCluster own = OwnCluster.start(ClusterOptions.of(NODES), site, display);
                StreamliftClient operator = connect(own.processes())) {
            LocalCluster cluster = own.processes();
            Credentials loud = tokenFor(cluster, operator, Right.READ, "history");
            Credentials quiet = tokenFor(cluster, operator, Right.APPEND, "chat");
            fill(operator);
            try (Api loudHttp = new HttpCaller(cluster, loud, false);
                    Api loudJava = new JavaApi(cluster, loud);
                    Api quietHttp = new HttpCaller(cluster, quiet, false);
                    Api quietJava = new JavaApi(cluster, quiet)) {
                for (int round = 0; round < 2; round++) {
                    failed.reset();
                    measure("alone", loudHttp, 0, quietHttp, quietJava);
                    measure("http_readers", loudHttp, readers, quietHttp, quietJava);
                    measure("java_readers", loudJava, readers, quietHttp, quietJava);
                }
            }
        }
        figures.put("failed", failed.sum());
        figures.put("passed", wrong.sum() == 0);
        return figures;
    }

    private static StreamliftClient connect(LocalCluster cluster) {
        return StreamliftClient.connect(ClientOptions.of(cluster.addresses()).withCredentials(cluster.admin()));
    }

    private static Credentials tokenFor(LocalCluster cluster, StreamliftClient operator, Right right, String prefix) {
        var token = operator.admin().createToken(prefix, List.of(new Grant(right, prefix)));
        return cluster.admin().withToken(token.join().text());
    }

    private static void fill(StreamliftClient operator) {
        operator.admin()
                .send(new AdminRequest.SetDefaultFactor(NODES), RegistryReply.class)
                .join();
        for (int page = 0; page < HISTORY_PAGES; page++) {
            var events = IntStream.range(0, PAGE_EVENTS)
                    .mapToObj(_ -> Events.json("posted", EVENT))
                    .toList();
            var _ = operator.blocking().append("history", events);
        }
    }

    private void measure(String name, Api loud, int threads, Api quietHttp, Api quietJava) {
        long endNanos = System.nanoTime() + length.toNanos();
        LongAdder pages = new LongAdder();
        List<CompletableFuture<Long>> overHttp = new ArrayList<>();
        List<CompletableFuture<Long>> overJava = new ArrayList<>();
        Latencies lag = new Latencies();
        try (ExecutorService reading = Executors.newVirtualThreadPerTaskExecutor()) {
            IntStream.range(0, threads).forEach(_ -> reading.execute(() -> readUntil(endNanos, loud, pages)));
            for (long dueNanos = System.nanoTime(); dueNanos - endNanos < 0; dueNanos += APPEND_NANOS) {
                while (System.nanoTime() - dueNanos < 0) {
                    LockSupport.parkNanos(dueNanos - System.nanoTime());
                }
                lag.record(System.nanoTime() - dueNanos);
                overJava.add(append(quietJava, dueNanos));
                overHttp.add(append(quietHttp, dueNanos));
            }
        }
        figures.put(name + "_http_append_p99_ms", p99Of(overHttp));
        figures.put(name + "_java_append_p99_ms", p99Of(overJava));
        figures.put(name + "_pages_per_second", pages.sum() / length.toSeconds());
        figures.put(name + "_runner_lag_p99_ms", lag.millisAt(0.99));
    }

    private void readUntil(long endNanos, Api api, LongAdder pages) {
        while (System.nanoTime() - endNanos < 0) {
            long from = (long) PAGE_EVENTS * ThreadLocalRandom.current().nextInt(HISTORY_PAGES);
            try {
                List<Long> positions = api.read("history", from, PAGE_EVENTS).join();
                List<Long> due = LongStream.range(from, from + Math.max(1, positions.size()))
                        .boxed()
                        .toList();
                (positions.equals(due) ? pages : wrong).increment();
            } catch (RuntimeException refused) {
                failed.increment();
            }
        }
    }

    /** Gives the time from when it was due until its answer. */
    private CompletableFuture<Long> append(Api api, long dueNanos) {
        return api.append("chat-" + ThreadLocalRandom.current().nextInt(APPEND_STREAMS), "1")
                .handle((_, failure) -> failure == null ? System.nanoTime() - dueNanos : Latencies.FAILED);
    }

    private double p99Of(List<CompletableFuture<Long>> appends) {
        Latencies latencies = new Latencies();
        appends.forEach(append -> latencies.record(append.join()));
        failed.add(latencies.failed());
        return latencies.served().millisAt(0.99);
    }
}
