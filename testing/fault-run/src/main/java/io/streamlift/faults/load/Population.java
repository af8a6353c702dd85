package io.streamlift.faults.load;

import static java.util.Objects.requireNonNull;

import io.streamlift.faults.history.Entry;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * The run's streams. Each of a fixed number of seats holds one stream that gets traffic. When that is lost, very long
 * or replaced by chance, a new one takes the seat; the old one lies idle, but is still moved by waves and read back.
 *
 * <p>Half as many streams again have no seat, and stand for a service in the middle of its upgrade. The {@link Gateway}
 * tails them all. One in six is a steady stream, and the rest stay at factor 1.
 */
public final class Population {
    /** Waves move these groups. One more holds the steady streams. */
    static final int MOVING_GROUPS = 6;

    private static final int HOT_SEATS = 2;
    private static final int WARM_SEATS = 42;

    /** Bounds the memory that the checker needs for one stream, however long the run. */
    private static final long LONGEST = 300_000;

    private final String prefix;
    private final AtomicReferenceArray<Stream> seats;
    private final Queue<Stream> all = new ConcurrentLinkedQueue<>();
    private final Map<String, Stream> byName = new ConcurrentHashMap<>();
    private final List<Stream> upgraded;
    private final List<Stream> notUpgraded;
    private final AtomicLong created = new AtomicLong();

    public Population(String prefix, int size) {
        this.prefix = prefix;
        this.seats = new AtomicReferenceArray<>(Math.max(size, WARM_SEATS));
        IntStream.range(0, seats.length()).forEach(this::replace);
        this.upgraded = add(upgradedPrefix(), seats.length() / 4);
        this.notUpgraded = add(prefix + "/factor-1/tailed-", upgraded.size() * 5);
    }

    /** The name of a steady stream that is in constant use. */
    public String busySteadyStream() {
        return busySteady().name();
    }

    public boolean owns(String stream) {
        return byName.containsKey(stream);
    }

    /** Tells the load that a lost stream is back, with so many events. Returns whether it was known to have more. */
    public boolean recovered(String name, long length) {
        Stream stream = requireNonNull(byName.get(name));
        boolean shortened = length < stream.length();
        stream.recovered(length);
        return shortened;
    }

    /** It serves again, with all that it had. Returns how many events it is known to have. */
    public long recoveredWhole(String name) {
        Stream stream = requireNonNull(byName.get(name));
        stream.recoveredWhole();
        return stream.length();
    }

    public String steadyPrefix() {
        return prefixOf(MOVING_GROUPS);
    }

    /** The prefix of the gateway's steady streams. */
    public String upgradedPrefix() {
        return prefixOf(MOVING_GROUPS) + "tailed-";
    }

    int seats() {
        return seats.length();
    }

    /** The upgraded come last, so that a client that takes its tails in order puts them behind all the others. */
    List<Stream> tailed() {
        List<Stream> tailed = new ArrayList<>(notUpgraded);
        tailed.addAll(upgraded);
        return tailed;
    }

    /** Makes a stream that this knows by name, but neither picks nor lists. */
    Stream create(String name) {
        return byName.computeIfAbsent(name, Stream::new);
    }

    String prefixOf(int group) {
        return group == MOVING_GROUPS ? prefix + Entry.STEADY : prefix + "/group-" + group + "/";
    }

    Stream busySteady() {
        return seats.get(MOVING_GROUPS);
    }

    /** Any stream that has a seat. */
    Stream peek(RandomGenerator random) {
        return seats.get(random.nextInt(seats.length()));
    }

    public List<Stream> all() {
        return List.copyOf(all);
    }

    /** A fifth of all picks are of the hot streams, a third of the warm ones, and one in 25 of the gateway's. */
    Stream pick(RandomGenerator random) {
        int dice = random.nextInt(100);
        if (dice >= 96) {
            List<Stream> tailed = dice == 99 ? notUpgraded : upgraded;
            return tailed.get(random.nextInt(tailed.size()));
        }
        int seat = random.nextInt(dice < 20 ? HOT_SEATS : dice < 53 ? WARM_SEATS : seats.length());
        Stream stream = seats.get(seat);
        return (stream.isLost() || stream.length() > LONGEST) && !isSteady(seat) ? replace(seat) : stream;
    }

    /** A name that nobody has used yet. */
    Stream fresh(RandomGenerator random) {
        int seat = random.nextInt(HOT_SEATS, seats.length());
        return isSteady(seat) ? fresh(random) : replace(seat);
    }

    private List<Stream> add(String stem, int count) {
        List<Stream> streams = IntStream.range(0, count)
                .mapToObj(index -> create(stem + index))
                .toList();
        all.addAll(streams);
        return streams;
    }

    private Stream replace(int seat) {
        Stream stream = create(prefixOf(seat % (MOVING_GROUPS + 1)) + seat + "." + created.incrementAndGet());
        all.add(stream);
        seats.set(seat, stream);
        return stream;
    }

    private static boolean isSteady(int seat) {
        return seat % (MOVING_GROUPS + 1) == MOVING_GROUPS;
    }
}
