import io.streamlift.client.AppendResult;
import io.streamlift.client.EventBatch;
import io.streamlift.client.Events;
import io.streamlift.client.StreamliftClient;
import io.streamlift.client.StreamliftException;
import io.streamlift.client.Subscription;
import io.streamlift.client.SubscriptionListener;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The work of speed.ts, with the Java client. It takes a node's native address. Unlike that script, it parses no JSON. */
class Speed {
    static final String SMALL = "{\"user\":\"ada\",\"text\":\"" + "x".repeat(100) + "\"}";
    static final String LARGE = "{\"user\":\"ada\",\"text\":\"" + "x".repeat(250_000) + "\"}";

    static StreamliftClient client;

    public static void main(String[] arguments) {
        client = StreamliftClient.connect(arguments[0]).waitingForRoom();
        String prefix = "java-" + System.currentTimeMillis() + "-";
        List<String> streams = IntStream.range(0, 10_000).mapToObj(index -> prefix + index).toList();
        IntFunction<CompletableFuture<AppendResult>> small = index -> append(streams.get(index % streams.size()), SMALL, 1);
        inParallel(500, streams.size(), small);
        time("tails opened, with one event each", streams.size(), () -> follow(streams, 1));
        time("small appends, one at a time", 1_000, () -> inParallel(1, 1_000, small));
        time("small appends, 16 at a time", 5_000, () -> inParallel(16, 5_000, small));
        time("small appends, 500 at a time", 20_000, () -> inParallel(500, 20_000, small));
        time("small events appended by the 1,000", 200_000, () -> inParallel(2, 200, _ -> append(prefix + "long", SMALL, 1_000)));
        time("small events read", 200_000, () -> readAll(prefix + "long", 200_000));
        time("small events followed", 200_000, () -> follow(List.of(prefix + "long"), 200_000));
        time("events of 250 KB appended", 200, () -> inParallel(8, 200, _ -> append(prefix + "large", LARGE, 1)));
        time("events of 250 KB read", 200, () -> readAll(prefix + "large", 200));
        time("events of 250 KB followed", 200, () -> follow(List.of(prefix + "large"), 200));
        client.close();
    }

    static CompletableFuture<AppendResult> append(String stream, String json, int events) {
        return client.append(stream, Stream.generate(() -> Events.json("", json)).limit(events).toList());
    }

    static void inParallel(int callers, int count, IntFunction<CompletableFuture<AppendResult>> call) {
        Semaphore room = new Semaphore(callers);
        List<CompletableFuture<AppendResult>> results = IntStream.range(0, count)
                .mapToObj(index -> {
                    room.acquireUninterruptibly();
                    return call.apply(index).whenComplete((_, _) -> room.release());
                })
                .toList();
        results.forEach(result -> AppendResult.Appended.class.cast(result.join()));
    }

    static void readAll(String stream, int events) {
        for (int from = 0; from < events; ) {
            from += client.read(stream, from, 1_000).join().size();
        }
    }

    static void follow(List<String> streams, int events) {
        AtomicLong left = new AtomicLong((long) streams.size() * events);
        CompletableFuture<Void> done = new CompletableFuture<>();
        SubscriptionListener listener = new SubscriptionListener() {
            @Override
            public void onEvents(EventBatch batch) {
                if (left.addAndGet(-batch.events().size()) == 0) {
                    done.complete(null);
                }
            }

            @Override
            public void onError(StreamliftException error) {
                done.completeExceptionally(error);
            }
        };
        List<Subscription> tails = streams.stream().map(stream -> client.subscribe(stream, 0, listener)).toList();
        done.join();
        tails.forEach(Subscription::close);
    }

    static void time(String what, int units, Runnable work) {
        long begun = System.nanoTime();
        Duration cpuBefore = cpu();
        work.run();
        double seconds = (System.nanoTime() - begun) / 1e9;
        System.out.printf("%s\tjava\t%.0f\t%.1f%n", what, units / seconds, cpu().minus(cpuBefore).toNanos() / 1e3 / units);
    }

    static Duration cpu() {
        return ProcessHandle.current().info().totalCpuDuration().orElseThrow();
    }
}
