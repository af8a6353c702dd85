package io.streamlift.gateway.sharing;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The memory of a process for events that wait for the readers of tails. A batch counts once, however many readers wait for it.
 *
 * <p>A tail can fetch its events again, so a reader for which there is no room pauses, and is woken in its turn. Only a reader that has
 * stopped reading is evicted, and only while others wait; and a new one that has waited long behind such readers of its own caller. No reader is called under this object's lock.
 */
public final class TailMemory {
    /** A reader that has been offered events, and has taken no byte for this long, has stalled. */
    static final long STALL_NANOS = TimeUnit.SECONDS.toNanos(3);

    /** Readers that share a connection take turns on it, so each may go this long without a byte. */
    static final long STALL_ON_BUSY_CONNECTION_NANOS = TimeUnit.SECONDS.toNanos(60);

    /** Each reader that never reads holds up those behind it until it has stalled, so a crowd of them would for minutes. */
    static final long MAX_WAIT_BEHIND_STALLED_NANOS = TimeUnit.SECONDS.toNanos(15);

    /** Roughly what the heap spends on a batch for each reader that waits for it. */
    static final int REFERENCE_BYTES = 128;

    /** Readers that are far behind get larger batches than this. A smaller one need not wait its turn behind them. */
    private static final int SMALL_BYTES = 256 << 10;

    /** A batch of live events is rarely larger than this. */
    private static final int LIVE_BYTES = 32 << 10;

    /** Even a reader that is far behind may wait this long for its next batch. */
    private static final long FETCH_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

    /** A slow reader is no longer slow once it has quickly taken this much, which is more than its socket's buffers can absorb. */
    private static final long PROOF_OF_SPEED_BYTES = 32 << 20;

    /** For so long after another reader has waited, slow ones keep to their part. */
    private static final long YIELD_NANOS = TimeUnit.SECONDS.toNanos(30);

    private static final long CHECK_MILLIS = 250;

    /** The bytes of one batch. */
    static final class Charge {
        private long bytes;
        private int readers;
        private @Nullable Holder payer;

        /** Whether later events are known to exist, so that a wait for this batch was only a wait for its fetch. */
        boolean isHistory;

        Charge(long bytes) {
            this.bytes = bytes;
        }
    }

    /** What a waiting reader has shown so far. */
    private enum Standing {
        HAS_READ,
        UNTRIED,
        /** Another untried reader of its connection was waiting already. A connection that is never read may bring hundreds. */
        UNTRIED_IN_A_CROWD
    }

    /** Queues take turns, so neither another caller's readers nor a crowd that never read hold up one that keeps up. */
    private record QueueKey(Object caller, Standing standing, boolean keepsUp, boolean slow) {}

    private final long capacity;
    private final LongSupplier clock;
    private final Executor later;
    private final Set<Holder> holders = new LinkedHashSet<>();
    private final Map<Object, Long> paidByCaller = new HashMap<>();
    private final Map<QueueKey, Set<Holder>> queues = new LinkedHashMap<>();

    /** How many untried readers wait on each shared connection. */
    private final Map<Object, Integer> untriedByConnection = new HashMap<>();

    private long used;
    private long usedBySlow;

    /** When a reader that is not known to be slow last waited for room. */
    private long otherWaitedNanos;

    /** All that has ever been admitted for readers that did not keep up. */
    private long admittedBytes;

    private boolean checkIsDue;

    public TailMemory(long capacity) {
        this(
                capacity,
                System::nanoTime,
                afterStandstill(
                        System::nanoTime,
                        CompletableFuture.delayedExecutor(CHECK_MILLIS, TimeUnit.MILLISECONDS, Runnable::run)));
    }

    TailMemory(long capacity, LongSupplier clock, Executor later) {
        this.capacity = capacity;
        this.clock = clock;
        this.later = later;
        otherWaitedNanos = clock.getAsLong() - YIELD_NANOS;
    }

    /** A timer that fires late shows that this process stood still. No reader could read then, so the task waits until they have had time. */
    static Executor afterStandstill(LongSupplier clock, Executor timer) {
        return task -> runNoSoonerThan(clock.getAsLong(), task, clock, timer);
    }

    private static void runNoSoonerThan(long dueNanos, Runnable task, LongSupplier clock, Executor timer) {
        long setNanos = clock.getAsLong();
        timer.execute(() -> {
            long now = clock.getAsLong();
            long due = now - setNanos > STALL_NANOS / 3 ? now + STALL_NANOS : dueNanos;
            if (now - due >= 0) {
                task.run();
            } else {
                runNoSoonerThan(due, task, clock, timer);
            }
        });
    }

    /** Corrects the estimate of a batch's size. The bytes exist already, so they count even if there is no room. */
    synchronized void growTo(Charge charge, long bytes) {
        if (bytes > charge.bytes) {
            if (charge.payer != null) {
                charge.payer.pay(bytes - charge.bytes);
            }
            charge.bytes = bytes;
        }
    }

