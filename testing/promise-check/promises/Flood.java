import io.streamlift.client.*;
import io.streamlift.protocol.stream.*;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.*;
import java.util.concurrent.*;
import java.util.concurrent.atomic.*;

/**
 * Appends, retries, reads and tails far faster than a record could be kept, and so judges each answer itself. Its arguments are the nodes, the
 * appends a second, the mean size of an event, and one in how many cannot be compressed. On its input, "-" cuts the rate to a twentieth,
 * "+" restores it, and "." ends the load. It then reads everything back.
 */
public class Flood {
    static final int STREAMS = 200, TAILED = 40, MOST_APPENDS = 6_000_000, MOST_EVENTS = 4, RETRY_SECONDS = 100;
    static final long UNSET = -1, BEGAN = System.nanoTime();

    /** For each append: its place, the position that it expects, and whether any attempt was in doubt or acknowledged. */
    static final AtomicLongArray PLACE = unset(MOST_APPENDS), EXPECTS = unset(MOST_APPENDS);
    static final AtomicIntegerArray MAY_BE_STORED = new AtomicIntegerArray(MOST_APPENDS);
    static final float[] FIRST_SENT = new float[MOST_APPENDS];

    static final AtomicLongArray KNOWN_END = new AtomicLongArray(STREAMS), DELIVERED = new AtomicLongArray(TAILED);
    static final Map<String, LongAdder> COUNTS = new ConcurrentSkipListMap<>();
    static final Queue<Integer> IN_DOUBT = new ConcurrentLinkedQueue<>();
    static final AtomicInteger IN_FLIGHT = new AtomicInteger(), COMPLAINTS = new AtomicInteger();
    static List<StreamliftClient> clients;
    static int meanBytes, randomOneIn;

    public static void main(String[] args) throws Exception {
        var options = ClientOptions.of(args[0].split(",")).withDeadline(Duration.ofSeconds(5));
        clients = List.of(StreamliftClient.connect(options), StreamliftClient.connect(options.withConnectionsPerNode(2)));
        int rate = Integer.parseInt(args[1]), made = 0;
        meanBytes = Integer.parseInt(args[2]);
        randomOneIn = Integer.parseInt(args[3]);
        for (int stream = 0; stream < TAILED; stream++) follow(stream);
        var random = new SplittableRandom(1);
        System.out.println("began");
        for (int tick = 0, order = '+'; order != '.' && made < MOST_APPENDS - rate; tick++) {
            Thread.sleep(10);
            if (System.in.available() > 0) order = System.in.read();
            for (int i = 0; i < rate / (order == '+' ? 100 : 2000) && IN_FLIGHT.get() < rate; i++) {
                begin(made++);
                // The more recent the likelier, but one in ten is from the first tenth of the run.
                if (made % 20 == 0) retry((int) ((made - 1) * (random.nextInt(10) == 0 ? random.nextDouble(0.1) : 1 - Math.pow(random.nextDouble(), 3))));
                if (i % 4 == 0 && IN_DOUBT.poll() instanceof Integer append) retry(append);
            }
            if (tick % 2 == 0) read(random.nextBoolean() ? random.nextInt(4) : random.nextInt(STREAMS), random);
        }
        while (IN_FLIGHT.get() > 0) Thread.sleep(10);
        readBack(made);
        COUNTS.forEach((name, count) -> System.out.println(name + " " + count));
        System.exit(0);
    }

    static void begin(int append) {
        FIRST_SENT[append] = seconds();
        if (append % 8 == 1 && streamOf(append) > 3) EXPECTS.set(append, KNOWN_END.get(streamOf(append)));
        send(append);
    }

    static void retry(int append) {
        if (seconds() - FIRST_SENT[append] < RETRY_SECONDS) {
            count("retries");
            send(append);
        }
    }

