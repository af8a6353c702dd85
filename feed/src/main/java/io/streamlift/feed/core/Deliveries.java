package io.streamlift.feed.core;

import static io.streamlift.feed.core.WorkerMemory.READ_BYTES;

import io.streamlift.feed.item.FeedItem;
import io.streamlift.protocol.client.ErrorCode;
import io.streamlift.protocol.client.Request;
import io.streamlift.protocol.client.Response;
import io.streamlift.protocol.cluster.NodeList;
import io.streamlift.protocol.feed.Notice;
import io.streamlift.protocol.stream.StoredEvent;
import io.streamlift.protocol.stream.StreamName;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Turns the notices of one partition into items. Each stream has one {@link Backlog}, and one step under way at a time, so its items come
 * in order. A stream whose read fails is parked: it is tried again apart from the others, and its later notices wait with it.
 */
final class Deliveries implements Pacer.Queue {
    private static final int MAX_STEPS_OF_PARKED = 8;
    private static final long READ_TIMEOUT_MILLIS = 3_000;
    private static final int READ_EVENTS = 1_000;

    private static final int REMEMBERED_PER_STEP = 128;

    private final Driver driver;
    private final Handler handler;
    private final @Nullable NoticeHandler notices;
    private final int maxSteps;
    private final Pacer pacer;
    private final ReadWindow window;
    private final WorkerMemory memory;
    private final Tally tally;
    private final Tenure tenure;
    private final Runnable roomMade;
    private final Map<StreamName, Backlog> unfinished = new LinkedHashMap<>();

    /** The streams that were finished last, by which repeated notices are dropped. */
    private final Map<StreamName, Backlog> remembered = new LinkedHashMap<>();

    private final Repeats repeats;
    private final ArrayDeque<Backlog> ready = new ArrayDeque<>();
    private final Parked parked;
    private int steps;
    private int stepsOfParked;
    private int reads;
    private boolean starting;

    Deliveries(WorkerContext worker, Tenure tenure, Runnable roomMade) {
        this.tenure = tenure;
        driver = worker.driver();
        handler = worker.handler();
        notices = worker.notices();
        maxSteps = worker.maxSteps();
        pacer = worker.pacer();
        window = worker.window();
        memory = worker.memory();
        tally = new Tally(memory, worker.feed().partitions());
        repeats = new Repeats(worker.vouches(), tally);
        parked = new Parked(driver);
        this.roomMade = roomMade;
    }

    boolean isIdle() {
        return unfinished.isEmpty();
    }

    boolean hasRoom() {
        return tally.hasRoomForStream();
    }

    /** {@link #startSteps} must follow. The delay is for a stream that has nothing else to be done. */
    void add(Notice notice, long storedMillis, long delayMillis) {
        Backlog backlog = unfinished.get(notice.stream());
        if (backlog == null) {
            backlog = forget(notice.stream());
            backlog = backlog == null ? new Backlog(notice) : backlog;
            unfinished.put(backlog.stream, backlog);
            tally.addUnfinished(backlog.stream, 1);
            pacer.add(this, backlog, delayMillis);
        }
        backlog.add(notice, storedMillis);
        parked.heardOf(backlog);
    }

    @Override
    public void makeReady(Backlog backlog) {
        ready.add(backlog);
    }

    List<Notice> unfinished() {
        return Stream.concat(unfinished.values().stream().map(Backlog::rest), repeats.notices())
                .toList();
    }

    long oldestMillis() {
        return unfinished.values().stream()
                .mapToLong(Backlog::oldestMillis)
                .min()
                .orElse(Long.MAX_VALUE);
    }

    /** {@link #startSteps} must follow. */
    void tick() {
        parked.tick();
        repeats.settle((notice, storedMillis) -> add(notice, storedMillis, 0));
    }

    /** Makes room, at the price of some repeats. */
    void forgetFinished() {
        remembered.keySet().forEach(stream -> tally.addRemembered(stream, -1));
        remembered.clear();
    }

    /** Gives back its memory. The tenure must be over. */
    void close() {
        tally.close();
    }

    @Override
    public void startSteps() {
        // A step may end at once, and so come back here.
        if (starting) {
            return;
        }
        starting = true;
        while (!tenure.hasEnded()) {
            if (steps < allowedSteps() && !ready.isEmpty() && hasRoomToRead(false) && memory.hasRoomForStep()) {
                steps++;
                new Step(ready.remove(), false).begin();
            } else if (stepsOfParked < Math.min(allowedSteps(), MAX_STEPS_OF_PARKED)
                    && parked.hasDue()
                    && hasRoomToRead(true)
                    && memory.hasRoomForStep()) {
                stepsOfParked++;
                new Step(parked.removeDue(), true).begin();
            } else {
                break;
            }
        }
        starting = false;
    }

    /** It may always have one, so that other partitions cannot stop it. */
    private boolean hasRoomToRead(boolean forRetry) {
        return reads == 0 || window.hasRoom(forRetry);
    }

    private long allowedSteps() {
        return Math.max(1, (long) maxSteps * READ_BYTES / memory.likelyPageBytes());
    }

    private void finish(Backlog backlog) {
        unfinished.remove(backlog.stream);
        tally.addUnfinished(backlog.stream, -1);
        backlog.finished();
        remembered.put(backlog.stream, backlog);
        tally.addRemembered(backlog.stream, 1);
        if (remembered.size() > (long) REMEMBERED_PER_STEP * maxSteps) {
            var unused = forget(remembered.keySet().iterator().next());
        }
        roomMade.run();
    }