    private boolean fits(Holder holder, long bytes) {
        return !exceedsPartOfSlow(holder, bytes)
                && (used == 0
                        || used + Math.max(roomNeeded(holder, bytes), bytes + roomOwed(holder, bytes)) <= capacity);
    }

    /** Readers that are known to be slow make room once one that may be fast has had to wait, even if that is as far behind. */
    private boolean exceedsPartOfSlow(Holder holder, long bytes) {
        return holder.isSlow()
                && bytes > LIVE_BYTES
                && usedBySlow > capacity / 8
                && usedBySlow + bytes > capacity / 5 * 2
                && clock.getAsLong() - otherWaitedNanos < YIELD_NANOS;
    }

    /** Large batches leave room for small ones, each caller for the others, and readers that may be slow for those that keep up. */
    private long roomNeeded(Holder holder, long bytes) {
        return bytes
                + Math.min(bytes, capacity / 8)
                + paidByCaller.getOrDefault(holder.caller, 0L) / 4
                + (holder.keepsUp ? 0 : capacity / 4 * Math.min(bytes, SMALL_BYTES) / SMALL_BYTES);
    }

    /**
     * What a batch must leave free for the reader whose turn is next, once a whole memory's worth has passed that one. Readers that keep
     * up, and live events, need not: they soon give their room back.
     */
    private long roomOwed(Holder holder, long bytes) {
        if (queues.isEmpty() || holder.keepsUp || (bytes <= LIVE_BYTES && holder.charges.isEmpty())) {
            return 0;
        }
        for (Set<Holder> queue : queues.values()) {
            Holder next = queue.iterator().next();
            if (holder.isSlow() || !exceedsPartOfSlow(next, next.wantedBytes)) {
                if (next.equals(holder) || admittedBytes - next.admittedBeforeItsTurn < capacity) {
                    return 0;
                }
                return exceedsPartOfSlow(next, next.wantedBytes) ? capacity : roomNeeded(next, next.wantedBytes);
            }
        }
        return 0;
    }

    /** Reserves room for the readers whose turn has come, and returns what wakes them. */
    private List<Runnable> grant() {
        if (queues.isEmpty()) {
            return List.of();
        }
        List<Runnable> wakes = new ArrayList<>();
        for (int granted = -1; granted < wakes.size(); ) {
            granted = wakes.size();
            for (var entry : new LinkedHashMap<>(queues).entrySet()) {
                Holder first = entry.getValue().iterator().next();
                if (fits(first, first.wantedBytes)) {
                    first.leaveQueue();
                    first.reserve(first.wantedBytes);
                    first.wantedBytes = 0;
                    first.reservedNanos = clock.getAsLong();
                    wakes.add(first.wake);
                    if (queues.remove(entry.getKey()) != null) {
                        queues.put(entry.getKey(), entry.getValue());
                    }
                }
            }
        }
        return wakes;
    }

    private void checkSoon() {
        if (!checkIsDue) {
            checkIsDue = true;
            later.execute(() -> check().forEach(Runnable::run));
        }
    }

    /** Runs for as long as any reader waits or has a reservation. */
    private synchronized List<Runnable> check() {
        checkIsDue = false;
        long now = clock.getAsLong();
        for (Holder holder : holders) {
            if (holder.reservedBytes > 0 && now - holder.reservedNanos >= STALL_NANOS) {
                holder.reserve(0); // Its stream's node may be down.
            }
            if (holder.queue != null && !holder.isSlow()) {
                otherWaitedNanos = now;
            }
            if (holder.reservedBytes > 0 || holder.queue != null) {
                checkSoon();
            }
        }
        List<Runnable> actions = new ArrayList<>(grant());
        if (!queues.isEmpty()) {
            evictStalled(now, actions);
        }
        return actions;
    }