    static void send(int append) {
        int stream = streamOf(append);
        long expected = EXPECTS.get(append), endBefore = KNOWN_END.get(stream);
        boolean wasStored = PLACE.get(append) != UNSET;
        var events = new ArrayList<Event>();
        for (int k = 0; k < sizeOf(append); k++) events.add(event((long) append * MOST_EVENTS + k));
        IN_FLIGHT.incrementAndGet();
        anyClient().append(name(stream), expected == UNSET ? StreamliftClient.ANY_POSITION : expected, events).thenAccept(result -> {
            count(result.getClass().getSimpleName().toLowerCase());
            switch (result) {
                case AppendResult.Appended ok -> {
                    MAY_BE_STORED.set(append, 1);
                    place(append, ok.firstPosition(), "an acknowledgement");
                    KNOWN_END.accumulateAndGet(stream, ok.nextPosition(), Math::max);
                }
                case AppendResult.WrongPosition wrong -> {
                    hold(9, !wasStored, "the retry of stored append %d conflicts with itself", append);
                    hold(6, wrong.nextPosition() >= endBefore && wrong.nextPosition() != expected, "append %d got the false conflict %s", append, wrong);
                }
                case AppendResult.Unknown _ -> {
                    MAY_BE_STORED.set(append, 1);
                    IN_DOUBT.add(append);
                }
                case AppendResult.Refused _ -> {}
                default -> hold(35, false, "append %d got %s", append, result);
            }
        }).whenComplete((_, error) -> {
            hold(35, error == null, "append %d failed with %s", append, error);
            IN_FLIGHT.decrementAndGet();
        });
    }

    static void read(int stream, SplittableRandom random) {
        long end = KNOWN_END.get(stream);
        if (end == 0) return;
        long from = random.nextBoolean() ? StreamliftClient.END : random.nextLong(end);
        anyClient().readBackward(name(stream), from, 20).thenAccept(page -> {
            long top = page.isEmpty() ? UNSET : page.getFirst().position();
            hold(16, from == StreamliftClient.END ? top >= end - 1 : top == from, "a read of %s from %d begins at %d, though it had %d events", name(stream), from, top, end);
            for (StoredEvent stored : page) see(stream, top--, stored, "a read");
        });
    }

    static void follow(int stream) {
        anyClient().subscribe(name(stream), DELIVERED.get(stream), new SubscriptionListener() {
            public void onEvents(EventBatch batch) {
                for (StoredEvent stored : batch.events()) {
                    long due = DELIVERED.getAndSet(stream, stored.position() + 1);
                    hold(19, stored.position() == due, "a tail of %s got %d in place of %d", name(stream), stored.position(), due);
                    see(stream, stored.position(), stored, "a tail");
                }
            }

            public void onError(StreamliftException error) {
                CompletableFuture.delayedExecutor(200, TimeUnit.MILLISECONDS).execute(() -> follow(stream));
            }
        });
    }

    static void readBack(int made) throws InterruptedException {
        var reader = clients.getFirst().withDeadline(Duration.ofSeconds(60)).blocking();
        var found = new BitSet();
        for (int stream = 0; stream < STREAMS; stream++) {
            long next = 0;
            try {
                for (List<StoredEvent> page; !(page = reader.read(name(stream), next, 2000)).isEmpty(); ) {
                    for (StoredEvent stored : page) found.set((int) see(stream, next++, stored, "the last read"));
                }
            } catch (StreamliftException e) {
                hold(31, false, "%s cannot be read at %d: %s", name(stream), next, e);
            }
            for (float due = seconds() + 30; stream < TAILED && DELIVERED.get(stream) < next && seconds() < due; ) Thread.sleep(20);
            if (stream < TAILED) hold(21, DELIVERED.get(stream) >= next, "a tail of %s stays at %d of %d", name(stream), DELIVERED.get(stream), next);
        }
        for (int append = 0; append < made; append++) {
            if (PLACE.get(append) != UNSET) {
                int first = append * MOST_EVENTS;
                hold(1, found.nextClearBit(first) >= first + sizeOf(append), "append %d was at %d of %s, and is gone", append, PLACE.get(append), name(streamOf(append)));
                hold(7, MAY_BE_STORED.get(append) == 1, "append %d is stored, though every attempt was told that it was not", append);
            }
        }
    }