    private @Nullable Backlog forget(StreamName stream) {
        Backlog forgotten = remembered.remove(stream);
        if (forgotten != null) {
            tally.addRemembered(stream, -1);
        }
        return forgotten;
    }

    /** Hands over the next item of one stream. */
    private final class Step {
        private final Backlog backlog;
        private final boolean wasParked;
        private final Notice rest;
        private final String name;
        private final long heldBytes = memory.likelyPageBytes();
        private @Nullable NodeList downQuorum;

        Step(Backlog backlog, boolean wasParked) {
            this.backlog = backlog;
            this.wasParked = wasParked;
            rest = backlog.beginStep();
            name = backlog.stream.toString();
            tally.addStep(heldBytes, 1);
        }

        void begin() {
            if (rest.isEmpty()) {
                end(false);
            } else if (notices != null && (rest.recovers() || rest.truncates() || rest.from() >= backlog.next())) {
                notices.catchUp(rest, wasParked, this::caughtUp);
            } else if (rest.recovers()) {
                // A late repeat voids events that were announced after it, so all up to the present end must come
                // again.
                read(
                        Request.END,
                        1,
                        true,
                        page -> tellRecovery(
                                page.firstPosition() + page.events().count()));
            } else if (rest.truncates()) {
                tellTruncation(rest.firstKept());
            } else if (rest.from() < backlog.next()) {
                takeRepeat();
            } else {
                read(rest.from(), (int) Math.min(rest.toExclusive() - rest.from(), READ_EVENTS), false, this::tell);
            }
        }

        private void read(long from, int limit, boolean backward, Consumer<Response.Page> done) {
            ReadWindow.Read read = window.begin(driver.nowMillis());
            reads++;
            Consumer<Response> answered = answer -> {
                reads--;
                if (answer instanceof Response.Page page) {
                    window.answered(read, page.events().sizeBytes(), driver.nowMillis());
                    memory.sawPage(page.events().sizeBytes());
                    done.accept(page);
                    startSteps();
                    return;
                }
                window.failed(read);
                if (answer instanceof Response.Failure failure && failure.code() == ErrorCode.DELETED) {
                    backlog.recovered(rest, 0);
                    tellTruncation(Notice.DELETED);
                } else if (answer instanceof Response.Failure failure
                        && failure.code() == ErrorCode.NO_SUCH_STREAM
                        && backward) {
                    tellRecovery(0);
                } else if (answer instanceof Response.Failure failure && failure.code() == ErrorCode.DENIED) {
                    handler.failed(failure);
                } else {
                    end(true);
                }
            };
            Consumer<NodeList> isDown = quorum -> {
                reads--;
                window.failed(read);
                downQuorum = quorum;
                end(true);
            };
            driver.client()
                    .readUnlessDown(
                            backlog.stream,
                            from,
                            limit,
                            backward,
                            READ_BYTES,
                            READ_TIMEOUT_MILLIS,
                            driver.guarded(answered),
                            driver.guarded(isDown));
        }

        private void caughtUp(boolean succeeded, int pageBytes) {
            memory.sawPage(pageBytes);
            if (succeeded) {
                backlog.recovered(rest, 0);
                backlog.truncated(rest.firstKept());
                backlog.reached(rest, rest.toExclusive());
            }
            end(!succeeded);
        }

        private void takeRepeat() {
            if (repeats.takesMore()) {
                repeats.hold(backlog.skipRepeat(), backlog.oldestMillis());
            } else {
                backlog.goBack();
            }
            end(false);
        }

        private void tellRecovery(long streamEnd) {
            hand(
                    new FeedItem.Recovered(name, rest.recoveryEpoch(), rest.cut()),
                    () -> backlog.recovered(rest, streamEnd));
        }

        private void tellTruncation(long firstKept) {
            hand(
                    firstKept == Notice.DELETED ? new FeedItem.Deleted(name) : new FeedItem.Truncated(name, firstKept),
                    () -> backlog.truncated(firstKept));
        }

        private void tell(Response.Page page) {
            long first = page.events().count() == 0 ? rest.toExclusive() : page.firstPosition();
            if (first > rest.from()) {
                long goneBelow = Math.min(first, rest.toExclusive());
                hand(new FeedItem.Skipped(name, rest.from(), goneBelow), () -> backlog.reached(rest, goneBelow));
            } else {
                List<StoredEvent> events = page.events().toEvents(first);
                long end = first + events.size();
                hand(new FeedItem.Events(name, events), () -> backlog.reached(rest, end));
            }
        }

        private void hand(FeedItem item, Runnable noteHandled) {
            tenure.hand(item, () -> {
                noteHandled.run();
                end(false);
            });
        }

        private void end(boolean failed) {
            tally.addStep(heldBytes, -1);
            if (wasParked) {
                stepsOfParked--;
            } else {
                steps--;
            }
            if (failed) {
                parked.add(backlog, downQuorum);
            } else {
                parked.served(backlog);
                if (backlog.rest().isEmpty()) {
                    finish(backlog);
                } else {
                    ready.add(backlog);
                }
            }
            startSteps();
        }
    }
}
