package io.streamlift.faults.load;

import io.streamlift.client.StreamliftClient;
import io.streamlift.client.StreamliftException;
import io.streamlift.faults.history.Entry;
import io.streamlift.faults.history.Entry.News;
import io.streamlift.faults.history.Promise;
import io.streamlift.faults.history.Recorder;
import io.streamlift.feed.FeedGroup;
import io.streamlift.feed.FeedWorker;
import io.streamlift.feed.item.FeedItem;
import io.streamlift.protocol.client.ErrorCode;
import io.streamlift.protocol.registry.StreamCondition;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/** One group of the feed, whose workers start, are closed and die. Each worker has a client of its own. One task at a time drives it. */
final class Following implements AutoCloseable {
    private static final int MAX_WORKERS = 3;
    private static final int ONE_STEP_IN_RESETS = 6;

    private record Worker(StreamliftClient client, FeedWorker worker, CompletableFuture<?> ended) {
        /** Its leases are left to expire. */
        void kill() {
            client.close();
            worker.stop();
        }
    }

    /** What the group has been told since the last reset. */
    private static final class Told {
        /** It only says when to stop waiting. */
        final Map<String, Long> ends = new ConcurrentHashMap<>();

        /** As the guide says, a recovery's item is ignored when it comes again. */
        final Set<String> recoveries = ConcurrentHashMap.newKeySet();
    }

    private final Recorder recorder;
    private final Operator operator;
    private final Clients clients;
    private final AtomicInteger numbers;
    private final String name;
    private final String prefix;
    private final Tasks driver;
    private final List<Worker> workers = new ArrayList<>();

    private int number;

    private Told told = new Told();

    /** 0 until the group is known to exist. */
    private long incarnation;

    Following(Recorder recorder, Operator operator, Clients clients, AtomicInteger numbers, String prefix) {
        this.recorder = recorder;
        this.operator = operator;
        this.clients = clients;
        this.numbers = numbers;
        this.prefix = prefix;
        name = prefix.replace('/', '.');
        number = numbers.incrementAndGet();
        driver = new Tasks(recorder, 1);
    }

    /** Returns once the group exists. */
    void start(boolean isEverReset, SplittableRandom random) throws InterruptedException {
        requireAWorker();
        driver.offer(() -> {
            for (int step = 1; driver.rest(random.nextInt(500, 3_000)); step++) {
                dropEndedWorkers();
                if (isEverReset && step % ONE_STEP_IN_RESETS == 0) {
                    reset();
                } else {
                    changeWorkers(random);
                }
            }
        });
    }

    void stop() throws InterruptedException {
        driver.windDown();
        recorder.expect(
                Promise.RECOVERY,
                driver.awaitIdle(Operator.PATIENCE.multipliedBy(3)),
                "the workers of " + name + " come to rest");
    }

    /** Each of the streams must have had an append since the group began, or have been deleted for good since then. */
    void catchUp(List<Stream> streams) throws InterruptedException {
        requireAWorker();
        List<Stream> owed = new ArrayList<>(streams);
        // A stream's own flag may be left over from before its recovery.
        Set<String> lost = Survey.namesOf(operator.streamsThatAre(StreamCondition.LOST));
        Operator.eventually(() -> {
            owed.removeIf(stream -> !stream.name().startsWith(prefix)
                    || lost.contains(stream.name())
                    || told.ends.getOrDefault(stream.name(), 0L)
                            >= (stream.isDeleted() ? Long.MAX_VALUE : stream.length()));
            return owed.isEmpty();
        });
        dropEndedWorkers();
        recorder.add(new Entry.GroupEnded(recorder.now(), number));
        delete();
    }

    @Override
    public void close() {
        workers.forEach(Worker::kill);
    }

    private void changeWorkers(SplittableRandom random) {
        if (workers.isEmpty() || (workers.size() < MAX_WORKERS && random.nextInt(5) < 3)) {
            addWorker();
            return;
        }
        Worker leaving = workers.remove(random.nextInt(workers.size()));
        if (random.nextInt(3) > 0) {
            leaving.worker.close();
        }
        leaving.kill();
    }