    /** Returns the event's key. */
    static long see(int stream, long position, StoredEvent stored, String where) {
        Event got = stored.event();
        long key = got.metadata().length == Long.BYTES ? Math.floorMod(ByteBuffer.wrap(got.metadata()).getLong(), MOST_APPENDS * MOST_EVENTS) : 0;
        Event sent = event(key);
        int append = (int) (key / MOST_EVENTS);
        boolean same = got.id().equals(sent.id()) && got.type().equals(sent.type()) && Arrays.equals(got.data(), sent.data()) && Arrays.equals(got.metadata(), sent.metadata());
        hold(14, stored.position() == position, "%s of %s has %d in place of %d", where, name(stream), stored.position(), position);
        if (hold(15, same && streamOf(append) == stream, "%s shows bytes at %d of %s that nobody wrote there", where, position, name(stream))) {
            place(append, stored.position() - key % MOST_EVENTS, where);
            KNOWN_END.accumulateAndGet(stream, stored.position() + 1, Math::max);
        }
        return key;
    }

    static void place(int append, long position, String where) {
        long earlier = PLACE.compareAndExchange(append, UNSET, position), expected = EXPECTS.get(append);
        hold(8, earlier == UNSET || earlier == position, "%s puts append %d of %s, first sent at %.1f s, at %d, and it was at %d", where, append, name(streamOf(append)), FIRST_SENT[append], position, earlier);
        if (expected != UNSET) hold(5, position == expected, "%s puts append %d at %d, and it expected %d", where, append, position, expected);
    }

    /** The ids are of four kinds that applications use, so that a weak hash of them collides. */
    static Event event(long key) {
        var random = new SplittableRandom(key);
        UUID id = switch ((int) (key / MOST_EVENTS % 4)) {
            case 0 -> new UUID(0, key + 1);
            case 1 -> new UUID(key << 32, 7);
            case 2 -> new UUID(key, key);
            default -> new UUID(random.nextLong(), random.nextLong());
        };
        byte[] data = new byte[random.nextInt(random.nextInt(300) == 0 ? Math.min(100 * meanBytes, 900_000) : meanBytes * 5 / 3)];
        if (random.nextInt(randomOneIn) == 0) random.nextBytes(data);
        else Arrays.fill(data, (byte) key);
        return new Event(id, "t" + key % 7, ByteBuffer.allocate(Long.BYTES).putLong(key).array(), data, false);
    }

    /** Two fifths go to stream 0, and one to the next three. */
    static int streamOf(int append) {
        var random = new SplittableRandom(-append);
        return switch (random.nextInt(5)) {
            case 0, 1 -> 0;
            case 2 -> 1 + random.nextInt(3);
            default -> random.nextInt(STREAMS);
        };
    }

    static int sizeOf(int append) { return append % 7 == 0 ? 1 + append % MOST_EVENTS : 1; }

    static String name(int stream) { return "flood/" + List.of("fixed", "moving", "single", "moving").get(stream % 4) + "/" + stream; }

    static StreamliftClient anyClient() { return clients.get(ThreadLocalRandom.current().nextInt(clients.size())); }

    static float seconds() { return (System.nanoTime() - BEGAN) / 1e9f; }

    static void count(String what) { COUNTS.computeIfAbsent(what, _ -> new LongAdder()).increment(); }

    static boolean hold(int promise, boolean held, String otherwise, Object... values) {
        count("tested " + promise);
        if (!held && COMPLAINTS.incrementAndGet() < 40) System.out.printf("broken %d at %.1f s, %s%n", promise, seconds(), otherwise.formatted(values));
        return held;
    }

    static AtomicLongArray unset(int length) {
        long[] values = new long[length];
        Arrays.fill(values, UNSET);
        return new AtomicLongArray(values);
    }
}
