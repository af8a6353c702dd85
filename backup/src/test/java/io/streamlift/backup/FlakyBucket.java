package io.streamlift.backup;

import io.streamlift.backup.store.BackupStore.Entry;
import io.streamlift.backup.store.Bucket;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;

/**
 * One process's connection to a bucket in memory. Its calls fail, are repeated and take effect late, and the process may be paused or
 * killed at any of them. Each fault is drawn from the seed and the call's key, so the order of threads seldom matters.
 */
final class FlakyBucket implements Bucket {
    /** What all connections share. */
    static final class Server {
        final NavigableMap<String, byte[]> objects = new ConcurrentSkipListMap<>();
        final Queue<BooleanSupplier> heldUp = new ConcurrentLinkedQueue<>();
        final AtomicInteger gets = new AtomicInteger();
        volatile boolean listsNothing;

        /** The keys of the objects that were made, in order. */
        final List<String> made = new CopyOnWriteArrayList<>();

        private boolean noteIf(boolean isNew, String key) {
            return isNew && made.add(key);
        }

        void deliverSome(SplittableRandom random) {
            for (int count = heldUp.size(); count > 0; count--) {
                BooleanSupplier write = heldUp.remove();
                var _ = random.nextInt(3) == 0 ? write.getAsBoolean() : heldUp.add(write);
            }
        }
    }

    private final Server server;
    private final long seed;
    private final double faultShare;
    private final Runnable whilePaused;
    private final Thread owner = Thread.currentThread();
    private final Map<String, Integer> calls = new ConcurrentHashMap<>();
    private volatile boolean killed;

    /** With a share of 0 it has no fault at all. */
    FlakyBucket(Server server, long seed, double faultShare, Runnable whilePaused) {
        this.server = server;
        this.seed = seed;
        this.faultShare = faultShare;
        this.whilePaused = whilePaused;
    }

    @Override
    public String locate(String key) {
        return "memory:" + key;
    }

    @Override
    public List<Entry> list(String prefix, boolean shallow) throws IOException {
        begin("list " + prefix);
        return server.objects.subMap(prefix, prefix + '\uffff').entrySet().stream()
                .filter(_ -> !server.listsNothing)
                .map(object -> {
                    String name = object.getKey().substring(prefix.length());
                    return shallow && name.contains("/")
                            ? new Entry(name.substring(0, name.indexOf('/')), 0, 0)
                            : new Entry(name, object.getValue().length, 1);
                })
                .distinct()
                .toList();
    }

    @Override
    public byte[] get(String key) throws IOException {
        begin("get " + key);
        server.gets.incrementAndGet();
        return Optional.ofNullable(server.objects.get(key)).orElseThrow(() -> new NoSuchFileException(key));
    }

    @Override
    public byte[] get(String key, long offset, int length) throws IOException {
        byte[] whole = get(key);
        return Arrays.copyOfRange(
                whole, (int) Math.min(whole.length, offset), (int) Math.min(whole.length, offset + length));
    }

    @Override
    public void put(String key, byte[] bytes) throws IOException {
        var _ = write("put " + key, () -> server.noteIf(server.objects.put(key, bytes) == null, key));
    }

    @Override
    public boolean putIfAbsent(String key, byte[] bytes) throws IOException {
        return write("create " + key, () -> server.noteIf(server.objects.putIfAbsent(key, bytes) == null, key));
    }

    @Override
    public void delete(String key) throws IOException {
        var _ = write("delete " + key, () -> server.objects.remove(key) == null);
    }

    @Override
    public void close() {
        killed = true;
    }

    private boolean write(String call, BooleanSupplier effect) throws IOException {
        SplittableRandom random = begin(call);
        if (random.nextDouble() < 10 * faultShare) {
            // An attempt before this one went unanswered.
            var _ = random.nextBoolean() ? effect.getAsBoolean() : server.heldUp.add(effect);
        }
        if (random.nextDouble() < faultShare) {
            var _ = random.nextBoolean() ? effect.getAsBoolean() : server.heldUp.add(effect);
            killed |= random.nextBoolean();
            throw new IOException("no answer");
        }
        return effect.getAsBoolean();
    }

    private SplittableRandom begin(String call) throws IOException {
        var random = new SplittableRandom(31 * (31 * seed + call.hashCode()) + calls.merge(call, 1, Integer::sum));
        if (random.nextDouble() < 3 * faultShare) {
            if (Thread.currentThread().equals(owner)) {
                whilePaused.run();
            } else {
                LockSupport.parkNanos(random.nextLong(3_000_000));
            }
        }
        if (killed || random.nextDouble() < faultShare / 4) {
            throw new IOException("no answer");
        }
        return random;
    }
}
