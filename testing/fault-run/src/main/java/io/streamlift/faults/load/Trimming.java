package io.streamlift.faults.load;

import io.streamlift.faults.history.Change;
import io.streamlift.faults.history.Entry;
import io.streamlift.faults.history.Entry.Append;
import io.streamlift.faults.history.Promise;
import io.streamlift.faults.history.Recorder;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.stream.IntStream;

/**
 * Truncates, limits and deletes streams of its own, while they are appended to, read and tailed. They are named into the
 * groups of the {@link Population}, so the same waves move them. When one is deleted for good or lost, a new one takes
 * its seat.
 *
 * <p>A change that ends "unknown" is not repeated, and appends go on, since that is when a late one could do harm.
 */
final class Trimming {
    private static final int MAX_SCENES = 10_000;
    private static final int PLACEMENT_PERIOD_MILLIS = 500;
    private static final int GROUPS = Population.MOVING_GROUPS + 1;

    private final Recorder recorder;
    private final Operator operator;
    private final Clients clients;
    private final Population population;
    private final Tasks scenes;
    private final AtomicReferenceArray<Stream> seats;
    private final Queue<Stream> all = new ConcurrentLinkedQueue<>();
    private final AtomicLong created = new AtomicLong();
    private final Set<Stream> limitedByAge = ConcurrentHashMap.newKeySet();

    /** What is done to a stream. A change in doubt with no condition leaves the checks the most room, so most have none. */
    private enum Style {
        TRUNCATIONS,
        CONDITIONS,
        ANYTHING
    }

    Trimming(Recorder recorder, Operator operator, Clients clients, Population population, int size) {
        this.recorder = recorder;
        this.operator = operator;
        this.clients = clients;
        this.population = population;
        this.scenes = new Tasks(recorder, MAX_SCENES);
        this.seats = new AtomicReferenceArray<>(Math.max(size, GROUPS * Style.values().length));
        IntStream.range(0, seats.length()).forEach(this::replace);
    }

    List<Stream> all() {
        return List.copyOf(all);
    }

    void start(int perSecond, SplittableRandom seeds) {
        scenes.offer(() -> scenes.pace(perSecond, seeds, scenes, this::play));
        scenes.offer(() -> {
            while (scenes.rest(PLACEMENT_PERIOD_MILLIS)) {
                limitedByAge.removeIf(Stream::isOver);
                Operator.once(CompletableFuture.allOf(
                                limitedByAge.stream().map(this::recordPlacement).toArray(CompletableFuture<?>[]::new))
                        .thenApply(_ -> true));
            }
        });
    }

    /** Only a fault of a stream's own nodes excuses a late expiry. */
    private CompletableFuture<Void> recordPlacement(Stream stream) {
        long start = recorder.now();
        return operator.client().describe(stream.name()).thenAccept(info -> {
            List<String> nodes = new ArrayList<>(info.nodes());
            nodes.addAll(info.next());
            recorder.add(new Entry.Placed(stream.name(), start, recorder.now(), info.epoch(), nodes));
        });
    }

    /**
     * Within {@link Extensions#VOLLEY_MILLIS}, deletes nearly every stream on a condition that holds, and goes on appending
     * to it for some seconds. Most callers give up early, since a retry at the next leader would settle the deletion.
     */
    void volley(SplittableRandom seeds) {
        for (int seat = 0; seat < seats.length(); seat++) {
            Stream stream = seats.get(seat);
            SplittableRandom random = seeds.split();
            Change deletion = Change.delete(!isSteady(seat) && random.nextInt(3) > 0, stream.length());
            if (deletion.expected() > 0 && !stream.isOver()) {
                scenes.offer(() -> {
                    Thread.sleep(random.nextInt(Extensions.VOLLEY_MILLIS));
                    clients.change(random.nextInt(4) == 0 ? clients.any(random) : clients.hasty(), stream, deletion);
                });
                SplittableRandom later = seeds.split();
                scenes.offer(() -> {
                    for (int count = 0; count < 4 && scenes.rest(later.nextInt(2_500)) && !stream.isOver(); count++) {
                        SplittableRandom own = later.split();
                        scenes.offer(() -> append(stream, own));
                    }
                });
            }
        }
    }

    void stop() throws InterruptedException {
        scenes.windDown();
        boolean idle = scenes.awaitIdle(Operator.PATIENCE.multipliedBy(2));
        recorder.expect(Promise.RECOVERY, idle, "every request about retention is answered");
    }