    private void requireAWorker() throws InterruptedException {
        boolean started = Operator.eventually(() -> {
            if (workers.isEmpty()) {
                addWorker();
            }
            return !workers.isEmpty();
        });
        recorder.expect(Promise.RECOVERY, started, "a worker of " + name + " starts");
    }

    private void addWorker() {
        JavaApi api = clients.connect("java-worker");
        FeedGroup group = FeedGroup.of(api.client(), name).prefix(prefix);
        int ownNumber = number;
        Told ownTold = told;
        try {
            FeedWorker worker = (incarnation == 0 ? group : group.incarnation(incarnation))
                    .start(item -> take(item, ownNumber, ownTold, api.payloads()));
            workers.add(new Worker(api.client(), worker, worker.ended()));
            if (incarnation == 0) {
                incarnation = worker.incarnation();
                recorder.add(new Entry.GroupBegan(recorder.now(), number, prefix));
            }
        } catch (StreamliftException e) {
            api.client().close();
            recorder.expect(Promise.P10, mayPass(e), "a worker of " + name + " is not turned away with " + e);
        }
    }

    private void dropEndedWorkers() {
        for (Worker each : List.copyOf(workers)) {
            if (each.ended.isDone()) {
                recorder.expect(Promise.P10, false, "a worker of " + name + " does not end with " + failureOf(each));
                workers.remove(each);
                each.kill();
            }
        }
    }

    /** Its workers must end, and the next one makes it anew. */
    private void reset() throws InterruptedException {
        delete();
        Operator.eventually(() -> workers.stream().allMatch(each -> each.ended.isDone()));
        for (Worker each : workers) {
            Throwable failure = failureOf(each);
            recorder.expect(
                    Promise.P10,
                    failure instanceof StreamliftException e && e.code() == ErrorCode.DELETED,
                    "a worker of the deleted group " + name + " is told so; it has " + failure);
            each.kill();
        }
        workers.clear();
        number = numbers.incrementAndGet();
        told = new Told();
        incarnation = 0;
        addWorker();
    }

    private void delete() throws InterruptedException {
        boolean deleted = Operator.eventually(() -> {
            try {
                var _ = FeedGroup.of(operator.client(), name).delete();
                return true;
            } catch (StreamliftException e) {
                recorder.expect(Promise.P10, mayPass(e), "the deletion of " + name + " does not fail with " + e);
                return false;
            }
        });
        recorder.expect(Promise.RECOVERY, deleted, "the group " + name + " is deleted");
    }

    private static @Nullable Throwable failureOf(Worker worker) {
        return worker.ended.isCompletedExceptionally() ? worker.ended.exceptionNow() : null;
    }

    private static boolean mayPass(StreamliftException e) {
        return e.code() == ErrorCode.REFUSED || e.code() == ErrorCode.UNKNOWN;
    }

    private void take(FeedItem item, int group, Told reached, Payloads payloads) {
        long now = recorder.now();
        Entry.Fed fed = switch (item) {
            case FeedItem.Events(var stream, var events) ->
                new Entry.Fed(
                        stream,
                        group,
                        now,
                        News.EVENTS,
                        events.getFirst().position(),
                        events.getLast().position() + 1,
                        payloads.identify(events));
            case FeedItem.Skipped(var stream, long from, long next) ->
                new Entry.Fed(stream, group, now, News.SKIPPED, from, next, List.of());
            case FeedItem.Truncated(var stream, long first) ->
                new Entry.Fed(stream, group, now, News.TRUNCATED, 0, first, List.of());
            case FeedItem.Deleted(var stream) ->
                new Entry.Fed(stream, group, now, News.DELETED, 0, Long.MAX_VALUE, List.of());
            case FeedItem.Recovered(var stream, int epoch, long cut) ->
                reached.recoveries.add(epoch + " " + stream)
                        ? new Entry.Fed(stream, group, now, News.RECOVERED, cut, cut, List.of())
                        : null;
            case FeedItem.FellBehind _, FeedItem.Vouched _ -> null;
        };
        if (fed != null) {
            recorder.add(fed);
            reached.ends.merge(fed.stream(), fed.next(), fed.news() == News.RECOVERED ? Math::min : Math::max);
        } else if (item instanceof FeedItem.FellBehind) {
            recorder.expect(Promise.P10, false, "the group " + name + " is not told that it fell behind");
        }
    }
}
