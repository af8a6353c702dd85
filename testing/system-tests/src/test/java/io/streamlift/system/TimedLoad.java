package io.streamlift.system;

import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.client.AppendResult;
import io.streamlift.client.EventBatch;
import io.streamlift.client.Events;
import io.streamlift.client.StreamliftClient;
import io.streamlift.client.StreamliftException;
import io.streamlift.client.Subscription;
import io.streamlift.client.SubscriptionListener;
import io.streamlift.protocol.stream.Event;
import io.streamlift.protocol.stream.StoredEvent;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;

/** For each stream a tail, and a writer that appends and reads back in turn. It checks every answer, and notes the longest wait. */
final class TimedLoad {
    private static final long PAUSE_MILLIS = 50;

    /** A request that throws unless it gets the right answer. */
    interface Step {
        void run() throws Exception;
    }

    private final Queue<Throwable> problems = new ConcurrentLinkedQueue<>();
    private final List<Thread> callers = new ArrayList<>();
    private final List<AtomicLong> rounds = new ArrayList<>();
    private final List<Subscription> tails = new ArrayList<>();
    private final AtomicLong slowestNanos = new AtomicLong();
    private final AtomicLong mostLagNanos = new AtomicLong();
    private volatile boolean stopping;

    /** The streams must be empty. */
    TimedLoad(StreamliftClient client, List<String> streams) {
        for (String stream : streams) {
            BlockingQueue<StoredEvent> delivered = new LinkedBlockingQueue<>();
            tails.add(client.subscribe(stream, 0, new SubscriptionListener() {
                @Override
                public void onEvents(EventBatch batch) {
                    delivered.addAll(batch.events());
                }

                @Override
                public void onError(StreamliftException error) {
                    problems.add(error);
                }
            }));
            AtomicLong end = new AtomicLong();
            repeat(() -> {
                long position = end.getAndIncrement();
                Event event = Events.json("load", Long.toString(position));
                assertThat(client.append(stream, position, List.of(event)).join())
                        .isEqualTo(new AppendResult.Appended(position, position + 1));
                assertThat(client.blocking().read(stream, position, 2))
                        .map(stored -> stored.event().id())
                        .containsExactly(event.id());
                assertThat(delivered.poll(30, TimeUnit.SECONDS))
                        .isNotNull()
                        .extracting(stored -> stored.event().id())
                        .isEqualTo(event.id());
            });
        }
    }

    void repeat(Step step) {
        AtomicLong done = new AtomicLong();
        rounds.add(done);
        callers.add(Thread.ofVirtual()
                .uncaughtExceptionHandler((_, wrong) -> problems.add(wrong))
                .start(() -> {
                    try {
                        for (; !stopping; done.incrementAndGet()) {
                            long began = System.nanoTime();
                            step.run();
                            long ended = System.nanoTime();
                            slowestNanos.accumulateAndGet(ended - began, Math::max);
                            Thread.sleep(PAUSE_MILLIS);
                            mostLagNanos.accumulateAndGet(
                                    System.nanoTime() - ended - PAUSE_MILLIS * 1_000_000, Math::max);
                        }
                    } catch (Exception failed) {
                        problems.add(failed);
                    }
                }));
    }

    /** Waits until every caller has made some more rounds, and returns the longest since this was last called. */
    Duration takeSlowest(String phase) throws InterruptedException {
        List<Long> before = rounds.stream().map(AtomicLong::get).toList();
        TestCluster.eventually("the load goes on", () -> {
            assertThat(problems).as(phase).isEmpty();
            return IntStream.range(0, before.size()).allMatch(i -> rounds.get(i).get() >= before.get(i) + 10);
        });
        Duration slowest = Duration.ofNanos(slowestNanos.getAndSet(0));
        System.out.printf(
                "%s: the slowest round took %d ms, and the load lagged by up to %d ms%n",
                phase, slowest.toMillis(), mostLagNanos.getAndSet(0) / 1_000_000);
        return slowest;
    }

    void stop() throws InterruptedException {
        stopping = true;
        for (Thread caller : callers) {
            caller.join();
        }
        tails.forEach(Subscription::close);
        assertThat(problems).isEmpty();
    }
}