    /** Evicts as much as is waited for, largest first. It spares callers, and readers, that hold little beside the others. */
    private void evictStalled(long now, List<Runnable> actions) {
        Map<Object, Long> byCaller = new HashMap<>();
        Map<Holder, Long> stalled = new LinkedHashMap<>();
        long wanted = 0;
        for (Holder holder : holders) {
            long part = holder.part();
            wanted += holder.evicted ? -part : holder.queue == null ? 0 : holder.wantedBytes;
            if (part > 0) {
                byCaller.merge(holder.caller, part, Long::sum);
                if (!holder.evicted && holder.hasStalled(now)) {
                    stalled.put(holder, part);
                }
            }
        }
        long most = byCaller.values().stream().max(Comparator.naturalOrder()).orElse(0L);
        var victims = stalled.entrySet().stream()
                .filter(entry -> 2 * byCaller.getOrDefault(entry.getKey().caller, 0L) >= most)
                .sorted(Map.Entry.<Holder, Long>comparingByValue().reversed())
                .toList();
        Set<Charge> freed = new HashSet<>();
        for (var victim : victims) {
            if (wanted > 0 && 8 * victim.getValue() >= victims.get(0).getValue()) {
                for (Charge charge : victim.getKey().charges) {
                    wanted -= freed.add(charge) ? charge.bytes + (long) REFERENCE_BYTES * charge.readers : 0;
                }
            }
        }
        Set<Object> callers = new HashSet<>();
        for (var victim : victims) {
            // A batch is freed only with the last of its readers.
            if (victim.getKey().charges.stream().anyMatch(freed::contains)) {
                victim.getKey().evicted = true;
                actions.add(victim.getKey().evict);
                callers.add(victim.getKey().caller);
            }
        }
        evictLongWaiting(callers, now, actions);
    }

    private void evictLongWaiting(Set<Object> callers, long now, List<Runnable> actions) {
        for (Holder holder : holders) {
            if (holder.queue != null
                    && !holder.hasRead
                    && callers.contains(holder.caller)
                    && now - holder.queuedNanos >= MAX_WAIT_BEHIND_STALLED_NANOS) {
                holder.leaveQueue();
                holder.evicted = true;
                actions.add(holder.evict);
            }
        }
    }

    /** What one reader holds. It must be closed in the end, even if it is evicted. */
    final class Holder {
        private final Object caller;
        private final LongAdder gauge;
        private final Runnable wake;
        private final Runnable evict;
        private final ArrayDeque<Charge> charges = new ArrayDeque<>(1);
        private volatile long progressNanos;
        private @Nullable QueueKey queue;
        private long wantedBytes;
        private long reservedBytes;
        private long reservedNanos;
        private long queuedNanos;
        private boolean hasRead;

        /** {@link #admittedBytes} when it came to the head of its queue. */
        private long admittedBeforeItsTurn;

        /** Whether it has waited longer for events than it took to read those before, and has not been slow since. */
        private boolean keepsUp;

        /** Its connection, if it shares one. This is set before it is offered anything. */
        volatile @Nullable Object connection;

        /** When any reader of its connection last took a byte, if it shares one. */
        volatile @Nullable LongSupplier connectionProgress;

        /** When it last began or ceased to have unread events. */
        private long changedNanos = clock.getAsLong();

        /** For how long it last had them. */
        private long busyNanos = STALL_NANOS;

        /** Since when it has been taking its oldest batch. */
        private long batchBegunNanos;

        /** What it must yet take quickly to make up for a batch that took it over {@link #STALL_NANOS}. */
        private long slowForBytes;

        private long paidBytes;
        private boolean evicted;
        private boolean closed;

        Holder(Object caller, LongAdder gauge, Runnable wake, Runnable evict) {
            this.caller = caller;
            this.gauge = gauge;
            this.wake = wake;
            this.evict = evict;
            synchronized (TailMemory.this) {
                holders.add(this);
            }
        }

        /** Returns false if there is no room. The reader is then woken once room has been reserved for a batch of that size. */
        boolean hold(Charge charge) {
            synchronized (TailMemory.this) {
                if (closed) {
                    return false;
                }
                judgePace(charge);
                long bytes = REFERENCE_BYTES + (charge.readers == 0 ? charge.bytes : 0);
                if (!admits(charge, bytes)) {
                    wantedBytes = Math.max(wantedBytes, REFERENCE_BYTES + charge.bytes);
                    // One that has unread events first shows that it still reads.
                    if (charges.isEmpty()) {
                        joinQueue();
                    }
                    return false;
                }
                if (charge.readers++ == 0) {
                    charge.payer = this;
                }
                if (charges.isEmpty()) {
                    progressed();
                    changedNanos = progressNanos;
                    batchBegunNanos = progressNanos;
                }
                charges.add(charge);
                pay(bytes);
                admittedBytes += keepsUp ? 0 : bytes;
                return true;
            }
        }

        void progressed() {
            progressNanos = clock.getAsLong();
        }

        void release(Charge charge) {
            List<Runnable> wakes;
            synchronized (TailMemory.this) {
                if (!charges.remove(charge)) {
                    return;
                }
                progressed();
                hasRead = true;
                setSlowFor(
                        progressNanos - batchBegunNanos >= STALL_NANOS
                                ? PROOF_OF_SPEED_BYTES
                                : slowForBytes - charge.bytes);
                batchBegunNanos = progressNanos;
                if (charges.isEmpty()) {
                    busyNanos = progressNanos - changedNanos;
                    changedNanos = progressNanos;
                    keepsUp &= busyNanos < STALL_NANOS;
                }
                drop(charge);
                if (wantedBytes > 0) {
                    joinQueue();
                }
                wakes = grant();
            }
            wakes.forEach(Runnable::run);
        }