    private void play(SplittableRandom random) throws InterruptedException {
        int seat = random.nextInt(seats.length());
        Stream stream = seats.get(seat);
        if (stream.isOver() && !isSteady(seat)) {
            seats.compareAndSet(seat, stream, create(seat));
        }
        int dice = stream.length() == 0 ? 0 : random.nextInt(100);
        if (dice < 50) {
            append(stream, random);
        } else if (dice < 72) {
            read(stream, random);
        } else if (dice < 75) {
            ask(stream, Change.LOOK, random);
        } else if (dice < 78) {
            follow(stream, random);
        } else {
            change(stream, draw(seat, stream.length(), random), random);
        }
    }

    /** A retry often comes after its events have been deleted, and must not bring them back. */
    private void append(Stream stream, SplittableRandom random) throws InterruptedException {
        // To gRPC, a stream whose events have gone is as good as new, so position 0 is never expected.
        long expected = stream.length() > 0 && random.nextInt(4) == 0 ? stream.length() : Entry.NOWHERE;
        Append call = clients.append(clients.any(random), stream, expected, 1 + random.nextInt(4));
        if (random.nextInt(100) < (Traffic.isRetryable(call) ? 60 : 10)) {
            scenes.rest(random.nextInt(20_000));
            clients.retry(clients.any(random), stream, call);
        }
    }

    private void read(Stream stream, SplittableRandom random) {
        long from = random.nextBoolean()
                ? Math.max(0, stream.first() - random.nextInt(4))
                : random.nextLong(stream.length() + 2);
        boolean backward = random.nextInt(3) == 0;
        long start = backward && random.nextBoolean() ? Entry.NOWHERE : from;
        clients.read(clients.any(random), stream, start, 1 + random.nextInt(40), backward);
    }

    /** Half of the changes race an append, and each is followed at once by a look from the start of the stream. */
    private void change(Stream stream, Change change, SplittableRandom random) {
        if (random.nextBoolean()) {
            SplittableRandom own = random.split();
            scenes.offer(() -> {
                Thread.sleep(own.nextInt(20));
                append(stream, own);
            });
        }
        if (change.kind() == Change.Kind.LIMIT && change.seconds() != Change.UNLIMITED) {
            limitedByAge.add(stream);
        }
        ask(stream, change, random);
        clients.read(clients.any(random), stream, 0, 5, false);
    }

    private void ask(Stream stream, Change change, SplittableRandom random) {
        clients.change(clients.anyThatOffers(change.kind(), random), stream, change);
    }

    private static Change draw(int seat, long length, SplittableRandom random) {
        Style style = Style.values()[seat / GROUPS % Style.values().length];
        long condition = random.nextInt(5) == 0 ? Math.max(1, length - 1) : length;
        boolean free = style == Style.ANYTHING && !isSteady(seat) && random.nextBoolean();
        long expected = free ? Entry.NOWHERE : condition;
        long before = Math.max(0, length - random.nextInt(12));
        int dice = random.nextInt(100);
        if (dice < 20 && !isSteady(seat)) {
            return Change.delete(true, expected);
        } else if (style == Style.TRUNCATIONS) {
            return Change.truncate(before, Entry.NOWHERE);
        } else if (dice < 45) {
            return Change.delete(false, expected);
        } else if (dice < 60 || style == Style.CONDITIONS) {
            return Change.truncate(before, expected);
        }
        long count = random.nextInt(4) == 0 ? Change.UNLIMITED : 1 + random.nextInt(12);
        return Change.limit(count, random.nextInt(3) == 0 ? 2 + random.nextInt(5) : Change.UNLIMITED);
    }

    /** The tail is closed once it owes nothing that is still kept. One whose stream is over must end by itself. */
    private void follow(Stream stream, SplittableRandom random) throws InterruptedException {
        Tail tail = Tail.open(recorder, clients.any(random), stream, random.nextLong(stream.length() + 1));
        scenes.rest(random.nextInt(8_000));
        long length = stream.length();
        long deadline = recorder.now() + Operator.PATIENCE.toMillis() * 1000;
        while (true) {
            boolean over = stream.isOver();
            long owed = over ? Long.MAX_VALUE : stream.first() >= length ? 0 : length;
            if (tail.owesNothingBelow(owed) || recorder.now() > deadline) {
                tail.close(over ? Long.MAX_VALUE : length);
                return;
            }
            Thread.sleep(500);
            ask(stream, Change.LOOK, random);
        }
    }

    private void replace(int seat) {
        seats.set(seat, create(seat));
    }

    private Stream create(int seat) {
        Stream stream = population.create(
                population.prefixOf(seat % GROUPS) + Entry.TRIMMED + seat + "." + created.incrementAndGet());
        all.add(stream);
        return stream;
    }

    private static boolean isSteady(int seat) {
        return seat % GROUPS == Population.MOVING_GROUPS;
    }
}