        void close() {
            synchronized (TailMemory.this) {
                closed = true;
                holders.remove(this);
                leaveQueue();
                reserve(0);
                charges.forEach(this::drop);
                charges.clear();
            }
        }

        private boolean isSlow() {
            return slowForBytes > 0;
        }

        private void setSlowFor(long bytes) {
            usedBySlow -= isSlow() ? paidBytes : 0;
            slowForBytes = Math.max(0, bytes);
            usedBySlow += isSlow() ? paidBytes : 0;
        }

        /** A wait for memory says nothing about the reader, and nor does one for history. */
        private void judgePace(Charge offered) {
            if (wantedBytes > 0 || reservedBytes > 0) {
                return;
            }
            long unchangedNanos = clock.getAsLong() - changedNanos;
            if (charges.isEmpty()) {
                keepsUp |= !offered.isHistory && unchangedNanos > Math.max(busyNanos, FETCH_NANOS);
                setSlowFor(keepsUp ? 0 : slowForBytes);
            } else {
                keepsUp &= unchangedNanos < STALL_NANOS;
            }
        }

        private boolean admits(Charge charge, long bytes) {
            if (charge.bytes <= LIVE_BYTES && reservedBytes > LIVE_BYTES && fits(this, bytes)) {
                return true; // The reservation is for another of this reader's tails.
            }
            long reserved = reservedBytes;
            reserve(0);
            boolean itsTurn = reserved > 0
                    || bytes <= SMALL_BYTES
                    || !(hasQueue(true, false) || hasQueue(keepsUp, false) || hasQueue(keepsUp, isSlow()));
            return bytes <= reserved || (itsTurn && fits(this, bytes));
        }

        private boolean hasQueue(boolean ofThoseThatKeepUp, boolean ofSlowOnes) {
            for (Standing standing : Standing.values()) {
                if (queues.containsKey(new QueueKey(caller, standing, ofThoseThatKeepUp, ofSlowOnes))) {
                    return true;
                }
            }
            return false;
        }

        private boolean hasStalled(long now) {
            boolean connectionIsBusy = connectionProgress != null && now - connectionProgress.getAsLong() < STALL_NANOS;
            return now - progressNanos >= (connectionIsBusy ? STALL_ON_BUSY_CONNECTION_NANOS : STALL_NANOS);
        }

        /** Its part of the batches that it waits for. */
        private long part() {
            long bytes = 0;
            for (Charge charge : charges) {
                bytes += REFERENCE_BYTES + charge.bytes / charge.readers;
            }
            return bytes;
        }

        private void drop(Charge charge) {
            pay(-REFERENCE_BYTES);
            if (--charge.readers == 0 && charge.payer != null) {
                charge.payer.pay(-charge.bytes);
                charge.payer = null;
            }
        }

        private void reserve(long bytes) {
            pay(bytes - reservedBytes);
            reservedBytes = bytes;
        }

        private void pay(long bytes) {
            if (bytes != 0) {
                used += bytes;
                paidBytes += bytes;
                usedBySlow += isSlow() ? bytes : 0;
                gauge.add(bytes);
                paidByCaller.merge(caller, bytes, Long::sum);
                paidByCaller.remove(caller, 0L);
            }
        }

        private void joinQueue() {
            if (queue == null) {
                Standing standing = hasRead
                        ? Standing.HAS_READ
                        : countUntried(1) > 1 ? Standing.UNTRIED_IN_A_CROWD : Standing.UNTRIED;
                queue = new QueueKey(caller, standing, keepsUp, isSlow());
                queuedNanos = clock.getAsLong();
                otherWaitedNanos = isSlow() ? otherWaitedNanos : queuedNanos;
                admittedBeforeItsTurn = admittedBytes;
                queues.computeIfAbsent(queue, key -> new LinkedHashSet<>()).add(this);
                checkSoon();
            }
        }

        /** Returns how many untried readers of its connection then wait, or 0 if it shares none. */
        private int countUntried(int change) {
            Object shared = connection;
            if (shared == null) {
                return 0;
            }
            int count = untriedByConnection.merge(shared, change, Integer::sum);
            untriedByConnection.remove(shared, 0);
            return count;
        }

        private void leaveQueue() {
            if (queue != null && queue.standing() != Standing.HAS_READ) {
                countUntried(-1);
            }
            Set<Holder> others = queues.get(queue);
            if (others != null) {
                boolean wasFirst = equals(others.iterator().next());
                others.remove(this);
                if (others.isEmpty()) {
                    queues.remove(queue);
                } else if (wasFirst) {
                    others.iterator().next().admittedBeforeItsTurn = admittedBytes;
                }
            }
            queue = null;
        }
    }
}
